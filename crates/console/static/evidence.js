// Exclusions and bans, with the files that frostproof-check reads.

/** @import {View} from "./dom.js" */
/** @import {State} from "./state.js" */
import { fetchResponse } from "./api.js";
import {
  createBlock, createElement, createLink, createNote, createPagedTable, createPanel, createSearchInput, createSpan, createTime, saveFile,
} from "./dom.js";
import { reportResult } from "./errors.js";

/**
 * @param {string[]} segments
 * @param {string} fileName
 */
async function downloadFile(segments, fileName) {
  saveFile(await (await fetchResponse(segments)).blob(), fileName);
}

/**
 * @param {string} id
 * @param {HTMLElement} root The view's root.
 */
function createEvidenceCells(id, root) {
  const createButton = (/** @type {string} */ label, /** @type {string[]} */ segments) => createElement("button", {
    onclick: () => reportResult("download", downloadFile(segments, `${id}.${label.toLowerCase()}.json`), () => root.isConnected),
  }, label);
  return [
    createElement("span", { className: "identifier", title: id }, id.slice(0, 16)),
    createSpan("", createButton("Bundle", ["evidence", id]), createButton("Manifest", ["evidence", id, "manifest"])),
  ];
}

/**
 * @param {State} state
 * @returns {View}
 */
export function createEvidenceView(state) {
  const root = createBlock("");
  const search = createSearchInput("Exact group or node", () => tables.forEach((table) => table.showPage(0)));
  const isSelected = (/** @type {string[]} */ ...names) => ["", ...names].includes(search.value.trim());
  const tables = [
    createPagedTable(
      "exclusion-page", ["Member", "Group", "Excluded", "Evidence id", "Download"],
      () => state.exclusions?.filter(({ member, group }) => isSelected(member, group)),
      ({ member, group, excluded_at_unix_ms, evidence_id }) => [
        member, createLink(group, "groups/detail", { id: group }), createTime(excluded_at_unix_ms), ...createEvidenceCells(evidence_id, root),
      ]),
    createPagedTable(
      "ban-page", ["Coordinator", "Banned", "Evidence id", "Download"],
      () => state.bans?.filter(({ coordinator }) => isSelected(coordinator)),
      ({ coordinator, banned_at_unix_ms, evidence_id }) => [coordinator, createTime(banned_at_unix_ms), ...createEvidenceCells(evidence_id, root)]),
  ];
  root.append(
    createBlock("controls", search,
      createSpan("muted", "Check offline with ", createSpan("identifier", "frostproof-check --manifest MANIFEST BUNDLE"))),
    createPanel("Exclusions", createNote("The member signed an invalid share."), tables[0].root),
    createPanel("Bans", createNote("The coordinator signed two different packages for one round."), tables[1].root));
  return { root, update: () => tables.forEach((table) => table.update()) };
}
