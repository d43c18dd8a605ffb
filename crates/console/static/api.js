// Calls to the gateway that served this page. The token travels only in the Authorization header.

/**
 * @typedef {{name: string, is_connected: boolean, is_banned: boolean, ready_signer_count?: number,
 *   outstanding_request_count?: number, latency_ms?: number}} Coordinator
 * @typedef {{name: string, reported_by: string, round_trip_ms: number, failure_count: number}} SlowSigner
 * @typedef {{state: string, reason: ?string, since_unix_ms: number}} Outage
 * @typedef {Record<string, Outage>} Outages By node name.
 * @typedef {{leader: ?string, gateway: ?string, ready: boolean, version: string,
 *   deployment_id: string, manifest_serial: number, signer_count: number, now_unix_ms: number,
 *   signed_request_count: number, refused_request_count: number, pending_request_count: number,
 *   is_counted_from_start: boolean, pending_backfill_count: number, backfill_p99_wait_ms: ?number,
 *   oldest_live_pending_unix_ms: ?number, exclusion_count: number, banned_coordinator_count: number,
 *   signatures_per_second: number, p50_wait_ms: ?number, p99_wait_ms: ?number, max_wait_ms: ?number,
 *   max_wait_period_ms: number, has_leader_report: boolean, has_coordinator_report: boolean,
 *   cluster: {connected_signer_count: number, coordinators: Coordinator[], slow_signers: SlowSigner[],
 *     offline_gateways: Outages, offline_signers: Outages, stalled_groups: Record<string, Outages>}}} Status
 * @typedef {{id: string, threshold: number, key_id: string, formats: string[], retired: boolean,
 *   spare_member_count: number, can_sign: ?boolean, detail: ?string, members: Member[]}} Group
 * @typedef {{name: string, organization: string, state: string, reason: ?string, since_unix_ms: ?number}} Member
 * @typedef {{group: string, member: string, evidence_id: string, excluded_at_unix_ms: number}} Exclusion
 * @typedef {{coordinator: string, evidence_id: string, banned_at_unix_ms: number}} Ban
 * @typedef {{id: string, group: string, state: "pending" | "signed" | "refused", idempotency_key: ?string,
 *   release: ?string, priority: string, accepted_at_unix_ms: number, finished_at_unix_ms: ?number,
 *   attempt_count?: number, code?: string, detail?: string, signature?: string, key_id?: string, envelope?: object,
 *   signature_file?: string, token_id?: string, token_name?: ?string, pending_detail?: string}} SigningRequest
 * @typedef {{token_name: ?string, token_revoked_at_unix_ms: ?number, hash_algorithm: ?string, digest_hex: ?string,
 *   requester_key: string, source_address: ?string, forwarded_for?: string[], claims?: Record<string, string>,
 *   subjects?: ?{name: ?string, digests: string[]}[], ambiguity?: string,
 *   payload_bytes: ?number, statement: ?Record<string, string | number>}} Submission
 * @typedef {{start_offset_ms: number, selected: string[], silent: string[], declined: string[],
 *   invalid: string[]}} Attempt
 */

const TOKEN_STORAGE_KEY = "frostproof-token";
const CALL_TIMEOUT_MS = 30_000;

export class AuthenticationError extends Error {}

export function getToken() {
  return sessionStorage.getItem(TOKEN_STORAGE_KEY);
}

/** @param {?string} token */
export function setToken(token) {
  if (token === null) sessionStorage.removeItem(TOKEN_STORAGE_KEY);
  else sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
}

/**
 * @param {string[]} segments The path after `/v1/`.
 * @param {Record<string, string>} query Empty values are omitted.
 */
export async function fetchResponse(segments, query = {}, timeoutMs = CALL_TIMEOUT_MS) {
  const token = getToken() ?? "";
  if (!/^[!-~]+$/.test(token)) throw new AuthenticationError("the token must consist of visible ASCII characters");
  const parameters = new URLSearchParams(Object.entries(query).filter(([, value]) => value));
  const response = await fetch(`../v1/${segments.map(encodeURIComponent).join("/")}?${parameters}`, {
    headers: { Authorization: `Bearer ${token}` },
    cache: "no-store",
    signal: AbortSignal.timeout(timeoutMs),
  }).catch((cause) => {
    throw new Error(`this gateway does not answer: ${cause.message}`, { cause });
  });
  // 409 is the status of a refused request.
  if (response.ok || response.status === 409) return response;
  const problem = await response.json().catch(() => ({}));
  const message = problem.detail ?? `this gateway does not answer: a proxy returned HTTP status ${response.status}`;
  throw response.status === 401 ? new AuthenticationError(message) : new Error(message);
}

/**
 * @param {string[]} segments
 * @param {Record<string, string>} [query]
 * @param {number} [timeoutMs]
 */
export async function fetchJson(segments, query, timeoutMs) {
  return (await fetchResponse(segments, query, timeoutMs)).json();
}

/** @param {string} name The list's path after `/v1/`. */
export async function fetchAllItems(name) {
  const items = [];
  let cursor = "";
  do {
    const page = await fetchJson([name], { limit: "1000", cursor });
    items.push(...page.items);
    cursor = page.next_cursor;
  } while (cursor);
  return items;
}

/** @param {SigningRequest} request */
export function getLatencyMs({ accepted_at_unix_ms, finished_at_unix_ms }) {
  // Two gateways' clocks supply the timestamps.
  return finished_at_unix_ms === null ? null : Math.max(0, finished_at_unix_ms - accepted_at_unix_ms);
}
