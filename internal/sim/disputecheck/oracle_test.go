package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

func TestOracleAllowsOnlyTrueOutcomes(t *testing.T) {
	buildPayment := func(waivers ...claim.Waiver) []client.Payment {
		return []client.Payment{{OwedCents: payoutCents, Event: verify.Event{Record: record.Entry{Decision: &claim.Decision{Waived: waivers}}}}}
	}
	buildItem := func(cause string, abstainers ...int) *client.QueueItem {
		return &client.QueueItem{Cause: cause, Event: verify.Event{Record: record.Entry{Finalization: &record.Finalization{Abstainers: abstainers}}}}
	}
	disputed, faulted := &claimScript{dissents: map[int]dissent{0: {}, 4: {}}}, &claimScript{faultedModels: map[int]bool{0: true, 4: true}}
	for name, test := range map[string]struct {
		script      *claimScript
		payments    []client.Payment
		item        *client.QueueItem
		isViolation bool
	}{
		"paid":                  {faulted, buildPayment(), nil, false},
		"paid twice":            {faulted, append(buildPayment(), buildPayment()...), nil, true},
		"disputed and paid":     {disputed, buildPayment(), nil, true},
		"removed dissenter":     {disputed, buildPayment(claim.Waiver{Replica: 4, Cause: claim.WaivedByRemoval}), nil, false},
		"false removal":         {disputed, buildPayment(claim.Waiver{Replica: 0, Cause: claim.WaivedByRemoval}), nil, true},
		"disputed and queued":   {disputed, nil, buildItem("contested"), false},
		"true abstentions":      {faulted, nil, buildItem("abstentions", 0, 4), false},
		"false abstainer":       {faulted, nil, buildItem("abstentions", 0, 1), true},
		"false contest":         {faulted, nil, buildItem("contested"), true},
		"abort without a fault": {&claimScript{}, nil, buildItem("expired"), true},
		"unsettled":             {faulted, nil, nil, true},
	} {
		observed := &observation{payments: map[string][]client.Payment{"A": test.payments}, queued: map[string]client.QueueItem{}}
		if test.item != nil {
			observed.queued["A"] = *test.item
		}
		violation := oracle{observed, []int{0, 1, 2, 3, 4}, []int{4}}.findViolation("A", test.script)
		require.Equal(t, test.isViolation, violation != "", "%s: %s", name, violation)
	}
}
