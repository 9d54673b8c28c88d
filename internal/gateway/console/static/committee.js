// The replicas, the fault budget and the families of one committee.

import { renderChart } from "./chart.js";
import { describeCause } from "./codes.js";
import { createElement, createLegend, createPanel } from "./dom.js";
import { formatPercent } from "./format.js";

/** @type {Record<string, string>} */
export const conditionLabels = {
  active: "Active", excluded: "Excluded", unresponsive: "Unresponsive", stalled: "Stalled", model_unavailable: "Model down", slow: "Behind", abstaining: "Abstaining",
};

/** @type {(replica: ReplicaStatus) => boolean} */
export const isVoter = ({ role }) => !role;

/**
 * The precedence is that of the fault budget.
 * @type {(replica: ReplicaStatus) => string}
 */
export const getCondition = (replica) => {
  if (replica.standing === "excluded") return "excluded";
  if (!replica.responsive) return "unresponsive";
  if (replica.stalled) return "stalled";
  if (!replica.model_available) return "model_unavailable";
  return replica.slow ? "slow" : replica.standing;
};

/** @type {(budget: CommitteeStatus["fault_budget"]) => HTMLElement} */
const renderFaultBudget = ({ limit, remaining, ...faultCounts }) => {
  const slots = Object.entries({ ...faultCounts, active: Math.max(remaining, 0) })
    .flatMap(([condition, count]) => Array.from({ length: count }, () => createElement("i", { class: condition, title: conditionLabels[condition] })));
  return createElement("span", { id: "fault-budget", class: remaining > 0 ? "" : "danger" },
    remaining < 0 ? `Fault budget of ${limit} exceeded by ${-remaining}` : `Fault budget: ${remaining} of ${limit} left`, slots.reverse());
};

/** @type {(status: CommitteeStatus, nodes: NodeHealth[]) => string[]} */
const listFindings = (status, nodes) => status.replicas.filter(isVoter).flatMap(({ index, standing, reason, correlated_with: partners, frequent_blocker: isFrequentBlocker }) => {
  const { problem, shard_rebuild_progress: progress } = nodes.find((node) => node.index === index) ?? {};
  return [
    reason && `is ${standing} because ${describeCause(reason)}`, problem,
    isFrequentBlocker && partners && `is marked, because it blocks many claims together with ${partners.join(", ")}`,
    progress !== undefined && `has rebuilt ${formatPercent(progress)} of its rationale shards, so their redundancy is reduced`,
  ].filter(Boolean).map((finding) => `Replica ${index} ${finding}.`);
});

/** @type {(status: CommitteeStatus, nodes: NodeHealth[][]) => HTMLElement} */
export const renderReplicas = (status, nodes) => createPanel("replicas", nodes.length > 1 ? `Replicas of committee ${status.committee}` : "Replicas", renderFaultBudget(status.fault_budget),
  createElement("ol", { class: "replicas" }, status.replicas.filter(isVoter).map((replica) =>
    createElement("li", { class: getCondition(replica), title: replica.version ? `Version ${replica.version}` : undefined },
      createElement("div", {}, createElement("strong", {}, replica.index), createElement("bdi", { class: "muted" }, `${replica.family} · T ${replica.temperature}`)),
      createElement("div", { class: "condition" }, conditionLabels[getCondition(replica)]),
      createElement("div", { class: "muted" }, replica.standing === "excluded" ? "not scored" : `diverges ${Math.round(100 * replica.divergence)}%`)))),
  createElement("ul", { class: "reasons muted" }, listFindings(status, nodes[status.committee]).map((finding) => createElement("li", {}, finding))));

/** @type {(status: CommitteeStatus, samples: Sample[]) => HTMLElement} */
export const renderFamilies = (status, samples) => createPanel("families", "Divergence by family",
  createLegend([["accent", "Replica"], ["abstaining", "Abstaining replica"], ["baseline", "Baseline"]]),
  createElement("div", { class: "columns four" }, status.families.map((family, familyIndex) => {
    const members = status.replicas.filter((replica) => isVoter(replica) && replica.family === family.name && replica.standing !== "excluded");
    return createElement("figure", {},
      createElement("figcaption", {},
        createElement("strong", {}, `Family ${family.name}`),
        createElement("span", { class: "muted" }, `baseline ${formatPercent(family.baseline)} · `, createElement("bdi", {}, family.prompt_versions.join(", ")))),
      renderChart(`Divergence of family ${family.name} and its baseline`, samples, [
        ...members.map((replica) => ({
          style: replica.standing === "abstaining" ? "thin abstaining" : "thin accent",
          getValue: (/** @type {Sample} */ sample) => sample.committees[status.committee]?.divergences[replica.index],
        })),
        { style: "baseline", getValue: (sample) => sample.committees[status.committee]?.baselines[familyIndex] },
      ], { width: 305, height: 125, minimumTop: 0.2, formatValue: formatPercent }));
  })));
