// Sign-in, routing by URL fragment, and the polling loop.

/** @import {View} from "./dom.js" */
import { getToken, setToken } from "./api.js";
import { getElement, updateChildren } from "./dom.js";
import { clearErrors, reportResult, setError } from "./errors.js";
import { createEvidenceView } from "./evidence.js";
import { createGroupView, createGroupsView } from "./groups.js";
import { createOverview } from "./overview.js";
import { createRequestView } from "./request.js";
import { createRequestsView } from "./requests.js";
import { parseRoute } from "./route.js";
import { POLL_INTERVAL_MS, State } from "./state.js";

/** @type {Map<string, (state: State, parameters: URLSearchParams) => View>} */
const VIEW_CONSTRUCTORS = new Map([
  ["overview", createOverview],
  ["groups", createGroupsView],
  ["groups/detail", createGroupView],
  ["requests", createRequestsView],
  ["requests/detail", createRequestView],
  ["evidence", createEvidenceView],
]);

/** @type {?State} Null while signed out. */
let state = null;
/** @type {?View} */
let view = null;
let viewName = "";
/** @type {WeakSet<State | View>} Those whose last refresh has not settled. */
const refreshing = new WeakSet();

/**
 * @param {State | View} owner
 * @param {() => Promise<void>} refresh
 */
async function refreshUnlessBusy(owner, refresh) {
  if (refreshing.has(owner)) return;
  refreshing.add(owner);
  await refresh().finally(() => refreshing.delete(owner));
}

/** @param {?string} token */
function changeToken(token) {
  setToken(token);
  state = token === null ? null : new State();
  view = null;
  getElement("sign-in").hidden = state !== null;
  getElement("navigation").hidden = state === null;
  getElement("view").replaceChildren();
  getElement("identity").replaceChildren();
  clearErrors();
  showRoute();
  if (state) pollState(state);
}

function showRoute() {
  if (!state) return;
  const route = parseRoute();
  const name = VIEW_CONSTRUCTORS.has(route.name) ? route.name : "overview";
  setError("view", null);
  setError("download", null);
  if (name === viewName && view?.setParameters) {
    view.setParameters(route.parameters);
    // A new identity, so that a load for the previous parameters neither blocks nor reports.
    view = { ...view };
  } else {
    viewName = name;
    view = (VIEW_CONSTRUCTORS.get(name) ?? createOverview)(state, route.parameters);
    getElement("view").replaceChildren(view.root);
  }
  for (const link of getElement("navigation").querySelectorAll("a")) {
    link.ariaCurrent = name.startsWith(link.hash.slice(1)) ? "page" : null;
  }
  updateView();
}

function updateView() {
  const updatedView = view;
  if (updatedView?.clear && !state?.status) updatedView.clear();
  else if (updatedView) refreshUnlessBusy(updatedView, () => reportResult("view", updatedView.update(), () => view === updatedView));
}

/** @param {State} polledState The loop ends when another token replaces it. */
async function pollState(polledState) {
  const isCurrent = () => state === polledState;
  while (isCurrent()) {
    if (!document.hidden) {
      await reportResult("status", polledState.refreshStatus(), isCurrent);
      if (!isCurrent()) return;
      updateChildren(getElement("identity"), polledState.identity);
      // Not awaited: a slow list must not delay the next poll of the status.
      updateView();
      refreshUnlessBusy(polledState, () => reportResult("lists", polledState.refreshLists(), isCurrent).then(updateView));
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

getElement("sign-in").onsubmit = (event) => {
  event.preventDefault();
  const input = /** @type {HTMLInputElement} */ (getElement("token"));
  changeToken(input.value.trim());
  input.value = "";
};
getElement("sign-out").onclick = () => changeToken(null);
addEventListener("tokenrejected", () => changeToken(null));
addEventListener("hashchange", showRoute);
changeToken(getToken());
