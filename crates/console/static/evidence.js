// Exclusions and bans, with the files that frostproof-check reads.

/** @import {View} from "./dom.js" */
/** @import {State} from "./state.js" */
import { fetchResponse } from "./api.js";
import { createBlock, createElement, createLink, createNote, createPagedTable, createPanel, createSpan, createTime } from "./dom.js";

const OBJECT_URL_LIFETIME_MS = 60_000;

/**
 * Saves through an object URL, because a link to the API could not carry the token in a header.
 * @param {string[]} segments
 * @param {string} fileName
 */
async function downloadFile(segments, fileName) {
  const href = URL.createObjectURL(await (await fetchResponse(segments)).blob());
  createElement("a", { href, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(href), OBJECT_URL_LIFETIME_MS);
}

/** @param {string} id */
function createEvidenceCells(id) {
  const createButton = (/** @type {string} */ label, /** @type {string[]} */ segments) =>
    createElement("button", { onclick: () => downloadFile(segments, `${id}.${label.toLowerCase()}.json`) }, label);
  return [
    createElement("span", { className: "identifier", title: id }, id.slice(0, 16)),
    createSpan("", createButton("Bundle", ["evidence", id]), createButton("Manifest", ["evidence", id, "manifest"])),
  ];
}

/**
 * @param {State} state
 * @param {URLSearchParams} parameters
 * @returns {View}
 */
export function createEvidenceView(state, parameters) {
  const search = createElement("input", {
    type: "search", placeholder: "Exact group or node", ariaLabel: "Search",
    value: parameters.get("search") ?? "", oninput: () => tables.forEach((table) => table.update(0)),
  });
  const isSelected = (/** @type {string[]} */ ...names) => ["", ...names].includes(search.value.trim());
  const tables = [
    createPagedTable(
      ["Member", "Group", "Excluded", "Evidence id", "Download"],
      () => state.exclusions.filter(({ member, group }) => isSelected(member, group)),
      ({ member, group, excluded_at_unix_ms, evidence_id }) => [
        member, createLink(group, "groups/detail", { id: group }), createTime(excluded_at_unix_ms), ...createEvidenceCells(evidence_id),
      ]),
    createPagedTable(
      ["Coordinator", "Banned", "Evidence id", "Download"],
      () => state.bans.filter(({ coordinator }) => isSelected(coordinator)),
      ({ coordinator, banned_at_unix_ms, evidence_id }) => [coordinator, createTime(banned_at_unix_ms), ...createEvidenceCells(evidence_id)]),
  ];
  const root = createBlock("",
    createBlock("controls", search,
      createSpan("muted", "Check offline with ", createSpan("identifier", "frostproof-check --manifest MANIFEST BUNDLE"))),
    createPanel("Exclusions", createNote("The member signed an invalid share."), tables[0].root),
    createPanel("Bans", createNote("The coordinator signed two different packages for one round."), tables[1].root));
  return { root, update: () => tables.forEach((table) => table.update()) };
}
