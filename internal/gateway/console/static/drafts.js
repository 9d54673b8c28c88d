// Unsent input of the resolution form. It survives navigation, until the tab closes or the user signs out.

/** @type {(claimID: string) => string} */
const getDraftKey = (claimID) => `quorate-draft ${claimID}`;

/** @type {(claimID: string) => void} */
export const deleteDraft = (claimID) => sessionStorage.removeItem(getDraftKey(claimID));

/**
 * Fills form from the draft of claimID, and saves each change. Of a draft for an earlier sequence, only
 * the note applies.
 * @type {(form: HTMLFormElement, claimID: string, sequence: number) => void}
 */
export const attachDraft = (form, claimID, sequence) => {
  /** @type {{sequence?: number, entries?: [string, string][]}} */
  const draft = JSON.parse(sessionStorage.getItem(getDraftKey(claimID)) ?? "{}");
  const fields = /** @type {HTMLInputElement[]} */ ([...form.elements]);
  for (const [name, value] of draft.entries ?? []) {
    for (const field of fields.filter((field) => field.name === name && (draft.sequence === sequence || name === "note"))) {
      if (field.type !== "radio" && field.type !== "checkbox") field.value = value;
      else if (field.value === value) field.checked = true;
    }
  }
  form.addEventListener("input", () => sessionStorage.setItem(getDraftKey(claimID), JSON.stringify({ sequence, entries: [...new FormData(form)] })));
};
