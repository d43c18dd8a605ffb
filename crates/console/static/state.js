// The polled state. Long lists are fetched again only when the status shows that they changed.

/** @import {Ban, Exclusion, Group, SigningRequest, Status} from "./api.js" */
import { fetchAllItems, fetchJson, getLatencyMs } from "./api.js";

export const LATENCY_SAMPLE_COUNT = 200;
export const HISTORY_MS = 5 * 60_000;

/** @typedef {{unixMs: number, signedCount: number, rate: ?number, p50Ms: ?number, p99Ms: ?number}} Sample */
/** @typedef {Group & {exclusions: Exclusion[], spareCount: number}} GroupState */

export class State {
  /** @type {?Status} */ status = null;
  /** @type {GroupState[]} Fewest spare members first, and retired groups last. */ groups = [];
  /** @type {Exclusion[]} Newest first. */ exclusions = [];
  /** @type {Ban[]} Newest first. */ bans = [];
  /** @type {Sample[]} Oldest first. */ samples = [];
  hasLists = false;
  /** @type {Map<string, {version: number, items: any[]}>} */ #lists = new Map();

  async refresh() {
    /** @type {Status} */
    const status = await fetchJson(["status"]);
    this.status = status;
    // Every other call needs a leader, and would only time out.
    if (!status.ready) return;
    const [groups, exclusions, bans] = await Promise.all([
      this.#fetchList("groups", status.manifest_serial),
      this.#fetchList("exclusions", status.exclusion_count),
      this.#fetchList("equivocations", status.banned_coordinator_count),
      this.#addSample(status),
    ]);
    this.exclusions = exclusions.toReversed();
    this.bans = bans.toReversed();
    this.groups = joinExclusions(groups, exclusions);
    this.hasLists = true;
  }

  /**
   * @param {string} name
   * @param {number} version
   */
  async #fetchList(name, version) {
    let list = this.#lists.get(name);
    if (list?.version !== version) {
      list = { version, items: await fetchAllItems(name) };
      this.#lists.set(name, list);
    }
    return list.items;
  }

  /** @param {Status} status */
  async #addSample({ now_unix_ms: unixMs, signed_request_count: signedCount }) {
    /** @type {{items: SigningRequest[]}} */
    const { items } = await fetchJson(["requests"], { state: "signed", limit: `${LATENCY_SAMPLE_COUNT}` });
    const latenciesMs = items.map((request) => getLatencyMs(request) ?? 0).sort((left, right) => left - right);
    const getQuantile = (/** @type {number} */ fraction) => latenciesMs[Math.ceil(fraction * items.length) - 1] ?? null;
    const previous = this.samples.at(-1);
    const rate = previous && unixMs > previous.unixMs && signedCount >= previous.signedCount
      ? (1000 * (signedCount - previous.signedCount)) / (unixMs - previous.unixMs)
      : null;
    this.samples = this.samples.filter((sample) => sample.unixMs > unixMs - HISTORY_MS && sample.unixMs < unixMs);
    this.samples.push({ unixMs, signedCount, rate, p50Ms: getQuantile(0.5), p99Ms: getQuantile(0.99) });
  }
}

/**
 * @param {Group[]} groups
 * @param {Exclusion[]} exclusions
 */
function joinExclusions(groups, exclusions) {
  /** @type {Map<string, GroupState>} */
  const groupsById = new Map(groups.map((group) => [
    group.id,
    { ...group, exclusions: [], spareCount: group.members.length - group.threshold },
  ]));
  for (const exclusion of exclusions) {
    const group = groupsById.get(exclusion.group);
    if (!group) continue;
    group.exclusions.push(exclusion);
    group.spareCount -= 1;
  }
  return [...groupsById.values()].sort(
    (left, right) => Number(left.retired) - Number(right.retired) || left.spareCount - right.spareCount,
  );
}
