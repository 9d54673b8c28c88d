package node

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/node/voter"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	burstPollInterval = 5 * time.Millisecond
	burstTimeout      = time.Second
)

func (s *clientService) Announce(ctx context.Context, batch *wire.SubmissionBatch) (*wire.SubmitResponse, error) {
	if err := checkCount("submissions", len(batch.Submissions), voter.MaxPrefetchCount); err != nil {
		return nil, err
	}
	var call model.Call
	err := s.queryLedger(ctx, func(state *ledger.Ledger) error {
		call.Policy = state.GetPolicy()
		return nil
	})
	if err != nil || !s.node.waitForBurst(ctx) {
		return &wire.SubmitResponse{}, err
	}
	for index, submission := range batch.Submissions {
		if call.Claim, err = claim.Parse(submission.Claim); err != nil {
			return nil, status.Errorf(codes.InvalidArgument, "submissions[%d]: %v", index, err)
		}
		if !s.node.voter.evaluator.Prefetch(call) {
			break
		}
	}
	return &wire.SubmitResponse{}, nil
}

// waitForBurst reports whether admitted claims fill three quarters of the admission limit within
// burstTimeout. An announcement overtakes the admitted part of its burst, whose calls must reach the
// endpoint first. Without such claims, the model is not the cause of the hold.
func (n *node) waitForBurst(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, burstTimeout)
	defer cancel()
	for minCount := n.voter.getModelState().AdmissionLimit * 3 / 4; n.voter.GetFirstBallotCount() < minCount; {
		if !delay.Sleep(ctx, burstPollInterval) {
			return false
		}
	}
	return delay.Sleep(ctx, burstPollInterval)
}
