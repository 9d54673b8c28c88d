// The replicas' answers to one claim, side by side, and their rationales.

import { createBadge, createElement, createPanel } from "./dom.js";
import { formatCents, formatIdentifier } from "./format.js";

/** @type {(bundle: AuditBundle, replicas: ReplicaStatus[]) => Participant[]} */
export const listParticipants = ({ votes, inputs, result: { decision } }, replicas) => replicas.map((replica) => {
  const vote = votes.find((candidate) => candidate.replica === replica.index);
  /** @type {() => Participant["role"]} */
  const findRole = () => {
    if (inputs.standings[replica.index] === "excluded") return "excluded";
    if (!vote) return "silent";
    if (vote.answer.verdict === "abstain") return "abstained";
    if (vote.late) return "late";
    if (decision.outcome === "abort") return "voter";
    return decision.supporters?.includes(replica.index) ? "supporter" : "dissenter";
  };
  return { replica, vote, role: findRole() };
});

/** @type {(participants: Participant[], bundle: AuditBundle) => HTMLElement} */
export const renderAnswers = (participants, bundle) => {
  /** @type {(heading: Child, renderCell: (participant: Participant) => Child) => HTMLElement} */
  const renderRow = (heading, renderCell) => createElement("tr", {},
    createElement("th", { scope: "row" }, heading),
    participants.map((participant) => createElement("td", { class: participant.role }, renderCell(participant))));
  /** @type {(text: string | undefined) => Child} */
  const renderClipped = (text) => text && createElement("bdi", { class: "clipped", title: text }, text);
  const codes = [...new Set(participants.flatMap(({ vote }) => vote?.answer.reason_codes ?? []))].sort();
  const hasLateVote = participants.some(({ role }) => role === "late");
  const hasAbstention = participants.some(({ vote }) => vote?.answer.abstention_reason);

  return createPanel("answers", "Answers", hasLateVote && "A late vote was ordered after the decision and did not count.",
    createElement("div", { class: "scroll" }, createElement("table", { class: "answers" },
      createElement("thead", {}, createElement("tr", {}, createElement("th", {}, "Replica"), participants.map(({ replica }) =>
        createElement("th", { scope: "col" }, createElement("strong", {}, replica.index), renderClipped(`${replica.family} · T ${replica.temperature}`))))),
      createElement("tbody", {},
        renderRow("Role", ({ role }) => createBadge(role, formatIdentifier(role))),
        renderRow("Verdict", ({ vote }) => vote && formatIdentifier(vote.answer.verdict)),
        renderRow("Payout", ({ vote }) => vote?.answer.verdict === "approve" && renderClipped(formatCents(vote.answer.payout_cents))),
        codes.map((code) => renderRow(createElement("code", {}, renderClipped(code)), ({ vote }) => vote?.answer.reason_codes.includes(code) && "●")),
        hasAbstention && renderRow("Abstention reason", ({ vote }) => renderClipped(vote?.answer.abstention_reason)),
        renderRow("Prompt version", ({ vote }) => renderClipped(vote?.answer.prompt_version)),
        renderRow("Standing", ({ replica }) => bundle.inputs.standings[replica.index])))));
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

/** @type {(vote: AuditVote | undefined) => HTMLElement} */
const renderReply = (vote) => {
  // The reply behind an abstention is shown whole, because its form is often the cause.
  const prose = vote?.rationale && vote.answer.verdict !== "abstain" && extractProse(vote.rationale);
  if (prose) return createElement("p", { class: "quoted", tabindex: 0 }, prose);
  if (vote?.rationale !== undefined) return createElement("pre", { class: "quoted", tabindex: 0 }, vote.rationale);
  if (vote?.rationale_base64 !== undefined) {
    const bytes = Uint8Array.from(atob(vote.rationale_base64), (character) => character.charCodeAt(0));
    return createElement("div", {},
      createElement("p", { class: "muted" }, "The reply is not valid UTF-8. The audit bundle has its exact bytes."),
      createElement("pre", { class: "quoted", tabindex: 0 }, new TextDecoder().decode(bytes)));
  }
  if (!vote) return createElement("p", { class: "empty" }, "This replica did not vote.");
  return createElement("p", { class: "empty" }, vote.answer.rationale_digest ? "The reply could not be retrieved." : "The model did not reply.");
};

/** @type {(participants: Participant[], initial: Participant) => HTMLElement} */
const renderRationalePane = (participants, initial) => {
  const reply = createElement("div", {});
  /** @type {(selected: Participant) => void} */
  const selectParticipant = (selected) => {
    buttons.forEach((button, index) => button.setAttribute("aria-pressed", String(participants[index] === selected)));
    reply.replaceChildren(renderReply(selected.vote));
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
  const second = voters.find(({ role }) => role === "dissenter")
    ?? voters.find(({ vote }) => vote?.answer.verdict !== first.vote?.answer.verdict) ?? voters.at(-1) ?? participants[1];
  return createPanel("rationales", "Rationales", "Select two replicas to compare. The audit bundle has the raw replies.",
    createElement("div", { class: "columns two" }, renderRationalePane(participants, first), renderRationalePane(participants, second)));
};
