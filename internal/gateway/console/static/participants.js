// Each replica's role in one decision.

import { getProposedCents } from "./history.js";

/** @type {(first: number, second: number, tolerance: Policy["tolerance"]) => boolean} */
const isWithinTolerance = (first, second, { minimum_cents: minimumCents = 0, basis_points: basisPoints = 0 }) =>
  Math.abs(first - second) <= Math.max(minimumCents, Math.min(first, second) * basisPoints / 10_000);

/**
 * Returns the first of the largest groups of votes that agree under tolerance, as the decision rule forms them.
 * @type {(votes: AuditVote[], tolerance: Policy["tolerance"]) => AuditVote[]}
 */
const findLargestAgreement = (votes, tolerance) => votes
  .map(({ answer }) => answer).sort((first, second) => first.payout_cents - second.payout_cents)
  .map((lowest) => votes.filter(({ answer }) => answer.verdict === lowest.verdict && String(answer.reason_codes) === String(lowest.reason_codes)
    && answer.payout_cents >= lowest.payout_cents && isWithinTolerance(answer.payout_cents, lowest.payout_cents, tolerance)))
  .reduce((largest, group) => group.length > largest.length ? group : largest, []);

/**
 * An abort has no supporters, and those of an approving verdict commit agree on no amount. Their roles
 * therefore depend on the answer that most of all votes share, or else most of the timely ones. A late answer that differs from it is a dissenter.
 * @type {(participants: Participant[], policy: Policy) => Participant[]}
 */
const markMinority = (participants, { tolerance }) => {
  const votes = participants.flatMap(({ vote, role }) => vote && (role === "supporter" || role === "voter") ? [vote] : []);
  const lateVotes = participants.flatMap(({ vote, role }) => vote && role === "late" ? [vote] : []);
  const majority = [[...votes, ...lateVotes], votes].flatMap((counted) => {
    const group = findLargestAgreement(counted, tolerance);
    return 2 * group.length > counted.length ? [group] : [];
  }).at(0);
  return participants.map((participant) => {
    if (participant.vote && participant.role === "late" && majority) {
      return findLargestAgreement([...majority, participant.vote], tolerance).length > majority.length ? participant : { ...participant, role: "dissenter" };
    }
    if (!participant.vote || !votes.includes(participant.vote)) return participant;
    if (!majority) return { ...participant, role: "voter" };
    return majority.includes(participant.vote) ? participant : { ...participant, role: "minority" };
  });
};

/** @type {(participant: Participant) => boolean} */
export const isDiffering = ({ role }) => role === "dissenter" || role === "minority";

/** @type {(answer: AuditVote["answer"], effective: Decision, policy: Policy) => boolean} */
const contradictsCommit = (answer, effective, { tolerance }) => effective.outcome !== "abort"
  && (answer.verdict !== effective.verdict || !isWithinTolerance(answer.payout_cents, effective.payout_cents ?? answer.payout_cents, tolerance));

/** @type {(bundle: AuditBundle, effective: Decision, replica: ReplicaStatus) => Participant} */
const buildParticipant = ({ votes, second_votes: secondVotes = [], inputs, policy, result: { decision } }, effective, replica) => {
  const ballots = [...votes, ...secondVotes].filter((ballot) => ballot.replica === replica.index);
  // A second ballot that abstains or is late replaces nothing.
  const vote = ballots.findLast((ballot) => !ballot.late && ballot.answer.verdict !== "abstain") ?? ballots.at(0);
  /** @type {() => Participant["role"]} */
  const findRole = () => {
    if (inputs.standings[replica.index] === "excluded") return "excluded";
    if (!vote) return "silent";
    if (vote.answer.verdict === "abstain") return "abstained";
    if (vote.late) return contradictsCommit(vote.answer, effective, policy) ? "dissenter" : "late";
    if (decision.outcome === "abort") return "voter";
    return decision.supporters?.includes(replica.index) ? "supporter" : "dissenter";
  };
  return { replica, ballots, vote, role: findRole() };
};

/**
 * effective is the decision of bundle with its finalization applied.
 * @type {(bundle: AuditBundle, effective: Decision, replicas: ReplicaStatus[]) => Participant[]}
 */
export const listParticipants = (bundle, effective, replicas) => {
  const participants = replicas.filter(({ index }) => (bundle.inputs.standings[index] ?? "non_voting") !== "non_voting").map((replica) => buildParticipant(bundle, effective, replica));
  return getProposedCents(bundle.result.decision) === undefined ? markMinority(participants, bundle.policy) : participants;
};
