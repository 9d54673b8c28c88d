// The certified records that are not decisions.

import { addQuery } from "./api.js";
import { renderClaimLink, renderTime } from "./decisions.js";
import { createElement, createPanel, createTable, createTabs } from "./dom.js";
import { formatIdentifier } from "./format.js";

/** @type {(events: ObservedEvent[], showsCommittee: boolean, activity: {error?: string}) => HTMLElement} */
export const renderEventTable = (events, showsCommittee, { error }) => createTable(["Time", "Event"],
  events.map((event) => [renderTime(event.time_ms), [
    showsCommittee && `Committee ${event.committee}: `, event.claim_id && [renderClaimLink(event.claim_id), ": "], createElement("bdi", {}, event.summary),
  ]]),
  error ? "Events are hidden while the gateway cannot read the cluster." : "No recent event.", events.map((event) => JSON.stringify(event)));

/** @type {(activity: Activity, query: Query) => HTMLElement} */
export const renderEventsPage = ({ events, committees, error }, { kind: selectedKind = "" }) => createElement("div", { class: "page" },
  createPanel("events", "Certified events", "the newest 100 of each kind",
    createTabs(["", ...new Set(events.map((event) => event.kind))].sort().map((kind) =>
      [formatIdentifier(kind || "all"), addQuery("#/events", { kind }), kind === selectedKind])),
    renderEventTable(events.filter((event) => !selectedKind || event.kind === selectedKind), committees.length > 1, { error })));
