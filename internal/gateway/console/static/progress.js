// What others have done with a history, or are doing, since its page was loaded.

import { fetchJSON } from "./api.js";
import { summarizeDecision } from "./decisions.js";
import { createElement } from "./dom.js";
import { formatDateTime } from "./format.js";
import { listRecords } from "./history.js";
import { patchChildren, waitForClick } from "./patch.js";

/** @type {(history: ClaimHistory, seenSequence: number) => string} */
const describeChange = (history, seenSequence) => {
  const unseen = listRecords(history).filter(({ sequence }) => sequence > seenSequence);
  const record = unseen.findLast(({ kind }) => kind === "resolution") ?? unseen.at(-1);
  if (record?.kind === "resolution") {
    return `${record.submitter.token_name ?? "Another program"} resolved ${record.claim_id} on ${formatDateTime(record.time)}: ${summarizeDecision(record)}.`;
  }
  return record?.kind === "decision" ? `Attempt ${record.attempt} of ${record.claim_id} has since been decided: ${summarizeDecision(record)}.` : "This history has changed.";
};

/**
 * conflict says why an action on the page that shows seenSequence would be stale.
 * @type {(claimID: string, seenSequence: number, signal: AbortSignal) => Promise<{conflict?: string, leasedBy?: string}>}
 */
export const fetchProgress = async (claimID, seenSequence, signal) => {
  const path = `claims/${encodeURIComponent(claimID)}`;
  /** @type {Progress & {sequence: number}} */
  const { sequence, pending, leased_by: leasedBy } = await fetchJSON(`${path}/progress`, signal);
  if (sequence !== seenSequence) return { conflict: describeChange(await fetchJSON(`${path}/history`, signal), seenSequence) };
  return pending ? { conflict: "The models are working on a retry or an amendment of this claim." } : { leasedBy };
};

/**
 * Returns a banner that keeps itself up to date. It is hidden while there is nothing to report.
 * @type {(context: ActionContext) => HTMLElement}
 */
export const renderProgress = ({ decision, history, token, page }) => {
  const banner = createElement("p", { id: "progress", class: "banner warning", role: "status" });
  const reloadButton = createElement("button", { type: "button", click: () => page.navigateTo(location.hash) }, "Reload");
  page.repeatRefresh(async () => {
    const { conflict, leasedBy } = await fetchProgress(decision.claim_id, history.sequence, page.signal);
    await waitForClick();
    if (conflict) patchChildren(banner, [new Text(`${conflict} `), reloadButton]);
    else patchChildren(banner, leasedBy && leasedBy !== token.name ? [new Text(`${leasedBy} is working on this claim.`)] : []);
  });
  return banner;
};
