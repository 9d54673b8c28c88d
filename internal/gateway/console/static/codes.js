// Plain words for the codes of replica statuses, evidence and abstentions.

import { formatIdentifier } from "./format.js";

/** The gateway uses the same file for the summaries of events. @type {Record<string, string>} */
const causeClauses = await (await fetch("causes.json")).json();

/**
 * Completes "because ..." for the reason of a replica status or the kind of evidence.
 * @type {(code: string) => string}
 */
export const describeCause = (code) => causeClauses[code] ?? `of ${code.replaceAll("_", " ")}`;

/** A faulty replica chooses its own code, so this is a Map, which has no inherited keys. */
const abstentionLabels = new Map(Object.entries({
  model_failed: "The model returned an error", model_timeout: "The model was too slow", model_unavailable: "The model was down",
  prompt_truncated: "The model did not read the whole claim", stopped_at_decision: "Not needed for the decision",
  revote_declined: "The node keeps its first ballot",
  state_lost: "The node restarted", dispersal_failed: "The reply could not be stored", failed_check: "The answer violates the policy",
  empty_reply: "The reply was empty", truncated_json: "The reply was cut off", invalid_json: "The reply was unreadable",
  trailing_data: "The reply had more than one answer", unclosed_reasoning: "The reply had only a draft",
  duplicate_key: "The answer repeats a field", unknown_key: "The answer has an unknown field",
  invalid_verdict: "The answer has no valid verdict", missing_payout: "The approval has no amount", invalid_payout: "The amount was unreadable",
  invalid_reason_codes: "The answer has no valid reason code", unknown_reason_code: "The answer has an unknown reason code",
}));

/** @type {(code: string) => string} */
export const describeAbstention = (code) => abstentionLabels.get(code) ?? formatIdentifier(code);
