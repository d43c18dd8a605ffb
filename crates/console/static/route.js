// The URL fragment, which holds the view's name, search and page, so that Back and reload restore them.

export function parseRoute() {
  const [name, ...query] = location.hash.slice(1).split("?");
  return { name, parameters: new URLSearchParams(query.join("?")) };
}

export const getParameter = (/** @type {string} */ key) => parseRoute().parameters.get(key) ?? "";

/**
 * Changes the current history entry, and keeps the view.
 * @param {string} key
 * @param {string} value An empty value removes the parameter.
 */
export function setParameter(key, value) {
  const { name, parameters } = parseRoute();
  if (value) parameters.set(key, value);
  else parameters.delete(key);
  history.replaceState(null, "", `#${name}?${parameters}`);
}
