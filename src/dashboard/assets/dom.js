// Builds and updates elements. Strings only ever become text nodes or attribute values, never markup.

const SVG_TAGS = new Set(["svg", "polyline", "text"]);

/** `children` may be nodes, strings, numbers and nested arrays of them. null and false are skipped. */
export function createElement(tag, {style = {}, ...attributes} = {}, ...children) {
  const element = SVG_TAGS.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag)
                                    : document.createElement(tag);
  Object.assign(element.style, style);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat(Infinity).filter((child) => child !== null && child !== false));
  return element;
}

function updateNode(node, replacement) {
  if (node.isEqualNode(replacement)) return;
  if (node.nodeName !== replacement.nodeName || node.nodeType !== Node.ELEMENT_NODE) {
    node.replaceWith(replacement);
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!replacement.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const {name, value} of replacement.attributes) {
    if (name === "style") node.style.cssText = value;
    else node.setAttribute(name, value);
  }
  updateChildren(node, [...replacement.childNodes]);
}

/** Changes only the nodes that differ, so that selections and scroll positions survive a refresh. */
export function updateChildren(parent, replacements) {
  const nodes = [...parent.childNodes];
  replacements.forEach((replacement, index) => {
    if (index >= nodes.length) parent.append(replacement);
    else if (replacement.nodeName !== "CANVAS") updateNode(nodes[index], replacement);
    else if (!nodes[index].isEqualNode(replacement)) nodes[index].replaceWith(replacement);
  });
  for (const node of nodes.slice(replacements.length)) node.remove();
}

export function createSection(title, ...children) {
  return createElement("section", {}, createElement("h2", {}, title), children);
}

export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createElement("span", {class: "muted"}, emptyText);
  const createCell = (content, index) => createElement("td", {"data-label": headings[index]}, content);
  return createElement("table", {},
    createElement("tr", {}, headings.map((heading) => createElement("th", {}, heading))),
    rows.map((cells) => createElement("tr", {}, cells.map(createCell))));
}

/** `entries` are [label, value] pairs. */
export function createDefinitionList(entries) {
  return createElement("dl", {}, entries.map(([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value))));
}

export function createStateLabel(state) {
  return createElement("span", {"class": "state", "data-state": state}, state);
}

export function createLegend(states) {
  return createElement("div", {class: "legend"}, states.map(createStateLabel));
}

export function formatPercentage(part, total) {
  return `${total > 0 ? (100 * part) / total : 0}%`;
}

export function formatDuration(seconds) {
  if (seconds < 1) return `${Math.round(Math.max(seconds, 0) * 1000)} ms`;
  if (seconds < 120) return `${seconds.toFixed(1)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** JSON represents NaN and infinities as null. */
export function formatNumber(value) {
  if (value === null) return "not finite";
  return Number.isInteger(value) ? value.toLocaleString("en") : value.toPrecision(4);
}
