package client

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/protocol/auditbatch"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestExportHasTheSameClaimsWhateverNodesDoToTheirBatches(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const claimCount = 40
		f := newFixture(t)
		writer := f.newClient(clientKey, Options{})
		for _, pending := range append(f.enqueueBurst(writer, "A", claimCount-8, 10), f.enqueueBurst(writer, "B", 8, 60_000)...) {
			mustGet(pending.Wait(f.ctx))
		}
		readExport := func() []byte {
			page := mustGet(f.newClient(clientKey, Options{}).ReadExport(f.ctx, ExportRequest{Claims: true, Limit: MaxExportLimit}, ""))
			require.Empty(t, page.Cursor)
			estimatedBytes, encoded := 0, mustGet(json.Marshal(page))
			for index := range page.Lines {
				estimatedBytes += estimateLineBytes(&page.Lines[index])
			}
			require.InEpsilon(t, len(encoded), estimatedBytes, 0.1)
			return encoded
		}
		f.setScript(0, replicaCount, interceptMethod("GetCompactAudits", func(scriptedCall) (any, error) {
			return nil, status.Error(codes.Unimplemented, "the node is of an earlier release")
		}))
		expected := string(readExport())

		var singleReadCount atomic.Int32
		f.setScript(0, replicaCount, interceptMethod("GetAudit", func(call scriptedCall) (any, error) {
			singleReadCount.Add(1)
			return call.serve()
		}))
		require.Equal(t, expected, string(readExport()))
		require.Zero(t, singleReadCount.Load())

		for name, editBatch := range map[string]func(*wire.CompactAudits){
			"no audit":      func(batch *wire.CompactAudits) { batch.Audits = nil },
			"one audit":     func(batch *wire.CompactAudits) { batch.Audits = batch.Audits[:1] },
			"surplus audit": func(batch *wire.CompactAudits) { batch.Audits = append(batch.Audits[:1:1], batch.Audits...) },
			"omitted audit": func(batch *wire.CompactAudits) { batch.Audits[0] = &wire.CompactAudit{} },
			"omitted vote":  func(batch *wire.CompactAudits) { batch.Audits[0].Votes = batch.Audits[0].Votes[1:] },
			"no header":     func(batch *wire.CompactAudits) { batch.Audits[0].Votes[0].Header = nil },
			"no policy":     func(batch *wire.CompactAudits) { batch.Audits[0].Policy = nil },
			"null bundle":   func(batch *wire.CompactAudits) { batch.Audits[0].Bundle = []byte("null") },
			"short proof":   func(batch *wire.CompactAudits) { batch.Audits[0].Votes[0].Proof = []byte{1} },
			"late vote":     func(batch *wire.CompactAudits) { batch.Audits[0].Votes[0].IsLate = true },
		} {
			f.setScript(0, replicaCount-1, editReplies(editBatch))
			require.Equal(t, expected, string(readExport()), name)
		}
	})
}

func TestLaterPagesOfEvictedClaimsTakeOneRound(t *testing.T) {
	const pageLimit, archiveLatency = 40, 200 * time.Millisecond
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		for _, pending := range f.enqueueBurst(c, "A", 2*pageLimit, 10) {
			mustGet(pending.Wait(f.ctx))
		}
		var callCount atomic.Int32
		f.setScript(0, replicaCount, interceptMethod("GetCompactAudits", func(call scriptedCall) (any, error) {
			assert.True(t, call.request.(*wire.CompactAuditsRequest).ReadsArchive)
			callCount.Add(1)
			time.Sleep(archiveLatency)
			return call.serve()
		}))
		request := ExportRequest{Claims: true, Limit: pageLimit}
		cursor := mustGet(c.ReadExport(f.ctx, request, "")).Cursor
		callCount.Store(0)
		page := mustGet(c.ReadExport(f.ctx, request, cursor))
		require.NotNil(t, page.Lines[pageLimit-1].Audit)
		require.EqualValues(t, 1+pageLimit/auditbatch.MaxAuditCount, callCount.Load())
	})
}
