// Prints the spare count that the console computes for the group in its argument, which is as the API lists it.

import { State } from "../static/state.js";

const status = {
  ready: true, has_leader_report: true, manifest_serial: 1, exclusion_count: 0, banned_coordinator_count: 0,
  cluster: { offline_signers: {}, stalled_groups: {} },
};

Object.assign(globalThis, {
  sessionStorage: { getItem: () => "token" },
  async fetch(/** @type {string} */ path) {
    const items = path.startsWith("../v1/groups?") ? [JSON.parse(process.argv[2])] : [];
    return Response.json(path.startsWith("../v1/status?") ? status : { items });
  },
});

const state = new State();
await state.refreshStatus();
await state.refreshLists();
console.log(state.groups?.[0].spareCount);
