// The fields of a resolution, and the request that they make.

import { renderClaimLink, summarizeAnswer } from "./decisions.js";
import { createElement } from "./dom.js";
import { formatCents, formatNumber, parseDollars } from "./format.js";
import { computeTotalCents, getProposedCents, isWaiting } from "./history.js";
import { fieldLabels } from "./problems.js";

/** The value of record.MaxNoteBytes. */
const maxNoteBytes = 4096;

/** InputError means that the console sent no request. Its message says why. */
export class InputError extends Error {}

/** @type {(type: string, name: string, value: string, label: Child, isChecked?: boolean) => HTMLElement} */
const renderChoice = (type, name, value, label, isChecked) => createElement("label", { class: "choice" },
  createElement("input", { type, name, value, checked: isChecked || undefined }), createElement("span", {}, label));

/** @type {(context: ActionContext) => string} */
export const describeLimits = ({ decision, claim, token }) => {
  const terms = claim ?? decision.terms;
  return [
    terms && `The covered amount less the deductible is ${formatCents(Math.max(0, Math.min(terms.claimed_cents, terms.coverage.limit_cents) - terms.coverage.deductible_cents))}.`,
    token.max_payout_cents !== undefined && `Your payout limit is ${formatCents(token.max_payout_cents)}.`,
  ].filter(Boolean).join(" ");
};

/** @type {(context: ActionContext) => Child} */
const renderPayout = (context) => {
  const input = /** @type {HTMLInputElement} */ (createElement("input", { id: "payout", name: "payout", inputmode: "decimal", autocomplete: "off", placeholder: "", "aria-describedby": "limits" }));
  const suggestedCents = context.decision.suggested_cents;
  return [
    createElement("label", { for: "payout" }, "Total payout in dollars"),
    // The style sheet hides the button while the input has a value, so that it cannot replace a typed amount.
    createElement("div", { class: "toolbar" }, input, suggestedCents !== undefined && createElement("button", {
      id: "use-suggestion", type: "button",
      click: () => {
        input.value = formatCents(suggestedCents);
        input.dispatchEvent(new Event("input", { bubbles: true }));
      },
    }, `Use the models' median, ${formatCents(suggestedCents)}`)),
    createElement("p", { id: "limits", class: "muted" }, describeLimits(context), suggestedCents !== undefined && ` The models' median is ${formatCents(suggestedCents)}.`),
  ];
};

/** @type {(context: ActionContext) => Child} */
export const renderResolutionFields = (context) => {
  const { decision, history, policy, isPolicyPinned, isDropped, rulesVersion } = context;
  const totalCents = computeTotalCents(history);
  const [totalText, proposedCents] = [formatCents(totalCents), getProposedCents(decision)];
  const isDisputed = decision.hold || history.queue_cause === "late_dissent";
  // The checker needs the dropped claim unless the record has all of its inputs.
  const needsClaim = isDropped && (!decision.terms || (isPolicyPinned && Boolean(policy.facts?.length)));
  const mayNeedClaim = needsClaim || (isDropped && !isPolicyPinned);
  // Before rules version 5, an own answer cannot deny an undisputed verdict commit. Keeping the total then pays nothing more.
  const canDeny = rulesVersion >= 5 || !decision.verdict || isDisputed;
  const canKeep = rulesVersion >= 3 && (!canDeny || mayNeedClaim || isDisputed || totalCents > 0 || history.resolutions.length > 0);
  const verdicts = needsClaim ? [] : canDeny ? ["approve", "deny"] : ["approve"];
  /** @type {Record<string, string>} */
  const verdictLabels = canKeep ? { approve: "Approve another total", deny: "Deny the whole claim" } : { approve: "Approve", deny: "Deny" };
  const waiting = history.results.findLast((result) => isWaiting(result) && result.decision.sequence < decision.sequence)?.decision;
  return [
    waiting && createElement("p", { id: "earlier-wait", class: "banner warning", "data-current": true }, renderClaimLink(waiting.claim_id),
      ` (${summarizeAnswer(waiting)}) still awaits ballots, and is not in the total. Wait for it, or give a total that covers it, because a resolution ends its wait.`),
    mayNeedClaim && createElement("p", { id: "claim-required", class: "banner warning" },
      `Retention dropped this claim, and an approval or a denial ${needsClaim ? "needs it" : "needs it if its policy declared facts"}. `,
      "For such a decision, send the resolution through the API and include the original claim."),
    totalCents > 0 && createElement("p", { id: "already-owed", class: "banner warning", "data-current": true },
      `${totalText} is already owed on this history, and an approval or a denial replaces that total.`, canKeep && !isDisputed && " To refuse only this amendment, keep the total."),
    createElement("div", { class: "choices", role: "radiogroup", "aria-label": "Decision" },
      decision.hold && proposedCents !== undefined && renderChoice("radio", "choice", "accept",
        `Accept the held decision: ${summarizeAnswer(decision)}${proposedCents < totalCents ? `, which takes back ${formatCents(totalCents - proposedCents)}` : ""}`),
      canKeep && renderChoice("radio", "choice", "keep", `Keep the total of ${totalText}`),
      verdicts.map((verdict) => renderChoice("radio", "choice", verdict, verdictLabels[verdict], verdicts.length === 1 && !canKeep))),
    // The style sheet shows only the fieldsets of the selected choice.
    verdicts.map((verdict) => createElement("fieldset", { class: verdict },
      verdict === "approve" && renderPayout(context),
      policy.codes.filter((code) => !code.informational && (code.verdict ?? verdict) === verdict).map(({ code, description }) =>
        renderChoice("checkbox", `${verdict}-codes`, code, [createElement("code", {}, code), " ", createElement("bdi", { class: "muted" }, description)])),
      !isPolicyPinned && createElement("label", {},
        "This claim is checked against an earlier policy, which may lack the codes above. Further codes of that policy, separated by commas",
        createElement("input", { name: `${verdict}-other-codes`, autocomplete: "off", spellcheck: false })))),
    totalCents > 0 && createElement("fieldset", { class: "own-answer" }, renderChoice("checkbox", "reduction", "confirmed",
      createElement("span", { "data-current": true }, `Reduce the ${totalText} that is already owed`))),
    history.results.some(isWaiting) && renderChoice("checkbox", "cancellation", "confirmed", fieldLabels.allow_decrease),
    createElement("label", {}, "Note, whose digest stays on the certified record", createElement("textarea", { name: "note", rows: 2, dir: "auto" })),
  ];
};

/** @type {(form: HTMLFormElement, history: ClaimHistory) => object} */
export const readResolution = (form, history) => {
  const values = new FormData(form);
  const [choice, common] = [values.get("choice"), { expected_sequence: history.sequence, note: values.get("note") }];
  if (!choice) throw new InputError("Select a decision.");
  const noteBytes = new Blob([common.note ?? ""]).size;
  if (noteBytes > maxNoteBytes) throw new InputError(`Shorten the note. It has ${formatNumber(noteBytes)} bytes, and the limit is ${formatNumber(maxNoteBytes)}.`);
  const cancelsWaitingPayout = values.has("cancellation");
  if (choice === "accept" || choice === "keep") return { ...common, action: choice, allow_decrease: cancelsWaitingPayout };
  const payoutCents = choice === "approve" ? parseDollars(String(values.get("payout"))) : 0;
  if (payoutCents === undefined) throw new InputError("Enter the payout in dollars, such as 1,234.50.");
  const reasonCodes = [...new Set([...values.getAll(`${choice}-codes`), ...String(values.get(`${choice}-other-codes`) ?? "").match(/[^\s,]+/g) ?? []])];
  if (reasonCodes.length === 0) throw new InputError("Select at least one reason code.");
  const totalCents = computeTotalCents(history);
  if (payoutCents < totalCents && !values.has("reduction")) {
    throw new InputError(
      `This answer takes ${formatCents(totalCents - payoutCents)} from the earlier payout. To confirm that, select "Reduce the ${formatCents(totalCents)} that is already owed".`);
  }
  return { ...common, verdict: choice, payout_cents: payoutCents, reason_codes: reasonCodes, allow_decrease: payoutCents < totalCents || cancelsWaitingPayout };
};
