// What others have done with a history, or are doing, since its page was loaded.

import { fetchJSON } from "./api.js";
import { summarizeDecision } from "./decisions.js";
import { createElement } from "./dom.js";
import { formatCents, formatDateTime } from "./format.js";
import { listRecords, renderHistory } from "./history.js";
import { patchChildren, waitForClick } from "./patch.js";
import { createTextNodes } from "./text.js";

/** @type {(record: HistoryRecord) => string} */
const describeRecord = (record) => {
  if (record.kind === "late_dissent") return `Late ballots would have contested the decision on ${record.contested_claim_id}.`;
  if (record.kind === "finalization") return `${record.claim_id} has since been finalized: ${summarizeDecision(record)}.`;
  if (record.kind === "decision") return `Attempt ${record.attempt} of ${record.claim_id} has since been decided: ${summarizeDecision(record)}.`;
  return `${record.submitter.token_name ?? "Another program"} resolved ${record.claim_id} on ${formatDateTime(record.time)}: ${summarizeDecision(record)}.`;
};

/** @type {(history: ClaimHistory) => string} */
const describeChange = (history) => `${describeRecord(listRecords(history).slice(-1)[0])} ${formatCents(history.owed_cents)} is now owed in all.`;

/**
 * conflict says why an action on the page that shows seenSequence would be stale. newHistory is set if a record was added.
 * cachedHistory is the newHistory of an earlier call.
 * @type {(claimID: string, seenSequence: number, signal: AbortSignal, cachedHistory?: ClaimHistory) => Promise<{conflict?: string, leasedBy?: string, isErased?: boolean, newHistory?: ClaimHistory}>}
 */
export const fetchProgress = async (claimID, seenSequence, signal, cachedHistory) => {
  const path = `claims/${encodeURIComponent(claimID)}`;
  /** @type {Progress & {sequence: number, erased?: boolean}} */
  const { sequence, pending, leased_by: leasedBy, erased: isErased } = await fetchJSON(`${path}/progress`, signal);
  if (sequence !== seenSequence) {
    const newHistory = cachedHistory?.sequence === sequence ? cachedHistory : await fetchJSON(`${path}/history`, signal);
    return { conflict: describeChange(newHistory), isErased, newHistory };
  }
  return pending ? { conflict: "The models are working on a retry or an amendment of this claim." } : { leasedBy, isErased };
};

/**
 * Shows newHistory, and labels each element with the attribute data-current, which presents an amount as the current one.
 * The form still names the sequence with which the page was loaded.
 * @type {(newHistory: ClaimHistory, query: Query) => void}
 */
const markPageOutdated = (newHistory, query) => {
  for (const element of document.querySelectorAll("[data-current]")) {
    element.removeAttribute("data-current");
    element.prepend(...createTextNodes("Outdated: "));
  }
  const panel = document.querySelector("#history");
  if (panel) patchChildren(panel, [...renderHistory(newHistory, query).childNodes]);
};

/**
 * Returns a banner that keeps itself up to date. It is hidden while there is nothing to report.
 * @type {(claimID: string, history: ClaimHistory, token: Token, page: PageContext) => HTMLElement}
 */
export const renderProgress = (claimID, history, token, page) => {
  const banner = createElement("p", { id: "progress", class: "banner warning", role: "status" });
  const reloadButton = createElement("button", { type: "button", click: () => page.navigateTo(location.hash) }, "Reload");
  /** @type {ClaimHistory | undefined} */
  let cachedHistory;
  page.repeatRefresh(async () => {
    const { conflict, leasedBy, isErased, newHistory } = await fetchProgress(claimID, history.sequence, page.signal, cachedHistory);
    // An erased history takes no action, so the reload loses no input.
    if (isErased && !history.erasure) page.navigateTo(location.hash);
    cachedHistory = newHistory;
    await waitForClick();
    page.signal.throwIfAborted();
    if (newHistory) markPageOutdated(newHistory, page.query);
    if (conflict) patchChildren(banner, [...createTextNodes(`${conflict} `), reloadButton]);
    else patchChildren(banner, leasedBy && leasedBy !== token.name ? createTextNodes(`${leasedBy} is working on this claim.`) : []);
    return false;
  }, (message) => patchChildren(banner, createTextNodes(`${message} This page may be out of date.`)));
  return banner;
};
