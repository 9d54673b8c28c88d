package main

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/record"
)

const outcomePaid, outcomeUnsettled = "paid", "neither paid nor queued"

// observation is what a payer and an adjuster see. Both maps are indexed by claim ID.
type observation struct {
	payments map[string][]client.Payment
	queued   map[string]client.QueueItem
}

func observeCluster(ctx context.Context, gateway *api.Client) (*observation, error) {
	const pageLimit = 500
	observed := &observation{payments: map[string][]client.Payment{}, queued: map[string]client.QueueItem{}}
	for page := (client.PaymentPage{}); !page.Complete; {
		var err error
		if page, err = gateway.ReadPayments(ctx, page.Cursor, pageLimit, 0); err != nil {
			return nil, err
		}
		for _, payment := range page.Payments {
			observed.payments[payment.ClaimID] = append(observed.payments[payment.ClaimID], payment)
		}
	}
	for cursor := ""; ; {
		page, err := gateway.ReadQueue(ctx, cursor, pageLimit)
		if err != nil || len(page.Items) == 0 {
			return observed, err
		}
		for _, item := range page.Items {
			observed.queued[item.ClaimID] = item
		}
		cursor = page.Cursor
	}
}

func (o *observation) describeOutcome(claimID string) string {
	if len(o.payments[claimID]) > 0 {
		return outcomePaid
	} else if item, isQueued := o.queued[claimID]; isQueued {
		return "queued as " + item.Cause
	}
	return outcomeUnsettled
}

func (o *observation) listOutcomes(scripts map[string]*claimScript) (outcomes []string) {
	for index := range len(scripts) {
		outcomes = append(outcomes, o.describeOutcome(formatClaimID(index)))
	}
	return outcomes
}

// oracle takes from a record only the waivers and the abstainers that it names, and tests both against what has happened.
type oracle struct {
	*observation
	// replicaModels is indexed by replica, and removed lists replicas.
	replicaModels, removed []int
}

// findViolation returns "" if the outcome of a claim is allowed.
func (o oracle) findViolation(claimID string, script *claimScript) string {
	payments, item := o.payments[claimID], o.queued[claimID]
	switch {
	case o.describeOutcome(claimID) == outcomeUnsettled:
		return outcomeUnsettled
	case len(payments) > 1 || len(payments) == 1 && payments[0].OwedCents != payoutCents:
		return "paid twice or with a wrong amount"
	case len(payments) == 1:
		return o.checkPayment(script, payments[0].Record)
	case len(script.dissents) > 0:
		return ""
	case !slices.Contains([]string{string(claim.Abstentions), string(claim.InsufficientVotes), string(claim.Expired)}, item.Cause):
		return "undisputed, and queued as " + item.Cause
	case !spansFamilies(slices.Collect(maps.Keys(script.faultedModels))):
		return "undisputed, and queued without faults in two families"
	}
	abstainers, _ := readNamedReplicas(item.Record)
	if slices.ContainsFunc(abstainers, func(replica int) bool { return !script.faultedModels[o.replicaModels[replica]] }) {
		return "queued with an abstainer whose endpoint had no fault"
	}
	return ""
}

func (o oracle) checkPayment(script *claimScript, paying record.Entry) string {
	dissents := maps.Clone(script.dissents)
	_, waivers := readNamedReplicas(paying)
	for _, waiver := range waivers {
		// The run adds no waiver, and ends long before the release timeout.
		if waiver.Cause != claim.WaivedByRemoval || !slices.Contains(o.removed, waiver.Replica) {
			return "paid under a waiver that is not in force"
		}
		delete(dissents, o.replicaModels[waiver.Replica])
	}
	if spansFamilies(slices.Collect(maps.Keys(dissents))) {
		return "disputed and paid"
	}
	return ""
}

func readNamedReplicas(entry record.Entry) (abstainers []int, waivers []claim.Waiver) {
	switch {
	case entry.Finalization != nil:
		return entry.Finalization.Abstainers, entry.Finalization.Waived
	case entry.Decision == nil:
		return nil, nil
	case entry.Decision.Ballots != nil:
		abstainers = entry.Decision.Ballots.Abstainers
	}
	return abstainers, entry.Decision.Waived
}

// reportResults prints the counts and some examples of each violation, and fails if there is one.
func reportResults(models *mockModels, observed *observation, removed []int) error {
	const exampleCount = 20
	models.mutex.Lock()
	defer models.mutex.Unlock()
	judge, counts, violationCount := oracle{observation: observed, removed: removed}, maps.Clone(models.counts), 0
	for _, replica := range models.replicas {
		judge.replicaModels = append(judge.replicaModels, replica.model)
	}
	for index := range len(models.scripts) {
		claimID, kind := formatClaimID(index), "undisputed"
		script := models.scripts[claimID]
		if len(script.dissents) > 0 {
			kind = "disputed"
		}
		counts[fmt.Sprintf("%s claims: %s", kind, observed.describeOutcome(claimID))]++
		if violation := judge.findViolation(claimID, script); violation != "" {
			violationCount++
			if counts["violation: "+violation]++; counts["violation: "+violation] <= exampleCount {
				fmt.Printf("%s is %s; dissents by model: %v; faulted models: %v; replaced denials by replica: %v\n",
					claimID, violation, script.dissents, slices.Sorted(maps.Keys(script.faultedModels)), script.replacements)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Printf("%7d %s\n", counts[name], name)
	}
	fmt.Printf("%.2f model calls a claim\n", float64(counts[claimCallsName]+counts[fixedCallsName])/float64(len(models.scripts)))
	if violationCount > 0 {
		return fmt.Errorf("%d claims have a wrong outcome", violationCount)
	}
	return nil
}
