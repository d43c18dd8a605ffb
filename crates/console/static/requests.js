// The list of requests.

/** @import {SigningRequest} from "./api.js" */
/** @import {View} from "./dom.js" */
/** @import {State} from "./state.js" */
import { fetchJson, getLatencyMs } from "./api.js";
import {
  createBlock, createElement, createLink, createNote, createPanel, createSpan, createTable, createTime, createUserText,
  formatCount, formatDuration, NOT_LOADED_TEXT,
} from "./dom.js";
import { createStateBadge, STATE_CLASS_NAMES } from "./request.js";

const PAGE_SIZE = 25;

/**
 * Loads the view again even if the URL stays the same.
 * @param {Record<string, string>} query
 */
function showQuery(query) {
  const previousHash = location.hash;
  location.hash = `requests?${new URLSearchParams(Object.entries(query).filter(([, value]) => value))}`;
  if (location.hash === previousHash) dispatchEvent(new Event("hashchange"));
}

/**
 * @param {State} _state
 * @param {URLSearchParams} parameters
 * @returns {View}
 */
export function createRequestsView(_state, parameters) {
  const createInput = (/** @type {string} */ label) => createElement("input", { placeholder: label, ariaLabel: label });
  const options = ["", ...Object.keys(STATE_CLASS_NAMES)].map((value) => createElement("option", { value }, value || "any state"));
  const fields = Object.entries({
    group: createInput("Group"),
    release: createInput("Release"),
    state: createElement("select", { ariaLabel: "State" }, ...options),
    token_id: createInput("Token id"),
    id_prefix: createInput("Request id"),
  });
  const form = createElement("form", { className: "controls" }, ...fields.map(([, field]) => field), createElement("button", {}, "Search"));
  form.onsubmit = (event) => {
    event.preventDefault();
    showQuery(Object.fromEntries(fields.map(([name, field]) => [name, field.value.trim()])));
  };

  const results = createBlock("");
  /** @type {Record<string, string>} */
  let query = {};
  let isLoaded = false;

  /** @param {URLSearchParams} newParameters */
  function setParameters(newParameters) {
    const previousQuery = query;
    query = { cursor: newParameters.get("cursor") ?? "" };
    for (const [name, field] of fields) {
      query[name] = newParameters.get(name) ?? "";
      // Paging must not discard what the user has typed.
      if (query[name] !== previousQuery[name]) field.value = query[name];
    }
    isLoaded = false;
    results.replaceChildren(createNote("Loading…"));
  }

  /** Loads each query once, because polling would replace the rows under the pointer. */
  async function update() {
    if (isLoaded) return;
    const requestedQuery = query;
    const isCurrent = () => query === requestedQuery && results.isConnected;
    /** @type {{items: SigningRequest[], next_cursor: ?string}} */
    let page = { items: [], next_cursor: query.cursor };
    try {
      // The gateway bounds the work of one call, so a page before the last may be empty.
      while (isCurrent() && page.items.length === 0 && page.next_cursor !== null) {
        page = await fetchJson(["requests"], { ...query, cursor: page.next_cursor, limit: `${PAGE_SIZE}` });
      }
    } catch (error) {
      if (isCurrent()) results.replaceChildren(createNote(NOT_LOADED_TEXT));
      throw error;
    }
    if (!isCurrent()) return;
    isLoaded = true;
    results.replaceChildren(
      createTable(["Id", "Group", "State", "Idempotency key", "Release", "Accepted", "Latency", "Attempts"], page.items.map(createCells)),
      createBlock("controls",
        createElement("button", { onclick: () => showQuery(query) }, "Refresh"),
        page.next_cursor ? createLink("Older", "requests", { ...query, cursor: page.next_cursor }) : ""));
  }

  setParameters(parameters);
  return { root: createPanel("Requests", form, results), update, setParameters };
}

/** @param {SigningRequest} request */
function createCells(request) {
  return [
    createSpan("identifier", createLink(request.id.slice(0, 8), "requests/detail", { id: request.id })),
    createLink(request.group, "groups/detail", { id: request.group }),
    createStateBadge(request),
    createUserText(request.idempotency_key),
    createUserText(request.release),
    createTime(request.accepted_at_unix_ms),
    formatDuration(getLatencyMs(request)),
    formatCount(request.attempt_count),
  ];
}
