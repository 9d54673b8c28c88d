// The conversion of strings to nodes. No character of a user's text can hide, reorder or split a number.

/**
 * Matches the characters that are invisible or reorder their neighbors. It omits line breaks, tabs, the soft
 * hyphen and the two joiners, which ordinary spelling needs and which have no direction.
 */
const controlCharacter = /(?![\t\n\r\u00AD\u200C\u200D])[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu;

/** @type {(text: string) => string} */
export const escapeControls = (text) => text.replace(controlCharacter, (character) => `[U+${character.codePointAt(0)?.toString(16).toUpperCase().padStart(4, "0")}]`);

/** Matches the characters of Unicode's right-to-left blocks, except digits and the Arabic percent sign and separators. */
export const rightToLeftCharacter = /[[\u0590-\u08FF\uFB1D-\uFDFF\uFE70-\uFEFF\u{10800}-\u{10FFF}\u{1E800}-\u{1EFFF}]--[\p{Nd}\u066A-\u066C]]/v;

/**
 * Returns the pattern of a run that reads from left to right: numbers with their signs, operators and brackets,
 * and left-to-right words. Punctuation between two clauses ends a run.
 * @type {() => RegExp}
 */
const buildLeftToRightPattern = () => {
  const rightToLeft = rightToLeftCharacter.source;
  const inBrackets = String.raw`[^\p{Ps}\p{Pe}\n${rightToLeft}]`;
  const brackets = String.raw`\p{Ps}(?:${inBrackets}|\p{Ps}${inBrackets}*\p{Pe})*\p{Pe}`;
  const operand = String.raw`(?:[[\p{N}\p{Sc}%\u066A°#]--${rightToLeft}]|${brackets})`;
  const letter = String.raw`[[\p{L}\p{M}]--${rightToLeft}]`;
  const separator = String.raw`[${inBrackets}--[\p{L}\p{M}\p{N}\p{Sc}%\u066A°#]]`;
  const operator = String.raw`(?:(?![.,;:!?]\s)${separator})`;
  // A hyphen after a letter joins a prefix to a number, and is no minus sign.
  const numbers = String.raw`(?:[+−±]|(?<!\p{L})[\-–.])?${operand}(?:${operator}*${operand})*(?:[\-+−](?!\S))?`;
  const words = String.raw`(?=\p{L})${letter}(?:${operator}*(?:${letter}|${operand}))*`;
  return new RegExp(`(${numbers}(?:${operator}*${words})?|${words})`, "v");
};

const leftToRightRun = buildLeftToRightPattern();

/** Matches right-to-left words that only spaces, or a hyphen or quotation mark inside a word, separate. */
const rightToLeftRun = new RegExp(String.raw`(${rightToLeftCharacter.source}(?:\p{M}|(?:[\p{Zs}\u00AD\u200C\u200D]*|[\-'"’])${rightToLeftCharacter.source})*)`, "v");

/** Arabic digits reorder the numbers beside them, as right-to-left letters do. */
const reorderingCharacter = new RegExp(String.raw`[${rightToLeftCharacter.source}[\p{Nd}--\d]]`, "v");

/** Matches a number or a date that is no part of an identifier. Its length is bounded, so that it fits a phone's screen. */
const standaloneNumber = /((?<![\p{L}\p{N}~._-])[-+−]?\p{Sc}?\p{Nd}{1,12}(?:[-.,' ]\p{Nd}{1,3}){0,5}(?![\p{L}\p{N}]))/u;

/**
 * Returns a function that puts each match of pattern into an element. pattern has one group, which spans the match.
 * @typedef {(text: string) => Node[]} NodeFactory
 * @type {(pattern: RegExp, tag: string, className: string, createMatchNodes: NodeFactory, createOtherNodes: NodeFactory) => NodeFactory}
 */
const createWrapper = (pattern, tag, className, createMatchNodes, createOtherNodes) => (text) => text.split(pattern).flatMap((part, index) => {
  if (index % 2 === 0) return part ? createOtherNodes(part) : [];
  const element = document.createElement(tag);
  if (className) element.className = className;
  for (const node of createMatchNodes(part)) element.append(node);
  return [element];
});

/** @type {NodeFactory} */
const createPlainNodes = (text) => [new Text(text)];
const wrapNumbers = createWrapper(standaloneNumber, "data", "", createPlainNodes, createPlainNodes);

/**
 * Isolates the runs of both directions. Only neutral characters remain between them, so they follow each other
 * in their stored order, in the direction of the paragraph. Two runs without isolation would attract what lies between them.
 */
const wrapRuns = createWrapper(leftToRightRun, "bdo", "", wrapNumbers, createWrapper(rightToLeftRun, "bdo", "right-to-left", createPlainNodes, createPlainNodes));

/**
 * All text of an HTML element comes from here. The style sheet draws a bdo element in one direction,
 * and a data element on one line.
 * @type {(text: string) => Node[]}
 */
export const createTextNodes = (text) => {
  const escaped = escapeControls(text);
  return reorderingCharacter.test(escaped) ? wrapRuns(escaped) : wrapNumbers(escaped);
};
