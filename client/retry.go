package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/client/internal/submission"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/record"
)

const (
	// MaxRetryCount limits the aborts of one RetryAborts call, whose claims are all in memory.
	MaxRetryCount = 500
	// A retry cursor is a queue cursor, this separator, and the feed cursor of the end of the log at the first page.
	retryCursorSeparator = "~"
)

// RetryStatus is what RetryAborts has done with an abort.
type RetryStatus string

// Every status but RetrySubmitted means that the abort was skipped.
const (
	// RetrySubmitted means that the next attempt is admitted.
	RetrySubmitted RetryStatus = "submitted"
	// RetryPending means that the history already has an undecided submission.
	RetryPending RetryStatus = "pending"
	// RetryLeased means that an adjuster works on the history.
	RetryLeased RetryStatus = "leased"
	// RetrySuperseded means that a commit, a resolution or another submission follows the abort.
	RetrySuperseded RetryStatus = "superseded"
	// RetryDisputed means that the abort has dissent that is not waived, and that would hold any commit.
	RetryDisputed RetryStatus = "disputed"
	// RetryAbstained means that abstentions, and not missing ballots, have caused the abort or would hold its retry.
	RetryAbstained RetryStatus = "abstained"
	// RetryPolicyChanged means that the current policy refuses the claim, or that its commit could not close the abort's dissent.
	RetryPolicyChanged RetryStatus = "policy_changed"
	// RetryAttemptLimit means that the claim ID takes no further attempt.
	RetryAttemptLimit RetryStatus = "attempt_limit"
	// RetryDropped means that the claim is older than the retention horizon.
	RetryDropped RetryStatus = "dropped"
	// RetryLost means that the claim was lost before it was archived.
	RetryLost RetryStatus = "lost"
	// RetryPredatesMigration means that a person may have settled the claim outside the log.
	RetryPredatesMigration RetryStatus = "predates_migration"
)

// RetryOutcome describes one queued abort.
type RetryOutcome struct {
	ClaimID string      `json:"claim_id"`
	Status  RetryStatus `json:"status"`
	// Attempt is the submitted attempt, or 0.
	Attempt int `json:"attempt,omitzero"`
}

// RetryPage is one step through the queued aborts. It has no outcomes after the last of them.
type RetryPage struct {
	Outcomes []RetryOutcome `json:"outcomes"`
	Cursor   string         `json:"cursor"`
}

var abortCauses = []string{string(claim.SplitVerdict), string(claim.Contested), string(claim.InsufficientVotes), string(claim.Expired)}

// RetryAborts examines at most limit of the queued aborts after cursor. It submits the next attempt of each that lacked
// ballots or whose dissent is waived, and returns when those are admitted. The nodes supply the claims. Each attempt is a
// bulk claim, and has the lower of the payout limits of the abort and of WithAuthority.
//
// The pages that start with an empty cursor cover the aborts of that moment, so none retries a retry. Any page can be
// repeated. If only some of its aborts fail, it has no error, and its cursor precedes the first of them.
func (c *Client) RetryAborts(ctx context.Context, cursor string, limit int) (_ RetryPage, err error) {
	defer c.guardGeneration()(&err)
	queueCursor, endCursor, _ := strings.Cut(cursor, retryCursorSeparator)
	if cursor == "" {
		if endCursor, err = c.GetTailCursor(ctx, 0); err != nil {
			return RetryPage{}, err
		}
	}
	items, err := c.readQueuedAborts(ctx, queueCursor, endCursor, min(limit, MaxRetryCount))
	if err != nil {
		return RetryPage{}, err
	}
	filters, err := mapCommittees(c, func(owner *quorumclient.Committee) (*retryFilter, error) { return c.readRetryFilter(ctx, owner) })
	if err != nil {
		return RetryPage{}, err
	}
	var page RetryPage
	positions, _ := c.parseCursor(queueCursorFormat, queueCursor) // readQueuedAborts has verified it.
	for index, task := range c.retryItems(ctx, items, filters) {
		switch {
		// Only ErrUnavailable tells the caller that the call may have taken effect.
		case task.err != nil && (err == nil || errors.Is(task.err, ErrUnavailable)):
			err = task.err
		case err == nil:
			positions[c.config.FindCommittee(task.ClaimID)] = getPositionAfter(&quorumclient.ProvenRecord{Certificate: items[index].Certificate})
			fallthrough
		case task.Status == RetrySubmitted:
			page.Outcomes = append(page.Outcomes, task.RetryOutcome)
		}
	}
	if err != nil && len(page.Outcomes) == 0 {
		return RetryPage{}, err
	}
	page.Cursor = c.formatCursor(queueCursorFormat, positions) + retryCursorSeparator + endCursor
	return page, nil
}

// retryTask has either a Status or an error once it is finished.
type retryTask struct {
	RetryOutcome
	err error
}

// retryItems returns one finished task for each of items.
func (c *Client) retryItems(ctx context.Context, items []QueueItem, filters []*retryFilter) []retryTask {
	var (
		tasks       = make([]retryTask, len(items))
		reads       errgroup.Group
		submissions sync.WaitGroup
	)
	reads.SetLimit(maxConcurrentClaimReads)
	for index := range items {
		task, owner := &tasks[index], c.findCommittee(items[index].ClaimID)
		task.ClaimID = items[index].ClaimID
		reads.Go(func() error {
			var next *nextAttempt
			if next, task.Status, task.err = prepareRetry(ctx, owner, &items[index], filters[owner.Index]); next != nil {
				submissions.Go(func() {
					if task.Status, task.err = c.submitRetry(ctx, next); task.Status == RetrySubmitted {
						task.Attempt = next.subject.Attempt
					}
				})
			}
			return nil
		})
	}
	_ = reads.Wait() // Each task holds its error.
	submissions.Wait()
	return tasks
}

type nextAttempt struct {
	subject *claim.Claim
	// maxPayoutCents is the limit of the aborted attempt, or nil.
	maxPayoutCents *int64
}

// prepareRetry returns one of the next attempt of item, the status with which it is skipped, and an error.
func prepareRetry(ctx context.Context, c *quorumclient.Committee, item *QueueItem, filter *retryFilter) (*nextAttempt, RetryStatus, error) {
	switch {
	case item.Pending:
		return nil, RetryPending, nil
	case item.LeasedBy != "":
		return nil, RetryLeased, nil
	}
	ctx, cancel := c.Runtime.LimitRead(ctx)
	defer cancel()
	aborted, recordIndex := item.Record.Decision, item.Certificate.Index
	// The finalization of an earlier claim ID can follow the abort.
	if aborted == nil {
		newest, err := c.ReadNewest(ctx, item.ClaimID, quorumclient.SelectClaim(item.ClaimID))
		if err != nil {
			return nil, "", err
		}
		aborted, recordIndex = newest[0].Entry.Decision, newest[0].Certificate.Index
	}
	if status := filter.findObstacle(aborted); status != "" {
		return nil, status, nil
	}
	subject, err := fetchClaim(ctx, c, recordIndex)
	switch {
	case errors.Is(err, ErrLost):
		return nil, RetryLost, nil
	case errors.Is(err, ErrDropped):
		return nil, RetryDropped, nil
	case err != nil:
		return nil, "", err
	}
	subject.Attempt = aborted.Attempt + 1
	return &nextAttempt{subject, aborted.Submitter.MaxPayoutCents}, "", nil
}

func (c *Client) submitRetry(ctx context.Context, next *nextAttempt) (RetryStatus, error) {
	if authority := submission.GetAuthority(ctx); next.maxPayoutCents != nil && authority.AllowsTotal(*next.maxPayoutCents) {
		authority.MaxPayoutCents = next.maxPayoutCents
		ctx = WithAuthority(ctx, authority)
	}
	_, err := c.Submit(WithSubmitOptions(ctx, SubmitOptions{IsBulk: true}), next.subject)
	conflict, isConflict := errors.AsType[*ConflictError](err)
	switch _, isInvalid := errors.AsType[*claim.FieldError](err); {
	case err == nil:
		return RetrySubmitted, nil
	case isInvalid:
		return RetryPolicyChanged, nil
	case isConflict && conflict.Code == CodeAttemptLimit:
		return RetryAttemptLimit, nil
	case isConflict && slices.Contains([]string{CodeSuperseded, CodeResolved, CodeAlreadyCommitted, CodeContentConflict}, conflict.Code):
		return RetrySuperseded, nil
	}
	return "", err
}

// retryFilter selects the aborts of one committee whose next attempt can take effect without a person.
type retryFilter struct {
	// rulesByEpoch holds the rule of each epoch, by which the aborts of that epoch are judged.
	rulesByEpoch []*decision.Rule
	policyDigest claim.Digest
	waivers      decision.Waivers
	// keepsAllBallots is true if the next attempt would pin rules version 6 or later.
	keepsAllBallots bool
}

// readRetryFilter reflects every waiver that was certified before the call.
func (c *Client) readRetryFilter(ctx context.Context, committee *quorumclient.Committee) (*retryFilter, error) {
	ctx, cancel := c.runtime.LimitRead(ctx)
	defer cancel()
	status, err := c.GetAdminStatus(ctx, committee.Index)
	if err != nil {
		return nil, err
	}
	filter := &retryFilter{policyDigest: status.PolicyDigest, keepsAllBallots: status.RulesVersion >= claim.AllBallotsRulesVersion}
	for _, replica := range status.Replicas {
		filter.waivers.WithDissent.SetMember(replica.Index, replica.Waiver == claim.WaivedWithDissent || replica.Standing == record.Excluded)
		filter.waivers.ByAdmin.SetMember(replica.Index, replica.Waiver != "")
		filter.waivers.ByRemoval.SetMember(replica.Index, !replica.IsVoter())
	}
	memberships, err := c.ListMemberships(ctx, committee.Index, status.Epoch)
	if err != nil {
		return nil, err
	}
	for _, membership := range memberships {
		rule, err := decision.NewRule(membership.GetFamilyIndexes())
		if err != nil {
			return nil, err
		}
		filter.rulesByEpoch = append(filter.rulesByEpoch, rule)
	}
	return filter, nil
}

// findObstacle returns the empty string if decided, the newest decision of its history, should be retried.
func (f *retryFilter) findObstacle(decided *claim.Decision) RetryStatus {
	switch {
	case decided.IsCommit():
		return RetrySuperseded
	case decided.Explanation == nil:
		return RetryPredatesMigration
	case decided.Attempt == claim.MaxAttempt:
		return RetryAttemptLimit
	case int(decided.MembershipEpoch) >= len(f.rulesByEpoch):
		// The abort is newer than the filter, and so than the scan of the review queue.
		return RetrySuperseded
	}
	rule, entry := f.rulesByEpoch[decided.MembershipEpoch], record.Entry{Decision: decided}
	hold, isRepeated := rule.ForecastRetry(decided, f.waivers), decided.PolicyDigest == f.policyDigest
	switch {
	case entry.HasUnrecordedDissent(), decided.Ballots == nil && decided.IsDisagreement(), decided.OpensDissent() && hold == claim.EarlierDissent,
		f.keepsAllBallots && isRepeated && entry.HasAnonymousAnswer():
		return RetryDisputed
	case decided.OpensDissent() && !isRepeated:
		return RetryPolicyChanged
	case f.keepsAllBallots && isRepeated && hold == claim.Abstentions:
		return RetryAbstained
	case lacksBallots(decided), decided.OpensDissent() && rule.ForecastRetry(decided, decision.Waivers{}) == claim.EarlierDissent:
		return ""
	}
	return RetryAbstained
}

// lacksBallots reports whether the missing ballots of aborted could have raised its answer count to the threshold.
func lacksBallots(aborted *claim.Decision) bool {
	tally := aborted.Explanation
	missingCount := tally.Missing
	if !aborted.SupportsFinalization() {
		// Before rules version 5, a replica abstained when its endpoint failed.
		missingCount += tally.Abstentions
	}
	return missingCount > 0 && tally.Approvals+tally.Denials+missingCount >= tally.Threshold
}
