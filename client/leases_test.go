package client

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// reportOtherHolder answers that another holder has every queried item. It also repeats each of leasedIndexes.
func reportOtherHolder(leasedIndexes ...uint64) script {
	return interceptMethod("UpdateLeases", func(call scriptedCall) (any, error) {
		queriedCount := len(call.request.(*wire.LeaseRequest).QueriedIndexes)
		return &wire.LeaseResponse{Holders: slices.Repeat([]string{"bob"}, queriedCount), LeasedIndexes: slices.Repeat(leasedIndexes, replicaCount)}, nil
	})
}

// listAsLeased reports that the first item is leased, but grants it to the caller.
var listAsLeased = interceptMethod("UpdateLeases", func(call scriptedCall) (any, error) {
	request := call.request.(*wire.LeaseRequest)
	return &wire.LeaseResponse{Holders: slices.Repeat([]string{"ada"}, len(request.QueriedIndexes)), LeasedIndexes: make([]uint64, replicaCount)}, nil
})

// answerOnlyLeasesSlowly lets a node complete the majority of a lease, and join no other quorum.
func answerOnlyLeasesSlowly(call scriptedCall) (any, error) {
	if call.method != "UpdateLeases" {
		return call.stallCall()
	}
	select {
	case <-time.After(time.Second):
	case <-call.ctx.Done():
	}
	return call.serve()
}

// The other nodes of the fixture lack UpdateLeases, like those of an earlier release, and so grant every lease.
func TestOnlyAnHonestNodeCanWithholdAnItem(t *testing.T) {
	for name, test := range map[string]struct {
		withholding script
		// Every quorum has all the faulty nodes. If those refuse the lease, its majority needs two of the slowest nodes.
		interceptSlowest func(scriptedCall) (any, error)
	}{
		"listed":             {listAsLeased, scriptedCall.stallCall},
		"pending":            {editReplies(func(reply *wire.LookupResponse) { reply.States[0].AdmittedCount++ }), scriptedCall.stallCall},
		"refused":            {reportOtherHolder(), answerOnlyLeasesSlowly},
		"listed and refused": {reportOtherHolder(0), answerOnlyLeasesSlowly},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t)
				c := f.newClient(clientKey, Options{})
				f.decideClaim(c, newAbortingClaim("a", 1))
				f.setScript(quorum, replicaCount, script{intercept: test.interceptSlowest})
				f.setScript(0, faultLimit, test.withholding)
				require.Equal(t, "a", mustGet(c.LeaseNext(f.ctx, "ada", "")).ClaimID)

				f.setScript(0, faultLimit+1, test.withholding)
				_, err := c.LeaseNext(f.ctx, "ada", "")
				require.ErrorIs(t, err, ErrQueueEmpty)
			})
		})
	}
}

// The silent nodes and those that refuse may have granted the item to a caller that does not hear from the rest.
func TestALeaseNeedsAMajority(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.decideClaim(c, newAbortingClaim("a", 1))
		f.setScript(quorum, replicaCount, script{intercept: scriptedCall.stallCall})
		f.setScript(0, quorum-replicaCount/2-1, reportOtherHolder())
		require.Equal(t, "a", mustGet(c.LeaseNext(f.ctx, "ada", "")).ClaimID)

		f.setScript(0, quorum-replicaCount/2, reportOtherHolder())
		_, err := c.LeaseNext(f.ctx, "ada", "")
		require.ErrorIs(t, err, ErrUnavailable)
	})
}

// While the slowest honest nodes are silent, the faulty ones can prevent a majority, but cannot make the review queue look empty.
func TestFaultyNodesCannotReportAnEmptyQueue(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.decideClaim(c, newAbortingClaim("a", 1))
		f.setScript(quorum, replicaCount, script{intercept: scriptedCall.stallCall})
		f.setScript(0, faultLimit, reportOtherHolder(0))
		_, err := c.LeaseNext(f.ctx, "ada", "")
		require.ErrorIs(t, err, ErrUnavailable)

		f.setScript(quorum, replicaCount, script{})
		require.Equal(t, "a", mustGet(c.LeaseNext(f.ctx, "ada", "")).ClaimID)
	})
}
