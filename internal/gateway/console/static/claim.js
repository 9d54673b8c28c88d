// The page of one attempt of one claim ID.

import { renderActions } from "./actions.js";
import { renderAmounts } from "./amounts.js";
import { listParticipants, renderAnswers, renderRationales } from "./answers.js";
import { fetchJSON, fetchText, getCommittee, hasStatus } from "./api.js";
import { getClaimLocation, renderClaimLink, renderOutcome, renderTime, summarizeDecision } from "./decisions.js";
import { renderParagraphs } from "./direction.js";
import { createBadge, createDefinitions, createDownloadButton, createElement, createPanel, createTable, createTabs } from "./dom.js";
import { explainDecision, renderExplanation } from "./explanation.js";
import { formatCents, formatDateTime, formatIdentifier, formatNumber } from "./format.js";
import { findNextLocation, getQueueLocation } from "./queue.js";
import { renderClaim } from "./terms.js";

/** An audit is several reads in a row, and each may take 8 s. */
const auditTimeoutMilliseconds = 30_000;

/** @type {(result: Result, bundleText: string | undefined) => HTMLElement} */
const renderCertificate = ({ decision, certificate }, bundleText) => {
  const [origin, treeSize, ...lines] = certificate.checkpoint.split("\n");
  const signers = lines.filter((line) => line.startsWith("— ")).map((line) => line.split(" ")[1].replace("replica-", ""));
  const fileName = `${decision.claim_id}.attempt-${decision.attempt}`;
  const downloadButton = bundleText
    ? createDownloadButton("Download the audit bundle", `${fileName}.audit.json`, bundleText)
    : createDownloadButton("Download the decision", `${fileName}.json`, JSON.stringify({ decision, certificate }));
  return createPanel("certificate", "Certificate", downloadButton,
    createDefinitions([
      ["Log", origin],
      ["Record", `index ${formatNumber(certificate.index)} in a tree of ${formatNumber(Number(treeSize))}`],
      ["Signed by", `replicas ${signers.join(", ")}`],
      ["Token", decision.submitter?.token_name],
      ["Claim digest", createElement("code", {}, decision.claim_digest)],
      ["Votes digest", createElement("code", {}, decision.votes_digest)],
      ["Policy digest", createElement("code", {}, decision.policy_digest)],
    ]),
    createElement("p", { class: "muted" }, "The gateway verified this decision. To check it offline: ",
      createElement("code", {}, "quorate verify FILE --cluster cluster.json")));
};

/** @type {(history: ClaimHistory, query: Query) => HTMLElement} */
const renderHistory = ({ results, resolutions, owed_cents: owedCents }, query) => createPanel("history", "History", `${formatCents(owedCents)} is owed in all`,
  createTable(["#", "Time", "Claim", "Outcome", "Decision"], [
    ...results.map(({ decision }) => [decision.sequence, renderTime(decision.time),
      [renderClaimLink(decision.claim_id, { ...query, attempt: String(decision.attempt) }), `, attempt ${decision.attempt}`], renderOutcome(decision), summarizeDecision(decision)]),
    ...resolutions.map(({ record }) => [record.sequence, renderTime(record.time),
      renderClaimLink(record.claim_id, { ...query, attempt: undefined }), createBadge("accent", "Resolution"), summarizeDecision(record)]),
  ].sort(([first], [second]) => Number(first) - Number(second)), ""));

/** @type {(resolution: ResolutionEvent) => HTMLElement} */
const renderResolution = ({ record, certificate }) => createPanel("resolution", "Resolved by a person",
  createDownloadButton("Download the resolution", `${record.claim_id}.resolution.json`, JSON.stringify({ record, certificate })),
  createDefinitions([
    ["Decision", createElement("strong", {}, summarizeDecision(record))],
    ["Reason codes", createElement("code", {}, record.reason_codes.join(", "))],
    ["Token", record.submitter.token_name],
    ["Time", formatDateTime(record.time)],
  ]),
  record.note && createElement("p", { class: "quoted" }, renderParagraphs(record.note)));

/** @type {(exclusions: ExclusionEvent[]) => HTMLElement} */
const renderEvidence = (exclusions) => createPanel("evidence", "Evidence", "behind this committee's exclusions",
  createTable(["Replica", "Offense", "Record", ""], exclusions.map((exclusion) => [
    exclusion.record.replica, formatIdentifier(exclusion.record.evidence.kind), formatNumber(exclusion.certificate.index),
    createDownloadButton("Download", `exclusion-${exclusion.certificate.index}.json`, JSON.stringify(exclusion)),
  ]), "No replica has been excluded."));

/** @type {(decision: Decision, resolution: ResolutionEvent | undefined) => HTMLElement} */
const renderHeading = (decision, resolution) => createElement("div", { class: "claim-heading" },
  createElement("div", {},
    createElement("h1", {}, decision.claim_id, " ", renderOutcome(decision), resolution && [" ", createBadge("accent", "Resolved")]),
    createElement("p", { class: "muted" }, `Attempt ${decision.attempt} · ${formatDateTime(decision.time)} · ${explainDecision(decision)}`)),
  createElement("strong", { id: "decision" }, summarizeDecision(resolution?.record ?? decision)));

/** @type {(claimID: string, page: PageContext) => HTMLElement} */
const renderQueueLinks = (claimID, { query, signal, navigateTo }) => createElement("div", { class: "toolbar spread" },
  createElement("a", { id: "back-to-queue", href: getQueueLocation(query) }, "← Review queue"),
  createElement("button", {
    id: "take-next", type: "button",
    // After a failure, the queue's page reports the cause.
    click: async () => navigateTo(await findNextLocation(claimID, query, signal).catch(() => getQueueLocation(query))),
  }, "Next in the queue →"));

/**
 * Links to the newest commit or resolution of another ID in the history that follows shown.
 * @type {(shown: Decision | Resolution, history: ClaimHistory) => Child}
 */
const renderWarnings = (shown, { results, resolutions }) => {
  const successor = [...results.map(({ decision }) => decision).filter(({ outcome }) => outcome !== "abort"), ...resolutions.map(({ record }) => record)]
    .filter((later) => later.sequence > shown.sequence && later.claim_id !== shown.claim_id).sort((first, second) => first.sequence - second.sequence).at(-1);
  return [
    shown.simulated && createElement("p", { class: "banner warning" }, "This cluster runs simulated models. Its decisions authorize no payment."),
    successor && createElement("p", { id: "superseded", class: "banner warning" }, "This decision is superseded by ", renderClaimLink(successor.claim_id), "."),
  ];
};

/**
 * The page still shows the certified record if the token lacks the scope or retention dropped the votes.
 * @type {(decision: Decision, signal: AbortSignal) => Promise<{bundleText?: string, absenceReason?: string}>}
 */
const fetchAudit = async ({ claim_id: claimID, attempt }, signal) => {
  try {
    return { bundleText: await fetchText(`claims/${encodeURIComponent(claimID)}/audit?attempt=${attempt}`, signal, { timeoutMilliseconds: auditTimeoutMilliseconds }) };
  } catch (error) {
    if (!hasStatus(error, 403, 410)) throw error;
    return { absenceReason: `The narrative, the votes and the rationales ${error.status === 410 ? "were dropped by retention" : "need a token with the audit scope"}.` };
  }
};

/** @type {(result: Result, history: ClaimHistory, resolution: ResolutionEvent | undefined, page: PageContext) => Promise<Child>} */
const loadAttempt = async (result, history, resolution, page) => {
  const [{ decision }, { query, signal }, committee] = [result, page, getCommittee(result.certificate)];
  /** @type {[Awaited<ReturnType<fetchAudit>>, {evidence: ExclusionEvent[]}, CommitteeStatus, Policy, {scopes: string[]}]} */
  const [{ bundleText, absenceReason }, { evidence }, status, policy, { scopes }] = await Promise.all([
    fetchAudit(decision, signal), fetchJSON("evidence", signal), fetchJSON(`status?committee=${committee}`, signal),
    fetchJSON(`policy?committee=${committee}`, signal), fetchJSON("token", signal),
  ]);
  /** @type {AuditBundle | undefined} */
  const bundle = bundleText && JSON.parse(bundleText);
  const participants = bundle ? listParticipants(bundle, status.replicas) : [];
  const attempts = history.results.filter((other) => other.decision.claim_id === decision.claim_id).map((other) => other.decision.attempt);
  const terms = bundle?.claim ?? decision.terms;
  const isOpen = decision.outcome !== "semantic_commit" && decision.sequence === history.sequence;
  const review = [
    resolution && renderResolution(resolution), renderExplanation(decision),
    isOpen && renderActions({ decision, owedCents: history.owed_cents, claim: bundle?.claim, policy: bundle?.policy ?? policy, scopes, page }),
  ].filter(Boolean);
  return [
    renderWarnings(decision, history),
    renderHeading(decision, resolution),
    attempts.length > 1 && createTabs(attempts.map((attempt) =>
      [`Attempt ${attempt}`, getClaimLocation(decision.claim_id, { ...query, attempt: String(attempt) }), attempt === decision.attempt])),
    absenceReason && createElement("p", { id: "no-audit", class: "banner neutral" }, absenceReason),
    createElement("div", { class: review.length > 0 ? "columns two" : "page" },
      terms && renderClaim(terms), review.length > 0 && createElement("div", { class: "page" }, review)),
    bundle && [renderAnswers(participants, bundle), renderAmounts(participants, decision), renderRationales(participants)],
    renderHistory(history, query),
    createElement("div", { class: "columns two" },
      renderCertificate(result, bundleText), renderEvidence(evidence.filter((exclusion) => getCommittee(exclusion.certificate) === committee))),
  ];
};

/**
 * The page is final once the attempt is decided, so that a resolution names the sequence that its
 * author has seen.
 * @type {(claimID: string, page: PageContext) => Promise<LoadedPage>}
 */
export const loadClaimPage = async (claimID, page) => {
  /** @type {(isFinal: boolean, ...children: Child[]) => LoadedPage} */
  const buildPage = (isFinal, ...children) => ({ isFinal, content: createElement("div", { class: "page" }, renderQueueLinks(claimID, page), children) });
  /** @type {(text: string) => HTMLElement} */
  const renderNotice = (text) => createPanel("notice", claimID, "", createElement("p", { class: "empty" }, text));
  // The browser would resolve an ID such as ".." as a path.
  if (!/^[A-Za-z0-9][\w.~-]*$/.test(claimID)) return buildPage(true, renderNotice("This is not a valid claim ID."));
  /** @type {ClaimHistory} */
  let history;
  try {
    history = await fetchJSON(`claims/${encodeURIComponent(claimID)}/history`, page.signal);
  } catch (error) {
    if (!hasStatus(error, 202, 400, 404)) throw error;
    return buildPage(error.status !== 202, renderNotice(error.message));
  }
  const { attempt } = page.query;
  const result = history.results.findLast(({ decision }) => decision.claim_id === claimID && (!attempt || decision.attempt === Number(attempt)));
  const resolution = history.resolutions.find(({ record }) => record.claim_id === claimID);
  if (result) return buildPage(true, await loadAttempt(result, history, resolution, page));
  if (resolution) return buildPage(true, renderWarnings(resolution.record, history), createElement("h1", {}, claimID), renderResolution(resolution), renderHistory(history, page.query));
  return buildPage(false, renderNotice(`${attempt ? `Attempt ${attempt}` : "This ID"} has no decision yet.`), renderHistory(history, page.query));
};
