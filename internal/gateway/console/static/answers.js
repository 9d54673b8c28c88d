// The replicas' answers to one claim, side by side, and their rationales.

import { describeAbstention } from "./codes.js";
import { summarizeAnswer } from "./decisions.js";
import { renderParagraphs } from "./direction.js";
import { createBadge, createElement, createPanel } from "./dom.js";
import { formatCents, formatIdentifier } from "./format.js";
import { isDiffering } from "./participants.js";

/** Only the decisions of rules version 3 and earlier have second ballots. */
const ballotLabels = ["First ballot", "Second ballot"];

/** From this payout on, 13 columns fit a window of 1280 pixels only in a smaller font. */
const minCompactCents = 10_000_000;

/**
 * Lists the answers that differ from the leading one, because a phone shows only the first columns of the table.
 * @type {(participants: Participant[]) => HTMLElement}
 */
const renderDifferences = (participants) => {
  const groups = Map.groupBy(participants.filter(isDiffering), ({ vote }) => vote && `${summarizeAnswer(vote.answer)} (${vote.answer.reason_codes.join(", ")})`);
  return createElement("ul", { id: "differences", class: "reasons" }, [...groups].map(([answer, members]) => createElement("li", {},
    createBadge(members[0].role, formatIdentifier(members[0].role)),
    ` ${members.length > 1 ? "Replicas" : "Replica"} ${members.map(({ replica }) => replica.index).join(", ")}: ${answer}`)));
};

/** @type {(text: string | undefined) => Child} */
const renderClipped = (text) => text && createElement("bdi", { class: "clipped", title: text }, text);

/**
 * Labels each column of panel with the family in which its replica voted. The status has only the current families.
 * @type {(panel: HTMLElement, participants: Participant[], timeline: Timeline) => void}
 */
export const showRecordedFamilies = (panel, participants, { certified, reported }) => panel.querySelectorAll("thead .clipped").forEach((label, column) => {
  const { index, family } = participants[column].replica;
  const recorded = [...certified.ballots, ...reported?.ballots ?? []].find(({ replica }) => replica === index)?.family;
  if (recorded && recorded !== family) label.replaceWith(/** @type {HTMLElement} */ (renderClipped(recorded)));
});

/** @type {(participants: Participant[], bundle: AuditBundle) => HTMLElement} */
export const renderAnswers = (participants, bundle) => {
  /** @type {(heading: Child, renderCell: (participant: Participant) => Child) => HTMLElement} */
  const renderRow = (heading, renderCell) => createElement("tr", {},
    createElement("th", { scope: "row" }, heading),
    participants.map((participant) => createElement("td", { class: participant.role }, renderCell(participant))));
  /** @type {(label: string, ballotIndex: number) => Child} */
  const renderBallotRows = (label, ballotIndex) => {
    const cast = participants.flatMap(({ ballots }) => ballots.at(ballotIndex) ?? []);
    /** @type {(heading: Child, renderCell: (ballot: AuditVote) => Child) => Child} */
    const renderUsedRow = (heading, renderCell) =>
      cast.some(renderCell) && renderRow(heading, ({ ballots }) => ballots[ballotIndex] && renderCell(ballots[ballotIndex]));
    return cast.length > 0 && createElement("tbody", { class: "ballot" },
      renderUsedRow(label, ({ answer, late }) => [formatIdentifier(answer.verdict), late && createElement("div", { class: "muted" }, "late")]),
      renderUsedRow("Payout", ({ answer }) => answer.verdict === "approve" && createElement("span", { class: answer.payout_cents >= minCompactCents ? "compact" : undefined }, formatCents(answer.payout_cents))),
      [...new Set(cast.flatMap(({ answer }) => answer.reason_codes))].sort().map((code) =>
        renderUsedRow(createElement("code", {}, createElement("bdi", {}, code)), ({ answer }) => answer.reason_codes.includes(code) && "●")),
      renderUsedRow("Abstention reason", ({ answer }) => answer.abstention_reason && createElement("bdi", { class: "wrapped" }, describeAbstention(answer.abstention_reason))),
      renderUsedRow("Failed rule", ({ answer }) => renderClipped(answer.failed_rule)));
  };
  const hasLateVote = participants.some(({ ballots }) => ballots.some(({ late }) => late));
  const { outcome, ballots: recorded } = bundle.result.decision;
  const lateEffect = outcome === "abort" ? recorded?.missing && "counts toward a retry" : recorded && "counts toward its finalization";

  return createPanel("answers", "Answers", hasLateVote && `A late ballot was ordered after the decision and ${lateEffect ?? "did not count"}.`,
    renderDifferences(participants),
    createElement("div", { class: "scroll" }, createElement("table", { class: "answers" },
      createElement("thead", {}, createElement("tr", {}, createElement("th", {}, "Replica"), participants.map(({ replica }) =>
        createElement("th", { scope: "col" }, createElement("strong", {}, replica.index), renderClipped(`${replica.family} · T ${replica.temperature}`))))),
      createElement("tbody", {}, renderRow("Role", ({ role }) => createBadge(role, formatIdentifier(role)))),
      (bundle.second_votes?.length ? ballotLabels : ["Ballot"]).map(renderBallotRows),
      createElement("tbody", {},
        participants.some(({ vote }) => vote?.answer.model_name) && renderRow("Model", ({ vote }) => renderClipped(vote?.answer.model_name)),
        renderRow("Prompt version", ({ vote }) => renderClipped(vote?.answer.prompt_version)),
        renderRow("Status", ({ replica }) => bundle.inputs.standings[replica.index])))),
    createElement("p", { id: "scroll-hint", class: "muted" }, `Scroll sideways for all ${participants.length} replicas.`));
};

/**
 * Returns the "rationale" member of a reply that is a JSON object, possibly inside a code fence.
 * @type {(reply: string) => string | undefined}
 */
const extractProse = (reply) => {
  try {
    const { rationale } = JSON.parse(reply.slice(reply.indexOf("{"), reply.lastIndexOf("}") + 1));
    return typeof rationale === "string" ? rationale : undefined;
  } catch {
    return undefined;
  }
};

/** @type {(vote: AuditVote) => HTMLElement} */
const renderReply = (vote) => {
  // The reply behind an abstention is shown whole, because its form is often the cause.
  const prose = vote.rationale && vote.answer.verdict !== "abstain" && extractProse(vote.rationale);
  if (prose) return createElement("p", { class: "quoted", tabindex: 0 }, renderParagraphs(prose));
  if (vote.rationale !== undefined) return createElement("pre", { class: "quoted", tabindex: 0 }, renderParagraphs(vote.rationale));
  if (vote.rationale_base64 !== undefined) {
    const bytes = Uint8Array.from(atob(vote.rationale_base64), (character) => character.charCodeAt(0));
    return createElement("div", {},
      createElement("p", { class: "muted" }, "The reply is not valid UTF-8. The audit bundle has its exact bytes."),
      createElement("pre", { class: "quoted", tabindex: 0 }, renderParagraphs(new TextDecoder().decode(bytes))));
  }
  return createElement("p", { class: "empty" }, vote.answer.rationale_digest ? "The reply could not be retrieved." : "The model did not reply, or its reply was not stored in time.");
};

/** @type {(ballots: AuditVote[]) => HTMLElement} */
const renderReplies = (ballots) => createElement("div", {},
  ballots.length === 0 && createElement("p", { class: "empty" }, "This replica did not vote."),
  ballots.map((ballot, index) => [ballots.length > 1 && createElement("h3", {}, ballotLabels[index]), renderReply(ballot)]));

/** @type {(participants: Participant[], initial: Participant) => HTMLElement} */
const renderRationalePane = (participants, initial) => {
  const reply = createElement("div", {});
  /** @type {(selected: Participant) => void} */
  const selectParticipant = (selected) => {
    buttons.forEach((button, index) => button.setAttribute("aria-pressed", String(participants[index] === selected)));
    reply.replaceChildren(renderReplies(selected.ballots));
  };
  const buttons = participants.map((participant) => createElement("button", {
    type: "button", class: participant.role, "aria-label": `Replica ${participant.replica.index}, ${participant.role}`, click: () => selectParticipant(participant),
  }, participant.replica.index));
  selectParticipant(initial);
  return createElement("div", { class: "rationale" }, createElement("div", { class: "selector" }, buttons), reply);
};

/**
 * The two panes start with the most informative pair: a supporter and a replica that disagrees.
 * @type {(participants: Participant[]) => HTMLElement}
 */
export const renderRationales = (participants) => {
  const voters = participants.filter(({ vote }) => vote);
  const first = voters.find(({ role }) => role === "supporter") ?? voters[0] ?? participants[0];
  const second = voters.find(isDiffering)
    ?? voters.find(({ vote }) => vote?.answer.verdict !== first.vote?.answer.verdict) ?? voters.at(-1) ?? participants[1];
  return createPanel("rationales", "Rationales", "Select two replicas to compare. The audit bundle has the raw replies.",
    createElement("div", { class: "columns two" }, renderRationalePane(participants, first), renderRationalePane(participants, second)));
};
