// Resolving or retrying a claim whose history needs a person.

import { describeError, describeFailedWrite, fetchJSON, hasStatus, isRefusal } from "./api.js";
import { hasToken } from "./session.js";
import { getClaimLocation, isDisagreement, summarizeDecision } from "./decisions.js";
import { createElement, createPanel } from "./dom.js";
import { attachDraft, deleteDraft } from "./drafts.js";
import { fetchProgress, renderProgress } from "./progress.js";
import { openNextItem } from "./queue.js";
import { describeLimits, InputError, readResolution, renderResolutionFields } from "./resolution.js";
import { createTextNodes } from "./text.js";

/** @typedef {(context: ActionContext, form: HTMLFormElement) => Promise<{confirmation: string, attempt?: string}>} Action */

/** @type {Action} */
const resolveClaim = async (context, form) => {
  const { decision: { claim_id: claimID }, history } = context;
  const { record } = await fetchJSON(`claims/${encodeURIComponent(claimID)}/resolution`, context.page.sessionSignal, { body: readResolution(form, history) });
  deleteDraft(context);
  return { confirmation: `${claimID} is resolved: ${summarizeDecision(record)}.` };
};

/** @type {Action} */
const retryClaim = async ({ decision, history, claim, page }) => {
  const [claimID, attempt] = [decision.claim_id, decision.attempt + 1];
  // A submission is idempotent, so its success would not show that someone else has made it already.
  const { conflict } = await fetchProgress(claimID, history.sequence, page.sessionSignal);
  if (conflict) throw new InputError(`Nothing was submitted. ${conflict}`);
  await fetchJSON("claims?wait=0s", page.sessionSignal, { body: { ...claim, attempt } }).catch((error) => { if (!hasStatus(error, 202)) throw error; });
  return { confirmation: `Attempt ${attempt} of ${claimID} is admitted.`, attempt: String(attempt) };
};

/** @type {(error: unknown, context: ActionContext, form: HTMLFormElement, hasUnconfirmedRequest: boolean) => Promise<string>} */
const describeFailure = async (error, context, form, hasUnconfirmedRequest) => {
  if (error instanceof InputError) return error.message;
  let cause = describeError(error);
  if (hasStatus(error, 409)) {
    cause = await fetchProgress(context.decision.claim_id, context.history.sequence, context.page.sessionSignal).then(({ conflict }) => conflict ?? cause, () => cause);
  } else if (hasStatus(error, 422) && new FormData(form).get("choice") === "approve") {
    cause += ` ${describeLimits(context)}`;
  }
  return describeFailedWrite(error, cause, hasUnconfirmedRequest);
};

/** @type {(context: ActionContext) => {canRetry: boolean, caption: string}} */
const assessRetry = ({ decision, history, claim, token, maxAttempts, rulesVersion }) => {
  if (decision.outcome !== "abort" || !claim || !token.scopes.includes("submit")) return { canRetry: false, caption: "" };
  const disagreementCount = history.results.filter((other) => other.decision.claim_id === decision.claim_id && isDisagreement(other.decision)).length;
  if (disagreementCount >= maxAttempts) return { canRetry: false, caption: "The policy allows no further attempt." };
  return { canRetry: true, caption: rulesVersion >= 3 && disagreementCount > 0 ? "The models disagreed, so the result of a retry normally returns to the queue." : "A retry asks the models again." };
};

/** @type {(context: ActionContext) => HTMLElement} */
export const renderActions = (context) => {
  const { decision: { claim_id: claimID }, history, token, page } = context;
  const [canResolve, { canRetry, caption }] = [token.scopes.includes("resolve"), assessRetry(context)];
  const errorBanner = createElement("p", { id: "action-error", class: "banner danger", role: "alert" });
  let hasUnconfirmedRequest = false;
  // An expired token closes the page, possibly before the user has read the banner.
  page.signal.addEventListener("abort", () => !hasToken() && errorBanner.textContent && page.reportOutcome(`${claimID}: ${errorBanner.textContent}`));

  /** @type {(action: Action, takesNext: boolean) => Promise<void>} */
  const performAction = async (action, takesNext) => {
    errorBanner.textContent = "";
    buttons.toggleAttribute("disabled", true);
    try {
      const { confirmation, attempt } = await action(context, form);
      if (page.signal.aborted) page.reportOutcome(confirmation);
      else if (takesNext) await openNextItem(page, claimID, confirmation);
      else page.navigateTo(getClaimLocation(claimID, { ...page.query, attempt }), confirmation);
    } catch (error) {
      hasUnconfirmedRequest ||= !(error instanceof InputError || isRefusal(error));
      const message = await describeFailure(error, context, form, hasUnconfirmedRequest);
      if (page.signal.aborted) return page.reportOutcome(`${claimID}: ${message}`);
      errorBanner.replaceChildren(...createTextNodes(message));
      errorBanner.scrollIntoView({ block: "nearest" });
      buttons.toggleAttribute("disabled", false);
    }
  };
  /** @type {(id: string, label: string, action: Action, takesNext: boolean) => HTMLElement} */
  const renderButton = (id, label, action, takesNext) => createElement("button", { id, type: "button", click: () => performAction(action, takesNext) }, label);

  const submitButton = createElement("button", { id: "resolve-next", class: "primary" }, "Resolve and take next");
  const buttons = createElement("fieldset", { class: "toolbar spread" },
    canResolve && createElement("span", { class: "toolbar" }, submitButton, renderButton("resolve", "Resolve", resolveClaim, false)),
    canRetry && createElement("span", { class: "toolbar" },
      canResolve && renderButton("retry-next", "Retry and take next", retryClaim, true), renderButton("retry", "Retry", retryClaim, false)));

  const form = /** @type {HTMLFormElement} */ (createElement("form", {}, createElement("fieldset", { "data-delayed": true },
    canResolve ? renderResolutionFields(context) : createElement("p", { class: "muted" }, "Resolving a claim needs a token with the resolve scope."), errorBanner, buttons)));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    performAction(resolveClaim, true);
  });
  form.querySelector("textarea")?.addEventListener("keydown", ({ key, ctrlKey, metaKey }) => key === "Enter" && (ctrlKey || metaKey) && submitButton.click());
  attachDraft(form, context);
  return createPanel("actions", "Your decision", caption, renderProgress(claimID, history, token, page), form);
};
