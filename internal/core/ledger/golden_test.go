package ledger

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"flag"
	"fmt"
	"math"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/record"
)

var updatesGolden = flag.Bool("update", false, "record the golden replay of the latest rules version again; never after its release")

const (
	goldenSnapshotInterval = 10
	goldenReplacedReplica  = 12
)

var goldenReplacementKey = simkeys.DeriveKey("replacement")

// goldenInput is stored, so that later changes to the fixture or the default policy do not change it.
type goldenInput struct {
	Config  *cluster.Config
	Commits [][]goldenBlock
}

type goldenBlock struct {
	Author                        int
	Round, Incarnation, Watermark uint64
	Items                         [][]byte
}

// TestGoldenReplay fails if the same commits yield other records, receipts or snapshots than they did
// when a rules version was released, or if a tally asks for a revote, is decided or closes in another
// commit. Such a change, in this module or in a library, needs a new version.
func TestGoldenReplay(t *testing.T) {
	for version := uint32(rules.InitialVersion); version <= rules.LatestVersion; version++ {
		inputPath, expectedPath := fmt.Sprintf("testdata/rules-%d.json.gz", version), fmt.Sprintf("testdata/rules-%d.txt", version)
		if *updatesGolden && version == rules.LatestVersion {
			input := recordGoldenInput(t)
			var compressed bytes.Buffer
			writer := gzip.NewWriter(&compressed)
			require.NoError(t, json.MarshalWrite(writer, input))
			require.NoError(t, writer.Close())
			require.NoError(t, os.WriteFile(inputPath, compressed.Bytes(), 0o644))
			require.NoError(t, os.WriteFile(expectedPath, []byte(replayGoldenInput(t, version, input)), 0o644))
		}
		compressed, err := os.ReadFile(inputPath)
		require.NoError(t, err)
		reader, err := gzip.NewReader(bytes.NewReader(compressed))
		require.NoError(t, err)
		var input goldenInput
		require.NoError(t, json.UnmarshalRead(reader, &input))
		expected, err := os.ReadFile(expectedPath)
		require.NoError(t, err)
		expectedConstants, expectedCommits := splitTranscript(renamedConstants.Replace(string(expected)))
		constants, commits := splitTranscript(replayGoldenInput(t, version, input))
		// A later version adds fields to the definition. The commits pin their effect on this one.
		for _, constant := range expectedConstants {
			index := slices.Index(constants, constant)
			require.NotEqual(t, -1, index, "rules version %d lacks %s at its position", version, constant)
			constants = constants[index+1:]
		}
		require.Equal(t, expectedCommits, commits)
	}
}

// renamedConstants maps the field names in the transcripts of released versions to those of rules.Definition.
var renamedConstants = strings.NewReplacer(
	"HasWaitingLine:", "HasAdmissionQueue:", "ReservedRoomDivisor:", "ReservedCapacityDivisor:",
	"IgnoresUnreachableRoom:", "IgnoresUnreachableCapacity:", "IsAlwaysCautious:", "AlwaysHasSupportMargin:",
)

var constantPattern = regexp.MustCompile(`\w+:(\[[^]]*]|[^\s{}]+)`)

func splitTranscript(transcript string) (constants []string, commits string) {
	definition, commits, _ := strings.Cut(transcript, "\ncommit ")
	return constantPattern.FindAllString(definition, -1), commits
}

// replayGoldenInput returns the constants of version, and one line for each snapshot.
func replayGoldenInput(t *testing.T, version uint32, input goldenInput) string {
	f := newFixture(t, Options{SnapshotInterval: goldenSnapshotInterval})
	f.state.Config = input.Config
	f.restartLedger()
	var transcript strings.Builder
	fmt.Fprintln(&transcript, strings.ReplaceAll(fmt.Sprintf("%+v", *rules.GetDefinition(version)), " ", "\n"))
	receipts, tallyEvents := sha256.New(), sha256.New()
	for _, commit := range input.Commits {
		var blocks []*block.Block
		for _, stored := range commit {
			blocks = append(blocks, f.signDraft(block.Draft{
				Author: stored.Author, Round: stored.Round, Incarnation: stored.Incarnation, Watermark: stored.Watermark, Items: stored.Items,
			}))
		}
		effects := f.executeCommit(blocks...)
		for _, receipt := range effects.Receipts {
			receipts.Write(wire.Encode(receipt.BatchReceipt))
		}
		fmt.Fprintln(tallyEvents, effects.Revotes, effects.Decided, effects.Closed)
		if effects.EpochEnded {
			f.keys[goldenReplacedReplica] = goldenReplacementKey
		}
		if effects.SnapshotDue {
			fmt.Fprintf(&transcript, "commit %d: %d records, root %.8x, receipts %.8x, tallies %.8x, snapshot %.8x\n",
				f.GetCommitIndex(), f.GetLogSize(), f.GetLogRoot(), receipts.Sum(nil), tallyEvents.Sum(nil), f.GetSnapshotInfo().Digest)
		}
	}
	return transcript.String()
}

// executeEveryEndOfAWait leaves a unanimous, a split and an unanswered tally without the ballots of four
// replicas, and then establishes one fact in each commit.
func (f *fixture) executeEveryEndOfAWait() {
	const passed = math.MaxUint64
	unreachable, absent := &wire.Report{UnreachableMask: fourReplicasMask}, &wire.Report{UnreachableMask: fourReplicasMask, AbsentMask: fourReplicasMask}
	tooManyAbsent := &wire.Report{UnreachableMask: fourReplicasMask | 1<<1, AbsentMask: fourReplicasMask | 1<<1}
	for sequenceIndex, reports := range [][]*wire.Report{
		{tooManyAbsent, unreachable, absent},
		{{RevoteWatermark: passed}, {WindowWatermark: passed}, unreachable, absent},
		{unreachable, {}, {WindowWatermark: passed}},
	} {
		for claimIndex, forms := range [][]claim.Form{{approval}, {approval, denial}, {abstention, approval, approval, approval, approval}} {
			subject := f.admitClaim(fmt.Sprintf("wait%d-%d", sequenceIndex, claimIndex), 1)
			for index, replica := range nineReplicas {
				f.executeRound([]int{replica}, encodeVote(subject, forms[index%len(forms)]))
			}
		}
		for _, report := range append(reports, &wire.Report{}) {
			f.executeReports(nineReplicas, report)
		}
		f.executeWatermarks(nineReplicas, f.GetAdmissionCount())
	}
}

// executeHoldsAndWaits produces a hold, dissent after the window, a revocation, slow replicas, and claims that leave the
// admission queue in both ways.
func (f *fixture) executeHoldsAndWaits() {
	all := listRange(0, replicaCount)
	f.decideClaim("split", 2, approval)
	late := f.admitClaim("late", 1)
	f.castBallots(late, nineApprove)
	f.executeReports(all, &wire.Report{WindowWatermark: f.GetAdmissionCount()})
	f.castBallots(late, fourDeny)
	f.executeWatermarks(all, f.GetAdmissionCount())
	f.executeRevocationItem(f.signRevocation(clientKey, 1))

	f.executeReports(all, &wire.Report{})
	f.executeEveryFinalization()

	f.reportCapacity(replicaCount, 0, 0)
	// A rejection voids the lower batch numbers of its session, and those of the fixture restart with each epoch.
	batch := f.signBatch(clientKey, buildChain("started", "returned", "returned~1")...)
	batch.Session++
	batch.Signature = signing.Sign(clientKey, signing.DomainSubmission, f.GetMembership().Origin, signing.HashSubmissionBatch(batch))
	f.executeBatch(batch)
	require.Len(f.t, f.reportCapacity(replicaCount, 1, 0).Admitted, 1)
	require.Contains(f.t, listReceiptStatuses(f.reportCapacity(replicaCount, 0, math.MaxUint64)), "REJECTED")
	f.reportCapacity(replicaCount, math.MaxUint32, 0)
	f.executeWatermarks(all, f.GetAdmissionCount())
}

func (f *fixture) executeEveryFinalization() {
	f.castLateBallots(f.decideWithoutTally("confirmed", nineApprove), "A...A..A..A..")
	f.castLateBallots(f.decideWithoutTally("completed", ".AAA.AA.AA.AL"), "A...A..A..A..")
	f.decideWithoutTally("waived", "AAAA.AA.AAAAA")
	f.decideWithoutTally("waived~1", allApprove)
	f.setWaivers(record.ActionAddDissentWaiver, 0, 4, 7)
	f.setWaivers(record.ActionRemoveWaiver, 0, 4, 7)
	f.setReleaseTimeout("1000")
	f.decideWithoutTally("released", nineApprove)
	f.decideWithoutTally("queued", "DAAA.AAAAAAAA")
	f.advanceOrderingTime(time.Second)
}

func recordGoldenInput(t *testing.T) goldenInput {
	f, all := newFixture(t, Options{SnapshotInterval: goldenSnapshotInterval}), listRange(0, replicaCount)
	f.reportClocks(all, startTime)
	f.commitVerdict("verdict")
	f.decideByHalves("split", 1, approval, denial)
	f.executeSubmissions(f.newResolution("verdict", 1, overpayment, nil), f.newResolution("verdict", 1, approval, nil))
	f.executeSubmissions(f.newResolution("verdict~1", 2, denial, newClaim("verdict~1", 1)), f.newSubmission(newClaim("verdict", 2)))
	f.executeEveryEndOfAWait()
	f.executeHoldsAndWaits()
	f.executeVotesWithUsage()
	f.decidePattern("reviewed", allApprove)
	f.submitBlindReview("reviewed", claim.Deny, 0)

	f.executeCommand(record.AdminCommand{Action: record.ActionSetPolicy, Policy: editDefaultPolicy(`"tiers":`, `"facts":[{"name":"currency","type":"string"}],"tiers":`)})
	declared := newClaim("declared", 1)
	declared.DeclaredFacts = `{"currency":"EUR"}`
	f.executeSubmissions(f.newSubmission(declared))
	f.executeRandomCommits(1, 140)

	// The first family changes its prompt, and diverges from then on.
	for index := range 12 {
		subject := f.admitClaim(fmt.Sprint("drift", index), 1)
		var drifted wire.Item
		require.NoError(t, drifted.UnmarshalVT(encodeVote(subject, denial)))
		drifted.GetVote().PromptVersion = "v2"
		f.executeRound(all[:4], wire.Encode(&drifted))
		f.executeRound(all[4:], encodeVote(subject, approval))
		f.executeWatermarks(all, f.GetAdmissionCount())
	}
	f.reportClocks(all, f.GetTime().Add(time.Hour))
	require.Empty(t, f.setHorizon(f.GetTime()))
	f.executeCommand(f.newReplacement(goldenReplacedReplica, goldenReplacementKey))
	f.keys[goldenReplacedReplica] = goldenReplacementKey
	for index := range goldenSnapshotInterval / 2 {
		f.decideClaim(fmt.Sprint("epoch", index), 1, approval)
	}

	kinds := map[string]bool{}
	for _, entry := range f.listEntries() {
		kinds[entry.Kind] = true
	}
	for _, kind := range []string{
		record.KindRevocation, record.KindResolution, record.KindRecalibration, record.KindExclusion, record.KindEpoch, record.KindLateBallots, record.KindFinalization,
		record.KindReview, record.KindUsage,
	} {
		require.Contains(t, kinds, kind)
	}
	input := goldenInput{Config: f.state.Config}
	for _, blocks := range f.commits {
		var commit []goldenBlock
		for _, signed := range blocks {
			commit = append(commit, goldenBlock{signed.Author, signed.Round, signed.Incarnation, signed.Watermark, signed.Items})
		}
		input.Commits = append(input.Commits, commit)
	}
	return input
}
