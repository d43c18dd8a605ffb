// Rate, latency, spare members, and slow members apart from proven cheaters.

/** @import {Content, View} from "./dom.js" */
/** @import {Sample, State} from "./state.js" */
import {
  createBadge, createBlock, createElement, createLink, createNote, createPagedTable, createPanel, createSpan,
  createTable, createTime, formatCount, formatCountOf, formatDuration, updateChildren,
} from "./dom.js";
import { createSpareDistribution } from "./groups.js";
import { getLeaderReport, HISTORY_MS } from "./state.js";

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const PAGE_SIZE = 8;

/**
 * @param {State} state
 * @returns {View}
 */
export function createOverview(state) {
  const [tiles, charts] = [createBlock("tiles"), createBlock("columns")];
  const [distribution, coordinators] = [createBlock(""), createBlock("")];
  const slowMembers = createPagedTable(
    "slow-page", ["Signer", "Reported by", "Round trip", "Failures"],
    () => getLeaderReport(state)?.slow_signers,
    (signer) => [
      createLink(signer.name, "groups", { search: signer.name }),
      signer.reported_by, formatDuration(signer.round_trip_ms), formatCount(signer.failure_count),
    ],
    PAGE_SIZE,
  );
  const cheaters = createPagedTable(
    "cheater-page", ["Node", "Proof", "Consequence"],
    () => listCheaters(state),
    ({ name, proof, consequence }) => [createLink(name, "evidence", { search: name }), proof, createBadge("critical", consequence)],
    PAGE_SIZE,
  );
  const [problems, slowContent] = [createBlock(""), createBlock("")];
  const root = createBlock("", problems, tiles, charts,
    createBlock("columns", createPanel("Groups by spare members", distribution), createPanel("Coordinators", coordinators)),
    createBlock("columns",
      createPanel("Slow members", createNote("Their replies are outliers or time out. Slowness never leads to an exclusion."), slowContent),
      createPanel("Proven cheaters", createNote("Each has signed evidence that anyone can check offline."), cheaters.root)));

  function update() {
    updateChildren(problems, createProblemPanel(state));
    updateChildren(tiles, ...createTiles(state));
    updateChildren(charts,
      createPanel("Signatures per second", createChart(state.samples, [["rate", "rate", "accent"]], formatCount)),
      createPanel("Latency",
        createChart(state.samples, [["p50", "p50Ms", "accent"], ["p99", "p99Ms", "warning"]], formatDuration)));
    updateChildren(distribution, createSpareDistribution(state.groups));
    updateChildren(coordinators, createTable(
      ["Coordinator", "State", "Ready signers", "In flight", "Latency"],
      getLeaderReport(state)?.coordinators.map((entry) => [
        entry.name,
        entry.is_banned ? createBadge("critical", "banned")
          : entry.is_connected ? createBadge("good", "connected") : createBadge("warning", "disconnected"),
        formatCount(entry.ready_signer_count), formatCount(entry.outstanding_request_count),
        formatDuration(entry.is_connected ? entry.latency_ms : null),
      ])));
    slowMembers.update();
    const isUnknown = state.status && !state.status.has_coordinator_report;
    if (isUnknown) updateChildren(slowContent, createNote("Unknown: no coordinator reports to the leader."));
    else if (!slowMembers.root.isConnected) slowContent.replaceChildren(slowMembers.root);
    cheaters.update();
  }
  return { root, update };
}

/** @param {State} state */
function listCheaters({ exclusions, bans }) {
  if (!exclusions || !bans) return null;
  /** @type {Map<string, number>} */
  const groupCounts = new Map();
  for (const { member } of exclusions) groupCounts.set(member, (groupCounts.get(member) ?? 0) + 1);
  return [
    ...bans.map((ban) => ({ name: ban.coordinator, proof: "equivocation", consequence: "banned" })),
    ...[...groupCounts].map(([name, count]) => ({
      name, proof: "invalid share", consequence: `excluded from ${formatCountOf(count, "group")}`,
    })),
  ];
}

/** @param {State} state */
function createProblemPanel(state) {
  const report = getLeaderReport(state);
  /** @type {Content[][]} */
  const problems = Object.entries(report?.offline_gateways ?? {}).map(([name, outage]) =>
    [`${name} is down since `, createTime(outage.since_unix_ms)]);
  if (report && !state.status?.has_coordinator_report) problems.push(["Every coordinator is disconnected or banned"]);
  const groups = state.groups?.filter(({ retired, spareCount }) => !retired && spareCount !== null && spareCount < 0) ?? [];
  for (const { id, detail } of groups.slice(0, PAGE_SIZE)) {
    problems.push([createLink(id, "groups/detail", { id }), ` cannot sign: ${detail}`]);
  }
  if (groups.length > PAGE_SIZE) problems.push([createLink(`${formatCount(groups.length - PAGE_SIZE)} more groups`, "groups", { spare: "-1" })]);
  return problems.length ? createPanel("Problems", ...problems.map((parts) => createBlock("critical", ...parts))) : "";
}

/** @param {State} state */
function createTiles(state) {
  const { status } = state;
  const oldestUnixMs = status?.oldest_live_pending_unix_ms;
  const period = status?.is_counted_from_start ? " since this gateway loaded its state" : "";
  /** @type {[string, Content, string][]} */
  const tiles = [
    ["Signatures/s", formatCount(status?.signatures_per_second),
      `${formatCount(status?.signed_request_count)} signed, ${formatCount(status?.refused_request_count)} refused${period}`],
    ["Latency p50", formatDuration(status?.p50_wait_ms), `p99 ${formatDuration(status?.p99_wait_ms)}`],
    ["Longest wait", formatDuration(status?.max_wait_ms), `in the last ${formatDuration(status?.max_wait_period_ms)}`],
    ["Pending", formatCount(status && status.pending_request_count - status.pending_backfill_count),
      `oldest ${formatDuration(oldestUnixMs && Math.max(0, status.now_unix_ms - oldestUnixMs))}`],
    ["Backfill", formatCount(status?.pending_backfill_count), `waiting, p99 ${formatDuration(status?.backfill_p99_wait_ms)}`],
    ["Signers connected", formatCount(getLeaderReport(state)?.connected_signer_count), `of ${formatCount(status?.signer_count)}`],
    ["Leader", status?.leader ?? "–", `manifest serial ${status?.manifest_serial ?? "–"}`],
  ];
  return tiles.map(([name, value, detail]) =>
    createBlock("panel", createSpan("muted", name), createElement("strong", {}, value), createSpan("muted", detail)));
}

/**
 * @param {Sample[]} samples
 * @param {[label: string, field: keyof Sample, className: string][]} series
 * @param {(value: number) => string} formatValue
 */
function createChart(samples, series, formatValue) {
  const endUnixMs = samples.at(-1)?.unixMs ?? 0;
  const spanMs = Math.min(HISTORY_MS, Math.max(10_000, endUnixMs - (samples[0]?.unixMs ?? 0)));
  const maximum = Math.max(0, ...series.flatMap(([, field]) => samples.map((sample) => sample[field] ?? 0)));
  const svg = document.createElementNS(SVG_NAMESPACE, "svg");
  svg.setAttribute("viewBox", "0 -8 100 109");
  svg.setAttribute("preserveAspectRatio", "none");
  for (const [, field, className] of series) {
    // A sample without a value ends a line.
    /** @type {string[][]} */
    const lines = [[]];
    for (const { unixMs, [field]: value } of samples) {
      if (typeof value !== "number") lines.push([]);
      else lines.at(-1)?.push(`${100 - (100 * (endUnixMs - unixMs)) / spanMs},${100 - (100 * value) / (maximum || 1)}`);
    }
    for (const points of lines.filter(({ length }) => length)) {
      const line = svg.appendChild(document.createElementNS(SVG_NAMESPACE, "polyline"));
      line.setAttribute("class", className);
      // The repetition draws a single point as a dot.
      line.setAttribute("points", [points[0], ...points].join(" "));
    }
  }
  const legend = series.map(([label, , className]) => createBadge(className, label));
  return createBlock("",
    createBlock("axis muted", createSpan("", maximum ? formatValue(maximum) : ""), createSpan("", ...legend)),
    svg,
    createBlock("axis muted", createSpan("", `${formatDuration(spanMs)} ago`), createSpan("", "now")));
}
