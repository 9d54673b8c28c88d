// The short forms of a decision that several pages show.

import { addQuery } from "./api.js";
import { createBadge, createElement, createTable } from "./dom.js";
import { formatCents, formatDateTime, formatIdentifier } from "./format.js";

/** @type {(answer: {verdict?: string, payout_cents?: number, abort_reason?: string}) => string} */
export const summarizeDecision = ({ verdict, payout_cents: payoutCents, abort_reason: abortReason }) => {
  if (verdict !== "approve") return formatIdentifier(verdict ?? abortReason ?? "");
  return payoutCents === undefined ? "Approve, no amount" : `Approve ${formatCents(payoutCents)}`;
};

/** @type {(decision: Decision) => HTMLElement} */
export const renderOutcome = (decision) => createBadge(decision.outcome, formatIdentifier(decision.outcome));

/** @type {(claimID: string, query?: Query) => string} */
export const getClaimLocation = (claimID, query = {}) => addQuery(`#/claims/${encodeURIComponent(claimID)}`, query);

/** @type {(claimID: string, query?: Query) => HTMLElement} */
export const renderClaimLink = (claimID, query) => createElement("a", { href: getClaimLocation(claimID, query) }, claimID);

/** @type {(time: number | string | undefined) => HTMLElement} */
export const renderTime = (time) => createElement("time", {}, formatDateTime(time));

/** @type {(observed: ObservedDecision[]) => HTMLElement} */
export const renderDecisionTable = (observed) => createTable(["Time", "Claim", "Outcome", "Decision"],
  observed.map(({ decision }) => [renderTime(decision.time), renderClaimLink(decision.claim_id), renderOutcome(decision), summarizeDecision(decision)]),
  "No decisions yet.", observed.map(({ decision }) => `${decision.claim_id} ${decision.attempt}`));
