// The list of requests.

/** @import {SigningRequest} from "./api.js" */
/** @import {View} from "./dom.js" */
/** @import {State} from "./state.js" */
import { fetchJson, getLatencyMs } from "./api.js";
import {
  createBlock, createElement, createLink, createNote, createPanel, createSpan, createTable, createTime, createUserText,
  formatCount, formatDuration, updateChildren, NOT_LOADED_TEXT,
} from "./dom.js";
import { createStateBadge, STATE_CLASS_NAMES } from "./request.js";

const PAGE_SIZE = 25;

/** @typedef {{items: SigningRequest[], next_cursor: ?string, lost_items?: unknown[]}} Page */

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
 * Returns the API's form of what a user has entered, which may be copied from this page or from `sha256sum`.
 * @param {string} name
 * @param {string} value
 */
function normalizeField(name, value) {
  // A release label and a name can begin or end with a space.
  if (["release", "name", "requester"].includes(name)) return value;
  const text = value.trim();
  if (name === "digest") return text.replace(/^[\da-f]{64}$/i, "sha256:$&");
  if (name !== "since" && name !== "until") return text;
  return text.replace(/^[\d-]{10}$/, "$&T00:00Z").replace(/^([\d-]{10}) ([\d:.]+) UTC$/, "$1T$2Z");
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
    digest: createInput("Digest, such as sha256:…"),
    name: createInput("Subject name"),
    requester: createInput("Requester"),
    since: createInput("Since, such as 2030-01-31T00:00Z"),
    until: createInput("Until"),
    group: createInput("Group"),
    release: createInput("Release"),
    state: createElement("select", { ariaLabel: "State" }, ...options),
    token_id: createInput("Token id"),
    id_prefix: createInput("Request id"),
  });
  const form = createElement("form", { className: "controls" }, ...fields.map(([, field]) => field), createElement("button", {}, "Search"));
  form.onsubmit = (event) => {
    event.preventDefault();
    showQuery(Object.fromEntries(fields.map(([name, { value }]) => [name, normalizeField(name, value)])));
  };

  const results = createBlock("");
  /** @type {Record<string, string>} */
  let query = {};
  /** @type {?Page} */
  let shownPage = null;
  let loadedAtUnixMs = 0;

  /** @param {URLSearchParams} newParameters */
  function setParameters(newParameters) {
    const previousQuery = query;
    query = { cursor: newParameters.get("cursor") ?? "" };
    for (const [name, field] of fields) {
      query[name] = newParameters.get(name) ?? "";
      // Paging must not discard what the user has typed.
      if (query[name] !== previousQuery[name]) field.value = query[name];
    }
    shownPage = null;
    results.replaceChildren(createNote("Loading…"));
  }

  function clear() {
    shownPage = null;
    updateChildren(results, createNote(NOT_LOADED_TEXT));
  }

  /** Loads each query once and then only its pending rows, because new rows would move those under the pointer. */
  async function update() {
    const [requestedQuery, previousPage] = [query, shownPage];
    const isCurrent = () => query === requestedQuery && results.isConnected;
    /** @type {Page} */
    let page = { items: [], next_cursor: query.cursor };
    try {
      if (previousPage) page = { ...previousPage, items: await Promise.all(previousPage.items.map(refreshRequest)) };
      // The gateway bounds the work of one call, so a page before the last may be empty.
      while (isCurrent() && page.items.length === 0 && page.next_cursor !== null) {
        const earlierLostItems = page.lost_items ?? [];
        page = await fetchJson(["requests"], { ...query, cursor: page.next_cursor, limit: `${PAGE_SIZE}` });
        page.lost_items = earlierLostItems.concat(page.lost_items ?? []);
      }
    } catch (error) {
      if (isCurrent()) clear();
      throw error;
    }
    if (!isCurrent()) return;
    shownPage = page;
    if (!previousPage) loadedAtUnixMs = Date.now();
    updateChildren(results,
      createTable(["Id", "Group", "State", "Idempotency key", "Release", "Token name", "Accepted", "Latency", "Attempts"], page.items.map(createCells),
        query.release === query.release.trim() ? "None." : "None. The release that you searched for begins or ends with a space."),
      page.lost_items?.length ? createNote(`Incomplete: the gateways have lost ${formatCount(page.lost_items.length)} requests that may match.`) : "",
      createBlock("controls",
        createElement("button", { onclick: () => showQuery(query) }, "Refresh"),
        createSpan("muted", "Listed at ", createTime(loadedAtUnixMs)),
        page.next_cursor ? createLink("Older", "requests", { ...query, cursor: page.next_cursor }) : ""));
  }

  setParameters(parameters);
  return { root: createPanel("Requests", form, results), update, clear, setParameters };
}

/**
 * @param {SigningRequest} request
 * @returns {Promise<SigningRequest>}
 */
async function refreshRequest(request) {
  if (request.state !== "pending") return request;
  return { token_name: request.token_name, ...await fetchJson(["requests", request.id], { envelope: "false" }) };
}

/** @param {SigningRequest} request */
function createCells(request) {
  return [
    createSpan("identifier", createLink(request.id.slice(0, 8), "requests/detail", { id: request.id })),
    createLink(request.group, "groups/detail", { id: request.group }),
    createStateBadge(request),
    createUserText(request.idempotency_key),
    createUserText(request.release),
    createUserText(request.token_name ?? null),
    createTime(request.accepted_at_unix_ms),
    formatDuration(getLatencyMs(request)),
    formatCount(request.attempt_count),
  ];
}
