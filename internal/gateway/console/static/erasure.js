// Notes, erasures and legal holds on the page of a claim.

import { renderParagraphs } from "./direction.js";
import { createElement } from "./dom.js";
import { formatDateTime } from "./format.js";

const noteAbsences = {
  erased: "The note was erased.",
  dropped: "The note was dropped by retention.",
  lost: "The note was lost before it was archived.",
  unavailable: "No node has supplied the note. Reload the page to try again.",
};

/** @type {(event: Omit<ResolutionEvent, "certificate">) => Child} */
export const renderNote = ({ record, note, note_absence: absence }) => {
  const text = note?.text ?? record.note;
  return text ? createElement("p", { class: "quoted" }, renderParagraphs(text)) : absence && createElement("p", { class: "muted" }, noteAbsences[absence]);
};

/** @type {(history: ClaimHistory) => Child} */
export const renderRetentionState = ({ erasure, legal_hold: hold }) => [
  erasure && createElement("p", { id: "erased", class: "banner warning" },
    `This history was erased on ${formatDateTime(erasure.record.time)}. Its certified records and its total remain, and it takes no further claim or resolution.`),
  hold && createElement("p", { id: "legal-hold", class: "banner warning" },
    `This history has been under a legal hold since ${formatDateTime(hold.record.time)}, which protects it from erasure and retention.`),
];
