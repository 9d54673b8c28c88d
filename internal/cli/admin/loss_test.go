package admin_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/voter"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/internal/transport"
	"github.com/lorvane/quorate/verify"
)

func runInSession(t *testing.T, directory string, run func(context.Context, *admin.Session)) {
	session, err := admin.Open(directory, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer session.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	run(ctx, session)
}

func exchangeHistory(t *testing.T, c *testcluster.Cluster, report *wire.HistoryReport) (*wire.HistoryState, error) {
	membership, err := c.Config.NewMembership(0)
	require.NoError(t, err)
	connection, err := transport.Dial(membership.Replicas[0].Address, c.Gateway.Key, membership.Keys[0], transport.WithGenesis(membership.GenesisDigest))
	require.NoError(t, err)
	defer connection.Close()
	return rpc.NewClientServiceClient(connection).ExchangeHistory(t.Context(), report, grpc.WaitForReady(true))
}

// restartWithEmptyDisks shows the checkpoint of lost to the first node before the others start, so that
// all nodes halt at commit 0.
func restartWithEmptyDisks(t *testing.T, c *testcluster.Cluster, lost *verify.Result) {
	for index := range c.Nodes {
		c.StopNode(index)
		c.WipeNode(index)
	}
	c.StartNode(0)
	report := &wire.HistoryReport{Checkpoints: [][]byte{[]byte(lost.Certificate.Checkpoint)}}
	for _, certificate := range lost.Certificate.Epochs {
		encoded, err := json.Marshal(certificate)
		require.NoError(t, err)
		report.EpochCertificates = append(report.EpochCertificates, encoded)
	}
	require.Eventually(t, func() bool {
		_, err := exchangeHistory(t, c, report)
		return err == nil
	}, testTimeout, testTimeout/1000)
	for index := 1; index < len(c.Nodes); index++ {
		c.StartNode(index)
	}
}

func requireDecisionInGeneration1(ctx context.Context, t *testing.T, trusted *client.Client) {
	require.Eventually(t, func() bool { return trusted.CheckReady() == nil }, testTimeout, testTimeout/1000)
	result, err := trusted.Decide(ctx, testcluster.NewClaim(1))
	require.NoError(t, err)
	require.Zero(t, result.Certificate.Index)
	require.Empty(t, result.Certificate.Epochs)
	require.Contains(t, result.Certificate.Checkpoint, "\ngeneration 1\n")
}

func acceptLoss(t *testing.T, adminDirectory string) (losses []admin.AcceptedLoss) {
	runInSession(t, adminDirectory, func(ctx context.Context, session *admin.Session) {
		accepted, isDelivered, err := session.AcceptLoss(ctx, "")
		require.NoError(t, err)
		require.True(t, isDelivered)
		losses = accepted
	})
	return losses
}

// More than f keys of the restored log no longer exist, so the committee can run only with their replacements.
func TestAcceptedLossKeepsLostReplacements(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	trusted, adminDirectory := c.NewClient(), deployment.GetAdminDirectory(c.Directory)
	for _, index := range []int{2, 3} {
		replacement := admin.Replacement{Replica: index, OutputDirectory: filepath.Join(c.Directory, fmt.Sprint("replacement-", index))}
		runInSession(t, adminDirectory, func(ctx context.Context, session *admin.Session) {
			// The command refuses until the previous replacement counts as responsive.
			require.Eventually(t, func() bool {
				_, err := session.ReplaceReplica(ctx, replacement)
				return err == nil
			}, testTimeout, testTimeout/1000)
		})
		c.StopNode(index)
		config, err := deployment.LoadNode(replacement.OutputDirectory)
		require.NoError(t, err)
		c.Nodes[index] = config
		c.StartNode(index)
		c.WaitUntilNodeReady(index)
	}
	require.NoError(t, trusted.WaitReady(t.Context()))
	lost, err := trusted.Decide(t.Context(), testcluster.NewClaim(0))
	require.NoError(t, err)
	restartWithEmptyDisks(t, c, lost)
	acceptLoss(t, adminDirectory)

	// Every quorum now needs both replacements.
	for index := range c.Nodes {
		c.WaitUntilNodeReady(index)
	}
	newClient := c.NewClient()
	c.StopNode(0)
	require.Eventually(t, func() bool { return trusted.CheckReady() == nil }, testTimeout, testTimeout/1000)
	for _, submitter := range []*client.Client{trusted, newClient} {
		result, err := submitter.Decide(t.Context(), testcluster.NewClaim(1))
		require.NoError(t, err)
		require.EqualValues(t, 2, result.Certificate.Index, "the generation begins with the two epoch records")
		require.Len(t, result.Certificate.Epochs, 2)
		require.Contains(t, result.Certificate.Checkpoint, "\ngeneration 1\n")
	}
}

func TestLostAdditionOfAClientKeyCanBeRepeated(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	for _, rulesVersion := range []uint32{3, 4} {
		t.Run(fmt.Sprint("rules version ", rulesVersion), func(t *testing.T) {
			c := testcluster.Start(t, testcluster.Options{ConfigureCluster: func(config *cluster.Config) { config.RulesVersion = rulesVersion }})
			adminDirectory, outputDirectory := deployment.GetAdminDirectory(c.Directory), filepath.Join(t.TempDir(), "east")
			addKey := func(ctx context.Context, session *admin.Session) {
				_, err := session.AddClientKey(ctx, "east", outputDirectory, nil)
				require.NoError(t, err)
			}
			runInSession(t, adminDirectory, addKey)
			restartCommitteeWithEmptyDisks(c, 0)
			require.Zero(t, acceptLoss(t, adminDirectory)[0].Acceptance.Size)
			runInSession(t, adminDirectory, addKey)
			runInSession(t, adminDirectory, func(ctx context.Context, session *admin.Session) {
				_, err := session.RevokeClientKey(ctx, "east")
				require.NoError(t, err)
				_, err = session.AddClientKey(ctx, "east", outputDirectory, nil)
				require.ErrorContains(t, err, "was revoked")
			})
		})
	}
}

func TestAcceptedLossKeepsALostRevocation(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	adminDirectory := deployment.GetAdminDirectory(c.Directory)
	runInSession(t, adminDirectory, func(ctx context.Context, session *admin.Session) {
		_, err := session.RevokeClientKey(ctx, "gateway")
		require.NoError(t, err)
	})
	restartCommitteeWithEmptyDisks(c, 0)
	acceptLoss(t, adminDirectory)
	c.WaitUntilNodeReady(0)
	revoked, err := client.New(c.Config, c.Gateway.Key, client.Options{})
	require.NoError(t, err)
	defer revoked.Close()
	require.Eventually(t, func() bool { return errors.Is(revoked.CheckReady(), client.ErrKeyRevoked) }, testTimeout, testTimeout/1000)
}

func restartCommitteeWithEmptyDisks(c *testcluster.Cluster, committee int) {
	for _, step := range []func(int){c.StopNode, c.WipeNode, c.StartNode} {
		for index, config := range c.Nodes {
			if config.Committee == committee {
				step(index)
			}
		}
	}
}

func TestProposalOfAnEarlierLossIsRefused(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ConfigureScenario: func(s *scenario.Scenario) { s.Committees = 2 }})
	adminDirectory, proposalPath := deployment.GetAdminDirectory(c.Directory), filepath.Join(t.TempDir(), "proposal.json")
	c.StopGateway()
	for _, haltedCommittee := range []int{0, 1} {
		restartCommitteeWithEmptyDisks(c, 0)
		proposal, err := json.Marshal(acceptLoss(t, adminDirectory))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(proposalPath, proposal, 0o600))
		restartCommitteeWithEmptyDisks(c, haltedCommittee)
		runInSession(t, adminDirectory, func(ctx context.Context, session *admin.Session) {
			_, _, err := session.AcceptLoss(ctx, proposalPath)
			require.ErrorContains(t, err, "delete the proposal")
		})
	}
}

func TestEndorsementOutlastsARestoreAndIsSuperseded(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.StopGateway()
	restartCommitteeWithEmptyDisks(c, 0)
	c.StopNode(3)
	withheld := draftSignedAcceptance(t, c, func(a *checkpoint.LossAcceptance) { a.RevokedClientKeys = [][]byte{{1}} })
	state, err := exchangeHistory(t, c, &wire.HistoryReport{ProposedLossAcceptance: withheld.Encode()})
	require.NoError(t, err)
	require.NotNil(t, state.Endorsement)

	c.StopNode(0)
	c.WipeNode(0)
	c.StartNode(0)
	state, err = exchangeHistory(t, c, &wire.HistoryReport{})
	require.NoError(t, err)
	require.Contains(t, state.Problem, "has endorsed a loss acceptance")
	require.EqualValues(t, 2, acceptLoss(t, deployment.GetAdminDirectory(c.Directory))[0].Acceptance.Generation)
}

// draftSignedAcceptance waits until the first node has halted, and signs the acceptance of its log after edit.
func draftSignedAcceptance(t *testing.T, c *testcluster.Cluster, edit func(*checkpoint.LossAcceptance)) (acceptance *checkpoint.LossAcceptance) {
	config, err := deployment.LoadAdmin(deployment.GetAdminDirectory(c.Directory))
	require.NoError(t, err)
	chain, err := epochchain.New(c.Config, 0)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		state, _ := exchangeHistory(t, c, &wire.HistoryReport{IsDrafting: true})
		acceptance = chain.DraftAcceptance(state)
		return acceptance != nil
	}, testTimeout, testTimeout/1000)
	acceptance.Generation, acceptance.Expiry = 1, time.Now().Add(time.Hour)
	edit(acceptance)
	acceptance.AddSignature(config.Key)
	return acceptance
}

// Rules version 2 takes two votes of one incarnation on one subject for evidence, even across an accepted loss.
func TestNodeThatHasVotedStartsAnotherIncarnationInTheNextGeneration(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	var incarnationCount atomic.Int32
	c := testcluster.Start(t, testcluster.Options{ConfigureNode: func(index int, options *node.Options) {
		options.OpenReplica = func(config replica.Config, store kv.LoggedStore) (node.Replica, error) {
			if index == 0 {
				incarnationCount.Add(1)
			}
			return replica.Open(config, store, 0)
		}
	}})
	c.StopNode(3)
	_, err := c.NewClient().Decide(t.Context(), testcluster.NewClaim(0))
	require.NoError(t, err)
	config, err := deployment.LoadAdmin(deployment.GetAdminDirectory(c.Directory))
	require.NoError(t, err)
	acceptance := checkpoint.LossAcceptance{Origin: c.Config.GetOrigin(0), Generation: 1, CommitIndex: 1_000_000, StateDigest: make([]byte, 32)}
	acceptance.AddSignature(config.Key)
	for _, endorser := range c.Nodes {
		acceptance.Endorsements = append(acceptance.Endorsements, acceptance.SignEndorsement(endorser.Key))
	}
	_, _ = exchangeHistory(t, c, &wire.HistoryReport{LossAcceptance: acceptance.Encode()}) // The restart may end the call.
	require.Eventually(t, func() bool { return incarnationCount.Load() == 2 }, testTimeout, testTimeout/1000)
}

func TestAcceptedLossNeedsTheAdminThreshold(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	t.Parallel()
	secondDirectory, proposalPath := filepath.Join(t.TempDir(), "admin"), filepath.Join(t.TempDir(), "proposal.json")
	require.NoError(t, deployment.GenerateRoleKey(secondDirectory, "admin"))
	secondKey, err := deployment.ReadPublicKey(filepath.Join(secondDirectory, deployment.PublicKeyFileName))
	require.NoError(t, err)
	c := testcluster.Start(t, testcluster.Options{ConfigureCluster: func(config *cluster.Config) {
		config.AdditionalAdminKeys, config.AdminThreshold = append(config.AdditionalAdminKeys, secondKey), 2
	}})
	require.NoError(t, os.Symlink(c.ClusterPath, deployment.GetClusterPath(secondDirectory)))
	trusted := c.NewClient()
	lost, err := trusted.Decide(t.Context(), testcluster.NewClaim(0))
	require.NoError(t, err)

	forged := checkpoint.LossAcceptance{Origin: c.Config.GetOrigin(0), Generation: 1}
	require.NoError(t, os.WriteFile(proposalPath, fmt.Appendf(nil, `[{"committee":0,"acceptance":%s}]`, forged.Encode()), 0o600))
	runInSession(t, secondDirectory, func(ctx context.Context, session *admin.Session) {
		_, _, err := session.AcceptLoss(ctx, proposalPath)
		require.ErrorContains(t, err, "it was not signed")
	})
	_, err = admin.ApproveProposal(secondDirectory, proposalPath)
	require.ErrorContains(t, err, "quorate admin accept-loss")
	require.NoError(t, os.Remove(proposalPath))

	restartWithEmptyDisks(t, c, lost)
	require.Eventually(t, func() bool { return errors.Is(trusted.CheckReady(), client.ErrLogConflict) }, testTimeout, testTimeout/1000)
	runInSession(t, deployment.GetAdminDirectory(c.Directory), func(ctx context.Context, session *admin.Session) {
		_, _, err := session.AcceptLoss(ctx, "")
		require.ErrorContains(t, err, "--proposal is required")
		for range 2 {
			losses, isDelivered, err := session.AcceptLoss(ctx, proposalPath)
			require.NoError(t, err)
			require.False(t, isDelivered)
			require.Len(t, losses[0].Acceptance.Signatures, 1)
		}
	})
	runInSession(t, secondDirectory, func(ctx context.Context, session *admin.Session) {
		_, isDelivered, err := session.AcceptLoss(ctx, proposalPath)
		require.NoError(t, err)
		require.True(t, isDelivered)
		requireDecisionInGeneration1(ctx, t, trusted)
	})
}

func TestNodesEndorseOnlyACurrentLossAcceptance(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	trusted := c.NewClient()
	lost, err := trusted.Decide(t.Context(), testcluster.NewClaim(0))
	require.NoError(t, err)

	restartWithEmptyDisks(t, c, lost)
	isEndorsed := func(edit func(*checkpoint.LossAcceptance)) bool {
		acceptance := draftSignedAcceptance(t, c, edit)
		state, err := exchangeHistory(t, c, &wire.HistoryReport{ProposedLossAcceptance: acceptance.Encode()})
		require.NoError(t, err)
		_, err = exchangeHistory(t, c, &wire.HistoryReport{LossAcceptance: acceptance.Encode()})
		require.Error(t, err, "admin signatures alone start no generation")
		return state.Endorsement != nil
	}
	for name, edit := range map[string]func(*checkpoint.LossAcceptance){
		"no state":     func(a *checkpoint.LossAcceptance) { a.StateDigest = nil },
		"other epochs": func(a *checkpoint.LossAcceptance) { a.EpochDigests = [][]byte{{1}} },
		"expired":      func(a *checkpoint.LossAcceptance) { a.Expiry = time.Now().Add(-time.Minute) },
		"other commit": func(a *checkpoint.LossAcceptance) { a.CommitIndex++ },
		"other log":    func(a *checkpoint.LossAcceptance) { a.Root[0]++ },
		"other signer": func(a *checkpoint.LossAcceptance) { a.AddSignature(simkeys.DeriveKey("other")) },
	} {
		require.False(t, isEndorsed(edit), name)
	}
	require.True(t, isEndorsed(func(*checkpoint.LossAcceptance) {}))
}

func TestAcceptedLossEndsEveryWaitWithoutAVoidCertificate(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ConfigureNode: func(_ int, options *node.Options) {
		options.Config.Expiry = time.Hour
		options.Hooks.WrapEvaluator = func(inner voter.Evaluator) voter.Evaluator { return blockingEvaluator{inner} }
	}})
	trusted := c.NewClient()
	lost, err := trusted.Decide(t.Context(), testcluster.NewClaim(0))
	require.NoError(t, err)
	decided, err := trusted.Submit(t.Context(), testcluster.NewClaim(0))
	require.NoError(t, err)
	subject := testcluster.NewClaim(2)
	subject.ID = blockedClaimID
	pending, err := trusted.Submit(t.Context(), subject)
	require.NoError(t, err)
	restartWithEmptyDisks(t, c, lost)
	runInSession(t, deployment.GetAdminDirectory(c.Directory), func(ctx context.Context, session *admin.Session) {
		require.Eventually(t, func() bool { return errors.Is(trusted.CheckReady(), client.ErrLogConflict) }, testTimeout, testTimeout/1000)
		_, _, err := session.AcceptLoss(ctx, "")
		require.NoError(t, err)
		for _, submitted := range []*client.Pending{pending, decided} {
			_, err = submitted.Wait(ctx)
			require.ErrorIs(t, err, client.ErrLossAccepted)
		}
		_, err = c.NewClient().Decide(ctx, testcluster.NewClaim(0))
		require.NoError(t, err, "a client that starts in the new generation has lost nothing")
	})
}

const blockedClaimID = "BLOCKED"

// blockingEvaluator never answers the claim blockedClaimID.
type blockingEvaluator struct{ voter.Evaluator }

func (e blockingEvaluator) EvaluateAttempt(ctx context.Context, attempt *voter.Attempt) voter.Evaluation {
	if attempt.Claim.ID == blockedClaimID {
		<-ctx.Done()
	}
	return e.Evaluator.EvaluateAttempt(ctx, attempt)
}
