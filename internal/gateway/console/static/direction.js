// The writing direction of narratives, notes and replies.

import { createElement } from "./dom.js";

const rightToLeftLetter = /[\p{sc=Arabic}\p{sc=Hebrew}\p{sc=Syriac}\p{sc=Thaana}\p{sc=Nko}\p{sc=Adlam}]/u;

/**
 * dir="auto" looks at the first letter only, and so reverses an Arabic sentence that starts with "BMW".
 * Latin names in right-to-left text are more common than the reverse, hence the threshold of a third.
 * @type {(line: string) => "ltr" | "rtl" | undefined}
 */
const estimateDirection = (line) => {
  const words = line.match(/\p{L}[\p{L}\p{M}]*/gu);
  if (!words) return undefined;
  return 3 * words.filter((word) => rightToLeftLetter.test(word)).length >= words.length ? "rtl" : "ltr";
};

/**
 * Returns one block for each run of lines with the same direction.
 * @type {(text: string) => HTMLElement[]}
 */
export const renderParagraphs = (text) => {
  /** @type {{direction: string, text: string}[]} */
  const runs = [];
  for (const line of text.split(/(?<=\n)/)) {
    const last = runs.at(-1);
    const direction = estimateDirection(line) ?? last?.direction ?? "ltr";
    if (last?.direction === direction) last.text += line;
    else runs.push({ direction, text: line });
  }
  return runs.map((run) => createElement("span", { class: "paragraph", dir: run.direction }, run.text));
};
