package ledger

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/record"
)

var paymentSeedCount = flag.Uint64("payment-seeds", 12, "the number of seeds of TestNothingBecomesOwedWhileAMissingBallotCouldDisputeIt")

const (
	familyOfReplica       = "aaaabbbcccddd"
	paymentReleaseTimeout = 25 * time.Second
	// excludedLetter stands for the ballot of a replica that was excluded at the decision.
	excludedLetter = 'x'
)

// modelAttempt is what the test knows of an attempt without reading the ledger's state.
type modelAttempt struct {
	*Attempt
	// answers holds a letter of formsByLetter for each replica, and sent those that it has voted.
	answers, sent [replicaCount]rune
	recordIndex   *uint64
	decisionTime  time.Duration
	decided       *claim.Decision
	isWaiting     bool
	// opensDissent is true if two of its ballots were answers or missing at the decision.
	opensDissent bool
}

// paymentRun drives a ledger at random, and judges each new record by its own knowledge of the ballots and waivers.
type paymentRun struct {
	*fixture
	random   *rand.Rand
	liars    []int
	attempts []*modelAttempt
	// unresolved holds the decided attempts of each history since its last resolution.
	unresolved map[string][]*modelAttempt
	waivers    map[int]string
	isExcluded [replicaCount]bool
	elapsed    time.Duration
	entries    []record.Entry
	coverage   map[string]int
	// follower executes the same commits as the fixture, but has joined by a state transfer and has no audit log.
	follower      *fixture
	followedCount int
}

func TestNothingBecomesOwedWhileAMissingBallotCouldDisputeIt(t *testing.T) {
	coverage := map[string]int{}
	for seed := range *paymentSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := &paymentRun{
				fixture: newFixture(t, Options{SnapshotInterval: 37}), random: rand.New(rand.NewPCG(seed, 5)),
				unresolved: map[string][]*modelAttempt{}, waivers: map[int]string{}, coverage: coverage,
			}
			r.liars = r.random.Perm(replicaCount)[:4]
			r.advanceOrderingTime(0)
			r.setReleaseTimeout(fmt.Sprint(paymentReleaseTimeout.Milliseconds()))
			var silent []int
			for step := range 500 {
				if step%60 == 0 {
					silent = r.random.Perm(replicaCount)[:r.random.IntN(5)]
				}
				r.executeRandomStep(silent)
				r.checkNewRecords()
			}
			r.checkConvergence()
		})
	}
	for _, point := range []string{
		"decision", "finalization", "completion", "second finalization", "closed dissent", "behind a waiting commit", "resolved wait", "epoch", "transfer",
		"waiver", "dissent_waiver", "exclusion", "timeout", "late_dissent", "missing_ballots", "earlier_dissent", "abstentions", "undisputed",
	} {
		require.NotZero(t, coverage[point], point)
	}
}

func (r *paymentRun) executeRandomStep(silent []int) {
	all, replica := listRange(0, replicaCount), r.random.IntN(replicaCount)
	liar := r.liars[replica%len(r.liars)]
	switch draw := r.random.IntN(200); {
	case draw < 40:
		r.submitRandomClaim()
	case draw < 140:
		r.castRandomBallots(silent, 0.75)
	case draw < 155:
		r.executeReports(all, &wire.Report{WindowWatermark: max(r.GetAdmissionCount(), 1) - 1})
	case draw < 165:
		r.executeWatermarks(all, max(r.GetAdmissionCount(), 2)-2)
	case draw < 180:
		r.elapsed += 3 * time.Second
		r.reportClocks(all, r.GetTime().Add(3*time.Second))
	case draw < 186 && len(r.attempts) > 0:
		claimID := r.drawRecentAttempt().Claim.ID
		r.executeSubmissions(r.newResolution(claimID, r.getState(claimID).DecidedCount, approval, nil))
	case draw < 193:
		action := []string{record.ActionAddWaiver, record.ActionAddDissentWaiver}[r.random.IntN(2)]
		if r.waivers[replica] != "" {
			action = record.ActionRemoveWaiver
		}
		r.executeCommand(record.AdminCommand{Action: action, Replica: replica})
	case draw < 195 && liar != 0:
		r.executeRound([]int{0}, encodeAccusation(r.newBlockEquivocation(liar, r.round, 0)))
	case draw < 197:
		r.executeCommand(record.AdminCommand{Action: record.ActionReinstateReplica, Replica: liar})
	case draw < 198:
		key := simkeys.DeriveKey(fmt.Sprint("replacement ", r.GetCommitIndex()))
		r.executeCommand(r.newReplacement(replica, key))
		r.keys[replica] = key
	default:
		r.restartFromSnapshot()
		r.follower, r.followedCount = newFixture(r.t, r.options), len(r.commits)
		r.follower.transferState(r.fixture, r.GetCommitIndex())
		r.coverage["transfer"]++
	}
}

func (r *paymentRun) drawRecentAttempt() *modelAttempt {
	return r.attempts[len(r.attempts)-1-r.random.IntN(min(len(r.attempts), 8))]
}

func (r *paymentRun) submitRandomClaim() {
	claimID := fmt.Sprint("C", len(r.attempts))
	if draw := r.random.IntN(4); draw == 0 && len(r.attempts) > 0 {
		claimID = claim.GetOriginalID(r.drawRecentAttempt().Claim.ID) + "~" + claimID
	} else if draw == 1 {
		for _, attempt := range r.attempts {
			if attempt.decided != nil && !attempt.decided.IsCommit() {
				claimID = attempt.Claim.ID
			}
		}
	}
	for _, admitted := range r.executeSubmissions(r.newSubmission(newClaim(claimID, len(r.getState(claimID).Attempts)+1))).Admitted {
		attempt := &modelAttempt{Attempt: admitted}
		majority, honestErrorRate, liarErrorRate := rune("AAAAD"[r.random.IntN(5)]), []float64{0, 0.05, 0.2}[r.random.IntN(3)], []float64{0, 0, 0.7}[r.random.IntN(3)]
		for replica := range attempt.answers {
			attempt.answers[replica] = majority
			if draw := r.random.Float64(); draw < honestErrorRate || draw < liarErrorRate && slices.Contains(r.liars, replica) {
				attempt.answers[replica] = rune("AHLLDE-"[r.random.IntN(7)])
			}
		}
		r.attempts = append(r.attempts, attempt)
	}
}

func (r *paymentRun) castRandomBallots(silent []int, probability float64) {
	var blocks []*block.Block
	for _, replica := range r.random.Perm(replicaCount) {
		var items [][]byte
		for _, attempt := range r.attempts {
			if attempt.sent[replica] != 0 || r.isExcluded[replica] || slices.Contains(silent, replica) || r.random.Float64() > probability {
				continue
			}
			form := formsByLetter[attempt.answers[replica]]
			switch {
			case r.NeedsVote(attempt.Subject, replica):
				items = append(items, encodeVote(attempt.Subject, form))
			case r.IsOpen(attempt.Subject):
				continue
			default:
				items = append(items, encodeVoteItem(newLateVote(attempt.Attempt, *attempt.recordIndex, form)))
			}
			attempt.sent[replica] = attempt.answers[replica]
		}
		blocks = append(blocks, r.signBlock(replica, items...))
	}
	r.executeCommit(blocks...)
}

func (r *paymentRun) checkNewRecords() {
	for index := uint64(len(r.entries)); index < r.GetLogSize(); index++ {
		entry, err := r.log.ReadEntry(index)
		require.NoError(r.t, err)
		r.entries = append(r.entries, entry)
		r.applyRecord(entry, index)
	}
	if r.follower != nil {
		for ; r.followedCount < len(r.commits); r.followedCount++ {
			r.follower.executeCommit(r.commits[r.followedCount]...)
		}
		require.Equal(r.t, r.GetLogRoot(), r.follower.GetLogRoot())
		require.True(r.t, r.state.EqualVT(r.follower.state.LedgerState) && r.index.GetOpenCommitTotals().EqualVT(r.follower.index.GetOpenCommitTotals()))
	}
}

func (r *paymentRun) applyRecord(entry record.Entry, index uint64) {
	claimID, _, _ := entry.GetHistoryPosition()
	originalID := claim.GetOriginalID(claimID)
	switch {
	case entry.Admin != nil && entry.Admin.Applied:
		switch command := entry.Admin.Command; command.Action {
		case record.ActionAddWaiver, record.ActionAddDissentWaiver:
			r.waivers[command.Replica] = command.Action
			require.LessOrEqual(r.t, len(r.waivers), 4)
		case record.ActionRemoveWaiver:
			delete(r.waivers, command.Replica)
		case record.ActionReinstateReplica:
			r.isExcluded[command.Replica] = false
		}
	case entry.Epoch != nil:
		r.isExcluded[entry.Epoch.Replica] = false
		r.coverage["epoch"]++
	case entry.Exclusion != nil:
		r.isExcluded[entry.Exclusion.Replica] = true
		for _, attempt := range r.attempts {
			if attempt.decided == nil {
				attempt.sent[entry.Exclusion.Replica] = 0
			}
		}
	case entry.Resolution != nil:
		for _, attempt := range r.unresolved[originalID] {
			if attempt.isWaiting {
				attempt.isWaiting = false
				r.coverage["resolved wait"]++
			}
		}
		delete(r.unresolved, originalID)
	case entry.Decision != nil:
		attempt := r.attempts[slices.IndexFunc(r.attempts, func(a *modelAttempt) bool { return a.Claim.ID == claimID && a.decided == nil })]
		attempt.recordIndex, attempt.decisionTime, attempt.decided = &index, r.elapsed, entry.Decision
		attempt.isWaiting = entry.Decision.Hold == claim.AwaitingBallots
		for replica, isExcluded := range r.isExcluded {
			if isExcluded {
				attempt.sent[replica] = excludedLetter
			}
		}
		attempt.opensDissent = replicaCount-strings.Count(string(attempt.sent[:]), "-")-strings.Count(string(attempt.sent[:]), string(excludedLetter)) >= 2
		r.unresolved[originalID] = append(r.unresolved[originalID], attempt)
		if attempt.isWaiting && !slices.Contains(attempt.sent[:], 0) {
			r.coverage["behind a waiting commit"]++
		}
		r.checkEffect(entry, *entry.Decision, r.unresolved[originalID])
	case entry.Finalization != nil:
		history := r.unresolved[originalID]
		history = history[:1+slices.IndexFunc(history, func(a *modelAttempt) bool { return a.decided.Sequence == entry.Finalization.DecisionSequence })]
		attempt := history[len(history)-1]
		if !attempt.isWaiting {
			r.coverage["second finalization"]++
		}
		if attempt.decided.PayoutCents == nil && entry.Finalization.PayoutCents != nil {
			r.coverage["completion"]++
		} else {
			require.Equal(r.t, attempt.decided.PayoutCents, entry.Finalization.PayoutCents)
		}
		for _, waiver := range entry.Finalization.Waived {
			r.coverage[string(waiver.Cause)]++
		}
		attempt.isWaiting, attempt.decided.Hold = false, entry.Finalization.Hold
		r.coverage[string(entry.Finalization.Hold)]++
		r.checkEffect(entry, entry.Finalization.ApplyTo(*attempt.decided), history)
	}
}

// checkEffect requires, if entry sets a total, that neither the last attempt of history nor an earlier one can dispute it.
func (r *paymentRun) checkEffect(entry record.Entry, effective claim.Decision, history []*modelAttempt) {
	if _, isSet := entry.GetOwedCents(); !isSet {
		return
	}
	r.coverage[entry.Kind]++
	attempt := history[len(history)-1]
	r.requireUndisputable(effective, attempt, attempt)
	repeated := []*modelAttempt{attempt}
	for _, earlier := range slices.Backward(history[:len(history)-1]) {
		if earlier.decided.IsCommit() {
			require.Empty(r.t, earlier.decided.Hold, "%s takes effect before %s", attempt.Claim.ID, earlier.Claim.ID)
			break
		}
		if earlier.Claim.ID == attempt.Claim.ID {
			repeated = append(repeated, earlier)
			r.coverage["closed dissent"]++
		} else {
			require.False(r.t, earlier.opensDissent, "an amendment has closed the dissent of another claim")
		}
	}
	r.requireUndisputable(effective, attempt, repeated...)
}

// requireUndisputable tries every pair of answers that two replicas of different families have given in attempts, can still
// give, or may have hidden by an abstention. committed is the last of them.
func (r *paymentRun) requireUndisputable(effective claim.Decision, committed *modelAttempt, attempts ...*modelAttempt) {
	// Rivals of one class agree with each other. The class of an answer that is no rival is empty.
	classifyAnswer := func(letter rune) string {
		switch form := formsByLetter[letter]; {
		case form.Verdict != claim.NoVerdict && form.Verdict != effective.Verdict:
			return "verdict"
		case form.Verdict == claim.Approve && (letter == 'L') != (*effective.PayoutCents == lowerApproval.PayoutCents):
			return "amount"
		}
		return ""
	}
	var lettersByReplica [replicaCount][]rune
	for _, attempt := range attempts {
		for replica, letter := range attempt.sent {
			if letter != excludedLetter && committed.sent[replica] != excludedLetter {
				lettersByReplica[replica] = append(lettersByReplica[replica], letter)
			}
		}
	}
	supporterCount, isUnanimous := 0, true
	for replica, letters := range lettersByReplica {
		isRival := slices.ContainsFunc(letters, func(letter rune) bool { return classifyAnswer(letter) != "" })
		isWaived := r.waivers[replica] != "" || r.isExcluded[replica]
		isUnanimous = isUnanimous && (!isRival || r.waivers[replica] == record.ActionAddDissentWaiver) && (isWaived || !slices.Contains(letters, '-'))
		if !isRival && strings.Trim(string(letters), "\x00-") != "" && (isWaived || !strings.ContainsAny(string(letters), "\x00-")) {
			supporterCount++
		}
	}
	require.GreaterOrEqual(r.t, supporterCount, 9)
	hasTimedOut := isUnanimous && r.elapsed-committed.decisionTime >= paymentReleaseTimeout
	familyByClass := map[string]byte{}
	for replica, letters := range lettersByReplica {
		isUnknown := slices.Contains(letters, '-') || slices.Contains(letters, 0) && !hasTimedOut
		if isUnknown && r.waivers[replica] == "" && !r.isExcluded[replica] {
			letters = []rune("ALD")
		}
		for _, possible := range letters {
			if class := classifyAnswer(possible); class != "" && r.waivers[replica] != record.ActionAddDissentWaiver {
				require.Contains(r.t, []byte{0, familyOfReplica[replica]}, familyByClass[class], "%s is owed on the ballots %q", committed.Claim.ID, lettersByReplica)
				familyByClass[class] = familyOfReplica[replica]
			}
		}
	}
}

// checkConvergence lets every replica vote on everything. No commit may wait afterwards, and every undisputed one is owed.
func (r *paymentRun) checkConvergence() {
	r.requireWaitingCount(len(slices.DeleteFunc(slices.Clone(r.attempts), func(a *modelAttempt) bool { return !a.isWaiting })))
	for range 2 {
		r.castRandomBallots(nil, 1)
		r.checkNewRecords()
		r.executeWatermarks(listRange(0, replicaCount), r.GetAdmissionCount())
		r.setWaivers("")
		r.checkNewRecords()
	}
	r.requireWaitingCount(0)
	for _, attempt := range r.attempts {
		if attempt.decided.IsCommit() && attempt.decided.Sequence == 1 && string(attempt.sent[:]) == allApprove {
			row, err := r.index.ReadRow(attempt.Claim.ID)
			require.NoError(r.t, err)
			require.Positive(r.t, row.AwardedCents, attempt.Claim.ID)
			r.coverage["undisputed"]++
		}
	}
	for originalID, history := range r.unresolved {
		row, err := r.index.ReadRow(originalID)
		require.NoError(r.t, err)
		if slices.ContainsFunc(history, func(a *modelAttempt) bool { return a.decided.Hold != "" }) || !history[len(history)-1].decided.IsCommit() {
			require.NotEmpty(r.t, row.QueueCause, "%s is neither settled nor in the queue", originalID)
		}
	}
	totals := r.index.GetOpenCommitTotals()
	require.NoError(r.t, r.RebuildRows())
	require.True(r.t, totals.EqualVT(r.index.GetOpenCommitTotals()))
}
