// The review queue: one page of it, and the item that follows a claim.
//
// A link from the queue to a claim carries the queue's filter (cause), its page (after) and the item's
// position, so that the claim's page can return to the queue or continue in it.

import { addQuery, fetchJSON, getCommittee } from "./api.js";
import { getClaimLocation, renderClaimLink, renderTime } from "./decisions.js";
import { createBadge, createElement, createPanel, createTable, createTabs } from "./dom.js";
import { describeObstacle } from "./explanation.js";
import { formatCents, formatNumber } from "./format.js";

const pageSize = 50;

/** @type {Record<string, string>} */
const causeLabels = {
  "": "All", verdict_commit: "Amount not agreed", split_verdict: "Split verdict", contested: "Contested",
  insufficient_votes: "Insufficient votes", expired: "Expired",
};

/**
 * Cursors only lead forward, so this maps the location of a page to the one from which it was reached.
 * @type {Map<string, string>}
 */
const previousLocations = new Map();

/** @type {(query: Query) => string} */
export const getQueueLocation = ({ cause, after }) => addQuery("#/queue", { cause, after });

/**
 * Returns a string that sorts in the order of the queue.
 * @type {(item: QueueItem) => string}
 */
const getPosition = ({ record, certificate }) =>
  [record.time ? Date.parse(record.time) : 0, getCommittee(certificate), certificate.index].map((number) => number.toString(36).padStart(9, "0")).join("-");

/** @type {(query: Query, signal: AbortSignal) => Promise<QueuePage>} */
const fetchQueuePage = ({ cause, after }, signal) => fetchJSON(addQuery("queue", { cause, after, limit: pageSize }), signal);

/**
 * Returns the location of the first other claim after the position in query, or else that of the queue.
 * @type {(claimID: string, query: Query, signal: AbortSignal) => Promise<string>}
 */
export const findNextLocation = async (claimID, { cause, after, position = "" }, signal) => {
  for (;;) {
    const { items, cursor } = await fetchQueuePage({ cause, after }, signal);
    if (items.length === 0) return getQueueLocation({ cause });
    const next = items.find((item) => item.claim_id !== claimID && getPosition(item) > position);
    if (next) return getClaimLocation(next.claim_id, { cause, after, position: getPosition(next) });
    after = cursor;
  }
};

/** @type {(query: Query, signal: AbortSignal) => Promise<HTMLElement>} */
export const loadQueuePage = async ({ cause = "", after }, signal) => {
  const { items, total, cursor } = await fetchQueuePage({ cause, after }, signal);
  const [ownLocation, nextLocation] = [getQueueLocation({ cause, after }), getQueueLocation({ cause, after: cursor })];
  const hasNextPage = items.length === pageSize && total > pageSize;
  if (hasNextPage) previousLocations.set(nextLocation, ownLocation);
  return createElement("div", { class: "page" }, createPanel("queue", "Review queue", `${formatNumber(total)} waiting, oldest first`,
    createTabs(Object.entries(causeLabels).map(([value, label]) => [label, getQueueLocation({ cause: value }), value === cause])),
    items.some((item) => item.predates_migration) && createElement("p", { class: "banner warning" },
      "A claim from before the upgrade may already have been settled outside Quorate. Check that before you resolve or retry it."),
    createTable(["Decided", "Claim", "Attempt", "Claimed", "Cause", "Detail"], items.map((item) => [
      renderTime(item.record.time), renderClaimLink(item.claim_id, { cause, after, position: getPosition(item) }), item.record.attempt,
      item.record.terms && formatCents(item.record.terms.claimed_cents), createBadge(item.record.outcome, causeLabels[item.cause]), describeObstacle(item.record),
    ]), after ? "This is the end of the queue." : "No claim is waiting for a person.", items.map(getPosition)),
    createElement("div", { id: "pager", class: "toolbar" },
      after && createElement("a", { id: "first-page", href: getQueueLocation({ cause }) }, "First page"),
      previousLocations.has(ownLocation) && createElement("a", { id: "previous-page", href: previousLocations.get(ownLocation) }, "Previous page"),
      hasNextPage && createElement("a", { id: "next-page", href: nextLocation }, "Next page"))));
};
