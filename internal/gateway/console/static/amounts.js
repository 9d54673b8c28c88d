// The payouts of one claim's approvals on a number line.

import { createElement, createLegend, createPanel, createSVG } from "./dom.js";
import { formatCents, formatIdentifier } from "./format.js";

const [width, margin, radius] = [1280, 56, 11];
const tickCount = 6;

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

  // Each marker takes the lowest row in which it does not overlap the previous marker.
  /** @type {number[]} */
  const rowEnds = [];
  const markers = approvals.map((approval) => {
    const x = scaleCents(approval.cents);
    const freeRow = rowEnds.findIndex((rowEnd) => x - rowEnd > 2 * radius);
    const row = freeRow < 0 ? rowEnds.length : freeRow;
    rowEnds[row] = x;
    return { ...approval, x, row };
  });
  const axisY = 30 + rowEnds.length * (2 * radius + 1);
  const ticks = Array.from({ length: tickCount }, (_, index) => start + (end - start) * index / (tickCount - 1));
  const roles = [...new Set(approvals.map(({ role }) => role))];

  return createPanel("amounts", "Amounts", createLegend(roles.map((role) => [role, formatIdentifier(role)])),
    createSVG("svg", { class: "chart", viewBox: `0 0 ${width} ${axisY + 24}`, role: "img", "aria-label": `Approved amounts from ${formatCents(lowest)} to ${formatCents(highest)}` },
      createSVG("path", { class: "axis", d: `M${margin} ${axisY}H${width - margin}${ticks.map((cents) => `M${scaleCents(cents)} ${axisY}v5`).join("")}` }),
      ticks.map((cents) => createSVG("text", { x: scaleCents(cents), y: axisY + 19, "text-anchor": "middle" }, formatCents(cents))),
      decision.payout_cents ? [
        createSVG("path", { class: "series thin baseline", d: `M${scaleCents(decision.payout_cents)} 18V${axisY}` }),
        createSVG("text", { class: "emphasis", x: scaleCents(decision.payout_cents), y: 12, "text-anchor": "middle" }, `Committed ${formatCents(decision.payout_cents)}`),
      ] : null,
      markers.map(({ index, cents, role, x, row }) =>
        createSVG("g", { class: `marker ${role}`, transform: `translate(${x} ${axisY - radius - 3 - row * (2 * radius + 1)})` },
          createSVG("title", {}, `Replica ${index}: ${formatCents(cents)}`),
          createSVG("circle", { r: radius }),
          createSVG("text", { y: 4, "text-anchor": "middle" }, index)))));
};
