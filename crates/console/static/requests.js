// The list of requests, and one request's attempts.

/** @import {Attempt, SigningRequest} from "./api.js" */
/** @import {Content, View} from "./dom.js" */
/** @import {State} from "./state.js" */
import { fetchJson, getLatencyMs } from "./api.js";
import {
  createBadge, createBlock, createElement, createFieldList, createLink, createNote, createPanel, createSpan,
  createTable, createTime, createUserText, formatCount, formatDuration, updateChildren,
} from "./dom.js";

const PAGE_SIZE = 25;
const STATE_CLASS_NAMES = { pending: "warning", signed: "good", refused: "critical" };

const createStateBadge = (/** @type {SigningRequest} */ { state }) => createBadge(STATE_CLASS_NAMES[state], state);

/**
 * @param {State} _state
 * @param {URLSearchParams} parameters
 * @returns {View}
 */
export function createRequestsView(_state, parameters) {
  const createInput = (/** @type {string} */ label) => createElement("input", { placeholder: label, ariaLabel: label });
  const [id, group, release] = ["Request id", "Group", "Release"].map(createInput);
  const stateSelect = createElement("select", { ariaLabel: "State" }, ...["", ...Object.keys(STATE_CLASS_NAMES)].map((value) =>
    createElement("option", { value }, value || "any state")));
  const form = createElement("form", { className: "controls" }, group, release, stateSelect, id, createElement("button", {}, "Search"));
  form.onsubmit = (event) => {
    event.preventDefault();
    location.hash = id.value.trim()
      ? `requests/detail?${new URLSearchParams({ id: id.value.trim() })}`
      : `requests?${new URLSearchParams({ group: group.value.trim(), release: release.value, state: stateSelect.value })}`;
  };

  const results = createBlock("");
  const refresh = createElement("button", { onclick: loadPage }, "Refresh");
  /** @type {Record<string, string>} */
  let query = {};
  /** @type {?Promise<void>} The load of `query`, unless it failed. */
  let pageLoad = null;

  /** @param {URLSearchParams} newParameters */
  function setParameters(newParameters) {
    const previousQuery = query;
    query = { cursor: newParameters.get("cursor") ?? "" };
    for (const [name, field] of Object.entries({ group, release, state: stateSelect })) {
      query[name] = newParameters.get(name) ?? "";
      // Paging must not discard what the user has typed.
      if (query[name] !== previousQuery[name]) field.value = query[name];
    }
    pageLoad = null;
    results.replaceChildren(createNote("Loading…"));
  }

  async function loadPage() {
    const requestedQuery = query;
    /** @type {{items: SigningRequest[], next_cursor: ?string}} */
    const page = await fetchJson(["requests"], { ...query, limit: `${PAGE_SIZE}` });
    if (query !== requestedQuery) return;
    const rows = page.items.map((request) => [
      createSpan("identifier", createLink(request.id.slice(0, 8), "requests/detail", { id: request.id })),
      createLink(request.group, "groups/detail", { id: request.group }),
      createStateBadge(request),
      createUserText(request.idempotency_key),
      createUserText(request.release),
      createTime(request.accepted_at_unix_ms),
      formatDuration(getLatencyMs(request)),
      formatCount(request.attempt_count ?? null),
    ]);
    results.replaceChildren(
      createTable(["Id", "Group", "State", "Idempotency key", "Release", "Accepted", "Latency", "Attempts"], rows, "None on this page."),
      createBlock("controls", refresh, page.next_cursor ? createLink("Older", "requests", { ...query, cursor: page.next_cursor }) : ""));
  }

  // Loads once, because polling would replace the rows under the pointer.
  const update = () => (pageLoad ??= loadPage().catch((error) => {
    pageLoad = null;
    throw error;
  }));
  setParameters(parameters);
  return { root: createPanel("Requests", form, results), update, setParameters };
}

/**
 * @param {State} _state
 * @param {URLSearchParams} parameters
 * @returns {View}
 */
export function createRequestView(_state, parameters) {
  const id = parameters.get("id") ?? "";
  const root = createBlock("");
  let isFinished = false;
  async function update() {
    if (isFinished) return;
    /** @type {SigningRequest} */
    const request = await fetchJson(["requests", id]);
    /** @type {{coordinator: ?string, items: Attempt[]}} */
    const attempts = await fetchJson(["requests", id, "attempts"]);
    /** @type {[string, Content][]} */
    const fields = [
      ["State", createStateBadge(request)],
      ["Group", createLink(request.group, "groups/detail", { id: request.group })],
      ["Idempotency key", createUserText(request.idempotency_key)],
      ["Release", createUserText(request.release)],
      ["Priority", request.priority],
      ["Accepted", createTime(request.accepted_at_unix_ms)],
      ["Latency", formatDuration(getLatencyMs(request))],
    ];
    if (request.code) fields.push(["Refusal", createUserText(`${request.code}: ${request.detail}`)]);
    updateChildren(root,
      createPanel(`Request ${request.id}`, createFieldList(fields)),
      createPanel("Attempts",
        attempts.coordinator
          ? createNote(`${attempts.items.length} of ${request.attempt_count}, as ${attempts.coordinator} reported them. This is not evidence.`)
          : "",
        createTable(["Start", "Answered", "No answer", "Declined", "Invalid share"], attempts.items.map(createAttemptCells),
          "Attempts are recorded for signed requests only.")));
    isFinished = request.state !== "pending";
  }
  return { root, update };
}

/** @param {Attempt} attempt */
function createAttemptCells({ start_offset_ms, selected, silent, declined, invalid }) {
  const answered = selected.filter((name) => ![...silent, ...declined, ...invalid].includes(name));
  const createBadges = (/** @type {string} */ className, /** @type {string[]} */ names) =>
    createSpan("", ...names.map((name) => createBadge(className, name)));
  return [
    `+${formatDuration(start_offset_ms)}`,
    createBadges("muted", answered), createBadges("warning", silent), createBadges("warning", declined), createBadges("critical", invalid),
  ];
}
