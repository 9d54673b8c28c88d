package history

import (
	"maps"
	"slices"
	"strings"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// ballotSet holds the answer of each replica that has voted. That of an abstention is zero.
type ballotSet map[int]claim.Form

// isRival judges a denial by its verdict alone.
func isRival(answer, committed claim.Form, policy *checker.Policy) bool {
	return answer.Verdict != claim.NoVerdict &&
		(answer.Verdict != committed.Verdict || committed.Verdict == claim.Approve && !decision.Agree(&answer, &committed, policy))
}

// FindContest returns two replicas of different families whose answers contest committed, or nil. It does not
// use the decision rule, whose results it serves to check.
func FindContest(committed claim.Form, answers map[int]claim.Form, familyIndexes []int, policy *checker.Policy) []int {
	var rivals []int
	for replica := range familyIndexes {
		answer := answers[replica]
		if !isRival(answer, committed, policy) {
			continue
		}
		for _, other := range rivals {
			haveOtherVerdict := answer.Verdict != committed.Verdict && answers[other].Verdict != committed.Verdict
			if familyIndexes[other] != familyIndexes[replica] && (haveOtherVerdict || decision.Agree(&answer, new(answers[other]), policy)) {
				return []int{other, replica}
			}
		}
		rivals = append(rivals, replica)
	}
	return nil
}

// RecordVotes records the votes of a bundle that a client has verified, and reports whether it belongs to the run.
func (r *Recorder) RecordVotes(bundle *verify.AuditBundle) bool {
	if !strings.HasPrefix(bundle.Result.Decision.ClaimID, r.assumptions.ClaimIDPrefix) {
		return false
	}
	verdicts := map[string]claim.Verdict{claim.Approve.String(): claim.Approve, claim.Deny.String(): claim.Deny}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, vote := range bundle.Votes {
		answer := claim.Form{Verdict: verdicts[vote.Answer.Verdict], PayoutCents: vote.Answer.PayoutCents, ReasonCodes: vote.Answer.ReasonCodes}
		r.addBallot(r.getPosition(&bundle.Result.Certificate), vote.Replica, answer)
	}
	return true
}

// addBallot requires the mutex.
func (r *Recorder) addBallot(position Position, replica int, answer claim.Form) {
	if r.ballots[position] == nil {
		r.ballots[position] = ballotSet{}
	}
	r.ballots[position][replica] = answer
}

func (r *Recorder) addLateBallots(committee int, late *record.LateBallots) {
	for _, ballot := range late.Ballots {
		r.addBallot(Position{committee, ballot.DecisionIndex}, ballot.Replica, ballot.Answer)
	}
}

// checkBallots reports a commit that has set a total although its ballots contest it, or its missing ones could.
// From rules version 6, an abstention counts as missing.
// The log has the ballots of an open commit. Those of any other are known only after RecordVotes.
func (r *Recorder) checkBallots(commit *Decision, facts *claim.Facts, policy *checker.Policy) {
	recorded := r.ballots[commit.Position]
	if !commit.HasSetTotal() || recorded == nil && !commit.IsOpen() {
		return
	}
	familyIndexes, answers := r.familyIndexes[commit.Position.Committee], ballotSet{}
	if commit.IsOpen() {
		for replica := range familyIndexes {
			if !slices.Contains(commit.Ballots.Missing, replica) {
				answers[replica] = claim.Form{}
			}
		}
		for _, answer := range commit.Ballots.Answers {
			answers[answer.Replica] = answer.First
		}
	}
	committed, waivers := commit.GetEffect().GetForm(), commit.Waived
	for replica, answer := range recorded {
		if isRival(answer, committed, policy) && policy.Check(facts, answer) != nil {
			answer = claim.Form{}
		}
		if _, isEmbedded := answers[replica]; !isEmbedded {
			answers[replica] = answer
		}
	}
	if finalized := commit.GetLastFinalization(); finalized != nil {
		waivers = finalized.Waived
	}
	if commit.KeepsAllBallots() {
		maps.DeleteFunc(answers, func(_ int, answer claim.Form) bool { return answer.Verdict == claim.NoVerdict })
	}
	for _, waiver := range waivers {
		answers[waiver.Replica] = claim.Form{}
	}
	if pair := FindContest(committed, answers, familyIndexes, policy); pair != nil {
		r.addViolation(2, "owed_despite_contest", "%s has set the total, but the ballots of replicas %v contest it", commit, pair)
		return
	}
	var missing, opposingFamilies []int
	for replica, family := range familyIndexes {
		answer, hasVoted := answers[replica]
		if !hasVoted {
			missing = append(missing, replica)
		}
		if !hasVoted || isRival(answer, committed, policy) {
			opposingFamilies = append(opposingFamilies, family)
		}
	}
	if missing != nil && countDistinct(opposingFamilies) > 1 {
		r.addViolation(2, "owed_without_ballots", "%s has set the total, but the missing ballots of replicas %v could contest it", commit, missing)
	}
}
