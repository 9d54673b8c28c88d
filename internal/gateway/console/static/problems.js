// The gateway's problems in the words of the console: dollars, and the labels of its forms.

import { formatCents, formatSentence } from "./format.js";

/**
 * These codes have a detail that is meant for a log. The detail of every other code names the cause.
 * @type {Record<string, string>}
 */
const problemMessages = {
  unavailable: "The service cannot answer this request now.",
  overloaded: "The cluster is overloaded.",
  internal: "The gateway failed. Its log has the cause.",
  unauthorized: "The gateway refused that token. It is mistyped, expired or revoked.",
  not_found: "No claim has this ID.",
  pending: "The claim is admitted and not decided yet.",
  stale_sequence: "This history has changed since the page was loaded, or has an attempt in progress. Reload the page.",
  already_reviewed: "This claim already has a review with another answer, which cannot be replaced.",
};

/** The label of the input for each member and parameter of the API. @type {Record<string, string>} */
export const fieldLabels = {
  since: "First day", until: "Last day", rate: "Sampling rate", missing_replica: "Missing replica", by: "By", outcome: "Outcome", hold: "Hold", review: "Review",
  min_payout_cents: "Payout from", max_payout_cents: "Payout to", min_claimed_cents: "Claimed from", max_claimed_cents: "Claimed to",
  verdict: "Verdict", payout_cents: "Total payout", reason_codes: "Reason codes", note: "Note", allow_decrease: "Allow a total below the payout that awaits ballots",
};

/** @type {[RegExp, string][]} */
const phraseReplacements = [
  [/repeat it with allow_decrease/, `select "${fieldLabels.allow_decrease}"`], [/\bclaim_id:?/g, "claim ID"], [/\bmax_attempts\b/g, "limit of attempts"],
  // The parameter until is the day after the last one.
  [/^".*" is not after since$/, `must not be before "${fieldLabels.since}"`],
];

/** @type {(problem: {code?: string, field?: string, detail?: string}) => string} */
export const describeProblem = ({ code = "pending", field = "", detail }) => {
  if (Object.hasOwn(problemMessages, code)) return problemMessages[code];
  const label = Object.hasOwn(fieldLabels, field) && fieldLabels[field];
  let text = String(detail).replace(`${code}: `, "").replace(label ? `${field}: ` : "", "");
  /** @type {(match: string, cents: string) => string} */
  const formatMatch = (_, cents) => formatCents(Number(cents));
  text = field.endsWith("_cents")
    ? text.replace(/"?\b(\d+)\b(?: cents|")?/g, formatMatch).replace("an integer", "an amount")
    : text.replace(/\b(\d+)(?: cents\b|(?= to \d+ cents\b))/g, formatMatch);
  text = phraseReplacements.reduce((replaced, [pattern, phrase]) => replaced.replace(pattern, phrase), text);
  return formatSentence(label ? `"${label}"${/^(?:is|must) /.test(text) ? "" : ":"} ${text}` : text);
};
