// Lists of decisions, and the review queue page.

import { createBadge, createElement, createPanel, createTable } from "./dom.js";
import { formatCents, formatIdentifier, formatNumber, formatTime } from "./format.js";

/** @type {Record<string, string>} */
const abortExplanations = {
  split_verdict: "The replicas disagree on the verdict.",
  contested: "Replicas of two or more families agree on another answer, and the support is too small to overrule them.",
  insufficient_votes: "Too many replicas abstained or were unresponsive.",
  expired: "Too few votes arrived before the attempt expired.",
};

/** @type {(decision: Decision) => string} */
export const explainDecision = (decision) => ({
  semantic_commit: `${decision.supporters?.length} replicas agree on the verdict, the amount and the reason codes.`,
  verdict_commit: "The replicas agree on the verdict only, so no payment is authorized.",
  abort: abortExplanations[decision.abort_reason ?? ""],
})[decision.outcome];

/** @type {(decision: Decision) => string} */
export const summarizeDecision = ({ verdict, payout_cents: payoutCents, abort_reason: abortReason }) => {
  if (verdict !== "approve") return formatIdentifier(verdict ?? abortReason ?? "");
  return payoutCents === undefined ? "Approve, no amount" : `Approve ${formatCents(payoutCents)}`;
};

/** @type {(decision: Decision) => HTMLElement} */
export const renderOutcome = (decision) => createBadge(decision.outcome, formatIdentifier(decision.outcome));

/** @type {(claimID: string) => HTMLElement} */
export const renderClaimLink = (claimID) => createElement("a", { href: `#/claims/${encodeURIComponent(claimID)}` }, claimID);

/** @type {(observed: ObservedDecision[]) => HTMLElement} */
export const renderDecisionTable = (observed) => createTable(["Time", "Claim", "Outcome", "Decision"],
  observed.map(({ time_ms: time, decision }) => [formatTime(time), renderClaimLink(decision.claim_id), renderOutcome(decision), summarizeDecision(decision)]),
  "No decisions yet.");

/** @type {(activity: Activity) => HTMLElement} */
export const renderQueuePage = ({ queue, queue_length: queueLength, error }) => createElement("div", { class: "page" },
  error && createElement("p", { class: "banner danger" }, `The cluster is not answering, so this page is out of date: ${error}`),
  createPanel("queue", "Review queue", `newest ${formatNumber(queue.length)} of ${formatNumber(queueLength)}`,
    createElement("p", { class: "muted" },
      "Recent histories whose latest decision is an abort or a verdict commit. One leaves the queue when a later attempt or amendment commits in full."),
    createTable(["Time", "Claim", "Attempt", "Outcome", "Decision", "Cause"],
      queue.map(({ time_ms: time, decision }) => [
        formatTime(time), renderClaimLink(decision.claim_id), decision.attempt, renderOutcome(decision), summarizeDecision(decision), explainDecision(decision),
      ]),
      "No recent decision needs review.")));
