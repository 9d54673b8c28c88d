package ledger

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// newBlockEquivocation returns evidence from two blocks of round, the second of secondIncarnation.
func (f *fixture) newBlockEquivocation(replica int, round, secondIncarnation uint64) *record.Evidence {
	return evidence.NewBlockEquivocation(
		f.signDraft(block.Draft{Round: round, Author: replica}).Header,
		f.signDraft(block.Draft{Round: round, Author: replica, Watermark: 1, Incarnation: secondIncarnation}).Header)
}

func (f *fixture) executeAccusation(evidence *record.Evidence) {
	f.executeRound([]int{0}, encodeAccusation(evidence))
}

func (f *fixture) requireExclusion(replica int, kind string) {
	f.t.Helper()
	require.True(f.t, f.IsExcluded(replica))
	exclusion := f.getLastEntry().Exclusion
	require.Equal(f.t, kind, exclusion.Evidence.Kind)
	offense, err := verify.CheckEvidence(&exclusion.Evidence, f.GetMembership())
	require.NoError(f.t, err)
	require.Equal(f.t, replica, offense.Replica)
	require.Contains(f.t, f.GetStatus().ExclusionRecords, f.GetLogSize()-1)
}

func TestFailedCheckExcludesDirectly(t *testing.T) {
	for _, form := range []claim.Form{overpayment, {Verdict: 7}, {Verdict: claim.Approve, PayoutCents: 1, ReasonCodes: []string{"\xff"}}} {
		f := newFixture(t, Options{})
		first, second := f.admitClaim("A", 1), f.admitClaim("B", 1)
		f.executeRound([]int{5}, encodeVote(first, approval), encodeVote(second, form), encodeVote(second, approval))
		f.requireExclusion(5, record.EvidenceFailedCheck)

		// The earlier vote no longer counts, and nobody waits for the replica.
		others := append(listRange(0, 5), listRange(6, replicaCount)...)
		require.Len(t, f.executeRound(others, encodeVote(first, approval), encodeVote(second, approval)).Closed, 2)
		require.Equal(t, others, f.verifyAudit(1).Result.Decision.Supporters)
	}
}

func TestExcludedReplicaKeepsOnlyItsWatermark(t *testing.T) {
	f := newFixture(t, Options{})
	f.executeAccusation(f.newBlockEquivocation(5, 1, 0))
	f.requireExclusion(5, record.EvidenceBlockEquivocation)
	subject := f.admitClaim("A", 1)
	require.False(t, f.NeedsVote(subject, 5))
	effects := f.executeRound([]int{5},
		encodeBatch(f.signBatch(clientKey, f.newSubmission(newClaim("B", 1)))), encodeAccusation(f.newBlockEquivocation(6, 1, 0)))
	require.Empty(t, effects.Receipts)
	require.False(t, f.IsExcluded(6))
	require.Equal(t, []claim.Digest{subject}, f.executeWatermarks(listRange(0, 9), 1).Closed)
}

func TestVoteEquivocation(t *testing.T) {
	f := newFixture(t, Options{})
	subject := f.admitClaim("A", 1)
	f.executeRound([]int{5}, []byte("padding"), encodeVote(subject, approval))
	require.Empty(t, f.executeRound([]int{5}, encodeVote(subject, approval)).Accusations, "an author may propose a vote again")

	effects := f.executeCommit(f.signDraft(block.Draft{Round: f.round, Author: 5, Incarnation: 1, Items: [][]byte{encodeVote(subject, denial)}}))
	require.Empty(t, effects.Accusations)
	require.Equal(t, 1, effects.ConflictCount)

	effects = f.executeRound([]int{5}, encodeVote(subject, denial))
	require.Len(t, effects.Accusations, 1)
	require.False(t, f.IsExcluded(5))
	evidence, err := record.DecodeEvidence(effects.Accusations[0])
	require.NoError(t, err)
	f.executeAccusation(evidence)
	f.requireExclusion(5, record.EvidenceVoteEquivocation)
	f.executeAccusation(evidence)
	require.Equal(t, uint64(1), f.GetLogSize())
}

func TestFalseAccusationsExcludeNobody(t *testing.T) {
	f := newFixture(t, Options{})
	subject := f.admitClaim("A", 1)
	proveVote := func(incarnation uint64, form claim.Form) record.VoteProof {
		signed := f.signDraft(block.Draft{Round: 1, Author: 5, Incarnation: incarnation, Items: [][]byte{encodeVote(subject, form)}})
		return evidence.NewVoteProof(signed.Header, signed.Items, 0)
	}
	forged, misattributed, outOfRange := f.newBlockEquivocation(5, 1, 0), f.newBlockEquivocation(5, 1, 0), f.newBlockEquivocation(5, 1, 0)
	forged.Headers[1].Watermark++
	misattributed.Replica, outOfRange.Replica = 6, replicaCount
	facts, otherFacts := newClaim("A", 1).GetFacts(), newClaim("A", 1).GetFacts()
	otherFacts.ClaimedCents = 1
	for name, evidence := range map[string]*record.Evidence{
		"forged":                     forged,
		"misattributed":              misattributed,
		"out of range":               outOfRange,
		"blocks across incarnations": f.newBlockEquivocation(5, 1, 1),
		"votes across incarnations":  record.NewVoteEquivocation(proveVote(0, approval), proveVote(1, denial)),
		"passing vote":               record.NewFailedCheck(proveVote(0, approval), facts, f.GetPolicy().GetDocument()),
		"other facts":                record.NewFailedCheck(proveVote(0, approval), otherFacts, f.GetPolicy().GetDocument()),
	} {
		f.executeAccusation(evidence)
		require.Zero(t, f.GetLogSize(), name)
	}
	f.executeAccusation(record.NewFailedCheck(proveVote(0, overpayment), facts, f.GetPolicy().GetDocument()))
	f.requireExclusion(5, record.EvidenceFailedCheck)
}

func TestReinstatementVoidsEarlierEvidence(t *testing.T) {
	f := newFixture(t, Options{})
	subject := f.admitClaim("A", 1)
	f.executeRound([]int{5}, encodeVote(subject, approval))
	used, unused := f.newBlockEquivocation(5, 1000, 0), f.newBlockEquivocation(5, 2, 0)
	f.executeAccusation(used)
	skipped := f.admitClaim("B", 1)
	f.executeCommand(record.AdminCommand{Action: record.ActionReinstateReplica, Replica: 5})
	require.False(t, f.NeedsVote(skipped, 5))
	require.True(t, f.NeedsVote(f.admitClaim("C", 1), 5))
	f.executeAccusation(used)
	f.executeAccusation(unused)
	require.False(t, f.IsExcluded(5))
	f.executeRound(listRange(0, replicaCount), encodeVote(subject, approval))
	require.NotContains(t, f.getLastEntry().Decision.Supporters, 5)

	f.executeAccusation(f.newBlockEquivocation(5, f.round, 0))
	f.requireExclusion(5, record.EvidenceBlockEquivocation)
}

func TestSelfAccusationWithInvalidFactsLeavesNoRecord(t *testing.T) {
	longText := strings.Repeat("x", 20_000)
	f := newFixture(t, Options{})
	accuseSelf := func(editFacts func(*claim.Facts)) {
		facts := newClaim("A~1", 1).GetFacts()
		facts.History.Original = facts.GetSummary()
		editFacts(&facts)
		signed := f.signBlock(5, encodeVote(facts.ComputeSubject(f.GetPolicy().GetDigest()), overpayment))
		f.executeAccusation(record.NewFailedCheck(evidence.NewVoteProof(signed.Header, signed.Items, 0), facts, f.GetPolicy().GetDocument()))
	}
	for name, editFacts := range map[string]func(*claim.Facts){
		"ID":         func(facts *claim.Facts) { facts.ID = longText },
		"original":   func(facts *claim.Facts) { facts.History.Original.Coverage.Type = longText },
		"previous":   func(facts *claim.Facts) { facts.History.Previous.LossDate = longText },
		"resolution": func(facts *claim.Facts) { facts.History.Resolution = &claim.Form{ReasonCodes: []string{longText}} },
	} {
		accuseSelf(editFacts)
		require.Zero(t, f.GetLogSize(), name)
	}
	accuseSelf(func(*claim.Facts) {})
	f.requireExclusion(5, record.EvidenceFailedCheck)
}
