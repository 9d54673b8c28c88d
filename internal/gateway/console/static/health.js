// The line at the top of every page that says whether the cluster can decide claims.

import { conditionLabels, getCondition, isVoter } from "./committee.js";
import { formatSentence } from "./format.js";
import { isMarked } from "./waivers.js";

/**
 * Returns undefined if the committee is healthy.
 * @type {(status: CommitteeStatus, nodes: NodeHealth[][]) => string | undefined}
 */
const describeDegradation = ({ committee, replicas: allReplicas, fault_budget: { remaining } }, nodes) => {
  const replicas = allReplicas.filter(isVoter);
  const findings = [...Map.groupBy(replicas.map(getCondition).filter((condition) => condition !== "active"), (condition) => conditionLabels[condition])]
    .map(([label, members]) => `${members.length} ${label.toLowerCase()}`);
  const rebuildingCount = nodes[committee].filter((node) => node.shard_rebuild_progress !== undefined).length;
  if (rebuildingCount > 0) findings.push(`${rebuildingCount} rebuilding rationale shards`);
  const markedCount = replicas.filter((replica) => getCondition(replica) === "active" && isMarked(replica)).length;
  if (markedCount > 0) findings.push(`${markedCount} marked in pairs`);
  const waivedCount = replicas.filter(({ waiver }) => waiver).length;
  if (waivedCount > 0) findings.push(`${waivedCount} waived`);
  if (findings.length === 0) return undefined;
  const margin = remaining < 0 ? "The fault budget is exceeded, so claims may abort." : `${remaining || "No"} more can fail.`;
  return `Of ${replicas.length} replicas${nodes.length > 1 ? ` in committee ${committee}` : ""}: ${findings.join(", ")}. ${margin}`;
};

/**
 * Returns the degraded committees, in ascending order of their remaining fault budget.
 * @type {(activity: Activity) => CommitteeStatus[]}
 */
export const listDegradedCommittees = ({ committees, nodes }) =>
  committees.filter((status) => describeDegradation(status, nodes)).sort((first, second) => first.fault_budget.remaining - second.fault_budget.remaining);

/** @type {(activity: Activity) => {tone: string, text: string}} */
export const assessHealth = (activity) => {
  const { committees, nodes, not_ready_reason: notReadyReason, error } = activity;
  if (notReadyReason) return { tone: "danger", text: `Not deciding claims${nodes.length > 1 ? " in at least one committee" : ""}. ${formatSentence(notReadyReason)}` };
  if (error || committees.length === 0) return { tone: "warning", text: "The nodes respond, but the gateway has no current status. The figures may be out of date." };
  const degraded = listDegradedCommittees(activity);
  if (degraded.length === 0) return { tone: "active", text: `Healthy. All ${nodes.flat().length} replicas are active.` };
  return { tone: degraded[0].fault_budget.remaining > 0 ? "warning" : "danger", text: `Degraded. ${degraded.map((status) => describeDegradation(status, nodes)).join(" ")}` };
};
