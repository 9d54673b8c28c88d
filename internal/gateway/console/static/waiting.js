// The commits that await ballots.

import { addQuery, fetchJSON, getCommittee } from "./api.js";
import { renderClaimLink, renderTime, summarizeAnswer } from "./decisions.js";
import { createElement, createPanel, createTable } from "./dom.js";
import { formatCents, formatCommitTotal, formatNumber, formatReplicas } from "./format.js";
import { renderWaivers } from "./waivers.js";

const pageSize = 50;

/** @type {(statuses: CommitteeStatus[]) => CommitTotal} */
export const sumWaiting = (statuses) =>
  statuses.reduce((sum, { waiting }) => ({ count: sum.count + (waiting?.count ?? 0), cents: sum.cents + (waiting?.cents ?? 0) }), { count: 0, cents: 0 });

/** @type {(waiting: WaitingClaim, showsCommittee: boolean) => Child[]} */
const renderClaimCells = ({ record, cents, missing_replicas: missing, certificate }, showsCommittee) => [
  renderTime(record.time), renderClaimLink(record.claim_id),
  [summarizeAnswer(record), record.suggested_cents !== undefined && ` (median ${formatCents(cents)})`],
  missing.length === 0 ? "Awaits an earlier claim of its history, or its finalization"
    : `Awaits ${formatReplicas(missing)}${showsCommittee ? ` of committee ${getCommittee(certificate)}` : ""}`,
];

/** @type {(page: PageContext) => Promise<HTMLElement>} */
export const loadWaitingPage = async ({ query: { after }, signal }) => {
  /** @type {[WaitingPage, Activity]} */
  const [{ claims, total, cursor, missing_committees: missingCommittees = [] }, { nodes }] = await Promise.all([
    fetchJSON(addQuery("waiting", { after, limit: pageSize, partial: "true" }), signal), fetchJSON("activity", signal),
  ]);
  /** @type {CommitteeStatus[]} */
  const statuses = await Promise.all([...nodes.keys()].filter((committee) => !missingCommittees.includes(committee))
    .map((committee) => fetchJSON(`status?committee=${committee}`, signal)));
  const scope = missingCommittees.length > 0 ? " in the available committees" : "";
  return createElement("div", { class: "page" },
    statuses.map((status) => renderWaivers(status, nodes.length)),
    createPanel("waiting", "Awaiting ballots", `${formatCommitTotal(sumWaiting(statuses))}${scope}, oldest first`,
      scope && createElement("p", { class: "banner warning" }, "This list is incomplete.",
        missingCommittees.map((committee) => ` Committee ${committee} has no quorum, so its claims are missing.`)),
      createElement("p", { class: "muted" }, "These claims are decided, but missing ballots could still dispute them. They are not owed yet."),
      createTable(["Since", "Claim", "Decision", "Cause"], claims.map((waiting) => renderClaimCells(waiting, nodes.length > 1)),
        after ? `This is the end of the list of ${formatNumber(total)}.` : `No claim awaits ballots${scope}.`, claims.map(({ record }) => record.claim_id)),
      createElement("div", { id: "pager", class: "toolbar" },
        after && createElement("a", { id: "first-page", href: "#/waiting" }, "First page"),
        claims.length === pageSize && total > pageSize && createElement("a", { id: "next-page", href: addQuery("#/waiting", { after: cursor }) }, "Next page"))));
};
