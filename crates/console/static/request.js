// One request, with its signature and its attempts.

/** @import {Attempt, SigningRequest, Submission} from "./api.js" */
/** @import {Content, View} from "./dom.js" */
/** @import {State} from "./state.js" */
import { fetchJson, getLatencyMs } from "./api.js";
import {
  createBadge, createBlock, createElement, createFieldList, createLink, createNote, createPanel, createSpan,
  createTable, createTime, createUserText, formatCountOf, formatDuration, saveFile, updateChildren, NOT_LOADED_TEXT,
} from "./dom.js";

/** The API lists no more rounds of one request. */
const MAX_ROUND_COUNT = 16;
const MAX_SUBJECT_COUNT = 100;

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
  /** @type {Submission | undefined} Fetched once, since it holds the payload. */
  let submission;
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
      submission ??= /** @type {Submission} */ (await fetchJson(["requests", id, "submission"]));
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
    if (submission.token_name) fields.push(["Token name", createUserText(submission.token_name)]);
    if (submission.token_revoked_at_unix_ms) fields.push(["Token revoked", createTime(submission.token_revoked_at_unix_ms)]);
    fields.push(...listCallerFields(submission));
    if (request.pending_detail) fields.push(["Cause", request.pending_detail]);
    if (request.code) fields.push(["Refusal", createUserText(`${request.code}: ${request.detail}`)]);
    updateChildren(root,
      createPanel(`Request ${request.id}`, createFieldList(fields)),
      createStatementPanel(request.id, submission),
      createSignaturePanel(request),
      createPanel("Attempts",
        attempts.coordinator
          ? createNote(`${describeRounds(request.attempt_count ?? 0, attempts.items.length)}, as ${attempts.coordinator} reported them. This is not evidence.`)
          : "",
        createTable(["Start", "Answered", "No answer", "Not awaited", "Declined", "Invalid share"],
          attempts.items.map((attempt) => createAttemptCells(attempt, attempts.items)),
          "Attempts are recorded for signed requests only.")));
    isFinished = request.state !== "pending";
  }
  return { root, update, clear };
}

/** @param {Submission} submission */
function listCallerFields({ requester_key, source_address, forwarded_for, claims = {} }) {
  /** @type {[string, Content][]} */
  const fields = [["Requester key", createSpan("identifier", createLink(requester_key, "requests", { requester: requester_key }))]];
  if (source_address) fields.push(["Source address", source_address]);
  if (forwarded_for) fields.push(["Forwarded for, as that address stated", forwarded_for.join(", ")]);
  for (const [name, value] of Object.entries(claims)) fields.push([`Claim ${name}`, createUserText(value)]);
  return fields;
}

/**
 * The list also has the probe rounds, which test slow members and count as no attempt.
 * @param {number} attemptCount
 * @param {number} roundCount
 */
function describeRounds(attemptCount, roundCount) {
  const attempts = formatCountOf(attemptCount, "attempt");
  if (roundCount === MAX_ROUND_COUNT) return `${attempts}, of which the table has only the first rounds`;
  return roundCount > attemptCount ? `${attempts} and ${formatCountOf(roundCount - attemptCount, "probe round")}` : attempts;
}

/**
 * @param {string} id
 * @param {Submission} submission
 */
function createStatementPanel(id, { statement, hash_algorithm, digest_hex, payload_bytes, subjects, ambiguity }) {
  if (!statement) return createPanel("Statement", createNote("Retention has deleted it."));
  const { payload } = statement;
  /** @type {[string, Content][]} */
  const fields = Object.entries(statement)
    .filter(([name]) => !["payload", "digest", "hash_algorithm"].includes(name))
    .map(([name, value]) => [name, createUserText(`${value}`)]);
  if (ambiguity) fields.push(["Warning", createUserText(ambiguity)]);
  const namedSubjects = (subjects ?? []).filter(({ name }) => name !== null);
  for (const { name, digests } of namedSubjects.slice(0, MAX_SUBJECT_COUNT)) {
    fields.push(["Subject", createUserText(name || "(no name)")]);
    fields.push(["Subject's digests", createSpan("identifier", createUserText(digests.join(" ")))]);
  }
  if (namedSubjects.length > MAX_SUBJECT_COUNT) {
    const omitted = formatCountOf(namedSubjects.length - MAX_SUBJECT_COUNT, "further subject");
    fields.push(["Not shown", `${omitted}; "frostproof requests ${id}" lists all`]);
  }
  const digestLabel = namedSubjects.length > 0 ? "Statement's digest" : "Digest";
  if (digest_hex) fields.push([digestLabel, createSpan("identifier", `${hash_algorithm}:${digest_hex}`)]);
  if (typeof payload === "string") {
    const savePayload = () => saveFile(new Blob([decodeBase64(payload)]), `${id}.payload`);
    fields.push(["Payload", createElement("button", { onclick: savePayload }, `Save ${formatCountOf(payload_bytes ?? 0, "byte")}`)]);
  }
  return createPanel("Statement", createFieldList(fields));
}

const decodeBase64 = (/** @type {string} */ text) => Uint8Array.from(atob(text), (byte) => byte.charCodeAt(0));

/**
 * @param {Attempt} attempt
 * @param {Attempt[]} attempts All of the request. The signature cut short those that started after a complete one.
 */
function createAttemptCells({ start_offset_ms, selected, silent, declined, invalid }, attempts) {
  const isCutShort = attempts.some((other) =>
    other.start_offset_ms < start_offset_ms && other.silent.length + other.declined.length + other.invalid.length === 0);
  const answered = selected.filter((name) => ![...silent, ...declined, ...invalid].includes(name));
  const createBadges = (/** @type {string} */ className, /** @type {string[]} */ names) =>
    createSpan("", ...names.map((name) => createBadge(className, name)));
  return [
    `+${formatDuration(start_offset_ms)}`,
    createBadges("muted", answered), createBadges("warning", isCutShort ? [] : silent), createBadges("muted", isCutShort ? silent : []),
    createBadges("warning", declined), createBadges("critical", invalid),
  ];
}

/** @param {SigningRequest} request */
function createSignaturePanel({ id, signature, key_id, envelope, signature_file }) {
  if (!signature) return "";
  const extension = signature_file?.startsWith("-----BEGIN PGP") ? "asc" : signature_file?.startsWith("untrusted") ? "minisig" : "sig";
  const saveSignature = () => (envelope
    ? saveFile(new Blob([JSON.stringify(envelope), "\n"]), `${id}.dsse.json`)
    : saveFile(new Blob([signature_file ?? decodeBase64(signature)]), `${id}.${extension}`));
  return createPanel("Signature", createFieldList([
    ["Ed25519, base64", createSpan("identifier", signature)],
    ["Key id", createSpan("identifier", key_id ?? "")],
    ["Signature file", createElement("button", { onclick: saveSignature }, "Download")],
  ]));
}
