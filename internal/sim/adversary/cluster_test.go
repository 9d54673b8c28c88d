package adversary_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

const adversaryIndex = 3

// Three honest replicas of four are a quorum and reach the support threshold, so every claim must
// commit, whatever the fourth does.
func TestClaimsCommitBesideAdversary(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	t.Parallel()
	for behavior, expectedExclusions := range map[string][]int{
		"equivocate": {adversaryIndex}, "invalid": {adversaryIndex}, "stall": nil, "withhold": nil, "forge": nil, "rush": nil, "disrupt": nil,
		"exhaust": nil,
	} {
		t.Run(behavior, func(t *testing.T) {
			t.Parallel()
			caller := testcluster.Start(t, testcluster.Options{ConfigureScenario: func(s *scenario.Scenario) {
				s.Adversaries = []scenario.Adversary{{Replicas: []int{adversaryIndex}, Behavior: behavior}}
			}}).NewClient()
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			var exclusions []int
			for index := 0; index < 5 || len(exclusions) < len(expectedExclusions); index++ {
				requireCommit(ctx, t, caller, testcluster.NewClaim(index))
				evidence, err := caller.ListEvidence(ctx)
				require.NoError(t, err)
				exclusions = nil
				for _, event := range evidence {
					exclusions = append(exclusions, event.Record.Exclusion.Replica)
				}
			}
			require.Equal(t, expectedExclusions, exclusions)

			bundle, err := caller.GetAudit(ctx, testcluster.NewClaim(0).ID)
			require.NoError(t, err)
			for _, vote := range bundle.Votes {
				// A rusher that abstains has not waited for a reply.
				isWithheld := vote.Replica == adversaryIndex && (behavior == "withhold" || behavior == "rush" && vote.Answer.RationaleDigest == "")
				require.Equal(t, isWithheld, vote.Rationale == nil, "rationale of replica %d", vote.Replica)
			}
		})
	}
}

func requireCommit(ctx context.Context, t *testing.T, caller *client.Client, subject *claim.Claim) {
	decided, err := caller.Decide(ctx, subject)
	require.NoError(t, err)
	require.Equal(t, claim.SemanticCommit, decided.Decision.Outcome)
	read, err := caller.Get(ctx, subject.ID)
	require.NoError(t, err)
	require.Equal(t, decided.Decision, read.Decision)
}
