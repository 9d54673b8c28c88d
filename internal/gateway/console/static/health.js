// The line at the top of every page that says whether the cluster can decide claims.

import { conditionLabels, getCondition } from "./committee.js";
import { formatSentence } from "./format.js";

/** @type {(activity: Activity) => {tone: string, text: string}} */
export const assessHealth = ({ committees, nodes, not_ready_reason: notReadyReason, error }) => {
  if (notReadyReason) return { tone: "danger", text: `Not deciding claims. ${formatSentence(notReadyReason)}` };
  if (error || committees.length === 0) return { tone: "warning", text: "The nodes respond, but the gateway has no current status. The figures may be out of date." };
  const conditions = committees.flatMap((status) => status.replicas.map(getCondition));
  const findings = [...Map.groupBy(conditions.filter((condition) => condition !== "active"), (condition) => conditionLabels[condition])]
    .map(([label, members]) => `${members.length} ${label.toLowerCase()}`);
  const rebuildingCount = nodes.flat().filter((node) => node.shard_rebuild_progress !== undefined).length;
  if (rebuildingCount > 0) findings.push(`${rebuildingCount} rebuilding rationale shards`);
  if (findings.length === 0) return { tone: "active", text: `Healthy. All ${conditions.length} replicas are active.` };
  const remaining = Math.min(...committees.map((status) => status.fault_budget.remaining));
  const margin = remaining < 0 ? "The fault budget is exceeded, so claims may abort." : `${remaining || "No"} more can fail.`;
  return { tone: remaining > 0 ? "warning" : "danger", text: `Degraded. Of ${conditions.length} replicas: ${findings.join(", ")}. ${margin}` };
};
