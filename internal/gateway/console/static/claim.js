// The page of one claim ID.

import { renderAmounts } from "./amounts.js";
import { listParticipants, renderAnswers, renderRationales } from "./answers.js";
import { GatewayError, fetchJSON, fetchText } from "./api.js";
import { explainDecision, renderClaimLink, renderOutcome, summarizeDecision } from "./decisions.js";
import { createDefinitions, createDownloadButton, createElement, createPanel, createTable } from "./dom.js";
import { formatCents, formatIdentifier, formatNumber } from "./format.js";

/** @type {(certificate: Certificate) => string} */
const getOrigin = (certificate) => certificate.checkpoint.split("\n")[0];

/** @type {(bundle: AuditBundle) => HTMLElement} */
const renderClaim = ({ claim }) => createPanel("claim", "Claim", "",
  createDefinitions([
    ["Claimed", `${formatCents(claim.claimed_cents)} for a loss on ${claim.loss_date}`],
    ["Coverage", [createElement("bdi", {}, claim.coverage.type), `, ${claim.coverage.effective_from} to ${claim.coverage.effective_to}`]],
    ["Limit", `${formatCents(claim.coverage.limit_cents)}, deductible ${formatCents(claim.coverage.deductible_cents)}`],
  ]),
  createElement("p", { id: "narrative", class: "quoted", tabindex: 0 }, claim.narrative));

/** @type {(result: Result, bundleText: string) => HTMLElement} */
const renderCertificate = ({ decision, certificate }, bundleText) => {
  const [origin, treeSize, ...lines] = certificate.checkpoint.split("\n");
  const signers = lines.filter((line) => line.startsWith("— ")).map((line) => line.split(" ")[1].replace("replica-", ""));
  return createPanel("certificate", "Certificate", createDownloadButton("Download the audit bundle", `${decision.claim_id}.audit.json`, bundleText),
    createDefinitions([
      ["Log", origin],
      ["Record", `index ${formatNumber(certificate.index)} in a tree of ${formatNumber(Number(treeSize))}`],
      ["Signed by", `replicas ${signers.join(", ")}`],
      ["Claim digest", createElement("code", {}, decision.claim_digest)],
      ["Votes digest", createElement("code", {}, decision.votes_digest)],
      ["Policy digest", createElement("code", {}, decision.policy_digest)],
    ]),
    createElement("p", { class: "muted" }, "The gateway verified this bundle. To check it offline: ",
      createElement("code", {}, "quorate verify FILE --cluster cluster.json")));
};

/** @type {(results: Result[]) => HTMLElement} */
const renderHistory = (results) => createPanel("history", "History", "",
  createTable(["Sequence", "Claim", "Attempt", "Outcome", "Decision"], results.map(({ decision }) =>
    [decision.sequence, renderClaimLink(decision.claim_id), decision.attempt, renderOutcome(decision), summarizeDecision(decision)]), ""));

/** @type {(exclusions: ExclusionEvent[]) => HTMLElement} */
const renderEvidence = (exclusions) => createPanel("evidence", "Evidence", "behind this committee's exclusions",
  createTable(["Replica", "Offense", "Record", ""], exclusions.map((exclusion) => [
    exclusion.record.replica, formatIdentifier(exclusion.record.evidence.kind), formatNumber(exclusion.certificate.index),
    createDownloadButton("Download", `exclusion-${exclusion.certificate.index}.json`, JSON.stringify(exclusion)),
  ]), "No replica has been excluded."));

/** @type {(result: Result) => Child} */
const renderHeading = ({ decision, superseded_by: successor }) => [
  decision.simulated && createElement("p", { class: "banner warning" }, "Simulated models made this decision. It authorizes no payment."),
  successor && createElement("p", { id: "superseded", class: "banner warning" }, "This decision is superseded by ", renderClaimLink(successor), "."),
  createElement("div", { class: "claim-heading" },
    createElement("div", {},
      createElement("h1", {}, decision.claim_id, " ", renderOutcome(decision)),
      createElement("p", { class: "muted" }, `Attempt ${decision.attempt} · ${explainDecision(decision)}`)),
    createElement("strong", { id: "decision" }, summarizeDecision(decision))),
];

/**
 * A page that is not final is loaded again.
 * @type {(claimID: string, signal: AbortSignal) => Promise<{content: HTMLElement, isFinal: boolean}>}
 */
export const loadClaimPage = async (claimID, signal) => {
  const path = `claims/${encodeURIComponent(claimID)}`;
  let bundleText;
  try {
    bundleText = await fetchText(`${path}/audit`, signal);
  } catch (error) {
    /** @type {Record<number, string>} */
    const notices = { 202: "The claim is admitted and not decided yet.", 400: "This is not a valid claim ID.", 404: "No claim has this ID." };
    if (!(error instanceof GatewayError && error.status in notices)) throw error;
    return { content: createPanel("notice", claimID, "", createElement("p", { class: "empty" }, notices[error.status])), isFinal: error.status !== 202 };
  }
  /** @type {[{results: Result[]}, {evidence: ExclusionEvent[]}, Activity]} */
  const [history, { evidence }, activity] =
    await Promise.all([fetchJSON(`${path}/history`, signal), fetchJSON("evidence", signal), fetchJSON("activity", signal)]);
  /** @type {AuditBundle} */
  const bundle = JSON.parse(bundleText);
  const origin = getOrigin(bundle.result.certificate);
  const status = activity.committees[Number(origin.split("/").pop())];
  if (!status) throw new Error("The gateway has no status of the committee yet");
  const participants = listParticipants(bundle, status.replicas);
  const content = createElement("div", { class: "page" },
    renderHeading(bundle.result),
    renderAnswers(participants, bundle),
    renderAmounts(participants, bundle.result.decision),
    renderRationales(participants),
    createElement("div", { class: "columns two" },
      renderClaim(bundle), renderCertificate(bundle.result, bundleText),
      renderHistory(history.results), renderEvidence(evidence.filter((exclusion) => getOrigin(exclusion.certificate) === origin))));
  return { content, isFinal: true };
};
