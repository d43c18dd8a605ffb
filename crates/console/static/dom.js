// Builds elements. A string always becomes a text node, so no value from the API is parsed as HTML.

import { getParameter, setParameter } from "./route.js";

/** @typedef {Node | string} Content */
/**
 * A view with `setParameters` is kept when only the parameters in the URL change. One that fetches its own data
 * has `clear`, which removes that data until the next `update`.
 * @typedef {{root: HTMLElement, update: () => void | Promise<void>, clear?: () => void,
 *   setParameters?: (parameters: URLSearchParams) => void}} View
 */

const OBJECT_URL_LIFETIME_MS = 60_000;
export const NOT_LOADED_TEXT = "Not loaded.";

export const getElement = (/** @type {string} */ id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {NoInfer<Partial<HTMLElementTagNameMap[Tag]>>} properties
 * @param {Content[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/**
 * Replaces the children of `parent` only if they differ, which preserves focus and selection.
 * @param {Element} parent
 * @param {Content[]} children
 */
export function updateChildren(parent, ...children) {
  const candidate = /** @type {Element} */ (parent.cloneNode());
  candidate.append(...children);
  if (!candidate.isEqualNode(parent)) parent.replaceChildren(...candidate.childNodes);
}

/** @type {(className: string, ...children: Content[]) => HTMLElement} */
export const createBlock = (className, ...children) => createElement("div", { className }, ...children);

/** @type {(className: string, ...children: Content[]) => HTMLElement} */
export const createSpan = (className, ...children) => createElement("span", { className }, ...children);

/** @type {(className: string, text: string) => HTMLElement} */
export const createBadge = (className, text) => createSpan(`badge ${className}`, text);

/** @type {(text: string) => HTMLElement} */
export const createNote = (text) => createElement("p", { className: "muted" }, text);

/** Isolates a user's text, so that its direction overrides do not reorder the text around it. */
export const createUserText = (/** @type {?string} */ text) => createElement("bdi", { title: text ?? "" }, text ?? "");

/** @type {(text: string, viewName: string, parameters?: Record<string, string>) => HTMLElement} */
export const createLink = (text, viewName, parameters) =>
  createElement("a", { href: `#${viewName}?${new URLSearchParams(parameters)}` }, text);

/** @type {(title: string, ...children: Content[]) => HTMLElement} */
export const createPanel = (title, ...children) =>
  createElement("section", { className: "panel", ariaLabel: title }, createElement("h2", {}, title), ...children);

/** @param {[string, Content][]} fields */
export function createFieldList(fields) {
  const items = fields.flatMap(([name, value]) => [createElement("dt", {}, name), createElement("dd", {}, value)]);
  return createElement("dl", {}, ...items);
}

/**
 * @param {string[]} headings
 * @param {?Content[][] | undefined} rows Absent if the list is unknown.
 */
export function createTable(headings, rows, emptyText = "None.") {
  if (!rows) return createNote(NOT_LOADED_TEXT);
  if (rows.length === 0) return createNote(emptyText);
  const createRow = (/** @type {"th" | "td"} */ tag, /** @type {Content[]} */ cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createBlock("scroll", createElement("table", {},
    createElement("thead", {}, createRow("th", headings)),
    createElement("tbody", {}, ...rows.map((cells) => createRow("td", cells)))));
}

/**
 * Creates a table that renders one page of a list in memory.
 * @template Item
 * @param {string} pageKey The URL parameter that holds the page index.
 * @param {string[]} headings
 * @param {() => ?Item[] | undefined} listItems
 * @param {(item: Item) => Content[]} createCells
 */
export function createPagedTable(pageKey, headings, listItems, createCells, pageSize = 25) {
  let pageIndex = 0;
  const [table, range] = [createBlock(""), createSpan("muted")];
  const previous = createElement("button", { onclick: () => showPage(pageIndex - 1) }, "Previous");
  const next = createElement("button", { onclick: () => showPage(pageIndex + 1) }, "Next");
  const controls = createBlock("controls", previous, next, range);
  function showPage(/** @type {number} */ index) {
    setParameter(pageKey, index ? `${index}` : "");
    update();
  }
  function update() {
    const loadedItems = listItems();
    const items = loadedItems ?? [];
    pageIndex = Math.max(0, Math.min(parseInt(getParameter(pageKey)) || 0, Math.ceil(items.length / pageSize) - 1));
    const start = pageIndex * pageSize;
    const end = Math.min(start + pageSize, items.length);
    updateChildren(table, createTable(headings, loadedItems?.slice(start, end).map(createCells)));
    updateChildren(range, `${formatCount(start + 1)} to ${formatCount(end)} of ${formatCount(items.length)}`);
    previous.disabled = start === 0;
    next.disabled = end === items.length;
    controls.hidden = items.length <= pageSize;
  }
  return { root: createBlock("", table, controls), update, showPage };
}

/**
 * Creates an input whose text is kept in the URL parameter `search`.
 * @param {string} placeholder
 * @param {() => void} handleChange
 */
export function createSearchInput(placeholder, handleChange) {
  const input = createElement("input", { type: "search", placeholder, ariaLabel: "Search", value: getParameter("search") });
  input.oninput = () => {
    setParameter("search", input.value);
    handleChange();
  };
  return input;
}

/**
 * Saves through an object URL, because a link to the API could not carry the token in a header.
 * @param {Blob} content
 * @param {string} fileName
 */
export function saveFile(content, fileName) {
  const href = URL.createObjectURL(content);
  createElement("a", { href, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(href), OBJECT_URL_LIFETIME_MS);
}

export const formatCountOf = (/** @type {number} */ count, /** @type {string} */ noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;

export const formatCount = (/** @type {?number | undefined} */ count) =>
  count?.toLocaleString("en-US", { maximumFractionDigits: count < 10 ? 1 : 0 }) ?? "–";

/** @param {?number | undefined} durationMs */
export function formatDuration(durationMs) {
  if (typeof durationMs !== "number") return "–";
  if (durationMs < 1000) return `${Math.round(durationMs)} ms`;
  if (durationMs < 120_000) return `${(durationMs / 1000).toFixed(1)} s`;
  if (durationMs < 7_200_000) return `${Math.round(durationMs / 60_000)} min`;
  return `${(durationMs / 3_600_000).toFixed(1)} h`;
}

/** @param {number} unixMs */
export function createTime(unixMs) {
  const dateTime = new Date(unixMs).toISOString();
  return createElement("time", { dateTime }, `${dateTime.slice(0, 19).replace("T", " ")} UTC`);
}
