// What the records of one history mean together.

import { applyFinalization, renderClaimLink, renderOutcome, renderTime, summarizeDecision } from "./decisions.js";
import { createBadge, createPanel, createTable } from "./dom.js";
import { formatCents } from "./format.js";

/** @type {(history: ClaimHistory) => HistoryRecord[]} */
export const listRecords = ({ results, resolutions, late_dissents: lateDissents = [], finalizations = [] }) =>
  [...results.map(({ decision }) => decision), ...[...resolutions, ...lateDissents, ...finalizations].map(({ record }) => record)]
    .sort((first, second) => first.sequence - second.sequence);

/** @type {(history: ClaimHistory) => Decision[]} */
export const listEffects = ({ results }) => results.map(({ decision, finalization }) => applyFinalization(decision, finalization?.record));

/**
 * A resolution of any claim ID of the history ends a wait without a finalization.
 * @type {(result: Result) => boolean}
 */
export const isWaitEnded = ({ decision, finalization, resolution, superseded_by: supersededBy }) =>
  decision.hold === "awaiting_ballots" && !finalization && Boolean(resolution || supersededBy);

/** @type {(result: Result) => boolean} */
export const isWaiting = (result) => result.decision.hold === "awaiting_ballots" && !result.finalization && !isWaitEnded(result);

/** @type {<T extends HistoryRecord>(record: T, history: ClaimHistory) => T} */
export const markEndedWait = (record, { results, resolutions }) => {
  if (!results.some((result) => result.decision.sequence === record.sequence && isWaitEnded(result))) return record;
  // The resolution of its own claim ID may have accepted it.
  return { ...record, hold: resolutions.some((resolution) => resolution.record.claim_id === record.claim_id) ? "resolved" : "wait_ended" };
};

/**
 * Returns the total that an answer sets unless it is held, or undefined if it has none.
 * @type {(answer: Decision | Resolution | Finalization) => number | undefined}
 */
export const getProposedCents = ({ verdict, payout_cents: payoutCents }) => verdict === "deny" ? 0 : payoutCents;

/**
 * Returns the total that the committee compares an answer with. It differs from owed_cents only in a
 * simulated cluster, which owes nothing.
 * @type {(history: ClaimHistory) => number}
 */
export const computeTotalCents = (history) => listRecords(history).reduce((total, record) =>
  record.kind === "late_dissent" || (record.kind !== "resolution" && record.hold) ? total : getProposedCents(record) ?? total, 0);

/**
 * Returns the newest record of another claim ID that has replaced shown.
 * @type {(shown: Decision | Resolution, history: ClaimHistory) => HistoryRecord | undefined}
 */
export const findSuccessor = (shown, history) => listRecords(history).findLast((later) =>
  (later.kind === "finalization" ? later.decision_sequence : later.sequence) > shown.sequence && later.claim_id !== shown.claim_id
  && (later.kind === "resolution" ? later.action !== "keep" : later.kind !== "late_dissent" && !later.hold && getProposedCents(later) !== undefined));

/** @type {(record: HistoryRecord, query: Query) => Child[]} */
const renderRecordCells = (record, query) => {
  if (record.kind === "decision") {
    return [[renderClaimLink(record.claim_id, { ...query, attempt: String(record.attempt) }), `, attempt ${record.attempt}`], renderOutcome(record), summarizeDecision(record)];
  }
  const link = renderClaimLink(record.claim_id, { ...query, attempt: undefined });
  if (record.kind === "finalization") return [link, createBadge(record.hold ? "held" : "accent", `Finalization of #${record.decision_sequence}`), summarizeDecision(record)];
  return record.kind === "resolution"
    ? [link, createBadge("accent", "Resolution"), summarizeDecision(record)]
    : [link, createBadge("held", "Late dissent"), `Against #${record.contested_sequence}`];
};

/** @type {(history: ClaimHistory, query: Query) => HTMLElement} */
export const renderHistory = (history, query) => createPanel("history", "History", `${formatCents(history.owed_cents)} is owed in all`,
  createTable(["#", "Time", "Claim", "Outcome", "Decision"],
    listRecords(history).map((record) => [record.sequence, renderTime(record.time), ...renderRecordCells(markEndedWait(record, history), query)]), ""));
