// The replicas that follow the log and answer claims before their promotion.

import { createElement, createPanel, createTable } from "./dom.js";
import { formatDuration, formatNumber, formatPercent } from "./format.js";

/** @type {(replica: ReplicaStatus, learner: LearnerStatus) => string} */
const describeState = ({ responsive, model_available: hasModel }, { caught_up: isCaughtUp, lag_records: lagRecords }) => {
  if (!responsive) return "Unreachable";
  if (!isCaughtUp) return lagRecords ? `${formatNumber(lagRecords)} records behind` : "joining";
  return hasModel ? "Caught up" : "Caught up, model down";
};

/** @type {(replica: ReplicaStatus, learner: LearnerStatus) => Child[]} */
const renderLearner = (replica, learner) => [
  replica.index, createElement("bdi", {}, replica.family), describeState(replica, learner),
  `${formatNumber(learner.answer_count)} · ${formatNumber(learner.abstention_count)} abstentions · ${formatNumber(learner.missed_count)} missed`,
  learner.answer_count > 0 && `${formatDuration(learner.median_latency_ms)} · p99 ${formatDuration(learner.p99_latency_ms)}`,
  replica.scored_count > 0 && `${formatPercent(replica.divergence)} of ${formatNumber(replica.scored_count)}`,
  createElement("bdi", {}, Object.entries(learner.shared_error_counts).sort().map(([family, count]) => `${family}: ${formatNumber(count)}`).join(", ")),
];

/** @type {(status: CommitteeStatus) => Child} */
export const renderLearners = ({ replicas }) => {
  const rows = replicas.flatMap((replica) => replica.learner ? [renderLearner(replica, replica.learner)] : []);
  return rows.length > 0 && createPanel("learners", "Learners", "Their answers affect no decision. Each reports its own figures.",
    createTable(["Replica", "Family", "State", "Answers", "Median latency", "Divergence", "Errors shared with family"], rows, ""));
};
