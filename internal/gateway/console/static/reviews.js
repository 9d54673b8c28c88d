// Blind reviews: the sample, and the form for one commit. No request of this module returns a model's answer.

import { addQuery, describeError, describeFailedWrite, fetchJSON, hasStatus, isRefusal } from "./api.js";
import { isValidClaimID } from "./decisions.js";
import { createDefinitions, createElement, createPanel, createTable } from "./dom.js";
import { createField, createFilterForm, getPeriodParameters, loadReport, renderRefusal } from "./filters.js";
import { formatCents, parseDollars } from "./format.js";
import { patchChildren, waitForClick } from "./patch.js";
import { fieldLabels } from "./problems.js";
import { renderClaim } from "./terms.js";
import { createTextNodes } from "./text.js";

const pageSize = 100;

/** @type {(sampled: SamplePage["claims"][number], query: Query) => string} */
const getReviewLocation = ({ claim_id: claimID, draw }, query) => addQuery(`#/reviews/${encodeURIComponent(claimID)}`, { ...query, draw });

/** @type {(query: Query) => string} */
const getSampleLocation = (query) => addQuery("#/reviews", { ...query, draw: undefined });

/** @type {(query: Query) => string} */
const getSamplePath = (query) => addQuery("sample", { ...getPeriodParameters(query), rate: query.rate, unreviewed: "true", limit: pageSize });

/** @type {(page: PageContext) => Promise<Child>} */
const loadSample = async (page) => createPanel("sample", "Blind reviews", "The sampled commits that have no review yet",
  createElement("p", { class: "muted" }, "Choose a period that has ended. Review its claims from the top, and skip none. The order is random, and nobody can choose it."),
  createFilterForm("#/reviews", page, createField(fieldLabels.rate, "rate", page.query, { inputmode: "decimal", placeholder: "1" })),
  await loadReport(getSamplePath(page.query), page.signal, (/** @type {SamplePage} */ { claims }) => createTable(["Claim", "Draw"],
    claims.map((sampled) => [createElement("a", { href: getReviewLocation(sampled, page.query) }, sampled.claim_id), sampled.draw.toFixed(9)]),
    "No commit of this sample lacks a review.")));

/** @type {(claimID: string, page: PageContext, confirmation?: string) => Promise<void>} */
const openNextReview = async (claimID, { query, signal, navigateTo, reportOutcome }, confirmation) => {
  // A failure to find the next claim only leads to the list.
  /** @type {SamplePage} */
  const { claims } = await fetchJSON(getSamplePath(query), signal).catch(() => ({ claims: [] }));
  if (signal.aborted && confirmation) reportOutcome(confirmation);
  // Behind a load balancer, another gateway may not have the review yet. An erased claim never gets one.
  const next = claims.find((sampled) => sampled.claim_id !== claimID && sampled.draw >= Number(query.draw ?? 0));
  navigateTo(next ? getReviewLocation(next, query) : getSampleLocation(query), confirmation);
};

/**
 * A skipped claim widens the intervals of the error rate, so this appears only for one that takes no review.
 * @type {(claimID: string, page: PageContext) => HTMLElement}
 */
const renderNextButton = (claimID, page) => createElement("div", { class: "toolbar" },
  createElement("button", { id: "next-review", type: "button", click: () => openNextReview(claimID, page) }, "Open the next claim"));

/** @type {(blind: BlindClaim, page: PageContext) => HTMLElement} */
const renderForm = ({ claim, history }, page) => {
  const [failure, button] = [createElement("p", { id: "review-error", class: "banner danger", role: "alert" }), createElement("button", { id: "submit-review", class: "primary", "data-delayed": true }, "Record and open the next")];
  const form = /** @type {HTMLFormElement} */ (createElement("form", { class: "fields" },
    createElement("label", {}, "Verdict", createElement("select", { name: "verdict", required: true },
      [["", ""], ["approve", "Approve"], ["deny", "Deny"]].map(([value, label]) => createElement("option", { value }, label)))),
    createField(fieldLabels.payout_cents, "payout", {}, { inputmode: "decimal", placeholder: "$" }), button));
  const nextButton = renderNextButton(claim.claim_id, page);
  nextButton.hidden = true;
  let hasUnconfirmedRequest = false;
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    const values = new FormData(form);
    const verdict = String(values.get("verdict"));
    const cents = parseDollars(String(values.get("payout")).trim() || (verdict === "deny" ? "0" : ""));
    failure.textContent = cents === undefined ? "The total payout must be an amount such as 2,500.75." : "";
    if (cents === undefined) return;
    button.toggleAttribute("disabled", true);
    try {
      await fetchJSON(`claims/${encodeURIComponent(claim.claim_id)}/review`, page.sessionSignal, { body: { verdict, payout_cents: cents } });
      await openNextReview(claim.claim_id, page, `Your review of ${claim.claim_id} is recorded.`);
    } catch (error) {
      failure.textContent = describeFailedWrite(error, describeError(error), hasUnconfirmedRequest);
      if (page.signal.aborted) page.reportOutcome(`The review of ${claim.claim_id}: ${failure.textContent}`);
      hasUnconfirmedRequest ||= !isRefusal(error);
      nextButton.hidden = !hasStatus(error, 404, 409, 410);
      button.toggleAttribute("disabled", false);
    }
  });
  return createPanel("review", "Your answer", "It changes no payment, and cannot be replaced",
    history && createDefinitions([
      ["Amends", history.previous && `A claim of ${formatCents(history.previous.claimed_cents)} for a loss on ${history.previous.loss_date}`],
    ]), form, failure, nextButton);
};

/**
 * Replaces the claim and the form by a refusal once the history is erased.
 * @type {(blind: BlindClaim, page: PageContext) => HTMLElement}
 */
const renderReview = (blind, page) => {
  const claimID = blind.claim.claim_id;
  const banner = createElement("p", { id: "progress", class: "banner warning", role: "status" });
  const content = createElement("div", { class: "page" }, createElement("div", { class: "columns two" }, renderClaim(blind.claim), renderForm(blind, page)), banner);
  page.repeatRefresh(async () => {
    const response = await fetchJSON(`claims/${encodeURIComponent(claimID)}/blind?erasure_only=true`, page.signal).catch((error) => {
      if (hasStatus(error, 204, 410)) return error;
      throw error;
    });
    await waitForClick();
    const isErased = hasStatus(response, 410);
    if (isErased) content.replaceChildren(renderRefusal(response.message), renderNextButton(claimID, page));
    else patchChildren(banner, []);
    return isErased;
  }, (message) => patchChildren(banner, createTextNodes(`${message} This page may be out of date.`)));
  return content;
};

/** @type {(claimID: string, page: PageContext) => Promise<Child>} */
const loadReview = async (claimID, page) => [
  createElement("a", { href: getSampleLocation(page.query) }, "← Blind reviews"), createElement("h1", {}, claimID),
  !isValidClaimID(claimID) ? renderRefusal("This is not a valid claim ID.") : await loadReport(`claims/${encodeURIComponent(claimID)}/blind`, page.signal,
    (/** @type {BlindClaim} */ blind) => renderReview(blind, page), renderNextButton(claimID, page)),
];

/** @type {(claimID: string, page: PageContext) => Promise<LoadedPage>} */
export const loadReviewPage = async (claimID, page) =>
  ({ isFinal: true, content: createElement("div", { class: "page" }, await (claimID ? loadReview(claimID, page) : loadSample(page))) });
