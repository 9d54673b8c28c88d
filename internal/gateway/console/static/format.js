// Text for numbers, times and the API's enumerations.

const dollars = new Intl.NumberFormat("en-US", { style: "currency", currency: "USD" });

/** @type {(cents: number) => string} */
export const formatCents = (cents) => dollars.format(cents / 100);

/** @type {(value: number) => string} */
export const formatNumber = (value) => value.toLocaleString("en-US", { maximumFractionDigits: value < 100 ? 1 : 0 });

/** @type {(fraction: number) => string} */
export const formatPercent = (fraction) => `${formatNumber(100 * fraction)}%`;

/** @type {(milliseconds: number) => string} */
export const formatDuration = (milliseconds) =>
  milliseconds < 1000 ? `${Math.round(milliseconds)} ms` : `${formatNumber(milliseconds / 1000)} s`;

/** @type {(unixMilliseconds: number) => string} */
export const formatTime = (unixMilliseconds) => new Date(unixMilliseconds).toLocaleTimeString([], { hourCycle: "h23" });

/**
 * Formats a record's certified time in the browser's time zone. A record of format 1 has none.
 * @type {(time: number | string | undefined) => string}
 */
export const formatDateTime = (time) =>
  time ? new Date(time).toLocaleString([], { dateStyle: "medium", timeStyle: "medium", hourCycle: "h23" }) : "Before the upgrade";

/** @type {(text: string) => string} */
const capitalizeText = (text) => text.charAt(0).toUpperCase() + text.slice(1);

/** @type {(identifier: string) => string} */
export const formatIdentifier = (identifier) => capitalizeText(identifier.replaceAll("_", " "));

/** @type {(clause: string) => string} */
export const formatSentence = (clause) => `${capitalizeText(clause)}.`;

/**
 * Returns the cents of an amount such as "$1,234.50", or undefined. A decimal comma is refused.
 * @type {(text: string) => number | undefined}
 */
export const parseDollars = (text) => {
  const match = /^\$?([1-9]\d{0,2}(?:,\d{3}){1,3}|\d{1,12})(?:\.(\d{1,2}))?$/.exec(text.trim());
  return match ? Number(match[1].replaceAll(",", "") + (match[2] ?? "").padEnd(2, "0")) : undefined;
};

/** @type {(indexes: number[]) => string} */
export const formatReplicas = (indexes) => `${indexes.length > 1 ? "replicas" : "replica"} ${indexes.join(", ")}`;

/** @type {(total: CommitTotal) => string} */
export const formatCommitTotal = ({ count, cents }) => `${formatNumber(count)} ${count === 1 ? "claim" : "claims"} for ${formatCents(cents)}`;
