// Why an attempt ended as it did, and why a commit needs a person.

import { describeAbstention } from "./codes.js";
import { isFinalDenial, renderClaimLink, summarizeAnswer, summarizeDecision } from "./decisions.js";
import { createDefinitions, createElement, createPanel } from "./dom.js";
import { renderNote } from "./erasure.js";
import { formatCents, formatDateTime } from "./format.js";
import { computeTotalCents, listEffects } from "./history.js";

/** @type {Record<string, string>} */
const abortExplanations = {
  split_verdict: "The replicas disagree on the verdict.",
  contested: "Replicas of two or more families agree on another answer.",
  insufficient_votes: "Too many replicas abstained or were unresponsive.",
  expired: "Too few votes arrived before the attempt expired.",
};

/** @type {Record<string, string>} */
export const disputeExplanations = {
  earlier_dissent: "An earlier record of this history needed a person, and nobody has resolved it.",
  payout_decrease: "The decision would lower the total that is owed.",
  follows_resolution: "The decision would change a total after a person has resolved this history.",
  payout_limit: "The decision exceeds the payout limit of the token that submitted it.",
  late_dissent: "Ballots that arrived after the decision would have contested it.",
  discounted_dissent: "Replicas of two families contest the decision, but only with a replica or a pair that is marked for blocking most claims.",
  abstentions: "Replicas abstained, and their answers might have contested the decision.",
  missing_ballots: "Ballots were still missing at the release timeout, and the other answers are not unanimous.",
};

/** The holds that a commit's own ballots cause, and that need a person. @type {(string | undefined)[]} */
const ballotHolds = ["late_dissent", "discounted_dissent", "abstentions", "missing_ballots"];

/** @type {(decision: Decision) => string} */
export const explainDecision = (decision) => ({
  semantic_commit: `${decision.supporters?.length} replicas agree on the verdict, the amount and the reason codes.`,
  verdict_commit: decision.verdict === "deny"
    ? "The replicas agree on the denial, for different reasons." : "The replicas agree on the approval, and a person decides what to pay.",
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
  if (decision.verdict === "deny") return explainDecision(decision);
  return `An amount with its reason codes needs ${threshold} supporters, and the largest group has ${largestAgreement}.`;
};

/** @type {(counts: {name: string, count: number}[] | undefined, describeName?: (name: string) => string) => Child} */
const renderCounts = (counts, describeName = String) =>
  counts?.map(({ name, count }) => createElement("div", {}, `${count} × `, createElement("bdi", {}, describeName(name))));

/** @type {(explanation: Explanation) => [string, Child][]} */
const listTallyRows = ({ approvals, denials, abstentions, missing, ...explanation }) => [
  ["Tally", `${approvals} approve, ${denials} deny, ${abstentions} abstain, ${missing} not counted`],
  ["Denial codes", renderCounts(explanation.denial_codes)],
  ["Abstentions", renderCounts(explanation.abstention_reasons, describeAbstention)],
  ["Failed rules", renderCounts(explanation.failed_rules?.map(({ rule, error, count }) => ({ name: error ? `${rule}: ${error}` : rule, count })))],
];

/** @type {(decision: Decision) => Child} */
export const renderExplanation = (decision) => {
  const { explanation, outcome } = decision;
  if (!explanation) return null;
  if (isFinalDenial(decision)) return createPanel("explanation", "Reasons for the denial", "", createDefinitions(listTallyRows(explanation)));
  return createPanel("explanation", outcome === "abort" ? "Why this attempt aborted" : "Why only the verdict was committed", "",
    createDefinitions([["Cause", describeObstacle(decision)], ...listTallyRows(explanation)]));
};

/**
 * Shows what an adjuster must weigh against the held decision: the earlier dissent and the last resolution.
 * @type {(decision: Decision, history: ClaimHistory, isOpen: boolean) => Child}
 */
export const renderHold = (decision, history, isOpen) => {
  if (!decision.hold || decision.hold === "awaiting_ballots") return null;
  const resolutionEvent = history.resolutions.findLast(({ record }) => record.sequence < decision.sequence);
  const resolution = resolutionEvent?.record;
  const unresolved = listEffects(history).filter(({ sequence }) => sequence < decision.sequence && sequence > (resolution?.sequence ?? 0));
  const dispute = unresolved.findLast((earlier) => earlier.explanation?.disagreement || ballotHolds.includes(earlier.hold));
  // No record has the late ballots of an abort.
  const incompleteAborts = unresolved.filter(({ outcome, ballots }) => !dispute && decision.hold === "earlier_dissent" && outcome === "abort" && ballots?.missing?.length);
  return createPanel("hold", `Why this decision ${isOpen ? "is" : "was"} held`, isOpen && "It has not changed the total.", createDefinitions([
    ["Cause", disputeExplanations[decision.hold]],
    ["Total now", isOpen && createElement("span", { "data-current": true }, formatCents(computeTotalCents(history)))],
    ["Held decision", [summarizeAnswer(decision), " ", createElement("code", {}, decision.reason_codes?.join(", "))]],
    ["Earlier dissent", dispute && [renderClaimLink(dispute.claim_id, { attempt: String(dispute.attempt) }), `, attempt ${dispute.attempt}: ${disputeExplanations[dispute.hold ?? ""] ?? describeObstacle(dispute)}`]],
    ["Earlier ballots", incompleteAborts.length > 0 && incompleteAborts.map((aborted) => createElement("div", {},
      renderClaimLink(aborted.claim_id, { attempt: String(aborted.attempt) }),
      `, attempt ${aborted.attempt}: Ballots that arrived after this abort count too. Read them before you decide.`))],
    ["Last resolution", resolution && [
      `${summarizeDecision(resolution)} `, createElement("code", {}, resolution.reason_codes.join(", ")),
      createElement("div", { class: "muted" }, [resolution.submitter.token_name, formatDateTime(resolution.time)].filter(Boolean).join(", ")),
      renderNote(resolutionEvent),
    ]],
  ]));
};

/** @type {(dissent: LateDissent) => HTMLElement} */
export const renderLateDissent = (dissent) => createPanel("late-dissent", "Late dissent", "It has not changed the total.", createDefinitions([
  ["Cause", disputeExplanations.late_dissent],
  ["Decision on", renderClaimLink(dissent.contested_claim_id)],
  ["Late replicas", dissent.late_voters.join(", ")],
  ...listTallyRows(dissent.explanation),
]));
