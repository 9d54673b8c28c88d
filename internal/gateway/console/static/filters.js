// The filter form of a report. The location holds its values, so a report can be bookmarked.

import { addQuery, fetchJSON, hasStatus } from "./api.js";
import { createElement } from "./dom.js";
import { formatIdentifier } from "./format.js";
import { fieldLabels } from "./problems.js";

/** The gateway may wait 8 s for its index, and then 15 s for the votes of reviewed claims. */
const reportTimeoutMilliseconds = 35_000;

export const timeZone = Intl.DateTimeFormat().resolvedOptions().timeZone;

/** @type {(label: string, name: string, query: Query, attributes?: Record<string, string>) => HTMLElement} */
export const createField = (label, name, query, attributes = {}) =>
  createElement("label", {}, label, createElement("input", { name, value: query[name], autocomplete: "off", ...attributes }));

/** @type {(label: string, name: string, query: Query, values: string[], emptyLabel?: string) => HTMLElement} */
export const createSelector = (label, name, query, values, emptyLabel = "Any") => createElement("label", {}, label,
  createElement("select", { name }, ["", ...values].map((value) =>
    createElement("option", { value, selected: value === query[name] || undefined }, value ? formatIdentifier(value) : emptyLabel))));

/** @type {(path: string, page: PageContext, ...fields: Child[]) => HTMLElement} */
export const createFilterForm = (path, { query, navigateTo }, ...fields) => {
  const form = /** @type {HTMLFormElement} */ (createElement("form", { id: "filters", class: "fields" },
    createField(fieldLabels.since, "first", query, { type: "date" }), createField(fieldLabels.until, "last", query, { type: "date" }),
    fields, createElement("button", { class: "primary" }, "Show")));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    navigateTo(addQuery(path, Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, String(value).trim()]))));
  });
  return form;
};

/**
 * Converts the inclusive days of the form to the parameters of the API, in the browser's time zone.
 * @type {(query: Query) => Query}
 */
export const getPeriodParameters = ({ first, last }) => ({
  since: first, until: last && (new Date(Date.parse(last) + 86_400_000).toJSON()?.slice(0, 10) ?? last), time_zone: timeZone,
});

/**
 * Returns the rendered report, or a banner and afterRefusal if a repeat of the request could not succeed.
 * @type {(path: string, signal: AbortSignal, render: (report: any) => Child, afterRefusal?: Child) => Promise<Child>}
 */
export const loadReport = async (path, signal, render, afterRefusal) => {
  try {
    return render(await fetchJSON(path, signal, { timeoutMilliseconds: reportTimeoutMilliseconds }));
  } catch (error) {
    if (!hasStatus(error, 400, 403, 404, 410)) throw error;
    return [renderRefusal(error.message), afterRefusal];
  }
};

/** @type {(message: string) => HTMLElement} */
export const renderRefusal = (message) => createElement("p", { id: "refusal", class: "banner danger" }, message);
