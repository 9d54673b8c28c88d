package client

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/jsonbound"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/verify"
)

// GetAudit returns the verified audit bundle of the result that Get returns. A rationale is absent
// only if a quorum of nodes cannot rebuild it; see verify.AuditBundle.ListMissingRationales.
func (c *Client) GetAudit(ctx context.Context, claimID string) (_ *verify.AuditBundle, err error) {
	defer c.guardGeneration()(&err)
	ctx, cancel := c.runtime.LimitRead(ctx)
	defer cancel()
	result, err := c.Get(ctx, claimID)
	if err != nil {
		return nil, err
	}
	return fetchFullAudit(ctx, c.findCommittee(claimID), result)
}

// GetAttemptAudit is GetAudit for one attempt of claimID, whether or not a later one exists.
func (c *Client) GetAttemptAudit(ctx context.Context, claimID string, attempt int) (_ *verify.AuditBundle, err error) {
	defer c.guardGeneration()(&err)
	ctx, cancel := c.runtime.LimitRead(ctx)
	defer cancel()
	result, err := c.getAttemptResult(ctx, claimID, attempt)
	if err != nil {
		return nil, err
	}
	return fetchFullAudit(ctx, c.findCommittee(claimID), result)
}

func (c *Client) getAttemptResult(ctx context.Context, claimID string, attempt int) (*verify.Result, error) {
	if attempt < 1 || attempt > claim.MaxAttempt {
		return nil, &claim.FieldError{Field: "attempt", Problem: fmt.Sprintf("must be between 1 and %d, got %d", claim.MaxAttempt, attempt)}
	}
	newest, err := c.readNewest(ctx, claimID, quorumclient.SelectWithLaterRecords(claimID, quorumclient.SelectAttempt(claimID, attempt))...)
	if errors.Is(err, ErrNotFound) {
		return nil, fmt.Errorf("%w, or has no attempt %d", err, attempt)
	}
	if err != nil {
		return nil, err
	}
	result := newest[0].BuildResult()
	quorumclient.NewLaterRecords(newest).AnnotateResult(result)
	return result, nil
}

// fetchFullAudit returns the verified bundle of result with its rationales.
func fetchFullAudit(ctx context.Context, c *quorumclient.Committee, result *verify.Result) (*verify.AuditBundle, error) {
	result.Resolution = nil // A bundle covers one attempt.
	bundle, err := fetchRequestedBundle(ctx, c, result, &wire.AuditRequest{RecordIndex: result.Certificate.Index, AcceptsRationales: true})
	if err != nil {
		return nil, err
	}
	fetches, ctx := errgroup.WithContext(ctx)
	for _, vote := range bundle.ListBallots() {
		if vote.Rationale == nil && vote.RationaleBytes == nil {
			fetches.Go(func() error { return fetchRationale(ctx, c, vote, result.Certificate.Index) })
		}
	}
	if err := fetches.Wait(); err != nil {
		return nil, err
	}
	return bundle, nil
}

// fetchAuditBundle returns the verified bundle of result, without rationales.
func fetchAuditBundle(ctx context.Context, c *quorumclient.Committee, result *verify.Result) (*verify.AuditBundle, error) {
	return fetchRequestedBundle(ctx, c, result, &wire.AuditRequest{RecordIndex: result.Certificate.Index})
}

func fetchRequestedBundle(ctx context.Context, c *quorumclient.Committee, result *verify.Result, request *wire.AuditRequest) (*verify.AuditBundle, error) {
	if err := checkErasure(ctx, c, result.Decision.ClaimID); err != nil {
		return nil, err
	}
	bundle, err := quorumclient.HedgedCall[*verify.AuditBundle]{
		// The budget for one node's replies covers about 140 bundles a second.
		Ranking: c.ReadRanking, IsSpread: true, FinalCode: codes.OutOfRange, FinalCount: c.GetVoters().WeakQuorumSize,
		Call: func(ctx context.Context, n *quorumclient.Node) (*verify.AuditBundle, error) {
			return readAuditBundle(ctx, n, *result, request)
		},
	}.CallNodes(ctx, c)
	if status.Code(err) == codes.OutOfRange {
		return nil, explainDrop(ctx, c, result.Decision.ClaimID)
	}
	return bundle, err
}

func readAuditBundle(ctx context.Context, n *quorumclient.Node, result verify.Result, request *wire.AuditRequest) (*verify.AuditBundle, error) {
	response, err := n.GetService().GetAudit(ctx, request)
	if err != nil {
		return nil, err
	}
	bundle, err := decodeBundle(response.Bundle)
	if err != nil {
		return nil, n.ReportInvalidReply(err)
	}
	if result.Certificate, err = prepareBundle(ctx, n, bundle, result.Certificate); err != nil {
		return nil, err
	}
	bundle.Result = result
	if err := n.Committee.Runtime.Verifier.VerifyAudit(bundle); err != nil && response.HasLostVotes {
		return nil, status.Error(codes.DataLoss, wire.EvidenceLostMessage)
	} else if err != nil {
		return nil, n.ReportInvalidReply(err)
	}
	if request.AcceptsRationales {
		attachRationales(bundle, response.Rationales)
	}
	return bundle, nil
}

// prepareBundle clears what only the client may set in bundle. It returns certificate, or a current one if a late vote is of a later epoch.
func prepareBundle(ctx context.Context, n *quorumclient.Node, bundle *verify.AuditBundle, certificate verify.Certificate) (verify.Certificate, error) {
	hasLaterEpoch := false
	for _, vote := range bundle.ListBallots() {
		vote.Rationale, vote.RationaleBytes, vote.RationaleUnreachable = nil, nil, false
		hasLaterEpoch = hasLaterEpoch || int(vote.Proof.Header.Epoch) > len(certificate.Epochs)
	}
	if !hasLaterEpoch {
		return certificate, nil
	}
	records, err := n.GetRecords(ctx, []uint64{certificate.Index})
	if err != nil {
		return certificate, err
	}
	return records[0].Certificate, nil
}

// attachRationales stores each of texts in the verified votes that have signed its digest.
func attachRationales(bundle *verify.AuditBundle, texts [][]byte) {
	textsByDigest := map[string][]byte{}
	for _, text := range texts {
		digest := sha256.Sum256(text)
		textsByDigest[hex.EncodeToString(digest[:])] = text
	}
	for _, vote := range bundle.ListBallots() {
		if text, found := textsByDigest[vote.Answer.RationaleDigest]; found {
			vote.SetRationale(text)
		}
	}
}

// decodeBundle skips the result, which the client has from the log. The caller verifies the decoded values and
// not the document, so the costly search for duplicate names is not needed.
func decodeBundle(encoded []byte) (*verify.AuditBundle, error) {
	var decoded struct {
		verify.AuditBundle
		Result struct{} `json:"result"`
	}
	err := jsonbound.Unmarshal(encoded, &decoded, jsontext.AllowDuplicateNames(true))
	return &decoded.AuditBundle, err
}

// rationaleBroadcastDelay leaves a quorum of nodes the 3 s for which each waits for silent holders, within
// DefaultReadTimeout. Hedging alone would first wait for each silent node. The nodes limit their own downloads.
const rationaleBroadcastDelay = 3500 * time.Millisecond

// fetchRationale stores the vote's rationale in it, if a node supplies text with the signed digest.
func fetchRationale(ctx context.Context, c *quorumclient.Committee, vote *verify.AuditVote, recordIndex uint64) error {
	request := evidence.NewRationaleRequest(vote)
	if request == nil {
		return nil
	}
	request.RecordIndex = &recordIndex
	text, isUnreachable, err := fetchText(ctx, c, request)
	if vote.RationaleUnreachable = isUnreachable; text != nil {
		vote.SetRationale(text)
	}
	return err
}

// fetchText returns nil if a quorum of nodes cannot rebuild the text, and then whether unreachable nodes may hold it.
func fetchText(ctx context.Context, c *quorumclient.Committee, request *wire.RationaleRequest) (_ []byte, isUnreachable bool, _ error) {
	// An answer that unreachable holders leave open counts towards the quorum, because a Byzantine author
	// could otherwise block every audit. absentMask holds the nodes that have proved the absence instead.
	var absentMask atomic.Uint64
	text, err := quorumclient.HedgedCall[[]byte]{
		// Honest nodes fail on a withheld rationale, which must not affect their other ranks.
		Ranking: c.RationaleRanking, IsSpread: true, FinalCode: codes.NotFound, FinalCount: c.GetVoters().Quorum, BroadcastDelay: rationaleBroadcastDelay,
		Call: func(ctx context.Context, n *quorumclient.Node) ([]byte, error) {
			start := time.Now()
			response, err := n.GetService().GetRationale(ctx, request)
			if code := status.Code(err); code == codes.NotFound || code == codes.OutOfRange || code == codes.Aborted {
				if code != codes.Aborted {
					absentMask.Or(1 << n.Index)
				}
				return nil, status.Error(codes.NotFound, "the node cannot rebuild the rationale")
			}
			if err != nil {
				return nil, err
			}
			if digest := sha256.Sum256(response.Text); string(digest[:]) != string(request.Digest) {
				return nil, n.ReportInvalidReply(errors.New("the rationale does not have the signed digest"))
			}
			c.RationaleRanking.RecordLatency(n, time.Since(start))
			return response.Text, nil
		},
	}.CallNodes(ctx, c)
	if status.Code(err) == codes.NotFound {
		return nil, bits.OnesCount64(absentMask.Load()) < c.GetVoters().WeakQuorumSize, nil
	} else if err != nil {
		return nil, false, err
	}
	return append([]byte{}, text...), false, nil
}
