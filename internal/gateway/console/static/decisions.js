// The short forms of a decision that several pages show.

import { addQuery } from "./api.js";
import { createBadge, createElement, createTable } from "./dom.js";
import { formatCents, formatDateTime, formatIdentifier } from "./format.js";

/** @typedef {{verdict?: string, payout_cents?: number, abort_reason?: string, action?: string, hold?: string}} Answer */

/**
 * Omits the hold, so the caller's label must state it.
 * @type {(answer: Answer) => string}
 */
export const summarizeAnswer = ({ verdict, payout_cents: payoutCents, abort_reason: abortReason, action }) => {
  if (action === "keep") return `Keep ${formatCents(payoutCents ?? 0)}`;
  if (verdict !== "approve") return formatIdentifier(verdict ?? abortReason ?? "");
  return payoutCents === undefined ? "Approve, no amount" : `Approve ${formatCents(payoutCents)}`;
};

/** @type {(answer: Answer) => string} */
export const summarizeDecision = (answer) => `${answer.hold ? `${getHoldLabel(answer.hold)}: ` : ""}${summarizeAnswer(answer)}`;

/** @type {(hold: string) => string} */
const getHoldLabel = (hold) => ({ awaiting_ballots: "Awaiting ballots", wait_ended: "Wait ended, not applied" })[hold] ?? "Held";

/**
 * Returns the decision with the answer and the hold that are in effect. Once it is finalized, that is no record.
 * @type {(decision: Decision, finalization: Finalization | undefined) => Decision}
 */
export const applyFinalization = (decision, finalization) => finalization ? {
  ...decision, outcome: finalization.payout_cents === undefined ? "verdict_commit" : "semantic_commit", hold: finalization.hold,
  payout_cents: finalization.payout_cents, reason_codes: finalization.reason_codes, suggested_cents: finalization.suggested_cents,
  explanation: finalization.payout_cents === undefined ? decision.explanation : undefined,
} : decision;

/**
 * A decision of format 1 has no explanation.
 * @type {(decision: Decision) => boolean}
 */
export const isDisagreement = ({ explanation, abort_reason: reason }) => explanation?.disagreement ?? (reason === "split_verdict" || reason === "contested");

/** @type {(decision: Decision) => boolean} */
export const isFinalDenial = ({ outcome, verdict, hold }) => outcome === "verdict_commit" && verdict === "deny" && !hold;

/** @type {(decision: Decision) => Child} */
export const renderOutcome = (decision) => [
  createBadge(isFinalDenial(decision) ? "semantic_commit" : decision.outcome, formatIdentifier(decision.outcome)), decision.hold && [" ", createBadge("held", getHoldLabel(decision.hold))],
];

/**
 * The browser would resolve an ID such as ".." as a path.
 * @type {(claimID: string) => boolean}
 */
export const isValidClaimID = (claimID) => /^[A-Za-z0-9][\w.~-]*$/.test(claimID);

/** @type {(claimID: string, query?: Query) => string} */
export const getClaimLocation = (claimID, query = {}) => addQuery(`#/claims/${encodeURIComponent(claimID)}`, query);

/** @type {(claimID: string, query?: Query) => HTMLElement} */
export const renderClaimLink = (claimID, query) => createElement("a", { href: getClaimLocation(claimID, query) }, claimID);

/** @type {(time: number | string | undefined) => HTMLElement} */
export const renderTime = (time) => createElement("time", {}, formatDateTime(time));

/** @type {(observed: ObservedDecision) => Child[]} */
const renderObservedCells = ({ decision: decided, finalization, resolution }) => {
  const decision = applyFinalization(decided, finalization);
  const isOwnResolution = resolution?.claim_id === decision.claim_id;
  const isResolved = resolution && (isOwnResolution || decision.hold);
  return [
    renderTime(decision.time), renderClaimLink(decision.claim_id),
    isResolved ? [renderOutcome({ ...decision, hold: undefined }), " ", createBadge("accent", "Resolved")] : renderOutcome(decision),
    !isResolved ? summarizeDecision(decision) : isOwnResolution ? summarizeAnswer(resolution) : ["By ", renderClaimLink(resolution.claim_id), `: ${summarizeAnswer(resolution)}`],
  ];
};

/** @type {(observed: ObservedDecision[], activity: Activity) => HTMLElement} */
export const renderDecisionTable = (observed, { error }) => createTable(["Time", "Claim", "Outcome", "Decision"], observed.map(renderObservedCells),
  error ? "Decisions are hidden while the gateway cannot read the cluster." : "No decisions yet.",
  observed.map(({ decision }) => `${decision.claim_id} ${decision.attempt}`));
