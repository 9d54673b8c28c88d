package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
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
		f.setScript(0, replicaCount, interceptMethod("GetCompactAudits", func(scriptedCall) (any, error) { return staleReply, nil }))
		mustGet(f.newClient(adminKey, Options{}).Administer(f.ctx, 0, record.AdminCommand{Action: record.ActionEraseHistory, ClaimID: "A"}))
		lines := mustGet(c.ReadExport(f.ctx, ExportRequest{Claims: true}, "")).Lines
		require.NotEmpty(t, lines)
		knownissue.ExpectFailure(t, "texts-survive-an-erasure.md", func(t testing.TB) {
			for _, line := range lines {
				require.Nil(t, line.Audit)
			}
		})
	})
}
