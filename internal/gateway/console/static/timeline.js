// What an attempt waited for, and its tokens.

import { fetchJSON } from "./api.js";
import { createDefinitions, createElement, createPanel, createTable } from "./dom.js";
import { formatDateTime, formatDuration, formatNumber } from "./format.js";
import { createTextNodes } from "./text.js";

/** @type {(timeline: Timeline) => Child[]} */
const renderContent = ({ certified, reported }) => {
  const start = Date.parse(certified.admission_time ?? certified.decision_time ?? "");
  /** @type {(time: string | undefined) => string} */
  const formatOffset = (time) => time ? `${((Date.parse(time) - start) / 1000).toFixed(2)} s` : "";
  const replicas = [...new Set([...certified.ballots, ...reported?.ballots ?? []].map(({ replica }) => replica))];
  return [
    createDefinitions([
      ["Admitted", certified.admission_time && [formatDateTime(certified.admission_time), certified.line_ms ? `, after ${formatDuration(certified.line_ms)} in the admission queue` : ""]],
      ["Decision", [certified.admission_time && `After ${formatOffset(certified.decision_time)}. `, certified.decision_wait]],
      ["Payment", [certified.admission_time && certified.effect_time && `After ${formatOffset(certified.effect_time)}. `, certified.payment_wait]],
      ["Tokens", reported ? `${formatNumber(reported.prompt_tokens)} in prompts and ${formatNumber(reported.completion_tokens)} in completions, as the replicas report` : "No longer stored"],
    ]),
    replicas.length > 0 && createTable(["Replica", "Family", "Ordered after", "Cast after*", "Prompt tokens*", "Completion tokens*"], replicas.map((replica) => {
      const [arrival, report] = [certified.ballots.find((ballot) => ballot.replica === replica), reported?.ballots.find((ballot) => ballot.replica === replica)];
      return [
        replica, (arrival ?? report)?.family, report?.late ? "The decision" : formatOffset(arrival?.time), formatOffset(report?.time),
        report && formatNumber(report.prompt_tokens), report && formatNumber(report.completion_tokens),
      ];
    }), ""),
  ];
};

/**
 * The panel loads by itself, so that it does not delay an adjuster's form.
 * @type {(decision: Decision, page: PageContext, applyTimeline: (timeline: Timeline) => void) => HTMLElement}
 */
export const renderTimeline = ({ claim_id: claimID, attempt }, page, applyTimeline) => {
  const content = createElement("div", {}, "Loading…");
  page.repeatRefresh(async () => {
    const timeline = await fetchJSON(`claims/${encodeURIComponent(claimID)}/timeline?attempt=${attempt}`, page.signal);
    content.replaceChildren(createElement("div", { class: "page" }, renderContent(timeline)));
    applyTimeline(timeline);
    return true;
  }, (message) => content.replaceChildren(...createTextNodes(`${message} The console keeps trying.`)));
  return createPanel("timeline", "Timeline", "The times are certified, except that * marks a replica's own report", content);
};
