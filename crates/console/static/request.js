// One request, with its signature and its attempts.

/** @import {Attempt, SigningRequest} from "./api.js" */
/** @import {Content, View} from "./dom.js" */
/** @import {State} from "./state.js" */
import { fetchJson, getLatencyMs } from "./api.js";
import {
  createBadge, createBlock, createElement, createFieldList, createLink, createNote, createPanel, createSpan,
  createTable, createTime, createUserText, formatDuration, saveFile, updateChildren, NOT_LOADED_TEXT,
} from "./dom.js";

export const STATE_CLASS_NAMES = { pending: "warning", signed: "good", refused: "critical" };

export const createStateBadge = (/** @type {SigningRequest} */ { state }) => createBadge(STATE_CLASS_NAMES[state], state);

/**
 * @param {State} _state
 * @param {URLSearchParams} parameters
 * @returns {View}
 */
export function createRequestView(_state, parameters) {
  const id = parameters.get("id") ?? "";
  const root = createBlock("");
  let isFinished = false;
  function clear() {
    isFinished = false;
    updateChildren(root, createNote(NOT_LOADED_TEXT));
  }
  async function update() {
    if (isFinished) return;
    /** @type {SigningRequest} */
    let request;
    /** @type {{coordinator: ?string, items: Attempt[]}} */
    let attempts;
    try {
      request = await fetchJson(["requests", id]);
      attempts = await fetchJson(["requests", id, "attempts"]);
    } catch (error) {
      clear();
      throw error;
    }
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
    if (request.token_id) fields.push(["Token id", createSpan("identifier", createLink(request.token_id, "requests", { token_id: request.token_id }))]);
    if (request.digest_hex) fields.push(["Digest", createSpan("identifier", `${request.hash_algorithm}:${request.digest_hex}`)]);
    if (request.pending_detail) fields.push(["Cause", request.pending_detail]);
    if (request.code) fields.push(["Refusal", createUserText(`${request.code}: ${request.detail}`)]);
    updateChildren(root,
      createPanel(`Request ${request.id}`, createFieldList(fields)),
      createSignaturePanel(request),
      createPanel("Attempts",
        attempts.coordinator
          ? createNote(`${attempts.items.length} of ${request.attempt_count}, as ${attempts.coordinator} reported them. This is not evidence.`)
          : "",
        createTable(["Start", "Answered", "No answer", "Declined", "Invalid share"], attempts.items.map(createAttemptCells),
          "Attempts are recorded for signed requests only.")));
    isFinished = request.state !== "pending";
  }
  return { root, update, clear };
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

/** @param {SigningRequest} request */
function createSignaturePanel({ id, signature, key_id, envelope, signature_file }) {
  if (!signature) return "";
  const extension = signature_file?.startsWith("-----BEGIN PGP") ? "asc" : signature_file?.startsWith("untrusted") ? "minisig" : "sig";
  const saveSignature = () => (envelope
    ? saveFile(new Blob([JSON.stringify(envelope), "\n"]), `${id}.dsse.json`)
    : saveFile(new Blob([signature_file ?? Uint8Array.from(atob(signature), (byte) => byte.charCodeAt(0))]), `${id}.${extension}`));
  return createPanel("Signature", createFieldList([
    ["Ed25519, base64", createSpan("identifier", signature)],
    ["Key id", createSpan("identifier", key_id ?? "")],
    ["Signature file", createElement("button", { onclick: saveSignature }, "Download")],
  ]));
}
