package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/bench/history"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/record"
)

const retryPageSize = 100

// isOperatorAction reports whether event is a command, which the run awaits even after the load has drained.
func isOperatorAction(event scenario.Event) bool {
	return event.AddWaiver != nil || event.RemoveWaiver != nil || event.Retry
}

func (r *run) applyOperatorAction(ctx context.Context, event scenario.Event) (description string, err error) {
	action, nodes := record.ActionRemoveWaiver, event.RemoveWaiver
	switch waiver := event.AddWaiver; {
	case event.Retry:
		return "retry", r.retryAborts(ctx)
	case waiver != nil && waiver.Dissent:
		action, nodes = record.ActionAddDissentWaiver, waiver.Replicas
	case waiver != nil:
		action, nodes = record.ActionAddWaiver, waiver.Replicas
	}
	return fmt.Sprint(action, " ", nodes), r.changeWaivers(ctx, action, nodes)
}

func (r *run) changeWaivers(ctx context.Context, action string, nodes []int) error {
	admin, err := deployment.LoadAdmin(deployment.GetAdminDirectory(r.target.workDirectory))
	if err != nil {
		return err
	}
	adminClient, err := client.New(admin.Cluster, admin.Key, client.Options{Logger: r.Logger})
	if err != nil {
		return err
	}
	defer adminClient.Close()
	for _, node := range nodes {
		replica := r.toReplica(node)
		if _, err := adminClient.Administer(ctx, replica.Committee, record.AdminCommand{Action: action, Replica: replica.Index}); err != nil {
			return err
		}
	}
	return nil
}

// retryAborts does what quorate retry does, and returns once the new attempts are decided.
func (r *run) retryAborts(ctx context.Context) error {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	for cursor := ""; ; {
		sentAt := r.getOffset()
		page, err := r.target.client.RetryAborts(ctx, cursor, retryPageSize)
		if errors.Is(err, client.ErrOverloaded) && r.sleepUntil(ctx, r.getOffset()+overloadRetryDelay) {
			continue
		}
		// After any other error, the history checker could not tell which attempts were submitted.
		if err != nil || len(page.Outcomes) == 0 {
			return err
		}
		cursor = page.Cursor
		for _, outcome := range page.Outcomes {
			if r.retryCounts[outcome.Status]++; outcome.Status != client.RetrySubmitted {
				continue
			}
			aborted, isKnown := r.abortedClaims.Load(outcome.ClaimID)
			if !isKnown {
				return fmt.Errorf("%s was retried, but no submission has returned its abort", outcome.ClaimID)
			}
			subject := aborted.(claim.Claim)
			subject.Attempt = outcome.Attempt
			r.recorder.RecordSubmission(&history.Submission{
				Facts: subject.GetFacts(), ScheduledAt: sentAt, SentAt: sentAt, AdmittedAt: r.getOffset(), EndedAt: history.Never,
			})
			// A repeated submission returns the decision of the admitted one.
			attempts.Go(func() { r.submitAttempt(ctx, &subject, sentAt) })
		}
	}
}
