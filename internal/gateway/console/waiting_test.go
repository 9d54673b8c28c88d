package console_test

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/record"
)

func (s *session) checkBothWidths(name string) {
	s.t.Helper()
	s.runActions(chromedp.EmulateViewport(phoneWidth, 800))
	s.checkPage(name + "-phone")
	s.runActions(chromedp.EmulateViewport(viewportWidth, 800))
	s.checkPage(name)
}

func TestWaitingClaimsInBrowser(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSessionWithRules(t, 13, 1, rules.LatestVersion)
	s.decideClaim("DISPUTED", claim.Abort)
	var submissions errgroup.Group
	for _, claimID := range []string{"PAID-LATE", "CANCELED-LATE", "CONTESTED-LATE", "WAIVED-CONTESTED-LATE", "DISPUTED~LATE"} {
		submissions.Go(func() error {
			_, err := s.submitClaim(claimID, 1)
			return err
		})
	}
	require.NoError(t, submissions.Wait())
	s.decideClaim("PAID-LATE~BULK", claim.Abort)
	s.decideClaim("CANCELED-LATE~BULK", claim.Abort)
	s.submitForm("#sign-in", s.cluster.Token)
	s.waitForTexts("#waiting-total, #outcomes strong", "Not owed until missing ballots arrive: 5 claims for $20,000.00. Open the list", "0%")
	s.checkBothWidths("waiting-overview")
	// A list has full pages after many epochs only if its request omits them.
	s.evaluateScript(`window.pathsWithoutEpochs = new Set(), window.fetch = (send => (url, options) => {
		if (new Headers(options?.headers).get("Prefer") === "omit-epochs") pathsWithoutEpochs.add(new URL(url, location.href).pathname);
		return send(url, options);
	})(window.fetch), true`)
	s.clickElement("#waiting-total a")
	s.waitForTexts("#waiting .panel-heading .muted, #waiting [data-key=PAID-LATE] td:nth-child(n+3)",
		"5 claims for $20,000.00, oldest first", "Approve $4,000.00", "Awaits replicas 4, 7")
	s.checkBothWidths("waiting-list")
	s.clickElement("#waiting [data-key=PAID-LATE] a")
	s.waitForTexts("#decision, #finalization strong, #actions", "Awaiting ballots: Approve $4,000.00", "Replicas 4, 7.")
	s.checkBothWidths("waiting-claim")

	const choices = ".choices .choice"
	heldChoices := []string{"Accept the held decision: Approve $4,000.00", "Keep the total of $0.00", "Approve another total", "Deny the whole claim"}
	s.evaluateScript(`location.hash = "#/queue"`)
	s.waitForTexts("#queue [data-key^=DISPUTED] td:last-child",
		"Awaiting ballots: Approve $4,000.00. An earlier record of this history needed a person, and nobody has resolved it.")
	s.waitForScript(`pathsWithoutEpochs.has("/v1/waiting") && pathsWithoutEpochs.has("/v1/queue")`)
	s.clickElement("#queue [data-key^=DISPUTED] a")
	s.waitForTexts(choices, heldChoices...)
	s.waitForScript(`document.querySelector("input[name=cancellation]") !== null`)
	s.evaluateScript(`location.hash = "#/claims/PAID-LATE~BULK"`)
	s.waitForTexts("#earlier-wait a", "PAID-LATE")
	s.evaluateScript(`location.hash = "#/claims/CANCELED-LATE~BULK"`)
	s.waitForTexts("#earlier-wait a", "CANCELED-LATE")
	s.clickElement("input[value=deny]")
	s.clickElement("input[value=SUSPECTED_FRAUD]")
	s.clickElement("#resolve")
	s.waitForScript(`document.querySelector("#action-error").textContent.includes("awaits ballots")`)
	s.clickElement("input[name=cancellation]")
	s.clickElement("#resolve")
	s.waitForTexts("#confirmation", "CANCELED-LATE~BULK is resolved: Deny.")

	close(s.retryReleased)
	s.evaluateScript(`location.hash = "#/queue"`)
	s.waitForTexts("#queue [data-key^=PAID] td:nth-child(n+2)", "PAID-LATE~BULK", "", "Insufficient votes", "PAID-LATE was finalized: Approve $4,000.00. ")
	s.waitForTexts("#queue [data-key^=CONTESTED] .badge", "Late dissent")
	s.checkBothWidths("finalized-queue")
	s.clickElement("#queue [data-key^=PAID] a")
	s.clickElement("input[value=keep]")
	s.clickElement("#resolve")
	s.waitForTexts("#confirmation", "PAID-LATE~BULK is resolved: Keep $4,000.00.")
	s.evaluateScript(`location.hash = "#/claims/CONTESTED-LATE"`)
	s.waitForTexts(choices, heldChoices...)
	require.Contains(t, s.readTexts("#finalization dd"), "Replicas 4, 7: Deny.")
	s.checkBothWidths("finalized-claim")
	s.clickElement("input[value=accept]")
	s.clickElement("#resolve")
	s.waitForTexts("#confirmation", "CONTESTED-LATE is resolved: Approve $4,000.00.")

	admin, err := deployment.LoadAdmin(deployment.GetAdminDirectory(s.cluster.Directory))
	require.NoError(t, err)
	adminClient, err := client.New(admin.Cluster, admin.Key, client.Options{})
	require.NoError(t, err)
	defer adminClient.Close()
	_, err = adminClient.Administer(t.Context(), 0, record.AdminCommand{Action: record.ActionAddDissentWaiver, Replica: 4})
	require.NoError(t, err)
	s.evaluateScript(`location.hash = "#/queue?cause=late_dissent"`)
	s.waitForTexts("#queue .empty", "No claim is waiting for a person.")
	s.evaluateScript(`location.hash = "#/claims/WAIVED-CONTESTED-LATE"`)
	s.waitForTexts("#decision, #actions, #history .panel-heading .muted", "Approve $4,000.00", "$4,000.00 is owed in all")
	require.Contains(t, s.readTexts("#finalization dd"), "Replica 4: ballot and dissent waived by the admin.")

	// Calibration marks a replica only after about 100 claims.
	status, err := adminClient.GetAdminStatus(t.Context(), 0)
	require.NoError(t, err)
	marked := &status.Replicas[7]
	marked.CorrelatedWith, marked.FrequentBlocker, marked.Held = []int{4}, true, record.CommitTotal{Count: 2, Cents: 150}
	s.replacedBodies.Store("/v1/status", status)
	s.evaluateScript(`location.hash = "#/waiting"`)
	s.waitForTexts("#waivers-0 dd", "0 of 1 resolved contests", "quorate admin remove-waiver DIR/admin --replica 4",
		"2 claims for $1.50", "0 of 1 resolved contests", "quorate admin add-waiver DIR/admin --replica 7 --dissent")
	s.checkBothWidths("waivers")
	require.Empty(t, s.listErrors())
}
