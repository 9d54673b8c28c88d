// Unsent input of the resolution form. It survives navigation, until the tab closes or the user signs out.

/**
 * A draft belongs to one token name and one history, whose amendments have the original ID before "~".
 * @type {(context: ActionContext) => string}
 */
const getDraftKey = ({ token, decision }) => `quorate-draft ${token.name} ${decision.claim_id.split("~")[0]}`;

/** @type {(context: ActionContext) => void} */
export const deleteDraft = (context) => sessionStorage.removeItem(getDraftKey(context));

/**
 * Fills form from the draft of context, and saves each change. Of a draft for an earlier sequence, only
 * the note applies.
 * @type {(form: HTMLFormElement, context: ActionContext) => void}
 */
export const attachDraft = (form, context) => {
  const { sequence } = context.history;
  /** @type {{sequence?: number, entries?: [string, string][]}} */
  const draft = JSON.parse(sessionStorage.getItem(getDraftKey(context)) ?? "{}");
  const fields = /** @type {HTMLInputElement[]} */ ([...form.elements]);
  for (const [name, value] of draft.entries ?? []) {
    for (const field of fields.filter((field) => field.name === name && (draft.sequence === sequence || name === "note"))) {
      if (field.type !== "radio" && field.type !== "checkbox") field.value = value;
      else if (field.value === value) field.checked = true;
    }
  }
  form.addEventListener("input", () => sessionStorage.setItem(getDraftKey(context), JSON.stringify({ sequence, entries: [...new FormData(form)] })));
};
