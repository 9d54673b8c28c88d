// The missing ballots, late ballots, waivers and finalizations of one commit.

import { summarizeAnswer, summarizeDecision } from "./decisions.js";
import { createDefinitions, createElement, createPanel } from "./dom.js";
import { formatDateTime, formatReplicas, formatSentence } from "./format.js";
import { isWaitEnded, isWaiting } from "./history.js";

/** @type {Record<string, string>} */
const waiverDescriptions = {
  waiver: "ballot waived by the admin", dissent_waiver: "ballot and dissent waived by the admin", exclusion: "excluded", removal: "removed from the committee", timeout: "no ballot before the release timeout",
};

/** @type {(lines: string[]) => Child} */
const renderLines = (lines) => lines.length > 0 && lines.map((line) => createElement("div", {}, formatSentence(line)));

/** @type {<T extends {replica: number}>(entries: T[], describeEntry: (entry: T) => string) => Child} */
const renderByReplica = (entries, describeEntry) =>
  renderLines([...Map.groupBy(entries, describeEntry)].map(([text, members]) => `${formatReplicas(members.map(({ replica }) => replica))}: ${text}`));

/**
 * Without a bundle, the page cannot tell which of the missing ballots have arrived since the decision.
 * @type {(decision: Decision, status: CommitteeStatus, bundle: AuditBundle | undefined) => string}
 */
const describeWait = (decision, status, bundle) => {
  const { missing: ownMissing = [], missing_earlier: missingEarlier = [] } = decision.ballots ?? {};
  const missing = status.replicas.filter(({ index, waiver, role, standing }) => !waiver && !role && standing !== "excluded" &&
    (missingEarlier.includes(index) || ownMissing.includes(index) && !bundle?.votes.some(({ replica }) => replica === index))).map(({ index }) => index);
  return missing.length > 0 ? formatSentence(`${bundle && missingEarlier.length === 0 ? "" : "at most "}${formatReplicas(missing)}`) : "An earlier claim of its history, or its finalization.";
};

/** @type {(result: Result, history: ClaimHistory, status: CommitteeStatus, bundle: AuditBundle | undefined) => Child} */
export const renderFinalization = (result, history, status, bundle) => {
  const { decision, finalization } = result;
  if (decision.outcome === "abort" || !(decision.ballots || decision.waived)) return null;
  const isStillWaiting = isWaiting(result);
  const finalizations = (history.finalizations ?? []).filter(({ record }) => record.decision_sequence === decision.sequence);
  const dissenters = finalization ? finalization.record.dissents?.map(({ replica }) => replica) : decision.ballots?.dissenters;
  const abstainers = (finalization?.record ?? decision.ballots)?.abstainers;
  return createPanel("finalization", isStillWaiting ? "Awaiting ballots" : "Ballots and waivers", isStillWaiting && "It is not owed yet.", createDefinitions([
    ["Waits for", isStillWaiting && createElement("strong", { "data-current": true }, describeWait(decision, status, bundle))],
    ["Missing when decided", decision.ballots?.missing && formatSentence(formatReplicas(decision.ballots.missing))],
    ["Missing in earlier attempts", decision.ballots?.missing_earlier && formatSentence(formatReplicas(decision.ballots.missing_earlier))],
    ["Late ballots", renderByReplica(bundle?.votes.filter(({ late }) => late) ?? [], ({ answer }) => summarizeAnswer(answer))
      || (finalization?.record.late_voters && formatSentence(formatReplicas(finalization.record.late_voters)))],
    ["Contested by", dissenters && formatSentence(formatReplicas(dissenters))],
    ["Held by abstentions of", abstainers && formatSentence(formatReplicas(abstainers))],
    ["Waived", renderByReplica((finalization?.record ?? decision).waived ?? [], ({ cause }) => waiverDescriptions[cause])],
    ["Finalized", renderLines(finalizations.map(({ record }) => `${formatDateTime(record.time)}: ${summarizeDecision(record)}`))],
    ["End of the wait", isWaitEnded(result) && "A person resolved the history."],
  ]));
};
