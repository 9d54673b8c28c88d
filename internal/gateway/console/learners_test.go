package console_test

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

func TestLearnerInBrowser(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSessionWithRules(t, 4, 1, rules.LatestVersion)
	s.decideClaim("BEFORE", claim.SemanticCommit)
	adminSession, err := admin.Open(deployment.GetAdminDirectory(s.cluster.Directory), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer adminSession.Close()
	learner := s.cluster.AddLearner(adminSession, "e")
	s.submitForm("#sign-in", s.cluster.Token)
	s.waitForTexts("#learners td:nth-child(-n+3)", "4", "e", "Unreachable")

	s.cluster.StartNode(learner)
	s.waitForTexts("#learners td:nth-child(3)", "Caught up")
	s.decideClaim("TRIAL", claim.SemanticCommit)
	s.waitForTexts("#learners td:nth-child(n+6)", "0% of 1", "a: 0, b: 0, c: 0, d: 0")
	s.waitForTexts("#replicas .replicas strong", "0", "1", "2", "3")
	s.checkBothWidths("learner")

	s.cluster.ChangeMembership(adminSession, cluster.Change{Action: cluster.PromoteLearner, Replica: learner}, cluster.Change{Action: cluster.RemoveReplica, Replica: 0})
	s.waitForTexts("#replicas .replicas strong, #learners", "1", "2", "3", "4")
	s.decideClaim("AFTER", claim.SemanticCommit)
	const selectors = "#rationales .rationale:first-child .selector button"
	s.evaluateScript(`location.hash = "#/claims/BEFORE"`)
	s.waitForTexts(selectors, "0", "1", "2", "3")
	s.evaluateScript(`location.hash = "#/claims/AFTER"`)
	s.waitForTexts(selectors, "1", "2", "3", "4")
}
