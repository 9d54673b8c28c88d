// What was claimed: the terms, the declared facts and the narrative.

import { renderParagraphs } from "./direction.js";
import { createDefinitions, createElement, createPanel, createTable } from "./dom.js";
import { formatCents, formatIdentifier } from "./format.js";

/** @type {(name: string) => string} */
const formatFactName = (name) => formatIdentifier(name.replace(/_cents$/, ""));

/** @type {(name: string, value: Fact | undefined) => Child} */
const renderFact = (name, value) => {
  if (typeof value === "string") return renderParagraphs(value);
  if (typeof value === "boolean") return value ? "Yes" : "No";
  if (typeof value === "number") return name.endsWith("_cents") ? formatCents(value) : String(value);
  if (!Array.isArray(value)) return value && createDefinitions(listFacts(value));
  if (value.some((element) => typeof element !== "object")) return value.map((element) => createElement("div", {}, renderFact(name, element)));
  const rows = /** @type {Facts[]} */ (value);
  const columns = [...new Set(rows.flatMap(Object.keys))];
  return rows.length === 0 ? "None" : createTable(columns.map(formatFactName), rows.map((row) => columns.map((column) => renderFact(column, row[column]))), "");
};

/** @type {(facts: Facts) => [string, Child][]} */
const listFacts = (facts) => Object.entries(facts).map(([name, value]) => [formatFactName(name), renderFact(name, value)]);

/** @type {(claim: Terms & Partial<Claim>) => HTMLElement} */
export const renderClaim = ({ claimed_cents: claimedCents, loss_date: lossDate, coverage, facts = {}, narrative }) => createPanel("claim", "Claim", "",
  createDefinitions([
    ["Claimed", `${formatCents(claimedCents)} for a loss on ${lossDate}`],
    ["Coverage", [createElement("bdi", {}, coverage.type), `, ${coverage.effective_from} to ${coverage.effective_to}`]],
    ["Limit", `${formatCents(coverage.limit_cents)}, deductible ${formatCents(coverage.deductible_cents)}`],
    ...listFacts(facts),
  ]),
  narrative && createElement("p", { id: "narrative", class: "quoted", tabindex: 0 }, renderParagraphs(narrative)));
