// The polled state. Long lists are fetched again only when the status shows that they changed.

/** @import {Ban, Exclusion, Group, Member, Status} from "./api.js" */
import { fetchAllItems, fetchJson } from "./api.js";
import { listStaleGroups } from "./stale_groups.js";

export const HISTORY_MS = 5 * 60_000;
/** Their sum is the longest time for which a hung gateway goes unnoticed. */
export const POLL_INTERVAL_MS = 1500;
const STATUS_TIMEOUT_MS = 3000;
/** For more stale groups than this, the whole list is fetched again. */
const MAX_GROUP_CALL_COUNT = 100;
/** The status does not show enrollments, so each poll fetches this many of the groups that wait for one. */
const ENROLLING_GROUP_CALL_COUNT = 10;

/** @typedef {{unixMs: number, rate?: number, p50Ms?: ?number, p99Ms?: ?number}} Sample */
/** @typedef {Group & {outages: Map<string, Member>, spareCount: ?number}} GroupState `spareCount` is null if unknown, and negative if the group cannot sign. */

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
  #enrollingGroupOffset = 0;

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
    if (!this.status || version === undefined) return;
    if (this.#lists.get(name)?.version === version) return name === "groups" ? this.#refreshGroups(this.status) : undefined;
    this.#lists.delete(name);
    this.#lists.set(name, { version, items: await fetchAllItems(name) });
  }

  /** @param {Status} status */
  async #refreshGroups(status) {
    /** @type {Group[]} */
    const groups = this.#lists.get("groups")?.items ?? [];
    const stale = new Set(listStaleGroups(groups, this.#lists.get("exclusions")?.items ?? [], status));
    const enrolling = groups.filter(({ retired, members }) => !retired && members.some(({ reason }) => reason === "not_enrolled"));
    for (let count = Math.min(enrolling.length, ENROLLING_GROUP_CALL_COUNT); count > 0; count--) {
      stale.add(enrolling[this.#enrollingGroupOffset++ % enrolling.length]);
    }
    try {
      if (stale.size > MAX_GROUP_CALL_COUNT) this.#lists.set("groups", { version: status.manifest_serial, items: await fetchAllItems("groups") });
      else await Promise.all([...stale].map(async (group) => Object.assign(group, await fetchJson(["groups", group.id]))));
    } catch (error) {
      this.#lists.delete("groups");
      throw error;
    }
  }

  #publishLists() {
    const getItems = (/** @type {ListName} */ name) => (this.status && this.#lists.get(name)?.items) ?? null;
    const [groups, exclusions] = [getItems("groups"), getItems("exclusions")];
    this.exclusions = exclusions?.toReversed() ?? null;
    this.bans = getItems("equivocations")?.toReversed() ?? null;
    this.groups = groups?.map(createGroupState)
      .sort((left, right) => Number(left.retired) - Number(right.retired) || (left.spareCount ?? 0) - (right.spareCount ?? 0)) ?? null;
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
 * @param {Group} group
 * @returns {GroupState}
 */
function createGroupState(group) {
  const outages = new Map(group.members.filter(({ state }) => state !== "active").map((member) => [member.name, member]));
  return { ...group, outages, spareCount: group.can_sign === null ? null : group.can_sign ? group.spare_member_count : -1 };
}
