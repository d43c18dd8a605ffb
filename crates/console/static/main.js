// Sign-in, routing by URL fragment, and the polling loop.

/** @import {View} from "./dom.js" */
import { AuthenticationError, getToken, setToken } from "./api.js";
import { createNote, updateChildren } from "./dom.js";
import { createEvidenceView } from "./evidence.js";
import { createGroupView, createGroupsView } from "./groups.js";
import { createOverview } from "./overview.js";
import { createRequestView, createRequestsView } from "./requests.js";
import { State } from "./state.js";

const POLL_INTERVAL_MS = 2000;

/** @type {Map<string, (state: State, parameters: URLSearchParams) => View>} */
const VIEW_CONSTRUCTORS = new Map([
  ["overview", createOverview],
  ["groups", createGroupsView],
  ["groups/detail", createGroupView],
  ["requests", createRequestsView],
  ["requests/detail", createRequestView],
  ["evidence", createEvidenceView],
]);

const getElement = (/** @type {string} */ id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @type {?State} Null while signed out. */
let state = null;
/** @type {?View} */
let view = null;
let viewName = "";

/** @param {string} hash */
function parseRoute(hash) {
  const [path, ...query] = hash.slice(1).split("?");
  return { name: VIEW_CONSTRUCTORS.has(path) ? path : "overview", parameters: new URLSearchParams(query.join("?")) };
}

/** @param {?string} message */
function showError(message) {
  getElement("error").hidden = message === null;
  updateChildren(getElement("error"), message ?? "");
}

/** @param {unknown} error */
function handleError(error) {
  if (error instanceof AuthenticationError) changeToken(null);
  showError(`Error: ${error instanceof Error ? error.message : error}`);
}

/** @param {?string} token */
function changeToken(token) {
  setToken(token);
  state = token === null ? null : new State();
  view = null;
  getElement("sign-in").hidden = state !== null;
  getElement("navigation").hidden = state === null;
  getElement("view").replaceChildren(state ? createNote("Loading…") : "");
  getElement("identity").replaceChildren();
  showError(null);
  if (state) pollState(state);
}

async function renderView() {
  if (!state?.status) return;
  const { status } = state;
  updateChildren(getElement("identity"), `${status.deployment_id} · ${status.gateway} · ${status.version}`);
  if (!view) {
    const { name, parameters } = parseRoute(location.hash);
    viewName = name;
    view = (VIEW_CONSTRUCTORS.get(name) ?? createOverview)(state, parameters);
    getElement("view").replaceChildren(view.root);
    for (const link of getElement("navigation").querySelectorAll("a")) {
      link.ariaCurrent = name.startsWith(link.hash.slice(1)) ? "page" : null;
    }
  }
  await view.update();
  const cause = status.boot_gate !== "open" ? `its boot gate is ${status.boot_gate}`
    : status.leader === null ? "it knows no leader" : "its disk is blocked";
  showError(status.ready ? null : `This gateway is not ready: ${cause}. Lists may be missing or out of date.`);
}

/** @param {State} polledState The loop ends when another token replaces it. */
async function pollState(polledState) {
  while (state === polledState) {
    try {
      if (!document.hidden) await polledState.refresh().then(renderView);
    } catch (error) {
      if (state === polledState) handleError(error);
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
window.onhashchange = () => {
  const { name, parameters } = parseRoute(location.hash);
  if (name === viewName && view?.setParameters) view.setParameters(parameters);
  else view = null;
  renderView().catch(handleError);
};
// The failure of a download.
window.onunhandledrejection = (event) => handleError(event.reason);
changeToken(getToken());
