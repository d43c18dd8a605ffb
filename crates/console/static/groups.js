// The list of groups, and one group's members.

/** @import {Member} from "./api.js" */
/** @import {View} from "./dom.js" */
/** @import {GroupState, State} from "./state.js" */
import {
  createBadge, createBlock, createFieldList, createLink, createNote, createPagedTable, createPanel,
  createSearchInput, createSpan, createTable, createTime, createUserText, formatCount, updateChildren, NOT_LOADED_TEXT,
} from "./dom.js";

/** Groups that cannot sign form one bucket. */
const getSpareBucket = (/** @type {GroupState} */ { spareCount }) => spareCount && Math.max(-1, spareCount);

/** @param {?number} spareCount */
function describeSpareCount(spareCount) {
  if (spareCount === null) return { text: "unknown", className: "muted" };
  if (spareCount < 0) return { text: "cannot sign", className: "critical" };
  return { text: `${spareCount} spare`, className: ["critical", "warning", "warning"][spareCount] ?? "good" };
}

/** @param {GroupState} group */
function createSpareBadge(group) {
  const { text, className } = describeSpareCount(group.spareCount);
  return group.retired ? createBadge("muted", "retired") : createBadge(className, text);
}

const describeOutage = (/** @type {Member} */ { state, reason }) => (reason ? `${state} (${reason})` : state);

const getSlowNames = (/** @type {State} */ state) => new Set(state.status?.cluster.slow_signers.map(({ name }) => name));

/** @param {?GroupState[]} groups Sorted by `spareCount`. */
export function createSpareDistribution(groups) {
  if (!groups) return createNote(NOT_LOADED_TEXT);
  /** @type {Map<?number, number>} */
  const groupCounts = new Map();
  for (const group of groups.filter(({ retired }) => !retired)) {
    const spareCount = getSpareBucket(group);
    groupCounts.set(spareCount, (groupCounts.get(spareCount) ?? 0) + 1);
  }
  const cells = [...groupCounts].flatMap(([spareCount, groupCount]) => {
    const { text, className } = describeSpareCount(spareCount);
    const bar = createBlock(`bar ${className}`);
    bar.style.width = `${(100 * groupCount) / groups.length}%`;
    return [createLink(text, "groups", { spare: `${spareCount}` }), bar, createSpan("", formatCount(groupCount))];
  });
  return createBlock("",
    createNote("Members that are not excluded, offline, declining or silent, minus the threshold."), createBlock("distribution", ...cells));
}

/**
 * @param {State} state
 * @param {URLSearchParams} parameters
 * @returns {View}
 */
export function createGroupsView(state, parameters) {
  const spare = parameters.get("spare");
  const search = createSearchInput("Group, or exact signer", () => table.showPage(0));
  const listGroups = () => {
    const text = search.value.trim();
    return state.groups?.filter((group) =>
      (spare === null || (!group.retired && `${getSpareBucket(group)}` === spare))
      && (group.id.includes(text) || group.members.some(({ name }) => name === text)));
  };
  const table = createPagedTable("page", ["Group", "Spare members", "Threshold", "Unavailable", "Slow"], listGroups, (group) => {
    const slowNames = getSlowNames(state);
    const slowMembers = group.members.filter(({ name }) => slowNames.has(name) && !group.outages.has(name));
    return [
      createLink(group.id, "groups/detail", { id: group.id }),
      createSpareBadge(group),
      `${group.threshold} of ${group.members.length}`,
      createSpan("", ...[...group.outages].map(([name, outage]) => createBadge("critical", `${name} ${outage.state}`))),
      createSpan("", ...slowMembers.map(({ name }) => createBadge("warning", name))),
    ];
  });
  const controls = createBlock("controls", search, spare === null ? "" : createLink("Show all groups", "groups"));
  return { root: createPanel("Groups", createNote("Fewest spare members first."), controls, table.root), update: table.update };
}

/**
 * @param {State} state
 * @param {URLSearchParams} parameters
 * @returns {View}
 */
export function createGroupView(state, parameters) {
  const root = createBlock("");
  function update() {
    const group = state.groups?.find(({ id }) => id === parameters.get("id"));
    if (!group) return updateChildren(root, createNote(state.groups ? "The token's scope has no group with this id." : NOT_LOADED_TEXT));
    const slowNames = getSlowNames(state);
    const rows = group.members.map(({ name, organization }) => {
      const outage = group.outages.get(name);
      return [
        createLink(name, "groups", { search: name }),
        createUserText(organization),
        outage ? createBadge("critical", describeOutage(outage)) : slowNames.has(name) ? createBadge("warning", "slow") : "",
        outage?.since_unix_ms ? createTime(outage.since_unix_ms) : "",
      ];
    });
    updateChildren(root,
      createPanel(group.id, createFieldList([
        ["Spare members", createSpareBadge(group)],
        ...(group.detail ? /** @type {[string, string][]} */ ([["Cause", group.detail]]) : []),
        ["Threshold", `${group.threshold} of ${group.members.length}`],
        ["Formats", group.formats.join(", ")],
        ["Key id", createSpan("identifier", group.key_id)],
        ["Related", createSpan("",
          createLink("Requests", "requests", { group: group.id }), " · ", createLink("Evidence", "evidence", { search: group.id }))],
      ])),
      createPanel("Members", createTable(["Signer", "Organization", "State", "Since"], rows)));
  }
  return { root, update };
}
