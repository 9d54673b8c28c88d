package client

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestWithheldRationaleIsRequestedOnceFromEachNodeInTwoRoundTrips(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.decideClaim(c, newClaim("A"))
		var callCount atomic.Int32
		f.setScript(0, replicaCount, interceptMethod("GetRationale", func(scriptedCall) (any, error) {
			callCount.Add(1)
			time.Sleep(roundTrip)
			return nil, status.Error(codes.NotFound, "no shards")
		}))
		start := time.Now()
		bundle, err := c.GetAudit(f.ctx, "A")
		require.NoError(t, err)
		require.Less(t, time.Since(start), 3*roundTrip)
		time.Sleep(roundTrip)
		require.Len(t, bundle.ListMissingRationales(), len(bundle.Votes))
		require.LessOrEqual(t, int(callCount.Load()), len(bundle.Votes)*replicaCount)
	})
}

func TestAuditFetchesOnlyTheRationalesThatItsBundleLacks(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.decideClaim(c, newClaim("A"))
		expected := mustGet(c.GetAudit(f.ctx, "A"))
		forgedAuthor := expected.Votes[0].Replica
		var requestedAuthors replicaset.Set
		f.setScript(0, replicaCount, script{intercept: func(call scriptedCall) (any, error) {
			reply, err := call.serve()
			switch request := call.request.(type) {
			case *wire.AuditRequest:
				response := reply.(*wire.AuditResponse)
				assert.True(t, request.AcceptsRationales)
				for author := range replicaCount {
					response.Rationales = append(response.Rationales, getRationale(author))
				}
				response.Rationales[forgedAuthor] = []byte("forged")
			case *wire.RationaleRequest:
				requestedAuthors.Add(int(request.Author))
			}
			return reply, err
		}})
		require.Equal(t, expected.Votes, mustGet(c.GetAudit(f.ctx, "A")).Votes)
		require.Equal(t, []int{forgedAuthor}, requestedAuthors.ListReplicas())
	})
}

func TestAbsenceOfARationaleNeedsAnHonestProof(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.decideClaim(c, newClaim("A"))
		failWith := func(code codes.Code) script {
			return interceptMethod("GetRationale", func(scriptedCall) (any, error) { return nil, status.Error(code, "too few shards") })
		}
		for proofCount, isUnreachable := range map[int]bool{faultLimit: true, replicaCount - faultLimit: false} {
			f.setScript(0, proofCount, failWith(codes.NotFound))
			f.setScript(proofCount, replicaCount, failWith(codes.Aborted))
			bundle, err := c.GetAudit(f.ctx, "A")
			require.NoError(t, err)
			require.Equal(t, isUnreachable, bundle.Votes[0].RationaleUnreachable, "%d proofs", proofCount)
		}
	})
}

func TestAuditIsRefusedWhenRationalesAreUnreachable(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.decideClaim(f.newClient(clientKey, Options{}), newClaim("A"))
		f.setScript(0, replicaCount, interceptMethod("GetRationale", scriptedCall.stallCall))
		_, err := f.newClient(clientKey, Options{ReadTimeout: 2 * time.Second}).GetAudit(f.ctx, "A")
		require.ErrorIs(t, err, ErrUnavailable)
		require.NoError(t, f.ctx.Err(), "ReadTimeout must end the call before the caller's context does")
	})
}

func TestAuditOfAnUnknownAttemptNamesIt(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.decideClaim(c, newClaim("A"))
		_, err := c.GetAttemptAudit(f.ctx, "A", 2)
		require.ErrorIs(t, err, ErrNotFound)
		require.ErrorContains(t, err, "no attempt 2")
	})
}

func TestDroppedAuditNeedsAnHonestReport(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.decideClaim(f.newClient(clientKey, Options{}), newClaim("A"))
		// A verified bundle is a valid answer whenever it arrives first, so the later cases have none.
		for _, test := range []struct {
			nodeCount        int
			areOthersFailing bool
			expectedErr      error
		}{{faultLimit, false, nil}, {faultLimit, true, ErrUnavailable}, {faultLimit + 1, true, ErrDropped}} {
			if test.areOthersFailing {
				f.setScript(test.nodeCount, replicaCount, interceptMethod("GetAudit", func(scriptedCall) (any, error) {
					return nil, status.Error(codes.Unavailable, "unavailable")
				}))
			}
			f.setScript(0, test.nodeCount, interceptMethod("GetAudit", func(scriptedCall) (any, error) {
				return nil, status.Error(codes.OutOfRange, "dropped")
			}))
			_, err := f.newClient(clientKey, Options{}).GetAudit(f.ctx, "A")
			require.ErrorIs(t, err, test.expectedErr)
		}
	})
}

// The faulty nodes answer neither the client nor their peers, so each honest node needs its whole retrieval timeout.
func TestSilentNodesAndAPartlyDispersedRationaleCannotTimeOutAnAudit(t *testing.T) {
	const retrievalTimeout = 3 * time.Second
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{ReadTimeout: DefaultReadTimeout})
		f.decideClaim(c, newClaim("A"))
		f.setScript(0, faultLimit, interceptMethod("GetRationale", scriptedCall.stallCall))
		f.setScript(faultLimit, replicaCount, interceptMethod("GetRationale", func(scriptedCall) (any, error) {
			time.Sleep(retrievalTimeout)
			return nil, status.Error(codes.Aborted, "too few shards")
		}))
		defer time.Sleep(retrievalTimeout)
		for range 3 {
			start := time.Now()
			_, err := c.GetAudit(f.ctx, "A")
			require.NoError(t, err)
			require.Less(t, time.Since(start), 2*retrievalTimeout+quorumclient.CongestedHedgeDelay)
		}
	})
}

func TestSlowRationalesAreNotRequestedFromAllNodes(t *testing.T) {
	const transferTime = 5 * time.Second
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{ReadTimeout: DefaultReadTimeout})
		f.decideClaim(c, newClaim("A"))
		var callCount atomic.Int32
		f.setScript(0, replicaCount, interceptMethod("GetRationale", func(call scriptedCall) (any, error) {
			callCount.Add(1)
			time.Sleep(transferTime)
			return call.serve()
		}))
		defer time.Sleep(transferTime)
		const auditCount = 8
		for range 2 {
			callCount.Store(0)
			var audits errgroup.Group
			for range auditCount {
				audits.Go(func() error {
					_, err := c.GetAudit(f.ctx, "A")
					return err
				})
			}
			require.NoError(t, audits.Wait())
		}
		require.Less(t, int(callCount.Load()), auditCount*replicaCount*(replicaCount-faultLimit))
	})
}

// The budget for the replies of one node would limit the rate of audits.
func TestAuditsReadTheirBundlesFromSeveralNodes(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.decideClaim(c, newClaim("A"))
		var askedNodes sync.Map
		var askedCount atomic.Int32
		f.setScript(0, replicaCount, interceptMethod("GetAudit", func(call scriptedCall) (any, error) {
			if _, wasAsked := askedNodes.LoadOrStore(call.node, true); !wasAsked {
				askedCount.Add(1)
			}
			return call.serve()
		}))
		for range 40 {
			_, err := c.GetAudit(f.ctx, "A")
			require.NoError(t, err)
		}
		require.Greater(t, int(askedCount.Load()), 2)
	})
}
