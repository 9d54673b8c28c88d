package client

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const (
	// The tests use n = 7, so f = 2 and the quorum is 5.
	replicaCount = 7
	faultLimit   = 2
	quorum       = replicaCount - faultLimit
	testTimeout  = 30 * time.Second
	// abortNarrative, as a prefix of a narrative, makes the replicas split between the verdicts.
	abortNarrative = "abort"
	// abstentionNarrative causes an abort that opens no dissent.
	abstentionNarrative = "abstain"
)

var (
	adminKey  = simkeys.DeriveKey("admin")
	clientKey = simkeys.DeriveKey("client")
)

// TestMain seeds the property tests. Ed25519 and the default collector would take a third of the simulations' time.
func TestMain(m *testing.M) {
	_ = flag.Set("rapid.seed", "1")
	simkeys.InstallHashSignatures(func([]byte, bool) {})
	debug.SetGCPercent(400)
	m.Run()
}

// deriveReplacementKey returns the key that a test must name when it replaces replica.
func deriveReplacementKey(replica int) ed25519.PrivateKey {
	return simkeys.DeriveKey(fmt.Sprint("replacement", replica))
}

// mustGet panics on an error of the fixture itself, which may occur outside the test's goroutine.
func mustGet[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func newClaim(claimID string) *claim.Claim {
	return &claim.Claim{
		Terms: claim.Terms{
			ID: claimID, Attempt: 1, LossDate: "2027-01-03", ClaimedCents: 482_500,
			Coverage: claim.Coverage{Type: "auto", LimitCents: 2_500_000, DeductibleCents: 50_000, EffectiveFrom: "2026-06-01", EffectiveTo: "2027-05-31"},
		},
		Narrative: strings.Repeat("Rear-ended at a red light. ", 37),
	}
}

func newUnansweredClaim(claimID string) *claim.Claim {
	subject := newClaim(claimID)
	subject.Narrative = abstentionNarrative
	return subject
}

func newAbortingClaim(claimID string, attempt int) *claim.Claim {
	subject := newClaim(claimID)
	subject.Attempt, subject.Narrative = attempt, abortNarrative
	return subject
}

// fakeCommittee replaces consensus with one production ledger, which scripted nodes serve over
// the production transport on in-memory connections.
type fakeCommittee struct {
	mutex  sync.Mutex
	ledger *ledger.Ledger
	round  uint64
	keys   []ed25519.PrivateKey
	nodes  []*fakeNode

	signedNote        []byte
	epochCertificates [][]byte
	// logGrew is closed and replaced at each commit.
	logGrew chan struct{}

	// areVotesHeld keeps admitted attempts in unvoted until releaseVotes.
	areVotesHeld bool
	unvoted      []*ledger.Attempt
	// openCommits holds the record indexes of the commits whose tallies have closed, by subject.
	openCommits map[claim.Digest]uint64
	// admittedIDs and statusCounts record what the ledger did with the submissions.
	admittedIDs  []string
	statusCounts map[wire.AdmissionStatus]int
}

type fixture struct {
	// fakeCommittee is committee 0.
	*fakeCommittee
	t          testing.TB
	ctx        context.Context
	config     *cluster.Config
	committees []*fakeCommittee
	verifier   *verify.Verifier
	// refusesClientKey makes each new connection fail as the handshake of an unknown key does.
	refusesClientKey atomic.Bool
}

// runInVirtualTime runs test in parallel with the others, on a clock that advances only when every
// goroutine is blocked. The client's timeouts then do not depend on the load of the machine.
func runInVirtualTime(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	synctest.Test(t, test)
}

func newFixture(t testing.TB) *fixture { return newCustomFixture(t, 1, ledger.Options{}) }

func newCustomFixture(t testing.TB, committeeCount int, options ledger.Options) *fixture {
	return newConfiguredFixture(t, committeeCount, replicaCount, options, func(*cluster.Config) {})
}

func newConfiguredFixture(t testing.TB, committeeCount, replicaCount int, options ledger.Options, configure func(*cluster.Config)) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	f := &fixture{t: t, ctx: ctx, config: &cluster.Config{
		RulesVersion: rules.LatestVersion,
		Version:      cluster.FormatVersion, ID: "test", AdminKey: signing.GetPublicKey(adminKey), Policy: checker.GetDefaultPolicy().GetDocument(),
		ClientKeys: []cluster.ClientKey{{Name: "gateway", PublicKey: signing.GetPublicKey(clientKey)}},
	}}
	for committee := range committeeCount {
		c := &fakeCommittee{round: 1, logGrew: make(chan struct{}), statusCounts: map[wire.AdmissionStatus]int{}, openCommits: map[claim.Digest]uint64{}}
		var replicas []cluster.Replica
		for index := range replicaCount {
			key, address := simkeys.DeriveKey(fmt.Sprint("replica", committee, index)), fmt.Sprint("127.0.0.1:", 1+committee*replicaCount+index)
			replicas = append(replicas, cluster.Replica{
				Index: index, Family: fmt.Sprint("family", index), Address: address,
				VerifierKey: simkeys.FormatVerifierKey(index, key),
			})
			c.keys = append(c.keys, key)
			c.nodes = append(c.nodes, &fakeNode{committee: c, index: index, address: address, sessions: map[uint64]chan *wire.BatchReceipt{}})
		}
		f.committees = append(f.committees, c)
		f.config.Committees = append(f.config.Committees, cluster.Committee{Replicas: replicas})
	}
	configure(f.config)
	for index, c := range f.committees {
		c.ledger = mustGet(options.Open(f.config, index, memstore.New()))
		for _, n := range c.nodes {
			n.startServer()
			t.Cleanup(n.stopServer)
		}
	}
	f.fakeCommittee, f.verifier = f.committees[0], mustGet(verify.New(f.config))
	return f
}

func (f *fixture) dialNode(ctx context.Context, address string) (net.Conn, error) {
	if f.refusesClientKey.Load() {
		return nil, errors.New("remote error: tls: bad certificate")
	}
	for _, c := range f.committees {
		for _, n := range c.nodes {
			if n.address == address {
				return n.listener.Load().DialContext(ctx)
			}
		}
	}
	return nil, fmt.Errorf("no node has the address %s", address)
}

// newClient returns a client that reaches every running node. It prefers the replicas with the
// lowest indexes in every role, which is where the tests put the faulty ones.
func (f *fixture) newClient(key ed25519.PrivateKey, options Options, dialOptions ...grpc.DialOption) *Client {
	options.Logger = slog.New(slog.DiscardHandler)
	c, err := connectClient(f.config, key, options, append(dialOptions, grpc.WithContextDialer(f.dialNode))...)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, c.Close()) })
	for index, committee := range c.committees {
		for _, ranking := range []*quorumclient.Ranking{committee.EntryRanking, committee.LogRanking, committee.ReadRanking, committee.RationaleRanking} {
			ranking.StartRotationAt(0)
		}
		f.waitUntil(func() bool {
			for _, n := range f.committees[index].nodes {
				if n.server != nil && n.getScript().isWatchSilent == committee.GetVoters().Nodes[n.index].IsResponsive() {
					return false
				}
			}
			return true
		})
	}
	return c
}

func (f *fixture) waitUntil(condition func() bool) {
	f.t.Helper()
	require.Eventually(f.t, condition, testTimeout, 2*time.Millisecond)
}

func (f *fixture) decideClaim(c *Client, subject *claim.Claim) *verify.Result {
	f.t.Helper()
	result, err := c.Decide(f.ctx, subject)
	require.NoError(f.t, err)
	require.NoError(f.t, f.verifier.VerifyResult(result))
	facts := subject.GetFacts()
	require.Equal(f.t, facts.ComputeDigest(), result.Decision.ClaimDigest)
	return result
}

// setScript gives the replicas in [first, end) of committee 0 a behavior.
func (f *fixture) setScript(first, end int, behavior script) {
	for _, n := range f.nodes[first:end] {
		n.script.Store(&behavior)
	}
}

func (c *fakeCommittee) listAdmittedIDs() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return append([]string(nil), c.admittedIDs...)
}

func (c *fakeCommittee) countStatus(status wire.AdmissionStatus) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.statusCounts[status]
}

func (c *fakeCommittee) getState(claimID string) *wire.ClaimState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return mustGet(c.ledger.GetView().Lookup(claimID))
}

func (c *fakeCommittee) holdVotes() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.areVotesHeld = true
}

func (c *fakeCommittee) releaseVotes() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.areVotesHeld = false
	c.castVotesLocked()
}

// orderItem executes item in a commit of its own, and then the votes on what it admits.
func (c *fakeCommittee) orderItem(item *wire.Item) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.commitLocked([][][]byte{{wire.Encode(item)}})
	if !c.areVotesHeld {
		c.castVotesLocked()
	}
}

func getRationale(replica int) []byte {
	return fmt.Appendf(nil, "the rationale of replica %d", replica)
}

func newAbstention(attempt *ledger.Attempt, replica int) *wire.Vote {
	rationaleDigest := sha256.Sum256(getRationale(replica))
	return &wire.Vote{Subject: attempt.Subject[:], Ordinal: 1, RulesVersion: attempt.RulesVersion, PromptVersion: "v1", RationaleDigest: rationaleDigest[:], RationaleSegment: 1}
}

func (c *fakeCommittee) castVotesLocked() {
	if len(c.unvoted) == 0 {
		return
	}
	payloads := make([][][]byte, replicaCount)
	for replica := range payloads {
		for _, attempt := range c.unvoted {
			vote := newAbstention(attempt, replica)
			if strings.HasPrefix(attempt.Claim.Narrative, abortNarrative) && replica%2 == 0 {
				// The denials differ in their codes, so that no form is close enough to a commit for a revote.
				vote.Verdict, vote.ReasonCodes = uint32(claim.Deny), []string{[]string{"EXCLUDED_PERIL", "SUSPECTED_FRAUD"}[replica/2%2]}
			} else if attempt.Claim.Narrative != abstentionNarrative {
				vote.Verdict, vote.PayoutCents, vote.ReasonCodes = uint32(claim.Approve), 400_000, []string{"COVERED_LOSS"}
			}
			payloads[replica] = append(payloads[replica], wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: vote}}))
		}
	}
	c.unvoted = nil
	c.commitLocked(payloads)
}

// commitLocked executes and certifies one block for each payload, by the author of its index.
func (c *fakeCommittee) commitLocked(payloads [][][]byte) {
	var drafts []block.Draft
	for author, items := range payloads {
		drafts = append(drafts, block.Draft{Author: author, Items: items})
	}
	c.commitDraftsLocked(drafts)
}

func (c *fakeCommittee) commitDraftsLocked(drafts []block.Draft) ledger.Effects {
	membership := c.ledger.GetMembership()
	var blocks []*block.Block
	for _, draft := range drafts {
		draft.Round = c.round
		blocks = append(blocks, block.Sign(draft, membership, c.keys[draft.Author]))
	}
	c.round++
	effects := mustGet(c.ledger.Execute(blocks))
	if effects.SnapshotDue {
		mustGet(c.ledger.SaveSnapshot(nil))
	}

	certified := checkpoint.Checkpoint{
		Origin: membership.Origin, Size: c.ledger.GetLogSize(), Root: c.ledger.GetLogRoot(), Epoch: membership.Epoch, CommitIndex: c.ledger.GetCommitIndex(),
	}
	signatures := map[int][]byte{}
	for replica := range membership.GetQuorum() {
		signatures[replica] = signing.SignMessage(c.keys[replica], certified.FormatText())
	}
	c.signedNote = checkpoint.Assemble(certified, membership, signatures)
	if effects.EpochEnded {
		index := certified.Size - 1
		proven := mustGet(merklelog.VerifyRange(mustGet(c.ledger.ReadRange(index, 1, certified.Size)), certified.Size, certified.Root))
		c.epochCertificates = append(c.epochCertificates, mustGet(json.Marshal(verify.Certificate{
			Version: verify.CertificateVersion, Record: proven.Records[0], Index: index, InclusionProof: proven.ProveInclusion(index), Checkpoint: string(c.signedNote),
		})))
		c.round = 1
		if epoch := mustGet(record.Decode(proven.Records[0])).Epoch; epoch.Replicas == nil {
			c.keys[epoch.Replica] = deriveReplacementKey(epoch.Replica)
		}
	}
	close(c.logGrew)
	c.logGrew = make(chan struct{})

	maps.Copy(c.openCommits, effects.OpenCommits)
	c.unvoted = append(c.unvoted, effects.Admitted...)
	for _, attempt := range effects.Admitted {
		c.admittedIDs = append(c.admittedIDs, attempt.Claim.ID)
	}
	for _, receipt := range effects.Receipts {
		for _, single := range receipt.Receipts {
			c.statusCounts[single.Status]++
		}
		for _, n := range c.nodes {
			n.queueReceiptLocked(receipt.BatchReceipt)
		}
	}
	return effects
}

func (n *fakeNode) startServer() {
	n.committee.mutex.Lock()
	key := n.committee.keys[n.index]
	n.committee.mutex.Unlock()
	n.server = n.newServer(key)
	n.listener.Store(bufconn.Listen(256 << 10))
	go n.server.Serve(n.listener.Load()) //nolint:errcheck // Serve returns at stop.
}

func (n *fakeNode) stopServer() {
	if n.server != nil {
		n.server.Stop()
		n.server = nil
	}
}

// isResolved reports whether WaitAdmitted returns without an advance of the virtual clock.
func isResolved(pending *Pending) bool {
	var hasReturned atomic.Bool
	go func() {
		_ = pending.WaitAdmitted()
		hasReturned.Store(true)
	}()
	synctest.Wait()
	return hasReturned.Load()
}
