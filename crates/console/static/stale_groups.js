// Finds the loaded groups that a newer status contradicts. The gateway alone decides whether a group can sign.

/** @import {Exclusion, Group, Status} from "./api.js" */

/**
 * @param {Group[]} groups
 * @param {Exclusion[]} exclusions
 * @param {Status} status
 */
export function listStaleGroups(groups, exclusions, status) {
  const offlineSigners = new Map(Object.entries(status.cluster.offline_signers));
  const stalledGroups = new Map(Object.entries(status.cluster.stalled_groups).map(([id, outages]) => [id, new Map(Object.entries(outages))]));
  const excludedKeys = new Set(exclusions.map(({ group, member }) => `${group} ${member}`));
  return groups.filter(({ id, members, retired, can_sign, spare_member_count }) => {
    const stalls = stalledGroups.get(id);
    const hasStaleMember = members.some(({ name, state, reason }) => {
      if (state === "excluded") return false;
      if (excludedKeys.has(`${id} ${name}`)) return true;
      if (state === "offline" && reason !== null) return false;
      const outage = offlineSigners.get(name) ?? stalls?.get(name);
      return state !== (outage?.state ?? "active") || reason !== (outage?.reason ?? null);
    });
    if (hasStaleMember || retired || spare_member_count < 0) return hasStaleMember;
    return can_sign !== (status.has_leader_report ? status.has_coordinator_report && stalls?.size !== 0 : null);
  });
}
