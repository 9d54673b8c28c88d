package verify

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/record"
)

const otherClaimText = "text of another claim in the same block"

var (
	policy       = checker.GetDefaultPolicy()
	exampleClaim = &claim.Claim{Narrative: "Rear-ended at a red light.", Terms: claim.Terms{
		ID: "CLM-1", Attempt: 1, LossDate: "2027-01-03", ClaimedCents: 482500,
		Coverage: claim.Coverage{Type: "auto", LimitCents: 2500000, DeductibleCents: 50000, EffectiveFrom: "2026-06-01", EffectiveTo: "2027-05-31"},
	}}
	exampleFacts = exampleClaim.GetFacts()
)

// fixture holds the keys of one committee, so a test can sign anything in its name.
type fixture struct {
	t          testing.TB
	config     *cluster.Config
	verifier   *Verifier
	membership *cluster.Membership
	keys       []ed25519.PrivateKey
	epochs     []Certificate
}

func deriveKey(replica int, label string) (ed25519.PrivateKey, string) {
	key := simkeys.DeriveKey(fmt.Sprintf("%s %d", label, replica))
	return key, simkeys.FormatVerifierKey(replica, key)
}

// newFixture returns committee 0 of a cluster whose committees all have the same keys.
func newFixture(t testing.TB, committeeCount int) *fixture {
	f := &fixture{t: t}
	var committee cluster.Committee
	for replica, family := range "aaaabbbcccddd" {
		key, verifierKey := deriveKey(replica, "genesis")
		f.keys = append(f.keys, key)
		committee.Replicas = append(committee.Replicas, cluster.Replica{Index: replica, Family: string(family), VerifierKey: verifierKey})
	}
	f.config = &cluster.Config{Version: cluster.FormatVersion, ID: "test", Committees: slices.Repeat([]cluster.Committee{committee}, committeeCount)}
	var err error
	f.membership, err = f.config.NewMembership(0)
	require.NoError(t, err)
	f.verifier, err = New(f.config)
	require.NoError(t, err)
	return f
}

type nodeMap map[string][]byte

func (m nodeMap) Get(key []byte) ([]byte, error) { return m[string(key)], nil }
func (m nodeMap) Put(key, value []byte)          { m[string(key)] = value }

// certifyEntry returns the certificate of entry as leaf 5 of 11, signed by the first signerCount replicas.
func (f *fixture) certifyEntry(entry record.Entry, signerCount int) Certificate {
	log, err := merklelog.Open(0, nodeMap{})
	require.NoError(f.t, err)
	encoded := record.Encode(entry)
	for index := range 11 {
		if index == 5 {
			log.Append(encoded)
		} else {
			log.Append([]byte{byte(index)})
		}
	}
	left, right, err := log.ProveRange(5, 6, 11)
	require.NoError(f.t, err)
	verified, err := merklelog.VerifyRange(&wire.LogRange{FirstIndex: 5, Records: [][]byte{encoded}, LeftHashes: left, RightHashes: right}, 11, log.GetRoot())
	require.NoError(f.t, err)
	signed := checkpoint.Checkpoint{Origin: f.membership.Origin, Size: 11, Root: log.GetRoot(), Epoch: f.membership.Epoch, CommitIndex: 7}
	signatures := map[int][]byte{}
	for replica := range signerCount {
		signatures[replica] = ed25519.Sign(f.keys[replica], signed.FormatText())
	}
	return Certificate{
		Version: CertificateVersion, Record: encoded, Index: 5, InclusionProof: verified.ProveInclusion(5),
		Checkpoint: string(checkpoint.Assemble(signed, f.membership, signatures)), Epochs: slices.Clone(f.epochs),
	}
}

// replaceKey starts the next epoch, certified by signerCount replicas of the current one.
func (f *fixture) replaceKey(replica, signerCount int) {
	epoch := f.membership.Epoch + 1
	key, verifierKey := deriveKey(replica, fmt.Sprint("epoch ", epoch))
	certificate := f.certifyEntry(record.Entry{Epoch: &record.Epoch{Epoch: epoch, Replica: replica, VerifierKey: verifierKey}}, signerCount)
	certificate.Epochs = nil
	next, err := f.membership.WithReplacement(replica, verifierKey, "")
	require.NoError(f.t, err)
	f.membership, f.keys[replica], f.epochs = next, key, append(f.epochs, certificate)
}

func newApproval(payoutCents int64) *wire.Vote {
	subject := claim.ComputeSubject(exampleFacts.ComputeDigest(), 1, policy.GetDigest())
	return &wire.Vote{Subject: subject[:], Verdict: uint32(claim.Approve), PayoutCents: payoutCents, ReasonCodes: []string{"COVERED_LOSS"}, PromptVersion: "v1"}
}

// signItem returns the proof of item in a block that also holds another claim.
func (f *fixture) signItem(draft block.Draft, item *wire.Item) record.VoteProof {
	draft.Items = [][]byte{[]byte(otherClaimText), wire.Encode(item), []byte(otherClaimText + " again")}
	return evidence.NewVoteProof(block.Sign(draft, f.membership, f.keys[draft.Author]).Header, draft.Items, 1)
}

func (f *fixture) signVote(draft block.Draft, vote *wire.Vote) record.VoteProof {
	return f.signItem(draft, &wire.Item{Kind: &wire.Item_Vote{Vote: vote}})
}

func (f *fixture) newFailedCheck(vote *wire.Vote) *record.Evidence {
	return record.NewFailedCheck(f.signVote(block.Draft{Author: 6, Round: 40}, vote), exampleFacts, policy.GetDocument())
}

func (f *fixture) newBlockEquivocation(first, second block.Draft) *record.Evidence {
	return evidence.NewBlockEquivocation(
		block.Sign(first, f.membership, f.keys[first.Author]).Header, block.Sign(second, f.membership, f.keys[second.Author]).Header)
}

func (f *fixture) newExclusion(evidence *record.Evidence) *Event {
	entry := record.Entry{Kind: record.KindExclusion, Exclusion: &record.Exclusion{Replica: evidence.Replica, Evidence: *evidence}}
	return &Event{Record: entry, Certificate: f.certifyEntry(entry, 9)}
}

// newAudit returns the bundle of a semantic commit. Replica 10 abstains with a reply that is not
// UTF-8, replica 11 is late and replica 12 is silent.
func (f *fixture) newAudit() *AuditBundle {
	bundle := &AuditBundle{Version: AuditVersion, Claim: exampleClaim, Policy: policy.GetDocument()}
	input := decision.Input{Ballots: make([]decision.Ballot, 13)}
	digests := make([]decision.BallotDigests, 13)
	for replica := range 12 {
		vote, reply := newApproval(432500-int64(replica)), fmt.Appendf(nil, "reply of replica %d", replica)
		if replica == 10 {
			vote, reply = &wire.Vote{Subject: vote.Subject, AbstentionReason: "malformed", PromptVersion: "v\xff"}, []byte("\xff\xfe")
		}
		digest := sha256.Sum256(reply)
		vote.RationaleDigest = digest[:]
		auditVote, err := evidence.NewAuditVote(f.signVote(block.Draft{Author: replica, Round: 9, Incarnation: 1<<63 + 1}, vote), replica == 11)
		require.NoError(f.t, err)
		auditVote.SetRationale(reply)
		bundle.Votes = append(bundle.Votes, auditVote)
		if !auditVote.Late {
			input.Ballots[replica] = decision.Ballot{Cast: true, Form: decision.ParseForm(vote)}
			digests[replica].First = sha256.Sum256(auditVote.Proof.Item)
		}
	}
	bundle.Inputs = evidence.NewAuditInputs(input)
	bundle.Result = f.newResult(claim.Decision{
		Kind: record.KindDecision, ClaimID: "CLM-1", Attempt: 1, Sequence: 1, Outcome: claim.SemanticCommit, Verdict: claim.Approve,
		PayoutCents: new(int64(432495)), ReasonCodes: []string{"COVERED_LOSS"}, Supporters: []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9},
		ClaimDigest: exampleFacts.ComputeDigest(), VotesDigest: decision.ComputeVotesDigest(input, digests), PolicyDigest: policy.GetDigest(),
	}, 9)
	return bundle
}

func (f *fixture) newResult(decided claim.Decision, signerCount int) Result {
	return Result{Decision: decided, Certificate: f.certifyEntry(record.Entry{Decision: &decided}, signerCount)}
}

func encodeJSON(t testing.TB, value any) []byte {
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	return encoded
}
