// The writing direction of narratives, notes and replies.

import { createElement } from "./dom.js";
import { rightToLeftCharacter } from "./text.js";

const maxNameWordCount = 3;

/**
 * dir="auto" looks at the first letter only, and so reverses an Arabic sentence that starts with "BMW".
 * Latin names in right-to-left text are more common than the reverse, hence the threshold of a third.
 * A left-to-right label with a wholly right-to-left value is a left-to-right line, as is a line without words.
 * So is a line that has a word in lower case before its last one, and whose right-to-left parts are all short enough to be names.
 * @type {(line: string) => "ltr" | "rtl"}
 */
const estimateDirection = (line) => {
  /** @type {(text: string) => number} */
  const computeRightToLeftShare = (text) => {
    const words = text.match(/\p{L}[\p{L}\p{M}]*/gu);
    return words ? words.filter((word) => rightToLeftCharacter.test(word)).length / words.length : 0;
  };
  const label = /^[^:]*\p{L}:/u.exec(line)?.[0];
  if (label && computeRightToLeftShare(label) === 0 && computeRightToLeftShare(line.slice(label.length)) === 1) return "ltr";
  const hasOnlyNames = line.split(/[\p{Ll}\p{Lu}]|[,.;:]\s/u).every((part) => (part.match(/\p{L}[\p{L}\p{M}'"]*/gu) ?? []).length <= maxNameWordCount);
  if (hasOnlyNames && /(?<!\S)\p{Ll}{2}\S*\s.*\p{L}/u.test(line)) return "ltr";
  return computeRightToLeftShare(line) >= 1 / 3 ? "rtl" : "ltr";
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
    const direction = estimateDirection(line);
    if (last?.direction === direction) last.text += line;
    else runs.push({ direction, text: line });
  }
  return runs.map((run) => createElement("span", { class: "paragraph", dir: run.direction }, run.text));
};
