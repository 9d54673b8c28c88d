package history

import (
	"crypto/ed25519"
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const byzantineReplica = 3

// fixture holds all four keys of a committee, so it can certify any record.
type fixture struct {
	*Recorder
	t          *testing.T
	nodes      []*deployment.NodeConfig
	membership *cluster.Membership
	log        *merklelog.Log
	timeline   Timeline
}

type nodeMap map[string][]byte

func (m nodeMap) Get(key []byte) ([]byte, error) { return m[string(key)], nil }
func (m nodeMap) Put(key, value []byte)          { m[string(key)] = value }

func newFixture(t *testing.T) *fixture {
	directory := t.TempDir()
	replicas := []deployment.ReplicaOptions{{Family: "a"}, {Family: "b"}, {Family: "c"}, {Family: "d"}}
	require.NoError(t, deployment.Init(directory, deployment.InitOptions{Replicas: replicas}))
	f := &fixture{t: t, timeline: Timeline{End: time.Hour}}
	var err error
	f.nodes, err = deployment.LoadNodes(directory)
	require.NoError(t, err)
	f.membership, err = f.nodes[0].Cluster.NewMembership(0)
	require.NoError(t, err)
	f.Recorder, err = NewRecorder(f.nodes[0].Cluster, Assumptions{Byzantine: map[Replica]bool{{Index: byzantineReplica}: true}})
	require.NoError(t, err)
	f.resetLog()
	return f
}

func (f *fixture) resetLog() {
	var err error
	f.log, err = merklelog.Open(0, nodeMap{})
	require.NoError(f.t, err)
}

func (f *fixture) certifyRecord(entry record.Entry) verify.Certificate {
	encoded, index := record.Encode(entry), f.log.GetSize()
	f.log.Append(encoded)
	signed := checkpoint.Checkpoint{Origin: f.membership.Origin, Size: index + 1, Root: f.log.GetRoot(), CommitIndex: index + 1}
	signatures := map[int][]byte{}
	for replica, node := range f.nodes {
		signatures[replica] = ed25519.Sign(node.Key, signed.FormatText())
	}
	left, right, err := f.log.ProveRange(index, index+1, signed.Size)
	require.NoError(f.t, err)
	proven, err := merklelog.VerifyRange(&wire.LogRange{FirstIndex: index, Records: [][]byte{encoded}, LeftHashes: left, RightHashes: right}, signed.Size, signed.Root)
	require.NoError(f.t, err)
	return verify.Certificate{
		Version: verify.CertificateVersion, Record: encoded, Index: index,
		InclusionProof: proven.ProveInclusion(index), Checkpoint: string(checkpoint.Assemble(signed, f.membership, signatures)),
	}
}

func newClaim(claimID string, attempt int) *claim.Claim {
	coverage := claim.Coverage{Type: "auto", LimitCents: 900_000, DeductibleCents: 10_000, EffectiveFrom: "2026-01-01", EffectiveTo: "2026-12-31"}
	return &claim.Claim{Terms: claim.Terms{ID: claimID, Attempt: attempt, LossDate: "2026-06-01", ClaimedCents: 110_000, Coverage: coverage}, Narrative: "Hail."}
}

// certifyDecision certifies an approval of subject, after applying edits to it.
func (f *fixture) certifyDecision(subject *claim.Claim, sequence uint64, edits ...func(*claim.Decision)) *verify.Result {
	facts := subject.GetFacts()
	decided := claim.Decision{
		Kind: claim.DecisionKind, ClaimID: subject.ID, Attempt: subject.Attempt, Sequence: sequence,
		Outcome: claim.SemanticCommit, Verdict: claim.Approve, PayoutCents: new(int64(100_000)), ReasonCodes: []string{"COVERED_LOSS"},
		Supporters: []int{0, 1, 2}, ClaimDigest: facts.ComputeDigest(), PolicyDigest: checker.GetDefaultPolicy().GetDigest(),
	}
	for _, edit := range edits {
		edit(&decided)
	}
	return &verify.Result{Decision: decided, Certificate: f.certifyRecord(record.Entry{Kind: record.KindDecision, Decision: &decided})}
}

func setAborted(decided *claim.Decision) {
	decided.Outcome, decided.AbortReason = claim.Abort, claim.SplitVerdict
	decided.Verdict, decided.PayoutCents, decided.ReasonCodes, decided.Supporters = claim.NoVerdict, nil, nil, nil
}

// recordDecided records a submission that is admitted after 1 s and decided after 5 s.
func (f *fixture) recordDecided(subject *claim.Claim, sentSeconds int, result *verify.Result) *Decision {
	sentAt := time.Duration(sentSeconds) * time.Second
	submission := &Submission{
		Facts: subject.GetFacts(), ScheduledAt: sentAt, SentAt: sentAt, AdmittedAt: sentAt + time.Second,
		EndedAt: sentAt + 5*time.Second, Decision: f.RecordResult(result),
	}
	f.RecordSubmission(submission)
	return submission.Decision
}

func (f *fixture) decideClaim(claimID string, attempt int, sequence uint64, sentSeconds int, edits ...func(*claim.Decision)) *Decision {
	subject := newClaim(claimID, attempt)
	return f.recordDecided(subject, sentSeconds, f.certifyDecision(subject, sequence, edits...))
}

func (f *fixture) recordConflict(subject *claim.Claim, seconds int) {
	offset := time.Duration(seconds) * time.Second
	f.RecordSubmission(&Submission{Facts: subject.GetFacts(), SentAt: offset, AdmittedAt: Never, EndedAt: offset + 1, Refusal: &Refusal{"conflict", true}})
}

func (f *fixture) recordReadAt(seconds int, read Read) {
	offset := time.Duration(seconds) * time.Second
	read.SentAt, read.ReturnedAt = offset+1, offset+2
	if read.Decision != nil {
		read.Status = ReadFound
	}
	f.RecordRead(&read)
}

func (f *fixture) signBlock(author int, items ...[]byte) *block.Block {
	return block.Sign(block.Draft{Round: 1, Author: author, Incarnation: 1, Items: items}, f.membership, f.nodes[author].Key)
}

func (f *fixture) recordExclusion(replica int, firstItem, secondItem string) {
	proof := evidence.NewBlockEquivocation(f.signBlock(replica, []byte(firstItem)).Header, f.signBlock(replica, []byte(secondItem)).Header)
	entry := record.Entry{Kind: record.KindExclusion, Exclusion: &record.Exclusion{Replica: replica, Evidence: *proof}}
	f.RecordEvent(&verify.Event{Record: entry, Certificate: f.certifyRecord(entry)})
}

// decideWithAudit returns a saved decision and its complete audit bundle.
func (f *fixture) decideWithAudit() (*Decision, *verify.AuditBundle) {
	subject, policy, rationale := newClaim("audited", 1), checker.GetDefaultPolicy(), []byte("The coverage applies.")
	facts, rationaleDigest := subject.GetFacts(), sha256.Sum256(rationale)
	voteSubject := claim.ComputeSubject(facts.ComputeDigest(), 1, policy.GetDigest())
	vote := &wire.Vote{Subject: voteSubject[:], Verdict: 1, PayoutCents: 100_000, ReasonCodes: []string{"COVERED_LOSS"}, RationaleDigest: rationaleDigest[:]}
	item := wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: vote}})
	bundle := &verify.AuditBundle{Version: verify.AuditVersion, Claim: subject, Policy: policy.GetDocument()}
	var input decision.Input
	var voteHashes []decision.BallotDigests
	for replica := range f.nodes {
		signed := f.signBlock(replica, item)
		auditVote, err := evidence.NewAuditVote(evidence.NewVoteProof(signed.Header, signed.Items, 0), false)
		require.NoError(f.t, err)
		auditVote.SetRationale(rationale)
		bundle.Votes = append(bundle.Votes, auditVote)
		input.Ballots = append(input.Ballots, decision.Ballot{Cast: true, Form: decision.ParseForm(vote)})
		voteHashes = append(voteHashes, decision.BallotDigests{First: sha256.Sum256(item)})
	}
	bundle.Inputs = evidence.NewAuditInputs(input)
	bundle.Result = *f.certifyDecision(subject, 1, func(decided *claim.Decision) {
		decided.Supporters, decided.VotesDigest = []int{0, 1, 2, 3}, decision.ComputeVotesDigest(input, voteHashes)
	})
	return f.recordDecided(subject, 0, &bundle.Result), bundle
}
