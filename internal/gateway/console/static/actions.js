// Resolving or retrying a claim whose history ends in an abort or a verdict commit.

import { describeError, fetchJSON, hasStatus } from "./api.js";
import { getClaimLocation, summarizeDecision } from "./decisions.js";
import { createElement, createPanel } from "./dom.js";
import { formatCents, parseDollars } from "./format.js";
import { findNextLocation, getQueueLocation } from "./queue.js";

/**
 * @typedef {object} ActionContext
 * @property {Decision} decision The newest record of the history.
 * @property {number} owedCents The total that the history is owed.
 * @property {Claim | undefined} claim It is absent without an audit bundle.
 * @property {Policy} policy
 * @property {string[]} scopes The scopes of the user's token.
 * @property {PageContext} page
 */

/** InputError is an incomplete form, which is not sent. */
class InputError extends Error {}

/** @type {(decision: Decision, owedCents: number, policy: Policy) => {fields: HTMLElement, readResolution: () => object}} */
const createResolutionFields = (decision, owedCents, policy) => {
  // A resolution keeps the verdict of a verdict commit.
  const verdicts = decision.verdict ? [decision.verdict] : ["approve", "deny"];
  /** @type {(type: string, name: string, value: string, label: Child) => HTMLElement} */
  const renderChoice = (type, name, value, label) => createElement("label", { class: "choice" },
    createElement("input", { type, name, value, checked: value === decision.verdict || undefined }), createElement("span", {}, label));
  const owedText = formatCents(owedCents);
  // The style sheet shows only the fieldset of the selected verdict.
  const form = /** @type {HTMLFormElement} */ (createElement("form", { method: "dialog" },
    owedCents > 0 && createElement("p", { id: "already-owed", class: "banner warning" },
      `${owedText} is already owed on this history, and your answer replaces that total. To refuse only this amendment, approve ${owedText}.`),
    createElement("div", { class: "toolbar", role: "radiogroup", "aria-label": "Verdict" },
      verdicts.map((verdict) => renderChoice("radio", "verdict", verdict, verdict === "approve" ? "Approve" : "Deny"))),
    verdicts.map((verdict) => createElement("fieldset", { class: verdict },
      verdict === "approve" && createElement("label", {}, "Total payout in dollars",
        createElement("input", { name: "payout", inputmode: "decimal", autocomplete: "off" })),
      policy.codes.filter((code) => !code.informational && (code.verdict ?? verdict) === verdict).map(({ code, description }) =>
        renderChoice("checkbox", `${verdict}-codes`, code, [createElement("code", {}, code), " ", createElement("bdi", { class: "muted" }, description)])))),
    owedCents > 0 && renderChoice("checkbox", "reduction", "confirmed", `Reduce the ${owedText} that is already owed`),
    createElement("label", {}, "Note, which stays on the certified record", createElement("textarea", { name: "note", rows: 2, dir: "auto" }))));

  const readResolution = () => {
    const values = new FormData(form);
    const verdict = values.get("verdict");
    if (!verdict) throw new InputError("Select Approve or Deny.");
    const payoutCents = verdict === "approve" ? parseDollars(String(values.get("payout"))) : 0;
    if (payoutCents === undefined) throw new InputError("Enter the payout in dollars, such as 1,234.50.");
    const reasonCodes = values.getAll(`${verdict}-codes`);
    if (reasonCodes.length === 0) throw new InputError("Select at least one reason code.");
    const reductionCents = Math.max(0, owedCents - payoutCents);
    if (reductionCents > 0 && !values.has("reduction")) {
      throw new InputError(`This answer takes ${formatCents(reductionCents)} from the earlier payout. To confirm that, select "Reduce the ${owedText} that is already owed".`);
    }
    return {
      expected_sequence: decision.sequence, verdict, payout_cents: payoutCents, reason_codes: reasonCodes, note: values.get("note"),
    };
  };
  return { fields: form, readResolution };
};

/** @type {(context: ActionContext) => HTMLElement} */
export const renderActions = ({ decision, owedCents, claim, policy, scopes, page: { query, signal, navigateTo } }) => {
  const claimID = decision.claim_id;
  const { fields, readResolution } = createResolutionFields(decision, owedCents, policy);
  const errorBanner = createElement("p", { id: "action-error", class: "banner danger", role: "alert" });

  /** @typedef {() => Promise<{confirmation: string, attempt?: string}>} Action */
  /** @type {Action} */
  const resolveClaim = async () => {
    const { record } = await fetchJSON(`claims/${encodeURIComponent(claimID)}/resolution`, signal, { body: readResolution() });
    return { confirmation: `${claimID} is resolved: ${summarizeDecision(record)}.` };
  };
  /** @type {Action} */
  const retryClaim = async () => {
    const attempt = decision.attempt + 1;
    await fetchJSON("claims?wait=0s", signal, { body: { ...claim, attempt } }).catch((error) => { if (!hasStatus(error, 202)) throw error; });
    return { confirmation: `Attempt ${attempt} of ${claimID} is admitted.`, attempt: String(attempt) };
  };

  /** @type {(action: Action, takesNext: boolean) => Promise<void>} */
  const performAction = async (action, takesNext) => {
    errorBanner.textContent = "";
    buttons.toggleAttribute("disabled", true);
    try {
      const { confirmation, attempt } = await action();
      // The action has succeeded, so a failure to read the queue must not appear as its error.
      const target = takesNext ? await findNextLocation(claimID, query, signal).catch(() => getQueueLocation(query)) : getClaimLocation(claimID, { ...query, attempt });
      navigateTo(target, confirmation);
    } catch (error) {
      errorBanner.textContent = error instanceof InputError ? error.message : describeError(error);
      if (hasStatus(error, 0, 502, 503, 504)) errorBanner.append(" The request may have taken effect; it is safe to send it again.");
      buttons.toggleAttribute("disabled", false);
    }
  };
  /** @type {(id: string, label: string, action: Action, style: string) => HTMLElement} */
  const renderButtons = (id, label, action, style) => createElement("span", { class: "toolbar" },
    createElement("button", { id: `${id}-next`, class: style, type: "button", click: () => performAction(action, true) }, `${label} and take next`),
    createElement("button", { id, type: "button", click: () => performAction(action, false) }, label));

  const [canResolve, canRetry] = [scopes.includes("resolve"), decision.outcome === "abort" && claim && scopes.includes("submit")];
  const buttons = createElement("fieldset", { class: "toolbar spread" },
    canResolve && renderButtons("resolve", "Resolve", resolveClaim, "primary"), canRetry && renderButtons("retry", "Retry", retryClaim, ""));
  return createPanel("actions", "Your decision", canRetry && "A retry asks the models again.",
    canResolve ? fields : createElement("p", { class: "muted" }, "Resolving a claim needs a token with the resolve scope."), errorBanner, buttons);
};
