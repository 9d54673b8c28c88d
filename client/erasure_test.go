package client

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

func TestErasureTakesEffectWhateverSingleNodesSupply(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.decideClaim(c, newClaim("A"))
		decisionIndex := mustGet(c.Get(f.ctx, "A")).Certificate.Index
		staleReply := mustGet(f.nodes[0].GetAudit(f.ctx, &wire.AuditRequest{RecordIndex: decisionIndex}))
		// No node ever reports the erasure. The fake nodes keep no notes.
		f.setScript(0, replicaCount, interceptMethod("GetAudit", func(call scriptedCall) (any, error) {
			if call.request.(*wire.AuditRequest).RecordIndex != decisionIndex {
				return call.stallCall()
			}
			return staleReply, nil
		}))
		ctx, cancel := context.WithTimeout(f.ctx, time.Second)
		defer cancel()
		_, err := c.Resolve(ctx, record.ResolutionRequest{
			ClaimID: "A~1", ExpectedSequence: 1, Verdict: claim.Deny, ReasonCodes: []string{"EXCLUDED_PERIL"}, AllowDecrease: true, Note: "text",
		}, newClaim("A~1"))
		require.ErrorIs(t, err, ErrUnavailable, "the resolution is recorded, but its note cannot be confirmed")
		_, err = f.newClient(adminKey, Options{}).Administer(f.ctx, 0, record.AdminCommand{Action: record.ActionEraseHistory, ClaimID: "A"})
		require.NoError(t, err)

		_, err = c.GetAudit(f.ctx, "A")
		require.ErrorIs(t, err, ErrErased)
		resolution := mustGet(c.GetFullHistory(f.ctx, "A")).Resolutions[0]
		require.Equal(t, verify.NoteErased, resolution.NoteAbsence)
		_, err = c.GetNote(f.ctx, &resolution)
		require.ErrorIs(t, err, ErrErased)
	})
}

func TestExportOmitsAnErasedClaimThatANodeStillSupplies(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.decideClaim(c, newClaim("A"))
		decisionIndex := mustGet(c.Get(f.ctx, "A")).Certificate.Index
		staleReply := mustGet(f.nodes[0].GetCompactAudits(f.ctx, &wire.CompactAuditsRequest{RecordIndexes: []uint64{decisionIndex}}))
		mustGet(f.newClient(adminKey, Options{}).Administer(f.ctx, 0, record.AdminCommand{Action: record.ActionEraseHistory, ClaimID: "A"}))
		// The faulty nodes deny the erasure of A, and report one of B.
		f.decideClaim(c, newClaim("B"))
		for replica := range replicaCount {
			f.setScript(replica, replica+1, script{intercept: func(call scriptedCall) (any, error) {
				if request, isBatch := call.request.(*wire.CompactAuditsRequest); isBatch && request.RecordIndexes[0] == decisionIndex {
					return staleReply, nil
				} else if request, isLookup := call.request.(*wire.LookupRequest); isLookup && request.SelectsErasures && replica < faultLimit {
					return &wire.LookupResponse{States: []*wire.ClaimState{{}, {ErasureRecordIndex: new(uint64(1))}}[:len(request.ClaimIds)]}, nil
				}
				return call.serve()
			}})
		}
		hasAudit := map[bool]bool{}
		for _, line := range mustGet(c.ReadExport(f.ctx, ExportRequest{Claims: true}, "")).Lines {
			if line.Audit != nil || line.Dropped {
				hasAudit[*line.Index == decisionIndex] = line.Audit != nil
			}
		}
		require.Equal(t, map[bool]bool{true: false, false: true}, hasAudit, "the key is true for the erased claim")
	})
}

func TestSubmissionsToAnErasedHistoryEnterNoBlock(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.decideClaim(c, newClaim("A"))
		decision := mustGet(c.Get(f.ctx, "A"))
		overturn := record.ResolutionRequest{ClaimID: "A~1", ExpectedSequence: 1, Verdict: claim.Deny, ReasonCodes: []string{"EXCLUDED_PERIL"}, AllowDecrease: true}
		resolution := mustGet(c.Resolve(f.ctx, overturn, newClaim("A~1")))
		mustGet(f.newClient(adminKey, Options{}).Administer(f.ctx, 0, record.AdminCommand{Action: record.ActionEraseHistory, ClaimID: "A"}))
		f.mutex.Lock()
		clear(f.statusCounts)
		f.mutex.Unlock()

		// All share a batch.
		changed := newClaim("A")
		changed.Narrative = "Another narrative."
		var pending []*Pending
		for _, subject := range []*claim.Claim{newClaim("B"), newClaim("C"), newClaim("A"), changed, newClaim("A~2"), newClaim("D")} {
			pending = append(pending, mustGet(c.Enqueue(f.ctx, subject)))
		}
		require.Equal(t, decision.Certificate.Record, mustGet(pending[2].Wait(f.ctx)).Certificate.Record)
		for _, refused := range pending[3:5] {
			require.ErrorContains(t, refused.WaitAdmitted(), "erased history")
		}
		for _, other := range []*Pending{pending[0], pending[1], pending[5]} {
			require.True(t, mustGet(other.Wait(f.ctx)).Decision.IsCommit())
		}
		require.Equal(t, resolution.Certificate.Record, mustGet(c.Resolve(f.ctx, overturn, newClaim("A~1"))).Certificate.Record)
		changed.ID = "A~1"
		_, err := c.Resolve(f.ctx, overturn, changed)
		require.ErrorContains(t, err, "erased history")
		overturn.ClaimID, overturn.ExpectedSequence = "A~2", 2
		_, err = c.Resolve(f.ctx, overturn, newClaim("A~2"))
		require.ErrorContains(t, err, "erased history")

		f.mutex.Lock()
		defer f.mutex.Unlock()
		require.Equal(t, map[wire.AdmissionStatus]int{wire.AdmissionStatus_ADMISSION_STATUS_ADMITTED: 3}, f.statusCounts)
	})
}

func TestRepeatsOfAnErasedClaimWithdrawAnotherClaimOnlyOnce(t *testing.T) {
	t.Parallel()
	for _, options := range []SubmitOptions{{}, {IsBulk: true}} {
		synctest.Test(t, func(t *testing.T) {
			const maxRepeatCount = 20
			f := newFixture(t)
			c := f.newClient(clientKey, Options{})
			f.decideClaim(c, newClaim("A"))
			mustGet(f.newClient(adminKey, Options{}).Administer(f.ctx, 0, record.AdminCommand{Action: record.ActionEraseHistory, ClaimID: "A"}))
			ctx, live := WithSubmitOptions(f.ctx, options), newClaim("B")
			var sendCount atomic.Int32
			// A further repeat arrives during each send of the live claim.
			f.setScript(0, replicaCount, interceptMethod("Submit", func(call scriptedCall) (any, error) {
				for _, submission := range call.request.(*wire.Item).GetSubmissions().GetSubmissions() {
					if mustGet(claim.Parse(submission.Claim)).ID == live.ID && sendCount.Add(1) < maxRepeatCount {
						mustGet(c.Enqueue(ctx, newClaim("A")))
					}
				}
				return call.serve()
			}))
			mustGet(c.Enqueue(ctx, newClaim("A")))
			require.True(t, mustGet(c.Decide(ctx, live)).Decision.IsCommit())
			require.LessOrEqual(t, sendCount.Load(), int32(2))
		})
	}
}

func TestEntryNodesCannotRefuseAClaimAsErased(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.decideClaim(c, newClaim("A"))
		var callCount atomic.Int32
		f.setScript(0, replicaCount, interceptMethod("Submit", func(call scriptedCall) (any, error) {
			if callCount.Add(1) > faultLimit {
				return call.serve()
			}
			return &wire.SubmitResponse{ErasedIndexes: []uint32{0, 0, 99}}, nil
		}))
		require.True(t, mustGet(c.Decide(f.ctx, newClaim("A~1"))).Decision.IsCommit())
		require.EqualValues(t, faultLimit+1, callCount.Load())
	})
}
