// The alert. Each source has at most one error, which stays until that source succeeds.

import { AuthenticationError } from "./api.js";
import { createBlock, getElement, updateChildren } from "./dom.js";

/** @typedef {"token" | "status" | "lists" | "view" | "download"} Source */

/** @type {Map<Source, string>} */
const messages = new Map();

/**
 * @param {Source} source
 * @param {?string} message
 */
export function setError(source, message) {
  if (message === null) messages.delete(source);
  else messages.set(source, message);
  getElement("error").hidden = messages.size === 0;
  updateChildren(getElement("error"), ...[...new Set(messages.values())].map((text) => createBlock("", text)));
}

export function clearErrors() {
  for (const source of messages.keys()) setError(source, null);
}

/**
 * Sets or clears the error of `source` when `operation` settles. A rejected token raises the event `tokenrejected`.
 * @param {Source} source
 * @param {void | Promise<void>} operation
 * @param {() => boolean} isCurrent False once the result no longer concerns the page.
 */
export async function reportResult(source, operation, isCurrent) {
  try {
    await operation;
    if (isCurrent()) setError(source, null);
  } catch (error) {
    if (!isCurrent()) return;
    const isTokenRejected = error instanceof AuthenticationError;
    if (isTokenRejected) dispatchEvent(new Event("tokenrejected"));
    setError(isTokenRejected ? "token" : source, `Error: ${error instanceof Error ? error.message : error}`);
  }
}
