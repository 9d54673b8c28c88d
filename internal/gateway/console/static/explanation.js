// Why an attempt ended as it did.

import { createDefinitions, createElement, createPanel } from "./dom.js";
import { formatCents } from "./format.js";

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

/**
 * Names the condition that the attempt failed. A decision of format 1 has no explanation.
 * @type {(decision: Decision) => string}
 */
export const describeObstacle = (decision) => {
  const { explanation, outcome } = decision;
  if (!explanation) return explainDecision(decision);
  const { obstacle, threshold, largest_agreement: largestAgreement, approvals, denials, missed_tier: tier } = explanation;
  if (tier) return `A payout above ${formatCents(tier.above_cents)} needs ${tier.supporters} supporters, and ${largestAgreement} agree.`;
  if (obstacle === "contested") return abortExplanations.contested;
  if (obstacle === "failed_check") return "The checker rejected the answer on which the replicas agree.";
  if (outcome === "abort") return `${approvals} approve and ${denials} deny; a verdict needs ${threshold}.`;
  return `An amount with its reason codes needs ${threshold} supporters, and the largest group has ${largestAgreement}.`;
};

/** @type {(counts: {name: string, count: number}[] | undefined) => Child} */
const renderCounts = (counts) => counts?.map(({ name, count }) => createElement("div", {}, `${count} × `, createElement("bdi", {}, name)));

/** @type {(decision: Decision) => Child} */
export const renderExplanation = (decision) => {
  const { explanation, outcome } = decision;
  if (!explanation) return null;
  const { approvals, denials, abstentions, missing } = explanation;
  return createPanel("explanation", outcome === "abort" ? "Why this attempt aborted" : "Why only the verdict was committed", "", createDefinitions([
    ["Cause", describeObstacle(decision)],
    ["Tally", `${approvals} approve, ${denials} deny, ${abstentions} abstain, ${missing} not counted`],
    ["Denial codes", renderCounts(explanation.denial_codes)],
    ["Abstentions", renderCounts(explanation.abstention_reasons)],
    ["Failed rules", renderCounts(explanation.failed_rules?.map(({ rule, error, count }) => ({ name: error ? `${rule}: ${error}` : rule, count })))],
  ]));
};
