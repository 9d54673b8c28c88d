// The overview page: throughput, latency, outcomes, the committee and the newest records.

import { renderChart } from "./chart.js";
import { renderFamilies, renderReplicas } from "./committee.js";
import { renderDecisionTable } from "./decisions.js";
import { createElement, createLegend, createPanel, createTabs } from "./dom.js";
import { renderEventTable } from "./events.js";
import { formatCommitTotal, formatDuration, formatIdentifier, formatNumber, formatPercent } from "./format.js";
import { listDegradedCommittees } from "./health.js";
import { renderLearners } from "./learners.js";
import { sumWaiting } from "./waiting.js";
import { renderWaivers } from "./waivers.js";

/** A commit with any hold counts only as "held". @typedef {Outcome | "held"} Category */

/** @type {Category[]} */
const outcomes = ["semantic_commit", "held", "verdict_commit", "abort"];
/** One fault causes thousands of these records, so only the events page lists them. */
const frequentEventKinds = ["late_ballots", "finalization", "review", "usage"];
const visibleRowCount = 6;

/** @type {(samples: Sample[], counted: Category[]) => number} */
const countDecisions = (samples, counted) =>
  samples.flatMap(({ counts, held_counts: heldCounts = {} }) =>
    counted.flatMap((outcome) => outcome === "held" ? Object.values(heldCounts) : (counts[outcome] ?? 0) - (heldCounts[outcome] ?? 0))).reduce((sum, count) => sum + count, 0);

/** @type {(samples: Sample[], counted: Category[]) => number} */
const computeRate = (samples, counted) =>
  1000 * countDecisions(samples, counted) / (samples.reduce((sum, sample) => sum + sample.duration_ms, 0) || 1);

/** @type {(id: string, label: string, value: string, detail: Child) => HTMLElement} */
const renderFigure = (id, label, value, detail) => createElement("section", { id, class: "panel figure" },
  createElement("h2", {}, label), createElement("strong", {}, value), createElement("div", { class: "muted" }, detail));

/** @type {(activity: Activity) => HTMLElement} */
const renderFigures = ({ samples, latency, committees, queue_length: queueLength }) => {
  const lastMinute = samples.filter((sample) => sample.time_ms > samples[samples.length - 1].time_ms - 60_000);
  const total = countDecisions(samples, outcomes);
  /** @type {(outcome: Category) => string} */
  const formatShare = (outcome) => total ? formatPercent(countDecisions(samples, [outcome]) / total) : "–";
  const undecidedCount = committees.reduce((sum, status) => sum + status.undecided_count, 0);
  return createElement("div", { class: "columns four" },
    renderFigure("rate", "Decisions per second", formatNumber(computeRate(lastMinute, outcomes)),
      `last minute · ${formatNumber(undecidedCount)} in flight`),
    renderFigure("latency", "Latency, p99", latency ? formatDuration(latency.p99_ms) : "–",
      latency ? `last minute · median ${formatDuration(latency.p50_ms)}` : "no recent claim through this gateway"),
    renderFigure("outcomes", "Semantic commits without a hold", formatShare("semantic_commit"),
      `of ${formatNumber(total)} · ${formatShare("verdict_commit")} verdict only · ${formatShare("abort")} aborts${countDecisions(samples, ["held"]) ? ` · ${formatShare("held")} held or awaited ballots` : ""}`),
    renderFigure("review", "Needs review", formatNumber(queueLength), createElement("a", { href: "#/queue" }, "Open the review queue")));
};

/** @type {(samples: Sample[]) => HTMLElement} */
const renderTraffic = (samples) => createElement("div", { class: "columns two" },
  createPanel("throughput-chart", "Decisions per second", createLegend(outcomes.map((outcome) => [outcome, formatIdentifier(outcome)])),
    // The areas are cumulative and drawn from the largest, which stacks them.
    renderChart("Decisions per second by outcome", samples, [4, 3, 2, 1].map((count) => ({
      style: `area ${outcomes[count - 1]}`, getValue: (sample) => computeRate([sample], outcomes.slice(0, count)),
    })), { width: 620, height: 140, minimumTop: 1, formatValue: formatNumber })),
  createPanel("latency-chart", "Submission to certificate", createLegend([["accent", "p99"], ["neutral", "Median"]]),
    renderChart("Latency of the claims submitted through this gateway", samples, [
      { style: "neutral", getValue: (sample) => sample.latency?.p50_ms },
      { style: "accent", getValue: (sample) => sample.latency?.p99_ms },
    ], { width: 620, height: 140, minimumTop: 10, formatValue: formatDuration })));

/**
 * Without selectedCommittee, the page shows the committee in the worst condition.
 * @type {(activity: Activity, selectedCommittee?: number) => HTMLElement}
 */
export const renderOverviewPage = (activity, selectedCommittee) => {
  const degraded = listDegradedCommittees(activity);
  const committee = selectedCommittee ?? degraded.at(0)?.committee ?? 0;
  const status = activity.committees[committee];
  const waiting = sumWaiting(activity.committees);
  const events = activity.events.filter((event) => event.committee === committee && !frequentEventKinds.includes(event.kind)).slice(0, visibleRowCount);
  return createElement("div", { class: "page" },
    status?.simulated && createElement("p", { class: "banner warning" }, "This cluster runs simulated models. Its decisions authorize no payment."),
    activity.error && createElement("p", { id: "outdated-figures", class: "banner warning" }, "The figures and lists below are updated only while the gateway can read every committee."),
    waiting.count > 0 && createElement("p", { id: "waiting-total", class: "banner held" },
      `Not owed until missing ballots arrive: ${formatCommitTotal(waiting)}. `, createElement("a", { href: "#/waiting" }, "Open the list")),
    renderFigures(activity),
    renderTraffic(activity.samples),
    activity.committees.length > 1 && createTabs(activity.committees.map((other, index) =>
      [`Committee ${index}${degraded.includes(other) ? " (degraded)" : ""}`, `#/committees/${index}`, index === committee])),
    status && [renderReplicas(status, activity.nodes), renderLearners(status), renderWaivers(status, activity.nodes.length), renderFamilies(status, activity.samples)],
    createElement("div", { class: "columns two" },
      createPanel("decisions", "Newest decisions", "", renderDecisionTable(activity.decisions.slice(0, visibleRowCount), activity)),
      createPanel("events", "Certified events",
        [status && `epoch ${status.epoch} · ${formatNumber(status.log_size)} records · `, createElement("a", { href: "#/events" }, "More events")],
        renderEventTable(events, false, activity))));
};
