// Element construction. Strings only ever become text nodes or attribute values.

import { createTextNodes, escapeControls } from "./text.js";

/** @typedef {Record<string, string | number | boolean | undefined | (() => void)>} Attributes */

/**
 * @template {Element} T
 * @param {T} element
 * @param {Attributes} attributes A function is registered as the listener of the event of that name.
 * @param {Child[]} children
 * @returns {T}
 */
function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else if (value !== undefined) element.setAttribute(name, name === "title" ? escapeControls(String(value)) : String(value));
  }
  for (const child of children) {
    if (Array.isArray(child)) populateElement(element, {}, child);
    else if (child instanceof Node) element.append(child);
    else if (child || child === 0) populateElement(element, {}, element instanceof SVGElement ? [new Text(escapeControls(String(child)))] : createTextNodes(String(child)));
  }
  return element;
}

/** @type {(tag: string, attributes: Attributes, ...children: Child[]) => HTMLElement} */
export const createElement = (tag, attributes, ...children) =>
  populateElement(document.createElement(tag), attributes, children);

/** @type {(tag: string, attributes: Attributes, ...children: Child[]) => SVGElement} */
export const createSVG = (tag, attributes, ...children) =>
  populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** @type {(id: string, title: string, caption: Child, ...children: Child[]) => HTMLElement} */
export const createPanel = (id, title, caption, ...children) =>
  createElement("section", { id, class: "panel" },
    createElement("div", { class: "panel-heading" }, createElement("h2", {}, title), createElement("div", { class: "muted" }, caption)),
    children);

/**
 * rowKeys identify the rows of a table that is refreshed; see patchChildren.
 * @type {(headings: string[], rows: Child[][], emptyText: string, rowKeys?: string[]) => HTMLElement}
 */
export const createTable = (headings, rows, emptyText, rowKeys = []) => rows.length === 0
  ? createElement("p", { class: "empty" }, emptyText)
  : createElement("div", { class: "scroll" }, createElement("table", {},
    createElement("thead", {}, createElement("tr", {}, headings.map((heading) => createElement("th", { scope: "col" }, heading)))),
    createElement("tbody", {}, rows.map((cells, index) =>
      createElement("tr", { "data-key": rowKeys[index] }, cells.map((cell, column) => createElement("td", { "data-heading": headings[column] }, cell)))))));

/**
 * A pair without a value is omitted.
 * @type {(pairs: [string, Child][]) => HTMLElement}
 */
export const createDefinitions = (pairs) =>
  createElement("dl", {}, pairs.map(([term, value]) => value && [createElement("dt", {}, term), createElement("dd", {}, value)]));

/** @type {(links: [label: string, href: string, isCurrent: boolean][]) => HTMLElement} */
export const createTabs = (links) => createElement("div", { class: "tabs" },
  links.map(([label, href, isCurrent]) => createElement("a", { href, "aria-current": isCurrent }, label)));

/** @type {(tone: string, label: string) => HTMLElement} */
export const createBadge = (tone, label) => createElement("span", { class: `badge ${tone}` }, label);

/** @type {(entries: [tone: string, label: string][]) => HTMLElement} */
export const createLegend = (entries) =>
  createElement("span", { class: "legend" }, entries.map(([tone, label]) => createElement("span", { class: tone }, label)));

/** @type {(fileName: string, content: string | Blob, type: string) => void} */
export const saveFile = (fileName, content, type) => {
  const href = URL.createObjectURL(new Blob([content], { type }));
  createElement("a", { href, download: fileName }).click();
  URL.revokeObjectURL(href);
};

/** @type {(label: string, fileName: string, text: string) => HTMLElement} */
export const createDownloadButton = (label, fileName, text) =>
  createElement("button", { type: "button", click: () => saveFile(fileName, text, "application/json") }, label);
