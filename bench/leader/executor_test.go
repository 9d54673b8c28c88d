package leader

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/internal/sim/simmodel"
	"github.com/lorvane/quorate/record"
)

// stepInterval is no divisor of SmartBFT's ticks, so that no request coincides with one.
const stepInterval = 5003 * time.Microsecond

var clientKey = simkeys.DeriveKey("client")

// testNodes runs an executor on each orderer, in place of the stage loops of the nodes. Its models
// deny every claim at once.
type testNodes struct {
	*testCommittee
	executors  [replicaCount]*executor
	startTime  time.Time
	claimCount uint64
}

func startTestNodes(t *testing.T, settingsText string, leaderStall *Stall) *testNodes {
	n := &testNodes{testCommittee: startTestCommittee(t, settingsText, leaderStall), startTime: time.Now()}
	replicas, publicKey := slices.Clone(n.Membership.Replicas), signing.GetPublicKey(clientKey)
	for index := range replicas {
		replicas[index].Family = fmt.Sprint("family", index)
	}
	config := &cluster.Config{
		Version: cluster.FormatVersion, ID: "test", Simulated: true, AdminKey: publicKey, Policy: checker.GetDefaultPolicy().GetDocument(),
		ClientKeys: []cluster.ClientKey{{Name: "client", PublicKey: publicKey}}, Committees: []cluster.Committee{{Replicas: replicas}},
	}
	for index, o := range n.orderers {
		var err error
		n.executors[index], err = openExecutor(replica.Config{Cluster: config, Key: n.Keys[index], Expiry: 20 * time.Second}, memstore.New(), o)
		require.NoError(t, err)
	}
	return n
}

// advanceNodes advances one node in each step, for duration.
func (n *testNodes) advanceNodes(duration time.Duration) {
	for step := range int(duration / stepInterval) {
		time.Sleep(stepInterval)
		self, now := step%replicaCount, time.Since(n.startTime)
		output, err := n.executors[self].Advance(now)
		require.NoError(n.t, err)
		for _, attempt := range output.Attempts {
			n.executors[self].AddVote(&wire.Vote{
				Subject: attempt.Subject[:], Ordinal: attempt.Ordinal, Verdict: uint32(claim.Deny), ReasonCodes: []string{"SUSPECTED_FRAUD"},
			})
		}
		for peer, receiver := range n.executors {
			for _, message := range output.Messages {
				if peer != self && !n.isIsolated[self].Load() && !n.isIsolated[peer].Load() {
					receiver.Receive(now, self, replica.Inbound{Content: message.Content})
				}
			}
		}
	}
}

// submitClaims gives one claim to each of entryNodes in turn. The last ones are undecided when it returns.
func (n *testNodes) submitClaims(entryNodes ...int) {
	for _, index := range entryNodes {
		n.claimCount++
		entry, batch := n.executors[index], &wire.SubmissionBatch{
			ClientKey: signing.GetPublicKey(clientKey), BatchNumber: n.claimCount,
			Submissions: []*wire.Submission{{Claim: simmodel.GenerateClaim(1, n.claimCount, 0).Encode()}},
		}
		batch.Signature = signing.Sign(clientKey, signing.DomainSubmission, entry.ledger.GetMembership().Origin, signing.HashSubmissionBatch(batch))
		require.NoError(n.t, entry.Submit(&wire.Item{Kind: &wire.Item_Submissions{Submissions: batch}}))
		n.advanceNodes(replicaCount * stepInterval)
	}
}

func (n *testNodes) requireCertifiedCommits(expectedViewChangeCount uint64, replicas ...int) {
	n.advanceNodes(5 * time.Second)
	for _, index := range replicas {
		e := n.executors[index]
		require.Equal(n.t, expectedViewChangeCount, e.GetCounters().LeaderTimeouts, "replica %d", index)
		require.Equal(n.t, n.claimCount, e.GetCertified().Size, "replica %d", index)
		require.Equal(n.t, n.executors[replicas[0]].GetCertified().Root, e.GetCertified().Root, "replica %d", index)
		logRange, err := e.ledger.ReadRange(0, n.claimCount, n.claimCount)
		require.NoError(n.t, err)
		require.Len(n.t, logRange.Records, int(n.claimCount))
		for _, encoded := range logRange.Records {
			entry, err := record.Decode(encoded)
			require.NoError(n.t, err)
			require.Equal(n.t, claim.SemanticCommit, entry.Decision.Outcome)
		}
	}
}

func TestClaimsCommitUnderRotatingLeaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := startTestNodes(t, "decisions_per_leader: 3", nil)
		nodes.submitClaims(0, 1, 2, 3, 0, 1, 2, 3)
		nodes.requireCertifiedCommits(0, 0, 1, 2, 3)
	})
}

func TestClaimsInFlightCommitAfterTheLeaderFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := startTestNodes(t, "", nil)
		nodes.submitClaims(1, 2, 3, 1, 2, 3)
		require.Less(t, nodes.executors[1].ledger.GetLogSize(), nodes.claimCount)
		nodes.isIsolated[0].Store(true)
		nodes.submitClaims(1, 2, 3)
		nodes.requireCertifiedCommits(1, 1, 2, 3)
	})
}

func TestClaimsCommitAlthoughTheLeaderOmitsTheirEntryNode(t *testing.T) {
	attack, err := scenario.Parse([]byte(`
models: {families: [{name: a, temperatures: [0]}, {name: b, temperatures: [0]}, {name: c, temperatures: [0]}, {name: d, temperatures: [0]}]}
adversaries: [{replicas: [0], behavior: stall, from: 80ms}]`))
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		nodes := startTestNodes(t, "stall_mode: omit", NewStall(attack, 0, func() time.Duration { return time.Since(startTime) }))
		nodes.submitClaims(0, 1, 2, 3, 0, 1, 2, 3)
		nodes.requireCertifiedCommits(1, 0, 1, 2, 3)
	})
}

func TestClaimsCommitWithTheVotesOfAFollowerThatWasPartitioned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := startTestNodes(t, "", nil)
		nodes.submitClaims(0, 1, 2)
		nodes.isIsolated[3].Store(true)
		nodes.submitClaims(0, 1, 2)
		nodes.advanceNodes(4 * time.Second)
		nodes.isIsolated[3].Store(false)
		nodes.isIsolated[1].Store(true)
		nodes.advanceNodes(time.Second)
		nodes.submitClaims(0, 2, 3)
		nodes.requireCertifiedCommits(0, 0, 2, 3)
	})
}
