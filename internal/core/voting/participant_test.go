package voting_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/internal/sim/simmodel"
)

const (
	tick   = 100 * time.Millisecond
	window = 8500 * time.Millisecond
	expiry = 20 * time.Second
)

var clientKey = simkeys.DeriveKey("client")

// fixture is replica 0 of four. It hears every peer but replica 3.
type fixture struct {
	*voting.Participant
	t                  *testing.T
	ledger             *ledger.Ledger
	state              voting.State
	incarnation        uint64
	isCutOff           bool
	now, lastHeardTime time.Duration
	expiry             time.Duration
	items              [][]byte
}

func newFixture(t *testing.T) *fixture { return newFixtureWithRules(t, rules.InitialVersion) }

func newFixtureWithRules(t *testing.T, rulesVersion uint32) *fixture {
	return newFixtureWithFamilies(t, rulesVersion, "abcd")
}

func newFixtureWithFamilies(t *testing.T, rulesVersion uint32, families string) *fixture {
	var committee cluster.Committee
	for index, family := range families {
		key := simkeys.FormatVerifierKey(index, simkeys.DeriveKey(fmt.Sprint("replica ", index)))
		committee.Replicas = append(committee.Replicas, cluster.Replica{Index: index, Family: string(family), VerifierKey: key})
	}
	publicKey := signing.GetPublicKey(clientKey)
	state, err := ledger.Open(&cluster.Config{
		Version: cluster.FormatVersion, RulesVersion: rulesVersion, ID: "test", AdminKey: publicKey, Policy: checker.GetDefaultPolicy().GetDocument(),
		ClientKeys: []cluster.ClientKey{{Name: "client", PublicKey: publicKey}}, Committees: []cluster.Committee{committee},
	}, 0, memstore.New())
	require.NoError(t, err)
	f := &fixture{t: t, ledger: state, expiry: expiry, state: voting.State{CanOrder: true}}
	f.startIncarnation()
	return f
}

func (f *fixture) startIncarnation() {
	f.incarnation++
	f.Participant = voting.NewParticipant(voting.Config{
		Expiry:    f.expiry,
		QueueItem: func(item []byte) { f.items = append(f.items, item) },
		GetSilenceDuration: func(peer int) time.Duration {
			if peer != 3 && !f.isCutOff {
				return 0
			}
			return f.now - f.lastHeardTime
		},
	}, f.ledger)
	f.AdvanceTimers(f.now, f.state)
}

// advanceTime returns the report after duration.
func (f *fixture) advanceTime(duration time.Duration) *wire.Report {
	for range duration / tick {
		f.now += tick
		f.AdvanceTimers(f.now, f.state)
	}
	item, _ := f.BuildReport(true)
	return f.decodeItem(item).GetReport()
}

func (f *fixture) decodeItem(encoded []byte) *wire.Item {
	item := &wire.Item{}
	require.NoError(f.t, item.UnmarshalVT(encoded))
	return item
}

func (f *fixture) executeItem(author int, item []byte) voting.Requests {
	effects, err := f.ledger.Execute([]*block.Block{block.Sign(block.Draft{
		Round: f.ledger.GetCommitIndex() + 1, Author: author, Incarnation: f.incarnation, Items: [][]byte{item},
	}, f.ledger.GetMembership(), clientKey)})
	require.NoError(f.t, err)
	requests, err := f.ApplyEffects(effects, true)
	require.NoError(f.t, err)
	return requests
}

func (f *fixture) admitClaim() *ledger.Attempt { return f.admitNarrative("Hail.") }

func (f *fixture) admitNarrative(narrative string) *ledger.Attempt {
	return f.submitNarrative(narrative).Attempts[0]
}

func (f *fixture) submitNarrative(narrative string) voting.Requests {
	submitted := simmodel.GenerateClaim(1, f.ledger.GetAdmissionCount(), 16)
	submitted.Narrative = narrative
	batch := &wire.SubmissionBatch{ClientKey: signing.GetPublicKey(clientKey), Submissions: []*wire.Submission{{Claim: submitted.Encode()}}}
	batch.Signature = signing.Sign(clientKey, signing.DomainSubmission, f.ledger.GetMembership().Origin, signing.HashSubmissionBatch(batch))
	return f.executeItem(1, wire.Encode(&wire.Item{Kind: &wire.Item_Submissions{Submissions: batch}}))
}

func newDenial(attempt *ledger.Attempt, code string) *wire.Vote {
	return &wire.Vote{
		Subject: attempt.Subject[:], Ordinal: attempt.Ordinal, RulesVersion: attempt.RulesVersion,
		Verdict: uint32(claim.Deny), ReasonCodes: []string{code},
	}
}

// startRevote leaves replica 0 outside the leading form, so that the ledger asks for its second ballot.
func (f *fixture) startRevote() *ledger.Attempt {
	attempt := f.admitClaim()
	f.AddVote(newDenial(attempt, "EXCLUDED_PERIL"))
	f.executeItem(0, f.items[0])
	item := wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: newDenial(attempt, "SUSPECTED_FRAUD")}})
	f.executeItem(1, item)
	require.Empty(f.t, f.executeItem(2, item).Attempts)
	return attempt
}

func (f *fixture) answerAfter(attempt *ledger.Attempt, delay time.Duration) {
	f.advanceTime(delay)
	f.AddVote(newDenial(attempt, "SUSPECTED_FRAUD"))
}

func TestTimersRunOutInOrder(t *testing.T) {
	f := newFixture(t)
	f.answerAfter(f.admitClaim(), 0)
	require.Zero(t, f.advanceTime(window-tick).WindowWatermark)
	require.Equal(t, window, f.GetReportDeadline())
	require.False(t, f.IsReportUrgent())

	f.now += tick
	f.AdvanceTimers(f.now, f.state)
	item, _ := f.BuildReport(false)
	require.Zero(t, f.decodeItem(item).GetReport().WindowWatermark, "a queued vote precedes the watermark")
	require.True(t, f.IsReportUrgent())
	require.EqualValues(t, 1, f.advanceTime(0).WindowWatermark)

	for expected, duration := range []time.Duration{expiry - tick - f.now, tick} {
		f.advanceTime(duration)
		_, watermark := f.BuildReport(true)
		require.EqualValues(t, expected, watermark)
	}
}

func TestInterruptionStopsTheTimers(t *testing.T) {
	for name, interrupt := range map[string]func(*fixture){
		"ordering":  func(f *fixture) { f.state.CanOrder = false; f.advanceTime(time.Minute) },
		"dispersal": func(f *fixture) { f.state.IsDispersalStalled = true; f.advanceTime(time.Minute) },
		"pause":     func(f *fixture) { f.now += time.Minute; f.advanceTime(tick) },
	} {
		f := newFixture(t)
		f.answerAfter(f.admitClaim(), window-voting.UnreachableTimeout)
		f.isCutOff = name != "pause"
		interrupt(f)
		f.state, f.isCutOff = voting.State{CanOrder: true}, false
		require.Zero(t, f.advanceTime(voting.UnreachableTimeout-tick).UnreachableMask, name)
		require.Zero(t, f.advanceTime(tick).WindowWatermark, name)
		require.EqualValues(t, 1, f.advanceTime(tick).WindowWatermark, name)
		_, watermark := f.BuildReport(true)
		require.Zero(t, watermark, name)
	}
}

func TestSilentPeerBecomesUnreachableAndThenAbsent(t *testing.T) {
	f := newFixture(t)
	require.Zero(t, f.advanceTime(voting.UnreachableTimeout-tick).UnreachableMask)
	require.EqualValues(t, 1<<3, f.advanceTime(tick).UnreachableMask)
	require.Zero(t, f.advanceTime(expiry-voting.UnreachableTimeout-tick).AbsentMask)
	require.EqualValues(t, 1<<3, f.advanceTime(tick).AbsentMask)
	f.lastHeardTime = f.now
	f.AdvanceTimers(f.now, f.state)
	require.True(t, f.IsReportUrgent(), "an idle committee reports the return at once")
	require.Zero(t, f.advanceTime(0).UnreachableMask)
}

// reportUnreachablePeer makes the ledger stop counting on the first ballot of replica 3.
func (f *fixture) reportUnreachablePeer() {
	report := wire.Encode(&wire.Item{Kind: &wire.Item_Report{Report: f.advanceTime(voting.UnreachableTimeout)}})
	for author := range 3 {
		f.executeItem(author, report)
	}
}

func TestIncarnationSignsOneVoteAndDeclinesASecondBallot(t *testing.T) {
	f := newFixture(t)
	f.reportUnreachablePeer()
	attempt := f.startRevote()
	for _, attempt.Ordinal = range []uint32{1, 2} {
		f.AddVote(newDenial(attempt, "SUSPECTED_FRAUD"))
		f.RequeueVote(newDenial(attempt, "EXCLUDED_PERIL"), []byte("another item"))
	}
	require.Len(t, f.items, 2)
	second, firstDigest := f.decodeItem(f.items[1]).GetVote(), sha256.Sum256(f.items[0])
	require.Equal(t, firstDigest[:], second.Context)
	require.Equal(t, "revote_declined", second.AbstentionReason)

	f.RequeueVote(second, f.items[1])
	f.executeItem(0, f.items[2])
	require.Zero(t, f.ledger.GetNeededOrdinal(attempt.Subject, 0))
}

func TestRestartedReplicaDeclinesASecondBallot(t *testing.T) {
	f := newFixture(t)
	f.reportUnreachablePeer()
	revote := f.startRevote()
	f.startIncarnation()
	requests, err := f.Resume()
	require.NoError(t, err)
	require.Empty(t, requests.Attempts)
	f.executeItem(0, f.items[1])
	require.Zero(t, f.ledger.GetNeededOrdinal(revote.Subject, 0))
}

// After an accepted loss, a snapshot can have fewer admissions than the replica has executed.
func TestTimersOfVoidAdmissionsDoNotEndLaterWindows(t *testing.T) {
	f, restored := newFixture(t), newFixture(t)
	restored.admitClaim()
	restored.executeItem(1, nil)
	info, err := restored.ledger.SaveSnapshot(nil)
	require.NoError(t, err)
	body, err := restored.ledger.ReadSnapshot(info.CommitIndex, 0)
	require.NoError(t, err)
	f.answerAfter(f.admitClaim(), 0)
	f.answerAfter(f.admitClaim(), 0)
	f.advanceTime(expiry)

	require.NoError(t, f.ledger.InstallSnapshot(body))
	_, err = f.AdoptSnapshot()
	require.NoError(t, err)
	_, err = f.Resume()
	require.NoError(t, err)
	f.answerAfter(f.admitClaim(), 0)
	require.Zero(t, f.advanceTime(window-tick).WindowWatermark)
	_, expiryWatermark := f.BuildReport(true)
	require.Zero(t, expiryWatermark)
	require.EqualValues(t, 2, f.advanceTime(tick).WindowWatermark)
}

// A slow disk at a needed holder stalls the dispersal again and again.
func TestInterruptionsDoNotHideADeadPeerWhileAQuorumIsHeard(t *testing.T) {
	f := newFixture(t)
	for range 21 {
		f.state.IsDispersalStalled = !f.state.IsDispersalStalled
		f.advanceTime(time.Second)
	}
	require.EqualValues(t, 1<<3, f.advanceTime(0).AbsentMask)
}

func TestQueueBehindModelLimitsStopsTheExpiryButNotTheWindow(t *testing.T) {
	f := newFixtureWithRules(t, rules.LatestVersion)
	f.admitClaim()
	f.state.IsBehind = true
	report := f.advanceTime(time.Minute)
	require.True(t, report.Behind)
	require.EqualValues(t, 1, report.WindowWatermark)
	f.state.IsModelUnavailable = true
	for expected, duration := range []time.Duration{expiry - tick, tick} {
		f.advanceTime(duration)
		_, watermark := f.BuildReport(true)
		require.EqualValues(t, expected, watermark)
	}
}
