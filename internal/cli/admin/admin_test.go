package admin_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/localcluster/portlease"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/voter"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/internal/transport"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const (
	submitterCount = 4
	testTimeout    = 90 * time.Second
)

// fixture is a cluster that receives claims and amendments over HTTP for the whole test.
type fixture struct {
	*testcluster.Cluster
	t       *testing.T
	ctx     context.Context
	session *admin.Session
	api     *api.Client

	mutex     sync.Mutex
	results   []verify.Result
	isStopped bool
	load      errgroup.Group
}

func newFixture(t *testing.T, options testcluster.Options) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	f := &fixture{Cluster: testcluster.Start(t, options), t: t, ctx: ctx}
	f.openSession()
	t.Cleanup(func() { require.NoError(t, f.session.Close()) })
	f.api = api.NewClient(f.GatewayURL, f.Token)
	t.Cleanup(func() { require.NoError(t, f.api.Close()) })
	for submitter := range submitterCount {
		f.load.Go(func() error { return f.submitClaims(submitter) })
	}
	f.waitForResult(func(claim.Decision) bool { return true })
	return f
}

func (f *fixture) openSession() {
	var err error
	f.session, err = admin.Open(deployment.GetAdminDirectory(f.Directory), slog.New(slog.DiscardHandler))
	require.NoError(f.t, err)
}

func (f *fixture) submitClaims(submitter int) error {
	for index := 0; ; index++ {
		subject := testcluster.NewClaim(index/2*submitterCount + submitter)
		if index%2 == 1 {
			subject.ID += "~1"
		}
		result, err := f.api.Decide(f.ctx, subject)
		if err != nil {
			return fmt.Errorf("claim %s: %w", subject.ID, err)
		}
		f.mutex.Lock()
		f.results = append(f.results, *result)
		isStopped := f.isStopped
		f.mutex.Unlock()
		if isStopped {
			return nil
		}
	}
}

// waitForResult returns the first result from now on whose decision matches.
func (f *fixture) waitForResult(matches func(claim.Decision) bool) (found verify.Result) {
	f.t.Helper()
	f.mutex.Lock()
	next := len(f.results)
	f.mutex.Unlock()
	require.Eventually(f.t, func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		for ; next < len(f.results); next++ {
			if found = f.results[next]; matches(found.Decision) {
				return true
			}
		}
		return false
	}, testTimeout, 10*time.Millisecond)
	return found
}

func (f *fixture) waitForSupport(replica int) {
	f.t.Helper()
	f.waitForResult(func(decision claim.Decision) bool { return slices.Contains(decision.Supporters, replica) })
}

func (f *fixture) getStatus() record.Status {
	status, err := f.api.GetCommitteeStatus(f.ctx, 0)
	require.NoError(f.t, err)
	return status.Status
}

// finishLoad checks that no submission failed, that every certificate verifies from the first
// cluster.json, and that a restarted gateway's feed holds exactly the decisions that were returned.
func (f *fixture) finishLoad() {
	f.mutex.Lock()
	f.isStopped = true
	f.mutex.Unlock()
	require.NoError(f.t, f.load.Wait())
	f.StopGateway()
	f.StartGateway()
	verifier, err := verify.New(f.Config)
	require.NoError(f.t, err)
	listDecisions := func(results []verify.Result) map[claim.Digest]claim.Decision {
		decisions := map[claim.Digest]claim.Decision{}
		for _, result := range results {
			require.NoError(f.t, verifier.VerifyResult(&result))
			decisions[result.Decision.ClaimDigest] = result.Decision
		}
		require.Len(f.t, decisions, len(results))
		return decisions
	}
	var logged []verify.Result
	for query := (api.FeedQuery{Wait: testTimeout}); len(logged) < len(f.results); {
		page, err := f.api.QueryFeed(f.ctx, query)
		require.NoError(f.t, err)
		logged, query.Cursor = append(logged, page.Results...), page.Cursor
	}
	require.Equal(f.t, listDecisions(f.results), listDecisions(logged))
	bundle, err := f.api.GetAudit(f.ctx, f.results[0].Decision.ClaimID)
	require.NoError(f.t, err)
	require.NoError(f.t, verifier.VerifyAudit(bundle))
	require.Empty(f.t, bundle.ListMissingRationales())
}

// requireChanged reports whether the committees had to change, after checking that none failed.
func (f *fixture) requireChanged(outcomes []admin.Outcome, err error) bool {
	f.t.Helper()
	require.NoError(f.t, err)
	require.Len(f.t, outcomes, len(f.Config.Committees))
	return !slices.ContainsFunc(outcomes, func(outcome admin.Outcome) bool { return outcome.Event == nil })
}

func (f *fixture) startReplacement(replacement admin.Replacement) {
	var err error
	f.Nodes[replacement.Replica], err = deployment.LoadNode(replacement.OutputDirectory)
	require.NoError(f.t, err)
	f.StartNode(replacement.Replica)
	f.waitForSupport(replacement.Replica)
}

func TestReplaceReplicasUnderLoad(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	f := newFixture(t, testcluster.Options{})
	newReplacement := func(replica int) admin.Replacement {
		return admin.Replacement{Replica: replica, OutputDirectory: filepath.Join(t.TempDir(), "node")}
	}
	_, err := f.session.ReplaceReplica(f.ctx, newReplacement(4))
	require.ErrorContains(t, err, "replica 4 does not exist")
	_, err = f.session.ReplaceReplica(f.ctx, admin.Replacement{Replica: 3, OutputDirectory: f.Nodes[3].Directory})
	require.ErrorContains(t, err, "name a new directory")

	f.StopNode(3)
	// Each admin command has its own session. An older one may not have noticed the stop yet.
	require.NoError(t, f.session.Close())
	f.openSession()
	_, err = f.session.ReplaceReplica(f.ctx, newReplacement(0))
	require.ErrorContains(t, err, "the quorum is 3")
	dead := newReplacement(3)
	require.True(t, f.requireChanged(f.session.ReplaceReplica(f.ctx, dead)))
	require.False(t, f.requireChanged(f.session.ReplaceReplica(f.ctx, dead)))
	f.startReplacement(dead)

	// The second replacement moves a running replica, and must find the first one.
	lease, err := portlease.Acquire(1)
	require.NoError(t, err)
	t.Cleanup(lease.Release)
	moved := newReplacement(0)
	moved.Address = lease.GetAddress(0)
	require.True(t, f.requireChanged(f.session.ReplaceReplica(f.ctx, moved)))
	f.StopNode(0)
	f.startReplacement(moved)

	f.StopNode(1)
	result := f.waitForResult(func(decision claim.Decision) bool { return slices.Equal(decision.Supporters, []int{0, 2, 3}) })
	require.Len(t, result.Certificate.Epochs, 2)
	f.StartNode(1)
	f.WaitUntilNodeReady(1)
	f.finishLoad()
}

func TestReinstateReplicaUnderLoad(t *testing.T) {
	isRepaired := false
	f := newFixture(t, testcluster.Options{
		ConfigureScenario: func(s *scenario.Scenario) {
			s.Adversaries = []scenario.Adversary{{Replicas: []int{2}, Behavior: "invalid"}}
		},
		ConfigureNode: func(_ int, options *node.Options) {
			if isRepaired {
				options.Hooks = node.Hooks{}
			}
		},
	})
	for f.getStatus().Replicas[2].Standing != record.Excluded {
		f.waitForResult(func(claim.Decision) bool { return true })
	}
	f.StopNode(2)
	isRepaired = true
	f.StartNode(2)
	f.WaitUntilNodeReady(2)
	require.False(t, f.requireChanged(f.session.ReinstateReplica(f.ctx, 0, 1)))
	require.True(t, f.requireChanged(f.session.ReinstateReplica(f.ctx, 0, 2)))
	f.waitForSupport(2)
	f.finishLoad()
	require.Equal(t, record.Active, f.getStatus().Replicas[2].Standing)
}

func TestChangePolicyAndClientKeysUnderLoad(t *testing.T) {
	f := newFixture(t, testcluster.Options{ConfigureScenario: func(s *scenario.Scenario) { s.Committees = 2 }})
	_, err := f.session.SetPolicy(f.ctx, []byte(`{"version":1}`))
	require.Error(t, err)
	// Most votes that passed the old policy fail the new one.
	document := bytes.Replace(checker.GetDefaultPolicy().GetDocument(), []byte("payout_cents > 0"), []byte("payout_cents == 1"), 1)
	policy, err := checker.ParsePolicy(document)
	require.NoError(t, err)
	require.NotEqual(t, checker.GetDefaultPolicy().GetDigest(), policy.GetDigest())
	require.True(t, f.requireChanged(f.session.SetPolicy(f.ctx, document)))
	f.waitForResult(func(decision claim.Decision) bool { return decision.PolicyDigest == policy.GetDigest() })

	directory := filepath.Join(t.TempDir(), "gateway")
	_, err = f.session.AddClientKey(f.ctx, f.Config.ClientKeys[0].Name, directory, nil)
	require.ErrorContains(t, err, "already named")
	require.True(t, f.requireChanged(f.session.AddClientKey(f.ctx, "branch", directory, nil)))
	branchClient, err := client.Open(directory, client.Options{})
	require.NoError(t, err)
	defer branchClient.Close()
	claimID := f.waitForResult(func(claim.Decision) bool { return true }).Decision.ClaimID
	require.NoError(t, branchClient.WaitReady(f.ctx))
	_, err = branchClient.Get(f.ctx, claimID)
	require.NoError(t, err)

	_, err = f.session.RevokeClientKey(f.ctx, "brunch")
	require.ErrorContains(t, err, `no client key is named "brunch"`)
	require.True(t, f.requireChanged(f.session.RevokeClientKey(f.ctx, "branch")))
	ctx, cancel := context.WithTimeout(f.ctx, time.Second)
	defer cancel()
	// finishLoad fails if this claim enters the log.
	_, err = branchClient.Submit(ctx, testcluster.NewClaim(1<<30))
	// A client that has signed before it learns of the revocation cannot know the outcome.
	require.ErrorContains(t, err, client.ErrKeyRevoked.Error())
	require.Eventually(t, func() bool { return errors.Is(branchClient.CheckReadable(), client.ErrKeyRevoked) }, 30*time.Second, 10*time.Millisecond)
	_, err = branchClient.Submit(f.ctx, testcluster.NewClaim(1<<30))
	require.ErrorIs(t, err, client.ErrKeyRevoked)
	require.False(t, branchClient.IsReady())

	f.finishLoad()
	evidence, err := f.api.ListEvidence(f.ctx)
	require.NoError(t, err)
	require.Empty(t, evidence)
}

func TestNodeThatIsNotReadyDoesNotReportAKeyAsRevoked(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	membership, err := c.Config.NewMembership(0)
	require.NoError(t, err)
	isRefusedWithAlert := func() bool {
		connection, err := transport.Dial(membership.Replicas[0].Address, simkeys.DeriveKey("unknown"), membership.Keys[0])
		require.NoError(t, err)
		defer connection.Close()
		_, err = rpc.NewClientServiceClient(connection).ExchangeHistory(t.Context(), &wire.HistoryReport{})
		require.Error(t, err)
		return strings.Contains(err.Error(), "tls: bad certificate")
	}
	require.Eventually(t, isRefusedWithAlert, testTimeout, time.Millisecond)
	for index := range c.Nodes {
		c.StopNode(index)
	}
	c.StartNode(0)
	for range 50 {
		require.False(t, isRefusedWithAlert())
		time.Sleep(20 * time.Millisecond)
	}
}

type abstainingEvaluator struct{}

func (abstainingEvaluator) EvaluateAttempt(context.Context, *voter.Attempt) voter.Evaluation {
	return voter.Evaluation{AbstentionReason: "invalid_json"}
}

func TestRetentionKeepsTheClaimsThatNeedAPerson(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ConfigureNode: func(_ int, options *node.Options) {
		options.Hooks.WrapEvaluator = func(voter.Evaluator) voter.Evaluator { return abstainingEvaluator{} }
	}})
	result, err := c.NewClient().Decide(t.Context(), testcluster.NewClaim(0))
	require.NoError(t, err)
	runInSession(t, deployment.GetAdminDirectory(c.Directory), func(ctx context.Context, session *admin.Session) {
		session.StartProposal()
		horizon := result.Decision.Time.Add(time.Millisecond)
		require.Eventually(t, func() bool {
			_, err := session.SetRetention(ctx, horizon, false)
			return err != nil && strings.Contains(err.Error(), result.Decision.ClaimID)
		}, testTimeout, testTimeout/1000)
		_, err := session.SetRetention(ctx, horizon, true)
		require.NoError(t, err)
	})
}
