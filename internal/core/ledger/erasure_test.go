package ledger

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/core/ledger/claimindex"
	"github.com/lorvane/quorate/internal/core/ledger/query"
	"github.com/lorvane/quorate/internal/core/ledger/replicated"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const secretText = "Invoice checked." // The note of newResolution.

func newSecretClaim(claimID string) *claim.Claim {
	secret := newClaim(claimID, 1)
	secret.Narrative = secretText
	return secret
}

// executeHistoryCommand returns the error of the command's record.
func (f *fixture) executeHistoryCommand(action, claimID string) string {
	f.executeCommand(record.AdminCommand{Action: action, ClaimID: claimID})
	return f.getLastEntry().Admin.Error
}

// eraseHistory executes the command, and then does the work of a node's eraser on the audit log.
func (f *fixture) eraseHistory(originalID string) *query.HistoryTexts {
	require.Empty(f.t, f.executeHistoryCommand(record.ActionEraseHistory, originalID))
	pending, err := claimindex.ListPendingErasures(f.store, f.GetLogSize()-1, 2)
	require.NoError(f.t, err)
	require.Equal(f.t, []claimindex.Erasure{{RecordIndex: f.GetLogSize() - 1, OriginalID: originalID}}, pending)
	texts, err := f.GetView().LocateTexts(originalID)
	require.NoError(f.t, err)
	require.True(f.t, texts.IsComplete)
	for _, index := range texts.EntryIndexes {
		require.NoError(f.t, f.GetAuditLog().RemoveErasedTexts(index))
	}
	return texts
}

func (f *fixture) countSecretRows() (rowCount int) {
	require.NoError(f.t, f.store.Scan([]byte{1}, nil, func(_, value []byte) bool {
		if bytes.Contains(value, []byte(secretText)) {
			rowCount++
		}
		return true
	}))
	return rowCount
}

// decideSharedBlock decides the history A and the claim B, whose claims share a batch and a block with a vote on C.
func (f *fixture) decideSharedBlock() {
	vote := f.encodePinnedVote(f.admitClaim("C", 1), approval)
	batch := encodeBatch(f.signBatch(clientKey, f.newSubmission(newSecretClaim("A")), f.newSubmission(newClaim("B", 1))))
	admitted := f.executeCommit(f.signBlock(0, encodeReportItem(&wire.Report{}), batch, vote)).Admitted
	f.executeRound(listRange(1, replicaCount), vote)
	for _, attempt := range admitted {
		f.executeRound(listRange(0, replicaCount), f.encodePinnedVote(attempt.Subject, approval))
	}
}

// startEmptyPeer returns a node that has the records and the snapshot of f, and no audit log.
func (f *fixture) startEmptyPeer() *fixture {
	info, err := f.SaveSnapshot(nil)
	require.NoError(f.t, err)
	body, err := f.ReadSnapshotBody(info.CommitIndex, info.Length)
	require.NoError(f.t, err)
	logRange, err := f.ReadRange(0, f.GetLogSize(), f.GetLogSize())
	require.NoError(f.t, err)
	node := newFixture(f.t, f.options)
	node.Ledger, err = f.options.Open(f.state.Config, 0, node.store)
	require.NoError(f.t, err)
	require.NoError(f.t, node.ImportRecords(logRange.Records))
	require.NoError(f.t, node.InstallSnapshot(body))
	return node
}

// fetchEntries imports one response of peer, after change has had its entries, and returns the end of the remaining gap.
func (f *fixture) fetchEntries(peer *fixture, change func(*wire.ArchiveResponse)) (endIndex uint64) {
	response, err := peer.GetAuditLog().ServeEntries(f.GetAuditLog().GetNextRequest())
	require.NoError(f.t, err)
	change(response)
	_, err = f.GetAuditLog().ImportEntries(response)
	require.NoError(f.t, err)
	return f.GetAuditLog().GetNextRequest().GetEndIndex()
}

func TestErasureRemovesOneHistoryFromSharedBlocks(t *testing.T) {
	f := newFixture(t, Options{})
	f.decideSharedBlock()
	// A refused copy shares a batch with an accepted claim.
	require.Len(t, f.executeSubmissions(f.newSubmission(newSecretClaim("A")), f.newSubmission(newClaim("D", 1))).Admitted, 1)
	require.Equal(t, "ADMITTED", getStatusName(t, f.executeSubmissions(f.newResolution("A~1", 1, denial, newSecretClaim("A~1")))))
	require.Equal(t, 2, f.countSecretRows(), "only the claim's and the overturn's entries hold the text, and no record")
	unerasedPeer := f.replayCommits(t)

	require.Len(t, f.eraseHistory("A").Rationales, replicaCount)
	unerasedPeer.executeCommit(f.commits[len(f.commits)-1]...)
	for _, peer := range []*fixture{f, unerasedPeer} {
		node := f.startEmptyPeer()
		require.Zero(t, node.fetchEntries(peer, func(*wire.ArchiveResponse) {}), "one peer suffices")
		for _, current := range []*fixture{f, node} {
			require.Zero(t, current.countSecretRows())
			current.verifyAudit(0)
			current.verifyAudit(2)
			require.ErrorIs(t, current.GetView().CheckRetention(1), auditlog.ErrErased)
			require.ErrorIs(t, current.GetView().CheckRetention(3), auditlog.ErrErased)
			require.NoError(t, current.GetView().CheckRetention(2))
		}
	}

	require.Equal(t, "DUPLICATE", getStatusName(t, f.executeSubmissions(f.newSubmission(newSecretClaim("A")))))
	for _, submission := range []*wire.Submission{f.newSubmission(newSecretClaim("A~2")), f.newResolution("A~2", 2, approval, newSecretClaim("A~2"))} {
		require.Contains(t, getReceipt(t, f.executeSubmissions(submission)).Detail, "erased history")
	}
	require.Zero(t, f.countSecretRows())
}

func TestBackfillRefusesAPeerThatOmitsOrAltersAText(t *testing.T) {
	f := newFixture(t, Options{})
	f.decideSharedBlock()
	narrative := []byte(newClaim("B", 1).Narrative)
	for name, change := range map[string]func([]byte) []byte{
		"altered": func(encoded []byte) []byte { return bytes.Replace(encoded, narrative, bytes.ToUpper(narrative), 1) },
		"emptied": func(encoded []byte) []byte {
			var entry wire.ArchiveEntry
			require.NoError(t, entry.UnmarshalVT(encoded))
			last := entry.SubmissionTexts[1]
			// The text follows a tag of 1 byte and a length of 2 bytes.
			return append(encoded[:len(encoded)-len(last)-2], 0)
		},
		"extended": func(encoded []byte) []byte { return append(encoded, 0x20, 1) },
	} {
		endIndex := f.startEmptyPeer().fetchEntries(f, func(response *wire.ArchiveResponse) {
			shared := &response.Entries[len(response.Entries)-2]
			*shared = change(*shared)
		})
		require.EqualValues(t, 2, endIndex, name)
	}
}

func TestErasureConvertsAnEntryOfEarlierRules(t *testing.T) {
	f := newFixtureWithRules(t, 4)
	f.decideSharedBlock()
	logSize := f.GetLogSize()
	f.executeCommand(record.AdminCommand{Action: record.ActionEraseHistory, ClaimID: "A"})
	require.Equal(t, logSize, f.GetLogSize(), "an earlier release ignores a command with claim_id")
	f.executeRound(listRange(0, replicaCount), encodeReportItem(&wire.Report{MaxRulesVersion: 5}))
	f.executeCommand(record.AdminCommand{Action: record.ActionActivateRules, RulesVersion: 5})
	f.eraseHistory("A")

	node := f.startEmptyPeer()
	require.EqualValues(t, 2, node.fetchEntries(f, func(*wire.ArchiveResponse) {}), "one peer cannot prove a converted entry")
	require.Zero(t, node.fetchEntries(f, func(response *wire.ArchiveResponse) {
		require.NoError(t, node.GetAuditLog().TrustEntry(response.EndIndex, response.Entries[0]))
	}))
	for _, current := range []*fixture{f, node} {
		require.Zero(t, current.countSecretRows())
		current.verifyAudit(0)
		current.verifyAudit(2)
	}
}

func TestErasureFindsAClaimThatTheAdmissionQueueHasRejected(t *testing.T) {
	f := newFixture(t, Options{})
	everyone := listRange(0, replicaCount)
	f.executeRound(everyone, encodeReportItem(&wire.Report{AdmissionLimit: new(uint64(0))}))
	require.Equal(t, "WAITING", getStatusName(t, f.executeSubmissions(f.newSubmission(newSecretClaim("A")))))
	require.Equal(t, "REJECTED", getStatusName(t, f.executeRound(everyone, encodeReportItem(&wire.Report{AdmissionLimit: new(uint64(0)), WaitWatermark: 1}))))
	f.executeRound(everyone, encodeReportItem(&wire.Report{AdmissionLimit: new(uint64(9)), WaitWatermark: 1}))
	f.decideClaim("A", 1, approval)
	require.Equal(t, 1, f.countSecretRows())
	f.eraseHistory("A")
	require.Zero(t, f.countSecretRows())
}

func TestErasureRemovesTheFactsThatLateVotesRepeat(t *testing.T) {
	f := newFixture(t, Options{})
	f.executeCommand(record.AdminCommand{Action: record.ActionSetPolicy, Policy: editDefaultPolicy(`"tiers":`, `"facts":[{"name":"insured","type":"string"}],"tiers":`)})
	secret := newClaim("A", 1)
	secret.DeclaredFacts = `{"insured":"` + secretText + `"}`
	f.castBallots(f.executeSubmissions(f.newSubmission(secret)).Admitted[0].Subject, nineApprove)
	otherIndex := f.decideWithoutTally("B", nineApprove)
	recordIndexes := []uint64{f.getState("A").GetLatestRecordIndex(), otherIndex}
	// The late votes of both claims share each block.
	var items [][]byte
	for _, recordIndex := range recordIndexes {
		vote := newLateVote(f.getLateAttempt(recordIndex), recordIndex, approval)
		vote.RationaleDigest, vote.RationaleSegment = make([]byte, sha256.Size), 77
		items = append(items, encodeVoteItem(vote))
	}
	f.executeRound([]int{0, 4, 7, 10}, items...)
	f.verifyAudit(recordIndexes[0])
	require.Equal(t, 5, f.countSecretRows(), "the claim's entry and those of 4 late votes hold the facts")
	unerasedPeer := f.replayCommits(t)

	expected := f.eraseHistory("A")
	require.EqualValues(t, 77, expected.Rationales[replicaCount-1].Segment)
	for _, peer := range []*fixture{f, unerasedPeer} {
		node := f.startEmptyPeer()
		require.Zero(t, node.fetchEntries(peer, func(*wire.ArchiveResponse) {}))
		for _, current := range []*fixture{f, node} {
			require.Zero(t, current.countSecretRows())
			current.verifyAudit(otherIndex)
			texts, err := current.GetView().LocateTexts("A")
			require.NoError(t, err)
			require.Equal(t, expected.Rationales, texts.Rationales, "a repeated erasure must still find the replies")
		}
	}
}

func TestErasureWaitsUntilNobodyNeedsTheText(t *testing.T) {
	f := newFixture(t, Options{})
	for _, claimID := range []string{"held", "amended", "erased"} {
		f.decideClaim(claimID, 1, approval)
	}
	f.decideClaim("queued", 1, abstention)
	f.decideWithoutTally("waiting", nineApprove)
	f.admitClaim("amended~1", 1)
	f.admitClaim("undecided", 1)
	f.executeRound(listRange(0, replicaCount-1), f.encodePinnedVote(f.admitClaim("voting", 1), approval))
	f.eraseHistory("erased")
	require.Empty(t, f.executeHistoryCommand(record.ActionAddLegalHold, "held"))
	_, err := f.SaveSnapshot(nil)
	require.NoError(t, err)
	f.restartLedger()
	for claimID, expected := range map[string]string{
		"held": "has a legal hold", "amended": "undecided attempt", "erased": "already erased", "queued": "in the queue", "waiting": "awaits ballots",
		"undecided": "has no decision", "unknown": "has no decision", "voting": "still takes ballots", "held~1": "original claim", "": "original claim",
	} {
		require.Contains(t, f.executeHistoryCommand(record.ActionEraseHistory, claimID), expected, claimID)
	}
	require.Equal(t, []any{1, uint64(1)}, []any{f.GetStatus().LegalHoldCount, f.GetStatus().ErasedHistoryCount})
	require.Empty(t, f.executeHistoryCommand(record.ActionRemoveLegalHold, "held"))
	f.eraseHistory("held")
}

func TestLegalHoldStopsTheRetentionHorizon(t *testing.T) {
	f := newFixture(t, Options{})
	reportTime := func(unixMilliseconds int64) {
		f.executeRound(listRange(0, replicaCount), encodeReportItem(&wire.Report{UnixMilliseconds: unixMilliseconds}))
	}
	setHorizon := func(unixMilliseconds int64) string {
		f.executeCommand(record.AdminCommand{Action: record.ActionSetRetention, Horizon: replicated.ConvertMilliseconds(unixMilliseconds)})
		return f.getLastEntry().Admin.Error
	}
	reportTime(1000)
	subject := f.admitClaim("A", 1)
	reportTime(2000)
	f.executeRound(listRange(0, replicaCount), f.encodePinnedVote(subject, approval))
	reportTime(3000)
	require.Empty(t, f.executeHistoryCommand(record.ActionAddLegalHold, "A"))
	for horizonMs, expected := range map[int64]*uint64{1000: nil, 1001: new(uint64(0))} {
		found, err := f.GetView().FindHeldBefore(horizonMs)
		require.NoError(t, err)
		require.Equal(t, expected, found, horizonMs)
	}
	oldest, hasHold := f.GetView().GetOldestLegalHoldTime()
	require.Equal(t, []any{int64(2000), true}, []any{oldest.UnixMilli(), hasHold})
	require.Equal(t, "A has a legal hold and is older than the horizon", setHorizon(2001))
	require.Empty(t, setHorizon(1000))
	require.Empty(t, f.executeHistoryCommand(record.ActionRemoveLegalHold, "A"))
	require.Empty(t, setHorizon(2001))
}

func TestErasureLocatesEveryRationaleThatAnEvictionHasLeft(t *testing.T) {
	const claimCount, intervalMs = 20, 1000
	f := newFixture(t, Options{})
	everyone := listRange(0, replicaCount)
	segmentTimesMs := map[string]int64{}
	for index := range int64(claimCount) {
		claimID, timeMs := fmt.Sprint("claim-", index), (index+1)*intervalMs
		f.executeRound(everyone, encodeReportItem(&wire.Report{UnixMilliseconds: timeMs}))
		f.decideClaim(claimID, 1, approval)
		segmentTimesMs[claimID] = timeMs + timing.MaxSegmentLead.Milliseconds()
	}
	f.evictAllEntries()
	evictedCount := 0
	for claimID, segmentTimeMs := range segmentTimesMs {
		texts, err := f.GetView().LocateTexts(claimID)
		require.NoError(t, err)
		if segmentTimeMs >= f.GetAuditLog().GetEvictedTime().UnixMilli() {
			require.Len(t, texts.Rationales, replicaCount, claimID)
		} else if len(texts.Rationales) == 0 {
			evictedCount++
		}
	}
	require.Greater(t, evictedCount, claimCount/4)
}

func (f *fixture) evictAllEntries() {
	_, err := f.SaveSnapshot(nil)
	require.NoError(f.t, err)
	require.NoError(f.t, f.GetAuditLog().EvictEntries(f.GetAuditLog().GetSize()))
}

func TestErasureRemovesALateVoteOnAnEvictedClaim(t *testing.T) {
	f := newFixture(t, Options{})
	f.executeCommand(record.AdminCommand{Action: record.ActionSetPolicy, Policy: editDefaultPolicy(`"tiers":`, `"facts":[{"name":"insured","type":"string"}],"tiers":`)})
	reportTime := func(unixMilliseconds int64) {
		f.executeRound(listRange(0, replicaCount), encodeReportItem(&wire.Report{UnixMilliseconds: unixMilliseconds}))
	}
	reportTime(1000)
	secret := newClaim("A", 1)
	secret.DeclaredFacts = `{"insured":"` + secretText + `"}`
	f.castBallots(f.executeSubmissions(f.newSubmission(secret)).Admitted[0].Subject, nineApprove)
	f.decideWithoutTally("B", nineApprove)
	recordIndex := f.getState("A").GetLatestRecordIndex()
	vote := newLateVote(f.getLateAttempt(recordIndex), recordIndex, approval)
	vote.RationaleDigest, vote.RationaleSegment = make([]byte, sha256.Size), 77
	startMs := f.GetTime().UnixMilli()
	reportTime(startMs + 20_000)
	f.executeRound([]int{0, 4}, encodeVoteItem(vote))
	reportTime(startMs + 40_000)
	f.executeRound([]int{7, 10}, encodeVoteItem(vote))
	f.admitClaim("C", 1)
	f.decideClaim("D", 1, approval)
	f.evictAllEntries()
	require.Equal(t, 2, f.countSecretRows(), "only the last two late votes remain")

	require.Len(t, f.eraseHistory("A").Rationales, 2)
	require.Zero(t, f.countSecretRows())
}

// Verifiable evidence outranks an erasure, whose command lists these records.
func TestErasureKeepsTheEvidenceOfAFailedCheckVerifiable(t *testing.T) {
	f := newFixture(t, Options{})
	f.executeCommand(record.AdminCommand{Action: record.ActionSetPolicy, Policy: editDefaultPolicy(`"tiers":`, `"facts":[{"name":"insured","type":"string"}],"tiers":`)})
	secret := newClaim("A", 1)
	secret.DeclaredFacts = `{"insured":"` + secretText + `"}`
	subject := f.executeSubmissions(f.newSubmission(secret)).Admitted[0].Subject
	f.executeRound([]int{replicaCount - 1}, f.encodePinnedVote(subject, overpayment))
	f.requireExclusion(replicaCount-1, record.EvidenceFailedCheck)
	f.executeRound(listRange(0, replicaCount-1), f.encodePinnedVote(subject, approval))
	f.eraseHistory("A")
	_, err := verify.CheckEvidence(&f.listEntries()[f.GetStatus().ExclusionRecords[0]].Exclusion.Evidence, f.GetMembership())
	require.NoError(t, err)
	require.Equal(t, 1, f.countSecretRows(), "only the exclusion record holds the facts")
}

// padVote returns vote with byteCount bytes of text in model_name.
func padVote(vote *wire.Vote, byteCount int) []byte {
	padded := proto.CloneOf(vote)
	padded.ModelName = strings.Repeat("n", byteCount)
	return encodeVoteItem(padded)
}

func TestVoteWithMoreTextThanAnHonestOneIsNeitherCountedNorEvidence(t *testing.T) {
	const author = 10
	limit := rules.GetDefinition(rules.LatestVersion).Voting.MaxUnprovenVoteBytes
	decodeVote := func(item []byte) *wire.Vote { return new(wire.ItemDecoder).DecodeItem(item).GetVote() }
	voteLate := func(form claim.Form) func(*fixture, *claim.Claim, int) {
		return func(f *fixture, subject *claim.Claim, paddingBytes int) {
			f.castBallots(f.executeSubmissions(f.newSubmission(subject)).Admitted[0].Subject, nineApprove)
			f.decideWithoutTally("B", nineApprove)
			recordIndex := f.getState("A").GetLatestRecordIndex()
			f.executeRound([]int{author}, padVote(newLateVote(f.getLateAttempt(recordIndex), recordIndex, form), paddingBytes))
		}
	}
	voteInTime := func(form claim.Form) func(*fixture, *claim.Claim, int) {
		return func(f *fixture, subject *claim.Claim, paddingBytes int) {
			f.executeRound([]int{author}, padVote(decodeVote(f.encodePinnedVote(f.executeSubmissions(f.newSubmission(subject)).Admitted[0].Subject, form)), paddingBytes))
		}
	}
	for name, execute := range map[string]func(f *fixture, subject *claim.Claim, paddingBytes int){
		"valid vote": voteInTime(approval), "failed check": voteInTime(overpayment),
		"valid late vote": voteLate(approval), "failed check of a late vote": voteLate(overpayment),
		"own accusation of an equivocation": func(f *fixture, _ *claim.Claim, paddingBytes int) {
			signed := f.signBlock(author, padVote(&wire.Vote{Verdict: 1}, paddingBytes), padVote(&wire.Vote{Verdict: 2}, paddingBytes))
			f.executeAccusation(record.NewVoteEquivocation(evidence.NewVoteProof(signed.Header, signed.Items, 0), evidence.NewVoteProof(signed.Header, signed.Items, 1)))
		},
		"own accusation with invented facts": func(f *fixture, subject *claim.Claim, paddingBytes int) {
			facts := subject.GetFacts()
			facts.DeclaredFacts = claim.DeclaredFacts(`{"insured":"` + strings.Repeat("n", paddingBytes) + `"}`)
			invented := facts.ComputeSubject(f.GetPolicy().GetDigest())
			signed := f.signBlock(author, encodeVoteItem(&wire.Vote{Subject: invented[:], Verdict: 1}))
			f.executeAccusation(record.NewFailedCheck(evidence.NewVoteProof(signed.Header, signed.Items, 0), facts, f.GetPolicy().GetDocument()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			for paddingBytes, isKept := range map[int]bool{limit - 256: true, limit: false} {
				f := newFixture(t, Options{})
				f.executeCommand(record.AdminCommand{Action: record.ActionSetPolicy, Policy: editDefaultPolicy(`"tiers":`, `"facts":[{"name":"insured","type":"string","list":true,"max_items":16}],"tiers":`)})
				subject := newClaim("A", 1)
				subject.DeclaredFacts = claim.DeclaredFacts(`{"insured":[` + strings.Repeat(`"`+strings.Repeat("f", 256)+`",`, limit/256) + `"f"]}`)
				execute(f, subject, paddingBytes)
				isStored := false
				require.NoError(t, f.store.Scan([]byte{1}, nil, func(_, value []byte) bool {
					isStored = isStored || bytes.Contains(value, bytes.Repeat([]byte("n"), paddingBytes))
					return true
				}))
				require.Equal(t, isKept, isStored || f.IsExcluded(author), "%d bytes", paddingBytes)
			}
		})
	}
}

func TestLargestHonestVoteIsWithinTheLimitOfUnprovenBytes(t *testing.T) {
	name, digest := strings.Repeat("n", 64), make([]byte, sha256.Size)
	largest := &wire.Vote{
		Subject: digest, Verdict: 1, PayoutCents: claim.MaxCents, ReasonCodes: slices.Repeat([]string{name}, claim.MaxReasonCodes), PromptVersion: name,
		RationaleDigest: digest, RationaleSegment: 1, Ordinal: 3, Context: make([]byte, 64), RulesVersion: rules.LatestVersion, PromptDigest: digest,
	}
	require.False(t, rules.GetDefinition(rules.LatestVersion).Voting.ExceedsUnprovenBytes(len(padVote(largest, 256))))
}

func TestMassRejectionLeavesOnlyEntriesThatAPeerCanFetch(t *testing.T) {
	const batchCount, batchSize = 100, 250
	f := newFixture(t, Options{})
	everyone := listRange(0, replicaCount)
	f.executeRound(everyone, encodeReportItem(&wire.Report{AdmissionLimit: new(uint64(0))}))
	for batch := range batchCount {
		var submissions []*wire.Submission
		for index := range batchSize {
			submissions = append(submissions, &wire.Submission{Claim: newClaim(fmt.Sprintf("%0*d", claim.MaxIDLength, batch*batchSize+index), 1).Encode()})
		}
		f.executeSubmissions(submissions...)
	}
	require.Equal(t, batchCount*batchSize, f.GetWaitingCount())
	firstIndex := f.state.ArchiveSize
	f.executeRound(everyone, encodeReportItem(&wire.Report{AdmissionLimit: new(uint64(0)), WaitWatermark: batchCount * batchSize}))
	require.Zero(t, f.GetWaitingCount())
	for index := firstIndex; index < f.state.ArchiveSize; index++ {
		entry, err := f.store.Get(rowstore.BuildIndexKey(rowstore.PrefixAuditEntry, index))
		require.NoError(t, err)
		require.NotEmpty(t, entry)
		_, err = wire.CheckBounds(wire.Encode(&wire.ArchiveResponse{Entries: [][]byte{entry}}), &wire.ArchiveResponse{})
		require.NoError(t, err)
	}
}
