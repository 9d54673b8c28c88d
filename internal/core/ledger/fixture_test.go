package ledger

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const replicaCount = 13

var (
	approval    = claim.Form{Verdict: claim.Approve, PayoutCents: 400_000, ReasonCodes: []string{"COVERED_LOSS"}}
	denial      = claim.Form{Verdict: claim.Deny, ReasonCodes: []string{"SUSPECTED_FRAUD"}}
	overpayment = claim.Form{Verdict: claim.Approve, PayoutCents: 9_000_000, ReasonCodes: []string{"COVERED_LOSS"}}
	abstention  = claim.Form{}

	adminKey  = simkeys.DeriveKey("admin")
	clientKey = simkeys.DeriveKey("client")
)

// listRange returns the integers in [first, end).
func listRange(first, end int) (values []int) {
	for value := first; value < end; value++ {
		values = append(values, value)
	}
	return values
}

// fixture is one node's ledger, with the keys of the whole committee.
type fixture struct {
	*Ledger
	t     testing.TB
	keys  []ed25519.PrivateKey
	round uint64
	// commits holds every commit that executeCommit has executed.
	commits [][]*block.Block
}

func newFixture(t testing.TB, options Options) *fixture {
	return newFixtureWithStore(t, options, memstore.New())
}

func newFixtureWithStore(t testing.TB, options Options, store kv.Store) *fixture {
	f := &fixture{t: t, round: 1}
	var replicas []cluster.Replica
	for index, family := range "aaaabbbcccddd" {
		f.keys = append(f.keys, simkeys.DeriveKey(fmt.Sprint("replica ", index)))
		verifierKey := simkeys.FormatVerifierKey(index, f.keys[index])
		replicas = append(replicas, cluster.Replica{Index: index, Family: string(family), Temperature: 0.7, VerifierKey: verifierKey})
	}
	config := &cluster.Config{
		RulesVersion: rules.LatestVersion,
		Version:      cluster.FormatVersion, ID: "test", AdminKey: signing.GetPublicKey(adminKey),
		ClientKeys: []cluster.ClientKey{{Name: "gateway", PublicKey: signing.GetPublicKey(clientKey)}},
		Committees: []cluster.Committee{{Replicas: replicas}}, Policy: checker.GetDefaultPolicy().GetDocument(),
	}
	var err error
	f.Ledger, err = options.Open(config, 0, store)
	require.NoError(t, err)
	return f
}

func newClaim(claimID string, attempt int) *claim.Claim {
	return &claim.Claim{
		Terms: claim.Terms{
			ID: claimID, Attempt: attempt, LossDate: "2027-01-03", ClaimedCents: 482_500,
			Coverage: claim.Coverage{Type: "auto", LimitCents: 2_500_000, DeductibleCents: 50_000, EffectiveFrom: "2026-06-01", EffectiveTo: "2027-05-31"},
		},
		Narrative: strings.Repeat("Rear-ended at a red light. ", 37),
	}
}

func (f *fixture) signDraft(draft block.Draft) *block.Block {
	return block.Sign(draft, f.GetMembership(), f.keys[draft.Author])
}

func (f *fixture) signBlock(author int, items ...[]byte) *block.Block {
	return f.signDraft(block.Draft{Round: f.round, Author: author, Items: items})
}

// executeCommit executes blocks as one commit and starts the next round.
func (f *fixture) executeCommit(blocks ...*block.Block) Effects {
	f.t.Helper()
	effects, err := f.Execute(blocks)
	require.NoError(f.t, err)
	f.commits = append(f.commits, blocks)
	f.round++
	if effects.EpochEnded {
		f.round = 1
	}
	if effects.SnapshotDue {
		_, err := f.SaveSnapshot(nil)
		require.NoError(f.t, err)
	}
	return effects
}

// executeRound executes one block of each author, with the same items.
func (f *fixture) executeRound(authors []int, items ...[]byte) Effects {
	var blocks []*block.Block
	for _, author := range authors {
		blocks = append(blocks, f.signBlock(author, items...))
	}
	return f.executeCommit(blocks...)
}

func (f *fixture) executeWatermarks(authors []int, watermark uint64) Effects {
	var blocks []*block.Block
	for _, author := range authors {
		blocks = append(blocks, f.signDraft(block.Draft{Round: f.round, Author: author, Watermark: watermark}))
	}
	return f.executeCommit(blocks...)
}

func (f *fixture) signBatch(key ed25519.PrivateKey, submissions ...*wire.Submission) *wire.SubmissionBatch {
	batch := &wire.SubmissionBatch{ClientKey: signing.GetPublicKey(key), Session: 7, BatchNumber: f.round, Submissions: submissions, LogSize: f.GetLogSize()}
	batch.Signature = signing.Sign(key, signing.DomainSubmission, f.GetMembership().Origin, signing.HashSubmissionBatch(batch))
	return batch
}

func encodeBatch(batch *wire.SubmissionBatch) []byte {
	return wire.Encode(&wire.Item{Kind: &wire.Item_Submissions{Submissions: batch}})
}

func (f *fixture) getState(claimID string) *wire.ClaimState {
	state, err := f.Lookup(claimID)
	require.NoError(f.t, err)
	return state
}

// newSubmission returns a submission with the current head of its history.
func (f *fixture) newSubmission(submitted *claim.Claim) *wire.Submission {
	return &wire.Submission{Claim: submitted.Encode(), Predecessor: f.getState(submitted.ID).HeadDigest}
}

func (f *fixture) executeSubmissions(submissions ...*wire.Submission) Effects {
	return f.executeCommit(f.signBlock(0, encodeBatch(f.signBatch(clientKey, submissions...))))
}

func (f *fixture) admitClaim(claimID string, attempt int) claim.Digest {
	f.t.Helper()
	effects := f.executeSubmissions(f.newSubmission(newClaim(claimID, attempt)))
	require.Len(f.t, effects.Admitted, 1, "%v", effects.Receipts)
	return effects.Admitted[0].Subject
}

func newVote(subject claim.Digest, form claim.Form) *wire.Vote {
	return &wire.Vote{
		Subject: subject[:], Verdict: uint32(form.Verdict), PayoutCents: form.PayoutCents, ReasonCodes: form.ReasonCodes,
		PromptVersion: "v1", RationaleDigest: subject[:], RationaleSegment: 1, Ordinal: decision.FirstOrdinal, RulesVersion: rules.LatestVersion,
	}
}

func encodeVoteItem(vote *wire.Vote) []byte {
	return wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: vote}})
}

func encodeVote(subject claim.Digest, form claim.Form) []byte {
	return encodeVoteItem(newVote(subject, form))
}

// encodePinnedVote is encodeVote with the rules version that the open attempt of subject pins.
func (f *fixture) encodePinnedVote(subject claim.Digest, form claim.Form) []byte {
	vote := newVote(subject, form)
	vote.RulesVersion = f.tallies.FindBySubject(subject).RulesVersion
	return encodeVoteItem(vote)
}

// encodeSecondBallot returns a second ballot that names the counted first ballot of replica.
func (f *fixture) encodeSecondBallot(subject claim.Digest, replica int, form claim.Form) []byte {
	vote := newVote(subject, form)
	vote.RulesVersion = f.tallies.FindBySubject(subject).RulesVersion
	vote.Ordinal, vote.Context = decision.SecondOrdinal, f.tallies.FindBySubject(subject).FindVote(replica, false).ItemDigest[:]
	return encodeVoteItem(vote)
}

func encodeReportItem(report *wire.Report) []byte {
	return wire.Encode(&wire.Item{Kind: &wire.Item_Report{Report: report}})
}

// decideClaim admits an attempt and gives it the same vote of every replica.
func (f *fixture) decideClaim(claimID string, attempt int, form claim.Form) {
	f.t.Helper()
	f.executeRound(listRange(0, replicaCount), f.encodePinnedVote(f.admitClaim(claimID, attempt), form))
}

func encodeAccusation(evidence *record.Evidence) []byte {
	return wire.Encode(&wire.Item{Kind: &wire.Item_Accusation{Accusation: evidence.Encode()}})
}

func (f *fixture) encodeCommand(key ed25519.PrivateKey, command record.AdminCommand) []byte {
	encoded, err := json.Marshal(command)
	require.NoError(f.t, err)
	signature := signing.Sign(key, signing.DomainAdmin, f.GetMembership().Origin, sha256.Sum256(encoded))
	return wire.Encode(&wire.Item{Kind: &wire.Item_Admin{Admin: &wire.SignedAdminCommand{Command: encoded, Signature: signature}}})
}

// executeCommand gives command the next sequence number.
func (f *fixture) executeCommand(command record.AdminCommand) {
	command.Sequence = f.GetStatus().AdminSequence + 1
	f.executeCommit(f.signBlock(0, f.encodeCommand(adminKey, command)))
}

func (f *fixture) newReplacement(replica int, key ed25519.PrivateKey) record.AdminCommand {
	verifierKey := simkeys.FormatVerifierKey(replica, key)
	return record.AdminCommand{Action: record.ActionReplaceReplica, Replica: replica, VerifierKey: verifierKey, Address: "127.0.0.1:1"}
}

func (f *fixture) listEntries() (entries []record.Entry) {
	logRange, err := f.ReadRange(0, f.GetLogSize(), f.GetLogSize())
	require.NoError(f.t, err)
	for _, encoded := range logRange.Records {
		entry, err := record.Decode(encoded)
		require.NoError(f.t, err)
		entries = append(entries, entry)
	}
	return entries
}

func (f *fixture) getLastEntry() record.Entry {
	entries := f.listEntries()
	require.NotEmpty(f.t, entries)
	return entries[len(entries)-1]
}

// certifyRecord signs the current log with the keys of membership.
func (f *fixture) certifyRecord(recordIndex uint64, membership *cluster.Membership) verify.Certificate {
	head := checkpoint.Checkpoint{Origin: membership.Origin, Size: f.GetLogSize(), Root: f.GetLogRoot(), Epoch: membership.Epoch}
	signatures := map[int][]byte{}
	for replica := range membership.GetVoters().All() {
		signatures[replica] = ed25519.Sign(f.keys[replica], head.FormatText())
	}
	logRange, err := f.ReadRange(recordIndex, 1, head.Size)
	require.NoError(f.t, err)
	verified, err := merklelog.VerifyRange(logRange, head.Size, head.Root)
	require.NoError(f.t, err)
	return verify.Certificate{
		Version: 1, Record: logRange.Records[0], Index: recordIndex,
		InclusionProof: verified.ProveInclusion(recordIndex), Checkpoint: string(checkpoint.Assemble(head, membership, signatures)),
	}
}

// verifyAudit builds the audit bundle of a decision, and verifies its JSON as an auditor would.
func (f *fixture) verifyAudit(recordIndex uint64, epochs ...verify.Certificate) *verify.AuditBundle {
	f.t.Helper()
	audit, err := f.ReadAudit(recordIndex)
	require.NoError(f.t, err)
	bundle := verify.NewAuditBundle(audit)
	bundle.Result.Certificate = f.certifyRecord(recordIndex, f.GetMembership())
	bundle.Result.Certificate.Epochs = epochs
	if index := f.getState(audit.Decision.ClaimID).FinalizationRecordIndex; index != nil && audit.Decision.IsCommit() {
		bundle.Result.Finalization = &verify.Event{Certificate: f.certifyRecord(*index, f.GetMembership())}
		bundle.Result.Finalization.Certificate.Epochs = epochs
		bundle.Result.Finalization.Record, err = f.log.ReadEntry(*index)
		require.NoError(f.t, err)
	}
	document, err := json.Marshal(bundle)
	require.NoError(f.t, err)
	verifier, err := verify.New(f.state.Config)
	require.NoError(f.t, err)
	_, err = verifier.VerifyDocument(document)
	require.NoError(f.t, err)
	return bundle
}

// restartLedger reopens the ledger from its store.
func (f *fixture) restartLedger() {
	var err error
	f.Ledger, err = f.options.Open(f.state.Config, 0, f.store)
	require.NoError(f.t, err)
}

// replayCommits returns a new node that has executed the same commits.
func (f *fixture) replayCommits(t testing.TB) *fixture {
	node := newFixture(t, f.options)
	for _, blocks := range f.commits {
		node.executeCommit(blocks...)
	}
	return node
}
