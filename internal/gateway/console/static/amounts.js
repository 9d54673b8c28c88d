// The payouts of one claim's approvals on a number line.

import { roundUpAxis } from "./chart.js";
import { createElement, createLegend, createPanel, createSVG } from "./dom.js";
import { formatCents, formatIdentifier } from "./format.js";

const [width, margin, markerY, axisY] = [1280, 56, 14, 62];
const [radius, markerSpacing] = [11, 24];
const maxTickCount = 10;

/**
 * Returns positions at least markerSpacing apart. Markers that would overlap form a group that is
 * centered on the mean of their targets and stays inside the chart.
 * @type {(sortedTargets: number[]) => number[]}
 */
const separateMarkers = (sortedTargets) => {
  /** @typedef {{count: number, targetSum: number}} Group */
  /** @type {(group: Group) => number} */
  const findStart = ({ count, targetSum }) =>
    Math.max(radius, Math.min(targetSum / count - (count - 1) * markerSpacing / 2, width - radius - (count - 1) * markerSpacing));
  /** @type {Group[]} */
  const groups = [];
  for (const target of sortedTargets) {
    let group = { count: 1, targetSum: target };
    for (let last = groups.at(-1); last && findStart(last) + last.count * markerSpacing > findStart(group); last = groups.at(-1)) {
      group = { count: last.count + group.count, targetSum: last.targetSum + group.targetSum };
      groups.pop();
    }
    groups.push(group);
  }
  return groups.flatMap((group) => Array.from({ length: group.count }, (_, index) => findStart(group) + index * markerSpacing));
};

/** @type {(participants: Participant[], decision: Decision) => HTMLElement} */
export const renderAmounts = (participants, decision) => {
  const approvals = participants
    .flatMap(({ replica, vote, role }) => vote?.answer.verdict === "approve" ? [{ index: replica.index, cents: vote.answer.payout_cents, role }] : [])
    .sort((first, second) => first.cents - second.cents);
  if (approvals.length === 0) return createPanel("amounts", "Amounts", "", createElement("p", { class: "empty" }, "No replica approved an amount."));

  const [lowest, highest] = [approvals[0].cents, approvals[approvals.length - 1].cents];
  const padding = Math.max((highest - lowest) / 20, Math.abs(highest) / 100, 100);
  const [start, end] = [Math.max(lowest - padding, Math.min(lowest, 0)), highest + padding];
  /** @type {(cents: number) => number} */
  const scaleCents = (cents) => margin + (width - 2 * margin) * (cents - start) / (end - start);

  const tickStep = roundUpAxis((end - start) / maxTickCount);
  const ticks = Array.from({ length: maxTickCount + 1 }, (_, index) => (Math.ceil(start / tickStep) + index) * tickStep).filter((cents) => cents <= end);
  const positions = separateMarkers(approvals.map(({ cents }) => scaleCents(cents)));
  const roles = [...new Set(approvals.map(({ role }) => role))];
  const committed = decision.payout_cents;

  return createPanel("amounts", "Amounts", createLegend(roles.map((role) => [role, formatIdentifier(role)])),
    createElement("div", { class: "scroll" }, createSVG("svg", {
      class: "chart", viewBox: `0 0 ${width} ${axisY + (committed ? 44 : 24)}`,
      role: "img", "aria-label": `Approved amounts from ${formatCents(lowest)} to ${formatCents(highest)}`,
    },
    createSVG("path", { class: "axis", d: `M${margin} ${axisY}H${width - margin}${ticks.map((cents) => `M${scaleCents(cents)} ${axisY}v5`).join("")}` }),
    ticks.map((cents) => createSVG("text", { x: scaleCents(cents), y: axisY + 22, "text-anchor": "middle" }, formatCents(cents))),
    approvals.map(({ index, cents, role }, position) => createSVG("g", { class: `marker ${role}` },
      createSVG("title", {}, `Replica ${index}: ${formatCents(cents)}`),
      createSVG("path", { d: `M${positions[position]} ${markerY}v${radius + 4}L${scaleCents(cents)} ${axisY - 8}V${axisY}` }),
      createSVG("circle", { cx: positions[position], cy: markerY, r: radius }),
      createSVG("text", { x: positions[position], y: markerY + 4, "text-anchor": "middle" }, index))),
    committed ? [
      createSVG("path", { class: "emphasis", d: `M${scaleCents(committed)} ${axisY}l6 10h-12Z` }),
      createSVG("text", { class: "emphasis", x: scaleCents(committed), y: axisY + 40, "text-anchor": "middle" }, `${decision.hold ? "Held" : "Committed"} ${formatCents(committed)}`),
    ] : null)));
};
