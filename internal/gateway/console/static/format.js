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

/**
 * Records carry no time, so one that predates the gateway's start has none.
 * @type {(unixMilliseconds: number | undefined) => string}
 */
export const formatTime = (unixMilliseconds) =>
  unixMilliseconds ? new Date(unixMilliseconds).toLocaleTimeString([], { hourCycle: "h23" }) : "earlier";

/** @type {(identifier: string) => string} */
export const formatIdentifier = (identifier) => identifier.charAt(0).toUpperCase() + identifier.slice(1).replaceAll("_", " ");
