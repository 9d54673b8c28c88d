package verify

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

var (
	earlierDraft = block.Draft{Author: 6, Round: 40, Incarnation: 7}
	laterDraft   = block.Draft{Author: 6, Round: 41, Incarnation: 7}
)

func (f *fixture) listValidEvidence() []*record.Evidence {
	return []*record.Evidence{
		f.newBlockEquivocation(earlierDraft, block.Draft{Author: 6, Round: 40, Incarnation: 7, Items: [][]byte{[]byte(otherClaimText)}}),
		record.NewVoteEquivocation(f.signVote(laterDraft, newApproval(100)), f.signVote(earlierDraft, newApproval(200))),
		f.newFailedCheck(newApproval(432501)),
	}
}

func TestValidEvidenceNamesOffenderAndRevealsNoOtherItem(t *testing.T) {
	f := newFixture(t, 1)
	for _, evidence := range f.listValidEvidence() {
		decoded, err := record.DecodeEvidence(evidence.Encode())
		require.NoError(t, err)
		offense, err := CheckEvidence(decoded, f.membership)
		require.NoError(t, err)
		require.Equal(t, Offense{Replica: 6, Round: 40}, offense)

		require.NotContains(t, string(evidence.Encode()), exampleClaim.Narrative)
		for _, vote := range decoded.Votes {
			require.NotContains(t, string(bytes.Join(append(vote.Proof, vote.Item), nil)), otherClaimText)
		}
	}
}

func TestVerdictNumberDoesNotWrapAround(t *testing.T) {
	f := newFixture(t, 1)
	vote := newApproval(432500)
	vote.Verdict += 256
	_, err := CheckEvidence(f.newFailedCheck(vote), f.membership)
	require.NoError(t, err, "verdict 257 must fail the checker")
}

func TestHonestBehaviorIsNotEvidence(t *testing.T) {
	f := newFixture(t, 1)
	honestVote := f.signVote(earlierDraft, newApproval(432500))
	accuseWith := func(draft block.Draft, vote *wire.Vote) *record.Evidence {
		return record.NewVoteEquivocation(honestVote, f.signVote(draft, vote))
	}
	restartedDraft := block.Draft{Author: 6, Round: 40, Incarnation: 8}
	otherSubjectVote := newApproval(432500)
	otherSubjectVote.Subject = make([]byte, 32)
	secondBallot := newApproval(100)
	secondBallot.Ordinal = 2
	downgraded := accuseWith(laterDraft, secondBallot)
	downgraded.Version = 1
	lowerFacts := exampleFacts
	lowerFacts.ClaimedCents = 60000
	relayedItem := &wire.Item{Kind: &wire.Item_Accusation{Accusation: wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: newApproval(1)}})}}
	forger := newFixture(t, 1)
	forger.keys[6] = forger.keys[5]

	cases := []struct {
		evidence *record.Evidence
		expected string
	}{
		{f.newBlockEquivocation(earlierDraft, earlierDraft), "blocks are identical"},
		{f.newBlockEquivocation(earlierDraft, laterDraft), "rounds 40 and 41"},
		{f.newBlockEquivocation(earlierDraft, restartedDraft), "different incarnations"},
		{f.newBlockEquivocation(earlierDraft, block.Draft{Author: 5, Round: 40, Incarnation: 7}), "author is 5, not replica 6"},
		{accuseWith(laterDraft, newApproval(432500)), "votes are identical"},
		{accuseWith(restartedDraft, newApproval(100)), "different incarnations"},
		{accuseWith(laterDraft, secondBallot), "different ordinals"},
		{downgraded, "different ordinals"},
		{accuseWith(laterDraft, otherSubjectVote), "different subjects"},
		{record.NewVoteEquivocation(honestVote, f.signItem(laterDraft, relayedItem)), "item is not a vote"},
		{f.newFailedCheck(newApproval(432500)), "passes the checker"},
		{f.newFailedCheck(&wire.Vote{Subject: newApproval(0).Subject}), "is an abstention"},
		{record.NewFailedCheck(honestVote, lowerFacts, policy.GetDocument()), "do not match the subject"},
		{record.NewFailedCheck(honestVote, exampleFacts, []byte(`{"version":1}`)), "do not match the subject"},
		{forger.newFailedCheck(newApproval(432501)), "no valid signature of replica 6"},
	}
	for _, testCase := range cases {
		_, err := CheckEvidence(testCase.evidence, f.membership)
		require.ErrorContains(t, err, testCase.expected)
	}
}

func TestEvidenceIsBoundToCommitteeAndEpoch(t *testing.T) {
	f := newFixture(t, 2)
	genesisEvidence := f.newFailedCheck(newApproval(432501))
	otherCommittee, err := f.config.NewMembership(1)
	require.NoError(t, err)
	_, err = CheckEvidence(genesisEvidence, otherCommittee)
	require.ErrorContains(t, err, "no valid signature")

	f.replaceKey(6, 9)
	_, err = CheckEvidence(genesisEvidence, f.membership)
	require.ErrorContains(t, err, "of epoch 0, not 1")
	require.NoError(t, f.verifier.VerifyEvent(f.newExclusion(genesisEvidence)))

	laterEvidence := f.newFailedCheck(newApproval(432501))
	require.NoError(t, f.verifier.VerifyEvent(f.newExclusion(laterEvidence)))
	_, err = f.verifier.VerifyDocument(laterEvidence.Encode())
	require.ErrorContains(t, err, "verify the exclusion record with its certificate")
}

func TestQuorumCannotCertifyExclusionWithoutEvidence(t *testing.T) {
	f := newFixture(t, 1)
	require.ErrorContains(t, f.verifier.VerifyEvent(f.newExclusion(f.newFailedCheck(newApproval(432500)))), "passes the checker")

	misdirected := record.Entry{Exclusion: &record.Exclusion{Replica: 5, Evidence: *f.newFailedCheck(newApproval(432501))}}
	_, err := f.verifier.VerifyCertificate(new(f.certifyEntry(misdirected, 9)))
	require.ErrorContains(t, err, "holds evidence against replica 6")
}
