// The review queue: one page of it, and taking its next item.
//
// The location of a claim carries the queue's filter (cause), its page (after) and the cursor of the last
// skipped item (skipped), so that the claim's page can return to the queue or continue in it.

import { addQuery, describeError, fetchJSON, hasStatus } from "./api.js";
import { getClaimLocation, renderClaimLink, renderTime, summarizeDecision } from "./decisions.js";
import { createBadge, createElement, createPanel, createTable, createTabs } from "./dom.js";
import { describeObstacle, disputeExplanations } from "./explanation.js";
import { formatCents, formatNumber } from "./format.js";

const pageSize = 50;

/** @type {Record<string, string>} */
const causeLabels = {
  "": "All", verdict_commit: "Amount not agreed", split_verdict: "Split verdict", contested: "Contested",
  insufficient_votes: "Insufficient votes", expired: "Expired", earlier_dissent: "Earlier dissent", payout_decrease: "Payout decrease",
  follows_resolution: "Follows a resolution", payout_limit: "Above a payout limit", late_dissent: "Late dissent",
  discounted_dissent: "Discounted dissent", missing_ballots: "Missing ballots", abstentions: "Abstentions",
};

/**
 * Cursors only lead forward, so this maps the location of a page to the one from which it was reached.
 * @type {Map<string, string>}
 */
const previousLocations = new Map();

/** @type {(query: Query) => string} */
export const getQueueLocation = ({ cause, after }) => addQuery("#/queue", { cause, after });

/** The request of each page for an item. A second request would end the lease of the first. @type {WeakMap<AbortSignal, Promise<void>>} */
const leaseRequests = new WeakMap();

/**
 * Leases the oldest available item other than that of currentID. Without one, target is the queue and reason says why.
 * @type {(page: PageContext, currentID: string | undefined, hasSkipped: boolean) => Promise<{target: string, reason?: string}>}
 */
const leaseNextItem = async ({ query: { cause, skipped }, signal }, currentID, hasSkipped) => {
  try {
    for (;;) {
      /** @type {QueueItem & {cursor: string}} */
      const item = await fetchJSON(addQuery("queue/next", { cause, after: skipped, partial: "true" }), signal, { body: {} });
      if (item.claim_id !== currentID) return { target: getClaimLocation(item.claim_id, { cause, skipped }) };
      skipped = item.cursor;
    }
  } catch (error) {
    const endReason = hasSkipped ? "No claim is available after those that you skipped. Take next starts again with the oldest." : "No further claim is available.";
    return { target: getQueueLocation({ cause }), reason: hasStatus(error, 204) ? endReason : `No further claim was opened. ${describeError(error)}` };
  }
};

/**
 * Opens the next item, or else the queue. confirmation reports an action on currentID; without one, that claim is skipped.
 * @type {(page: PageContext, currentID?: string, confirmation?: string) => Promise<void>}
 */
export const openNextItem = async (page, currentID, confirmation = "") => {
  let isReported = !confirmation;
  if (!leaseRequests.has(page.signal)) {
    leaseRequests.set(page.signal, leaseNextItem(page, currentID, Boolean(page.query.skipped || (currentID && !confirmation))).then(({ target, reason = "" }) => {
      isReported ||= !page.signal.aborted;
      page.navigateTo(target, `${confirmation} ${reason}`.trim());
    }));
  }
  await leaseRequests.get(page.signal);
  if (!isReported) page.reportOutcome(confirmation);
};

/** @type {(item: QueueItem, query: Query) => Child[]} */
const renderItemCells = ({ claim_id: claimID, cause, record, suggested_cents: suggestedCents, leased_by: leasedBy, pending }, query) => {
  const decision = record.kind === "decision" ? record : undefined;
  // A finalization of an earlier claim ID has the terms and the answer of that claim.
  const isOwnRecord = record.claim_id === claimID;
  return [
    renderTime(record.time),
    [renderClaimLink(claimID, query), decision && decision.attempt > 1 && createElement("span", { class: "muted" }, `, attempt ${decision.attempt}`)],
    isOwnRecord && record.terms && formatCents(record.terms.claimed_cents),
    createElement("span", { class: "toolbar" }, createBadge(decision && !decision.hold ? decision.outcome : "held", causeLabels[cause]),
      pending ? createBadge("accent", "Models running") : leasedBy && createBadge("accent", `With ${leasedBy}`)),
    [
      !isOwnRecord && `${record.claim_id} was finalized: `, record.kind !== "late_dissent" && (record.hold || !decision) && `${summarizeDecision(record)}. `,
      decision?.hold === "awaiting_ballots" ? disputeExplanations.earlier_dissent : disputeExplanations[cause] ?? (decision && describeObstacle(decision)),
      suggestedCents !== undefined && ` The median is ${formatCents(suggestedCents)}.`,
    ],
  ];
};

/** @type {(page: PageContext) => Promise<HTMLElement>} */
export const loadQueuePage = async (page) => {
  const { cause = "", after } = page.query;
  /** @type {[QueuePage, Token]} */
  const [{ items, total, cursor, missing_committees: missingCommittees }, token] = await Promise.all([
    fetchJSON(addQuery("queue", { cause, after, limit: pageSize, progress: "true", partial: "true" }), page.signal), fetchJSON("token", page.signal),
  ]);
  const [ownLocation, nextLocation] = [getQueueLocation({ cause, after }), getQueueLocation({ cause, after: cursor })];
  const hasNextPage = items.length === pageSize && total > pageSize;
  if (hasNextPage) previousLocations.set(nextLocation, ownLocation);
  const scope = missingCommittees ? " in the available committees" : "";
  return createElement("div", { class: "page" }, createPanel("queue", "Review queue", `${formatNumber(total)} waiting${scope}, oldest first`,
    missingCommittees && createElement("p", { id: "partial-queue", class: "banner warning" }, "This list is incomplete.",
      missingCommittees.map((committee) => ` Committee ${committee} has no quorum, so its claims are missing.`)),
    token.scopes.includes("resolve") && total > 0 && createElement("div", { id: "queue-actions", class: "toolbar" },
      createElement("button", { id: "take-next", class: "primary", type: "button", click: () => openNextItem(page) }, "Take next"),
      createElement("span", { class: "muted" }, "Opens the oldest claim that nobody else is working on.")),
    createTabs(Object.entries(causeLabels).map(([value, label]) => [label, getQueueLocation({ cause: value }), value === cause])),
    items.some((item) => item.predates_migration) && createElement("p", { class: "banner warning" },
      "A claim from before the upgrade may already have been settled outside Quorate. Check that before you resolve or retry it."),
    createTable(["Since", "Claim", "Claimed", "Cause", "Detail"], items.map((item) => renderItemCells(item, { cause, after })),
      after ? `This is the end of the queue${scope}.` : `No claim is waiting for a person${scope}.`, items.map((item) => `${item.claim_id} ${item.sequence}`)),
    createElement("div", { id: "pager", class: "toolbar" },
      after && createElement("a", { id: "first-page", href: getQueueLocation({ cause }) }, "First page"),
      previousLocations.has(ownLocation) && createElement("a", { id: "previous-page", href: previousLocations.get(ownLocation) }, "Previous page"),
      hasNextPage && createElement("a", { id: "next-page", href: nextLocation }, "Next page"))));
};
