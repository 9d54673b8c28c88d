// The list of claims, the daily payments and tokens, and the error rate.

import { addQuery, describeError, fetchBlob } from "./api.js";
import { renderClaimLink, renderTime, summarizeAnswer } from "./decisions.js";
import { createBadge, createElement, createPanel, createTable, createTabs, saveFile } from "./dom.js";
import { createField, createFilterForm, createSelector, getPeriodParameters, loadReport, renderRefusal, timeZone } from "./filters.js";
import { formatCents, formatDateTime, formatIdentifier, formatNumber, formatReplicas, parseDollars } from "./format.js";
import { fieldLabels } from "./problems.js";

const pageSize = 100;
const downloadTimeoutMilliseconds = 600_000;
const outcomes = ["semantic_commit", "verdict_commit", "abort", "resolution"];
const holds = [
  "none", "awaiting_ballots", "missing_ballots", "late_dissent", "discounted_dissent", "abstentions", "earlier_dissent", "payout_decrease", "follows_resolution", "payout_limit",
];
const amountLabels = Object.fromEntries(["min_payout", "max_payout", "min_claimed", "max_claimed"].map((name) => [name, fieldLabels[`${name}_cents`]]));

/** @type {(name: string, parameters: Query, page: PageContext) => HTMLElement} */
const createCSVButton = (name, parameters, { sessionSignal, reportOutcome }) => {
  const button = createElement("button", {
    id: "download-csv", type: "button",
    click: async () => {
      button.toggleAttribute("disabled", true);
      try {
        const table = await fetchBlob(addQuery(`reports/${name}`, { ...parameters, format: "csv" }), sessionSignal, { timeoutMilliseconds: downloadTimeoutMilliseconds });
        saveFile(`${name}.csv`, table, "text/csv");
      } catch (error) {
        reportOutcome(`The download of ${name}.csv has failed. ${describeError(error)}`);
      }
      button.toggleAttribute("disabled", false);
    },
  }, "Download CSV");
  return button;
};

/** @type {(isSimulated: boolean | undefined) => Child} */
const renderSimulationWarning = (isSimulated) =>
  isSimulated && createElement("p", { class: "banner warning" }, "This cluster runs simulated models. None of these amounts is owed.");

/**
 * The report of payments counts a payment on the day of its effect.
 * @type {(listed: ListedClaim) => Child}
 */
const renderPayment = ({ payment_cents: cents, time = "", effect_time: effectTime = time }) => cents !== undefined && [
  createElement("strong", {}, formatCents(cents)),
  new Date(effectTime).toDateString() !== new Date(time).toDateString() && createElement("div", { class: "muted" }, formatDateTime(effectTime)),
];

/** @type {(listed: ListedClaim) => Child[]} */
const renderClaimCells = (listed) => [
  renderTime(listed.time), renderClaimLink(listed.claim_id, listed.attempt ? { attempt: String(listed.attempt) } : {}),
  [createBadge(listed.outcome === "resolution" ? "accent" : listed.outcome, formatIdentifier(listed.outcome)),
    listed.hold && [" ", createBadge("held", formatIdentifier(listed.hold))], listed.followed_by && ` then a ${listed.followed_by}`],
  formatCents(listed.claimed_cents), listed.verdict && `${listed.payment_cents === undefined ? "Proposed: " : ""}${summarizeAnswer(listed)}`, renderPayment(listed),
  listed.missing_replicas && formatReplicas(listed.missing_replicas), listed.review && formatIdentifier(listed.review),
];

/** @type {(page: PageContext) => Promise<Child>} */
const loadClaims = async (page) => {
  const { query } = page;
  const form = createFilterForm("#/reports/claims", page,
    createSelector("Outcome", "outcome", query, outcomes), createSelector("Hold", "hold", query, holds), createSelector("Review", "review", query, ["none", "agrees", "differs"]),
    Object.entries(amountLabels).map(([name, label]) => createField(label, name, query, { inputmode: "decimal", placeholder: "$" })),
    createField(fieldLabels.missing_replica, "missing_replica", query, { inputmode: "numeric" }));
  /** @type {Query} */
  const parameters = { ...getPeriodParameters(query), outcome: query.outcome, hold: query.hold, review: query.review, missing_replica: query.missing_replica };
  for (const [name, label] of Object.entries(amountLabels)) {
    if (!query[name]) continue;
    parameters[`${name}_cents`] = parseDollars(query[name])?.toString();
    if (!parameters[`${name}_cents`]) return [form, renderRefusal(`"${label}" must be an amount such as 2,500.75.`)];
  }
  /** @type {(list: ClaimPage) => Child} */
  const render = ({ claims, cursor, complete, simulated }) => [
    renderSimulationWarning(simulated),
    createTable(["Time", "Claim", "Outcome", "Claimed", "Decision", "Payment", "Decided without", "Review"], claims.map(renderClaimCells),
      complete ? `No ${query.after ? "further " : ""}claim passes these filters.` : "No claim has passed these filters so far. The next page continues the search."),
    createElement("div", { id: "pager", class: "toolbar" }, createCSVButton("claims", parameters, page),
      query.after && createElement("a", { id: "first-page", href: addQuery("#/reports/claims", { ...query, after: undefined }) }, "First page"),
      !complete && createElement("a", { id: "next-page", href: addQuery("#/reports/claims", { ...query, after: cursor }) }, "Next page")),
  ];
  return [form, await loadReport(addQuery("reports/claims", { ...parameters, after: query.after, limit: pageSize }), page.signal, render)];
};

/** @type {(name: string, render: (report: any) => Child) => (page: PageContext) => Promise<Child>} */
const createCalendarLoader = (name, render) => async (page) => {
  const parameters = { ...getPeriodParameters(page.query), by: page.query.by };
  return [
    createFilterForm(`#/reports/${name}`, page, createSelector("By", "by", page.query, ["month"], "Day")),
    await loadReport(addQuery(`reports/${name}`, parameters), page.signal, (report) =>
      [renderSimulationWarning(report.simulated), render(report), createElement("div", { id: "pager", class: "toolbar" }, createCSVButton(name, parameters, page))]),
  ];
};

/** @type {(period: string) => string} */
const formatPeriod = (period) => period === "all" ? "Whole period" : period || "Before the upgrade";

/** @type {(report: {periods: PaymentSum[]}) => Child} */
const renderPayments = ({ periods }) => createTable(["Period", "Decisions", "Increases", "Increased by", "Decreases", "Decreased by", "Net"], periods.map((sum) => [
  formatPeriod(sum.period), formatNumber(sum.decisions), formatNumber(sum.increases), formatCents(sum.increase_cents),
  formatNumber(sum.decreases), formatCents(sum.decrease_cents), createElement("strong", {}, formatCents(sum.net_cents)),
]), "This period has no decision and no payment.");

/** @type {(report: {periods: TokenSum[]}) => Child} */
const renderTokens = ({ periods }) => [
  createElement("p", { class: "muted" }, "Each replica reports its own tokens. Those of the current minute are not included yet."),
  createTable(["Period", "Family", "Ballots", "Prompt tokens", "Completion tokens"],
    periods.map((sum) => [sum.period, sum.family, ...[sum.ballots, sum.prompt_tokens, sum.completion_tokens].map(formatNumber)]), "No replica has reported tokens in this period."),
];

/** @type {(interval: Interval, format: (value: number) => string) => Child} */
const renderInterval = ({ estimate, low = 0, high = 0 }, format) => estimate === undefined ? "Unknown"
  : [createElement("strong", {}, format(estimate)), createElement("div", { class: "muted" }, `${format(low)} to ${format(high)}`)];

/** @type {(report: {confidence: number, estimates: ErrorEstimate[], unread?: number}) => Child} */
const renderErrors = ({ confidence, estimates, unread = 0 }) => {
  /** @type {(cents: number) => string} */
  const formatDollars = (cents) => formatCents(100 * Math.round(cents / 100)).slice(0, -3);
  return [
    createElement("p", { class: "muted" }, "Estimates from ", createElement("a", { href: "#/reviews" }, "blind reviews"),
      `, with ${100 * confidence}% confidence intervals. The dollars are for all commits of the period. A family's row shows what it would have paid alone.`),
    unread > 0 && createElement("p", { class: "banner warning" }, `Reviewed commits that the families' rows omit, because their votes were not read in time: ${formatNumber(unread)}. Reload the page.`),
    estimates[0].unused > 0 && createElement("p", { class: "banner warning" }, `Reviews outside the sample, which do not count: ${formatNumber(estimates[0].unused)}.`),
    createTable(["Period", "Answers of", "Commits", "Reviewed", "Skipped", "Wrong", "Rate", "Overpaid", "Underpaid"], estimates.map((row) => [
      formatPeriod(row.period), row.family ?? createElement("strong", {}, "The commits"), ...[row.commits, row.reviewed, row.skipped, row.wrong].map(formatNumber),
      renderInterval(row.rate, (rate) => `${(100 * rate).toFixed(2)}%`), renderInterval(row.overpaid_cents, formatDollars), renderInterval(row.underpaid_cents, formatDollars),
    ]), ""),
  ];
};

/** @type {Map<string, {title: string, load: (page: PageContext) => Promise<Child>}>} */
const reports = new Map([
  ["claims", { title: "Claims", load: loadClaims }],
  ["payments", { title: "Payments", load: createCalendarLoader("payments", renderPayments) }],
  ["tokens", { title: "Tokens", load: createCalendarLoader("tokens", renderTokens) }],
  ["errors", { title: "Error rate", load: createCalendarLoader("errors", renderErrors) }],
]);

/** @type {(name: string, page: PageContext) => Promise<LoadedPage>} */
export const loadReportPage = async (name, page) => {
  const [shown, { first, last }] = [reports.get(name) ?? [...reports.values()][0], page.query];
  return {
    isFinal: true,
    content: createElement("div", { class: "page" },
      createTabs([...reports].map(([other, report]) => [report.title, addQuery(`#/reports/${other}`, { first, last }), report === shown])),
      createPanel("report", shown.title, `Oldest first, with days in ${timeZone}`, await shown.load(page))),
  };
};
