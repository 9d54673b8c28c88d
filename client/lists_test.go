package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// delayCalls returns the script of honest nodes whose replies arrive after those of the others.
func delayCalls() script {
	return script{intercept: func(call scriptedCall) (any, error) {
		select {
		case <-time.After(10 * time.Millisecond):
		case <-call.ctx.Done():
		}
		return call.serve()
	}}
}

// Both fixtures have the same cluster.json and keys, like a cluster before and after a restore.
func TestCursorOfAnotherLogIsRefused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		original, restored := newFixture(t), newFixture(t)
		first, second := original.newClient(clientKey, Options{}), restored.newClient(clientKey, Options{})
		var cursors []string
		for _, claimID := range []string{"A", "B", "C"} {
			original.decideClaim(first, newClaim(claimID))
			cursors = append(cursors, mustGet(first.GetTailCursor(original.ctx, 0)))
		}
		formatLegacyCursor := func(size int) string { return fmt.Sprint(first.getCursorPrefix(legacyCursorFormat), size) }
		page, err := first.ReadFeed(original.ctx, formatLegacyCursor(1), 1)
		require.NoError(t, err)
		require.Equal(t, "B", page.Results[0].Decision.ClaimID)
		require.Equal(t, cursors[1], page.Cursor)

		// The restored log is first shorter than the cursor, then ends with the same claim, then is longer.
		for index, claimID := range []string{"A", "X", "C", "D"} {
			restored.decideClaim(second, newClaim(claimID))
			for _, cursor := range []string{cursors[1], cursors[2], formatLegacyCursor(index + 2)} {
				_, err := second.ReadPayments(restored.ctx, cursor, 10)
				require.ErrorIs(t, err, ErrInvalidCursor, cursor)
			}
		}
		_, err = first.ReadPayments(original.ctx, mustGet(first.ReadQueue(original.ctx, "", 1)).Cursor, 1)
		require.ErrorIs(t, err, ErrInvalidCursor)
	})
}

func TestLegacyCursorAfterALossIsReportedAsUnverifiable(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		reader := f.newClient(clientKey, Options{})
		f.decideClaim(reader, newClaim("A"))
		committee := reader.committees[0]
		position := mustGet(verifyPosition(f.ctx, committee, logPosition{size: 1}))
		require.NoError(t, checkPosition(0, 1, position, position))
		err := checkPosition(0, 1, logPosition{size: 1}, position)
		require.ErrorIs(t, err, ErrInvalidCursor)
		require.ErrorContains(t, err, "cannot be verified after the accepted loss of committee 0")
	})
}

func TestLiarsCannotChangeTheQueueOrThePayments(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		writer := f.newClient(clientKey, Options{})
		for _, subject := range []*claim.Claim{newClaim("A"), newAbortingClaim("A~1", 1), newAbortingClaim("B", 1), newAbortingClaim("C", 1)} {
			f.decideClaim(writer, subject)
		}
		f.setScript(0, faultLimit, script{editNotification: func(notification *wire.Notification) {
			for _, receipt := range notification.Receipts {
				receipt.Receipts[0].RecordIndex = new(uint64(0))
			}
		}})
		event, err := writer.Resolve(f.ctx, record.ResolutionRequest{
			ClaimID: "A~1", ExpectedSequence: 2, Verdict: claim.Approve, PayoutCents: 1000, ReasonCodes: []string{"COVERED_LOSS"}, AllowDecrease: true,
		}, nil)
		require.NoError(t, err)
		require.Equal(t, record.KindResolution, event.Record.Kind)
		resolutionCursor := mustGet(writer.GetTailCursor(f.ctx, 1))

		f.setScript(faultLimit, replicaCount, delayCalls())
		for name, liar := range map[string]script{
			"stall":            {intercept: scriptedCall.stallCall},
			"omit an item":     editReplies(func(reply *wire.QueueResponse) { reply.RecordIndexes = reply.RecordIndexes[1:] }),
			"keep a resolved":  editReplies(func(reply *wire.QueueResponse) { reply.RecordIndexes[0]-- }),
			"change the total": editReplies(func(reply *wire.QueueResponse) { reply.Total = 0 }),
			"hide the commit":  editReplies(func(reply *wire.HistoryResponse) { reply.RecordIndexes[0] = reply.RecordIndexes[1] }),
		} {
			f.setScript(0, faultLimit, liar)
			reader := f.newClient(clientKey, Options{})
			payments, err := reader.ReadPayments(f.ctx, resolutionCursor, 10)
			require.NoError(t, err, name)
			require.Len(t, payments.Payments, 1, name)
			payment := payments.Payments[0]
			require.Equal(t, Payment{ClaimID: "A", Sequence: 3, OwedCents: 1000, PreviousOwedCents: 400_000, Event: payment.Event}, payment, name)
			queue, err := reader.ReadQueue(f.ctx, "", 10)
			require.NoError(t, err, name)
			require.Len(t, queue.Items, 2, name)
			require.Equal(t, []any{"B", "C", uint64(2)}, []any{queue.Items[0].ClaimID, queue.Items[1].ClaimID, queue.Total}, name)
		}
	})
}

func TestQueueHasEveryItemOfEveryCommitteeOnce(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newCustomFixture(t, 3, ledger.Options{})
		c := f.newClient(clientKey, Options{})
		var expectedIDs, claimIDs []string
		for index := range 15 {
			expectedIDs = append(expectedIDs, f.decideClaim(c, newAbortingClaim(fmt.Sprint("A", index), 1)).Decision.ClaimID)
		}
		for page := mustGet(c.ReadQueue(f.ctx, "", 4)); len(page.Items) > 0; page = mustGet(c.ReadQueue(f.ctx, page.Cursor, 4)) {
			require.EqualValues(t, len(expectedIDs), page.Total)
			require.LessOrEqual(t, len(page.Items), 4)
			for _, item := range page.Items {
				claimIDs = append(claimIDs, item.ClaimID)
			}
		}
		require.ElementsMatch(t, expectedIDs, claimIDs)
	})
}
