// The polled state. Long lists are fetched again only when the status shows that they changed.

/** @import {Ban, Exclusion, Group, Outage, Status} from "./api.js" */
import { fetchAllItems, fetchJson } from "./api.js";

export const HISTORY_MS = 5 * 60_000;
/** Their sum is the longest time for which a hung gateway goes unnoticed. */
export const POLL_INTERVAL_MS = 1500;
const STATUS_TIMEOUT_MS = 3000;

/** @typedef {{unixMs: number, rate?: number, p50Ms?: ?number, p99Ms?: ?number}} Sample */
/** @typedef {Group & {outages: Map<string, Outage>, spareCount: ?number}} GroupState `spareCount` is null if unknown. */

/** The field of the status that changes with each list. */
const VERSION_FIELDS = /** @type {const} */ ({
  groups: "manifest_serial", exclusions: "exclusion_count", equivocations: "banned_coordinator_count",
});
/** @typedef {keyof typeof VERSION_FIELDS} ListName */

/** A value that may be out of date is null, so that no view can show it as current. */
export class State {
  /** @type {?Status} Null unless the gateway answered the last poll and was ready. */ status = null;
  identity = "";
  /** @type {?GroupState[]} Fewest spare members first, and retired groups last. */ groups = null;
  /** @type {?Exclusion[]} Newest first. */ exclusions = null;
  /** @type {?Ban[]} Newest first. */ bans = null;
  /** @type {Sample[]} Oldest first, by the browser's clock. */ samples = [];
  /** @type {Map<ListName, {version: number, items: any[]}>} */ #lists = new Map();

  async refreshStatus() {
    try {
      /** @type {Status} */
      const status = await fetchJson(["status"], {}, STATUS_TIMEOUT_MS);
      this.identity = `${status.deployment_id} · ${status.gateway} · ${status.version}`;
      if (!status.ready) throw new Error("this gateway is not ready: its /readyz names the cause");
      this.status = status;
    } catch (error) {
      this.status = null;
      throw error;
    } finally {
      this.#publishLists();
      this.#addSample();
    }
  }

  async refreshLists() {
    const names = /** @type {ListName[]} */ (Object.keys(VERSION_FIELDS));
    const results = await Promise.allSettled(names.map((name) => this.#fetchList(name)));
    this.#publishLists();
    for (const result of results) if (result.status === "rejected") throw result.reason;
  }

  /** @param {ListName} name */
  async #fetchList(name) {
    const version = this.status?.[VERSION_FIELDS[name]];
    if (version === undefined || this.#lists.get(name)?.version === version) return;
    this.#lists.delete(name);
    this.#lists.set(name, { version, items: await fetchAllItems(name) });
  }

  #publishLists() {
    const getItems = (/** @type {ListName} */ name) => (this.status && this.#lists.get(name)?.items) ?? null;
    const [groups, exclusions] = [getItems("groups"), getItems("exclusions")];
    this.exclusions = exclusions?.toReversed() ?? null;
    this.bans = getItems("equivocations")?.toReversed() ?? null;
    this.groups = this.status && groups && exclusions && joinOutages(groups, exclusions, this.status);
  }

  #addSample() {
    const unixMs = Date.now();
    this.samples = this.samples.filter((sample) => sample.unixMs > unixMs - HISTORY_MS && sample.unixMs < unixMs);
    // Polling pauses while the tab is hidden, and the charts must show that gap.
    const lastUnixMs = this.samples.at(-1)?.unixMs ?? unixMs;
    if (unixMs - lastUnixMs > POLL_INTERVAL_MS + STATUS_TIMEOUT_MS) this.samples.push({ unixMs: lastUnixMs });
    const { status } = this;
    this.samples.push({ unixMs, rate: status?.signatures_per_second, p50Ms: status?.p50_wait_ms, p99Ms: status?.p99_wait_ms });
  }
}

export const getLeaderReport = (/** @type {{status: ?Status}} */ { status }) => (status?.has_leader_report ? status.cluster : null);

/**
 * @param {Group[]} groups
 * @param {Exclusion[]} exclusions
 * @param {Status} status
 * @returns {GroupState[]}
 */
function joinOutages(groups, exclusions, status) {
  const { cluster } = status;
  const offlineSigners = new Map(Object.entries(cluster.offline_signers));
  const stalledGroups = new Map(Object.entries(cluster.stalled_groups));
  const outagesById = new Map(groups.map(({ id, members }) => {
    const outages = new Map(Object.entries(stalledGroups.get(id) ?? {}));
    for (const { name, reason } of members) {
      const outage = reason === "retired" ? { state: "offline", reason, since_unix_ms: 0 } : offlineSigners.get(name);
      if (outage) outages.set(name, outage);
    }
    return [id, outages];
  }));
  for (const { group, member, excluded_at_unix_ms } of exclusions) {
    outagesById.get(group)?.set(member, { state: "excluded", reason: null, since_unix_ms: excluded_at_unix_ms });
  }
  return groups.map((group) => {
    const outages = outagesById.get(group.id) ?? new Map();
    const spareCount = group.members.length - outages.size - group.threshold;
    // Without a report, the count is only an upper bound.
    return { ...group, outages, spareCount: getLeaderReport({ status }) || spareCount < 0 ? spareCount : null };
  }).sort((left, right) => Number(left.retired) - Number(right.retired) || (left.spareCount ?? 0) - (right.spareCount ?? 0));
}
