// The page of one attempt of one claim ID.

import { renderActions } from "./actions.js";
import { renderAmounts } from "./amounts.js";
import { renderAnswers, renderRationales, showRecordedFamilies } from "./answers.js";
import { addQuery, fetchJSON, fetchText, getCommittee, hasStatus } from "./api.js";
import { describeCause } from "./codes.js";
import { applyFinalization, getClaimLocation, isFinalDenial, isValidClaimID, renderClaimLink, renderOutcome, summarizeAnswer, summarizeDecision } from "./decisions.js";
import { createBadge, createDefinitions, createDownloadButton, createElement, createPanel, createTable, createTabs } from "./dom.js";
import { renderNote, renderRetentionState } from "./erasure.js";
import { explainDecision, renderExplanation, renderHold, renderLateDissent } from "./explanation.js";
import { renderFinalization } from "./finalization.js";
import { formatDateTime, formatNumber, formatSentence } from "./format.js";
import { findSuccessor, getProposedCents, markEndedWait, renderHistory } from "./history.js";
import { listParticipants } from "./participants.js";
import { renderProgress } from "./progress.js";
import { getQueueLocation, openNextItem } from "./queue.js";
import { renderClaim } from "./terms.js";
import { createTextNodes } from "./text.js";
import { renderTimeline } from "./timeline.js";

/** An audit is several reads in a row, and each may take 8 s. */
const auditTimeoutMilliseconds = 30_000;

/** @type {(result: Result, bundleText: string | undefined) => HTMLElement} */
const renderCertificate = ({ decision, certificate, finalization }, bundleText) => {
  const [origin, treeSize, ...lines] = certificate.checkpoint.split("\n");
  const signers = lines.filter((line) => line.startsWith("— ")).map((line) => line.split(" ")[1].replace("replica-", ""));
  const fileName = `${decision.claim_id}.attempt-${decision.attempt}`;
  const downloadButton = bundleText
    ? createDownloadButton("Download the audit bundle", `${fileName}.audit.json`, bundleText)
    : createDownloadButton("Download the decision", `${fileName}.json`, JSON.stringify({ decision, certificate, finalization }));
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

/** @type {(resolution: ResolutionEvent) => HTMLElement} */
const renderResolution = ({ record, certificate, note, note_absence }) => createPanel("resolution", "Resolved by a person",
  createDownloadButton("Download the resolution", `${record.claim_id}.resolution.json`, JSON.stringify({ record, certificate, note })),
  createDefinitions([
    ["Decision", [createElement("strong", { "data-current": true }, summarizeDecision(record)), record.action === "accept" && ", by accepting the held decision"]],
    ["Reason codes", record.reason_codes.length > 0 && createElement("code", {}, record.reason_codes.join(", "))],
    ["Token", record.submitter.token_name],
    ["Time", formatDateTime(record.time)],
  ]),
  renderNote({ record, note, note_absence }));

/** @type {(exclusions: ExclusionEvent[]) => HTMLElement} */
const renderExclusions = (exclusions) =>
  createTable(["Replica", "Offense", "Record", ""], exclusions.map((exclusion) => [
    exclusion.record.replica, formatSentence(describeCause(exclusion.record.evidence.kind)), formatNumber(exclusion.certificate.index),
    createDownloadButton("Download", `exclusion-${exclusion.certificate.index}.json`, JSON.stringify(exclusion)),
  ]), "No replica has been excluded.");

/**
 * The panel loads by itself, because its request needs every committee and the rest of the page needs one.
 * @type {(committee: number, page: PageContext) => HTMLElement}
 */
const renderEvidence = (committee, page) => {
  const content = createElement("div", {}, "Loading…");
  page.repeatRefresh(async () => {
    /** @type {{evidence: ExclusionEvent[]}} */
    const { evidence } = await fetchJSON("evidence", page.signal);
    content.replaceChildren(renderExclusions(evidence.filter((exclusion) => getCommittee(exclusion.certificate) === committee)));
    return true;
  }, (message) => content.replaceChildren(...createTextNodes(`${message} The console keeps trying.`)));
  return createPanel("evidence", "Evidence", "behind this committee's exclusions", content);
};

/**
 * Only the report index finds the review of a commit, and the page must not wait for that index.
 * @type {(decision: Decision, page: PageContext) => HTMLElement}
 */
const renderReviewBanner = ({ claim_id: claimID, time }, page) => {
  const banner = createElement("p", { id: "blind-review", class: "banner neutral" });
  // A decision of format 1 is listed at time 0.
  const until = new Date(new Date(time ?? 0).getTime() + 1).toJSON();
  page.repeatRefresh(async () => {
    /** @type {ClaimPage} */
    const { claims } = await fetchJSON(addQuery("reports/claims", { since: time, until, review: "agrees,differs", limit: 100 }), page.signal).catch((error) => {
      if (hasStatus(error, 404)) return { claims: [] }; // The gateway runs with --no-reports.
      throw error;
    });
    const { review, review_answer: answer } = claims.find((listed) => listed.claim_id === claimID && listed.review) ?? {};
    banner.className = `banner ${review === "differs" ? "danger" : "neutral"}`;
    banner.replaceChildren(...answer ? createTextNodes(`A blind review ${review === "differs" ? "differs from" : "agrees with"} this decision: ${summarizeAnswer(answer)}.`) : []);
    return true;
  }, () => banner.replaceChildren("Whether this decision has a blind review is unknown for now."));
  return banner;
};

/** @type {(decision: Decision, summary: string, resolution: ResolutionEvent | undefined, isFinal: boolean, isSuperseded: boolean) => HTMLElement} */
const renderHeading = (decision, summary, resolution, isFinal, isSuperseded) => createElement("div", { class: "claim-heading" },
  createElement("div", {},
    createElement("h1", {}, decision.claim_id, " ", renderOutcome(decision), resolution && [" ", createBadge("accent", "Resolved")]),
    createElement("p", { class: "muted" }, `Attempt ${decision.attempt} · ${formatDateTime(decision.time)} · ${summary}`,
      isFinal && " The denial is final, and needs no further action.")),
  createElement("strong", { id: "decision", "data-current": !isSuperseded || undefined }, isSuperseded && "Superseded: ", summarizeDecision(resolution?.record ?? decision)));

/** @type {(claimID: string, token: Token, page: PageContext) => HTMLElement} */
const renderQueueLinks = (claimID, token, page) => createElement("div", { class: "toolbar spread" },
  createElement("a", { id: "back-to-queue", href: getQueueLocation(page.query) }, "← Review queue"),
  token.scopes.includes("resolve") && createElement("button", { id: "skip", type: "button", "data-delayed": true, click: () => openNextItem(page, claimID) }, "Next in the queue →"));

/**
 * Returns the decision that a resolution would name, if the history needs a person.
 * @type {(history: ClaimHistory) => Decision | undefined}
 */
const findOpenDecision = (history) => history.queue_cause ? history.results.at(-1)?.decision : undefined;

/** @type {(shown: Decision | Resolution, history: ClaimHistory, query: Query) => Child} */
const renderWarnings = (shown, history, query) => {
  const [successor, open] = [findSuccessor(shown, history), findOpenDecision(history)];
  return [
    shown.simulated && createElement("p", { class: "banner warning" }, "This cluster runs simulated models. Its decisions authorize no payment."),
    renderRetentionState(history),
    successor && createElement("p", { id: "superseded", class: "banner warning" }, "This decision is superseded by ", renderClaimLink(successor.claim_id), "."),
    open && open.sequence !== shown.sequence && createElement("p", { id: "open-item", class: "banner warning" },
      `Attempt ${open.attempt} of `, renderClaimLink(open.claim_id, { ...query, attempt: String(open.attempt) }), " is waiting for a person."),
  ];
};

/**
 * The page still shows the certified record if the token lacks the scope or retention dropped the votes.
 * @type {(decision: Decision, history: ClaimHistory, signal: AbortSignal) => Promise<{bundleText?: string, absenceReason?: string, isDropped?: boolean}>}
 */
const fetchAudit = async ({ claim_id: claimID, attempt }, history, signal) => {
  if (history.erasure) return { isDropped: true, absenceReason: "The narrative, the facts and the rationales were erased." };
  try {
    return { bundleText: await fetchText(`claims/${encodeURIComponent(claimID)}/audit?attempt=${attempt}`, signal, { timeoutMilliseconds: auditTimeoutMilliseconds }) };
  } catch (error) {
    if (!hasStatus(error, 403, 410)) throw error;
    const isDropped = error.status === 410;
    return { isDropped, absenceReason: `The narrative, the votes and the rationales ${isDropped ? "were dropped by retention, or lost" : "need a token with the audit scope"}.` };
  }
};

/** @type {(result: Result, history: ClaimHistory, resolution: ResolutionEvent | undefined, token: Token, page: PageContext) => Promise<Child>} */
const loadAttempt = async (result, history, resolution, token, page) => {
  const [decision, { query, signal }, committee] = [applyFinalization(result.decision, result.finalization?.record), page, getCommittee(result.certificate)];
  /** @type {[Awaited<ReturnType<typeof fetchAudit>>, CommitteeStatus, Policy]} */
  const [{ bundleText, absenceReason, isDropped }, status, policy] = await Promise.all([
    fetchAudit(decision, history, signal), fetchJSON(`status?committee=${committee}`, signal), fetchJSON(`policy?committee=${committee}`, signal),
  ]);
  /** @type {AuditBundle | undefined} */
  const bundle = bundleText && JSON.parse(bundleText);
  const participants = bundle ? listParticipants(bundle, decision, status.replicas) : [];
  const answersPanel = bundle && renderAnswers(participants, bundle);
  const attempts = history.results.filter((other) => other.decision.claim_id === decision.claim_id).map((other) => other.decision.attempt);
  const terms = bundle?.claim ?? decision.terms;
  const isOpen = decision.sequence === findOpenDecision(history)?.sequence;
  const summary = decision.outcome === result.decision.outcome ? explainDecision(decision) : "Late ballots or waivers have completed the agreement on the amount and the reason codes.";
  const isNewest = (result.finalization?.record ?? decision).sequence === history.sequence;
  const lateDissent = history.late_dissents?.findLast(({ record }) =>
    record.contested_sequence === decision.sequence || (isOpen && record.sequence > (history.resolutions.at(-1)?.record.sequence ?? 0)))?.record;
  // A token without the audit scope learns of retention only from the status.
  const isBeforeHorizon = !bundle && status.retention_horizon !== undefined && new Date(decision.time ?? 0) < new Date(status.retention_horizon);
  const review = [
    resolution && renderResolution(resolution), renderHold(decision, history, isOpen), renderFinalization(result, history, status, bundle),
    lateDissent && renderLateDissent(lateDissent), renderExplanation(decision),
    isOpen && renderActions({
      decision, history, claim: bundle?.claim, policy: bundle?.policy ?? policy, maxAttempts: policy.max_attempts, rulesVersion: status.rules_version, token, page,
      isPolicyPinned: Boolean(bundle) || decision.policy_digest === status.policy_digest, isDropped: isDropped || isBeforeHorizon,
    }),
  ].filter(Boolean);
  return [
    !isOpen && renderProgress(decision.claim_id, history, token, page),
    renderWarnings(decision, history, query),
    !decision.hold && getProposedCents(decision) !== undefined && renderReviewBanner(decision, page),
    renderHeading(markEndedWait(decision, history), summary, resolution,
      isFinalDenial(decision) && isNewest, findSuccessor(decision, history) !== undefined),
    attempts.length > 1 && createTabs(attempts.map((attempt) =>
      [`Attempt ${attempt}`, getClaimLocation(decision.claim_id, { ...query, attempt: String(attempt) }), attempt === decision.attempt])),
    absenceReason && createElement("p", { id: "no-audit", class: "banner neutral" }, absenceReason),
    createElement("div", { class: review.length > 0 ? "columns two" : "page" },
      terms && renderClaim(terms), review.length > 0 && createElement("div", { class: "page" }, review)),
    bundle && [answersPanel, renderAmounts(participants, decision), renderRationales(participants)],
    renderHistory(history, query),
    createElement("div", { class: "columns two" },
      renderCertificate(result, bundleText), renderEvidence(committee, page)),
    // It grows when it has loaded, which would move every link and button below it.
    renderTimeline(decision, page, (timeline) => answersPanel && showRecordedFamilies(answersPanel, participants, timeline)),
  ];
};

/**
 * Reports whether the attempt of the page, which has no record in history, is pending or has just been decided.
 * @type {(claimID: string, history: ClaimHistory, page: PageContext) => Promise<boolean>}
 */
const isAdmitted = async (claimID, history, { query, signal }) => {
  const [path, decidedCount] = [`claims/${encodeURIComponent(claimID)}`, history.results.filter(({ decision }) => decision.claim_id === claimID).length];
  if (Number(query.attempt ?? 1) !== decidedCount + 1) return false;
  if (decidedCount === 0) return fetchJSON(path, signal).then(() => true, (error) => !hasStatus(error, 404));
  const { sequence, pending } = await fetchJSON(`${path}/progress`, signal);
  return pending || sequence !== history.sequence;
};

/**
 * The page is final once the attempt is decided, so that a resolution names the sequence that its
 * author has seen.
 * @type {(claimID: string, page: PageContext) => Promise<LoadedPage>}
 */
export const loadClaimPage = async (claimID, page) => {
  /** @type {Token} */
  const token = await fetchJSON("token", page.signal);
  /** @type {(isFinal: boolean, ...children: Child[]) => LoadedPage} */
  const buildPage = (isFinal, ...children) => ({ isFinal, content: createElement("div", { class: "page" }, renderQueueLinks(claimID, token, page), children) });
  /** @type {(text: string) => HTMLElement} */
  const renderNotice = (text) => createPanel("notice", claimID, "", createElement("p", { class: "empty" }, text));
  if (!isValidClaimID(claimID)) return buildPage(true, renderNotice("This is not a valid claim ID."));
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
  if (result) return buildPage(true, await loadAttempt(result, history, resolution, token, page));
  const historyPanel = renderHistory(history, page.query);
  if (resolution) {
    return buildPage(true, renderProgress(claimID, history, token, page), renderWarnings(resolution.record, history, page.query),
      createElement("h1", {}, claimID), renderResolution(resolution), historyPanel);
  }
  const subject = attempt ? `Attempt ${attempt}` : "This amendment";
  return await isAdmitted(claimID, history, page)
    ? buildPage(false, renderNotice(`${subject} has no decision yet.`), historyPanel)
    : buildPage(true, renderProgress(claimID, history, token, page), renderNotice(`${subject} was never submitted.`), historyPanel);
};
