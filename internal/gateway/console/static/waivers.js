// The replicas that delay or hold payments, and the admin's command for each.

import { createBadge, createDefinitions, createElement, createPanel } from "./dom.js";
import { formatCommitTotal, formatNumber } from "./format.js";

/** @type {(replica: ReplicaStatus) => boolean} */
export const isMarked = ({ standing, frequent_blocker: isFrequentBlocker = false }) => standing === "abstaining" || isFrequentBlocker;

/**
 * Returns undefined for a replica that needs no attention.
 * @type {(replica: ReplicaStatus) => {label: string, condition: string, command: string, flags?: string} | undefined}
 */
const selectAdvice = (replica) => {
  const { waiver, awaited, responsive, stalled, slow, model_available: hasModel } = replica;
  if (replica.role === "removed" && waiver) return { label: "Removed, dissent waived", condition: "Once its aborts are retried", command: "remove-waiver" };
  if (replica.role === "removed" && replica.held?.count) return { label: "Removed", condition: "If its dissent was wrong", command: "add-waiver", flags: " --dissent" };
  if (replica.role || replica.standing === "excluded" && !waiver) return undefined;
  if (waiver === "dissent_waiver") return { label: "Ballots and dissent waived", condition: "Once it is repaired", command: "remove-waiver" };
  if (isMarked(replica)) return { label: waiver ? "Marked, ballots waived" : "Marked", condition: "If its dissent is wrong", command: "add-waiver", flags: " --dissent" };
  if (waiver) return { label: "Ballots waived", condition: "Once it votes again", command: "remove-waiver" };
  if (replica.abstained?.count) return { label: "Abstained", condition: "To pay without its answers", command: "add-waiver" };
  return awaited?.count && (!responsive || stalled || slow || !hasModel) ? { label: "Awaited", condition: "If it will not vote soon", command: "add-waiver" } : undefined;
};

/** @type {(replica: ReplicaStatus, committeeFlag: string) => Child} */
const renderReplica = (replica, committeeFlag) => {
  const { index, awaited, held, abstained, resolved_contest_count: resolvedCount, upheld_contest_count: upheldCount = 0 } = replica;
  const advice = selectAdvice(replica);
  return advice && createElement("div", { "data-key": index },
    createElement("h3", {}, `Replica ${index} `, createBadge(replica.waiver ? "accent" : "warning", advice.label)),
    createDefinitions([
      ["Awaiting it", awaited && formatCommitTotal(awaited)],
      ["Held by its dissent", held && formatCommitTotal(held)],
      ["Held by its abstentions", abstained && formatCommitTotal(abstained)],
      ["Upheld by adjusters", resolvedCount ? `${formatNumber(upheldCount)} of ${formatNumber(resolvedCount)} resolved contests` : isMarked(replica) && "No contest is resolved yet"],
      [advice.condition, createElement("code", { class: "command" }, `quorate admin ${advice.command} DIR/admin${committeeFlag} --replica ${index}${advice.flags ?? ""}`)],
    ]));
};

/** @type {(status: CommitteeStatus, committeeCount: number) => Child} */
export const renderWaivers = ({ committee, replicas, rules_version: rulesVersion, fault_budget: { limit } }, committeeCount) => {
  const entries = replicas.map((replica) => renderReplica(replica, committeeCount > 1 ? ` --committee ${committee}` : "")).filter(Boolean);
  return rulesVersion >= 5 && entries.length > 0 && createPanel(`waivers-${committee}`, `Awaited, marked and waived replicas${committeeCount > 1 ? ` of committee ${committee}` : ""}`,
    `A waiver pays claims that the replica could dispute. At most ${limit} can have one.`, createElement("div", { class: "columns two" }, entries));
};
