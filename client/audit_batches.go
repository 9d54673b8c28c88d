package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/protocol/auditbatch"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// MaxAuditBatchSize is the largest number of records in one call of ListAuditStates.
const MaxAuditBatchSize = 256

const maxConcurrentAuditBatches = 8

// AuditStatus says whether the nodes store the claim and the ballots of a record.
type AuditStatus int

// An open tally can still get votes. Missing evidence was evicted or lost, on at least f+1 nodes.
const (
	AuditMissing = AuditStatus(wire.EvidenceStatus_EVIDENCE_STATUS_MISSING)
	AuditOpen    = AuditStatus(wire.EvidenceStatus_EVIDENCE_STATUS_OPEN)
	AuditClosed  = AuditStatus(wire.EvidenceStatus_EVIDENCE_STATUS_CLOSED)
	AuditDropped = AuditStatus(wire.EvidenceStatus_EVIDENCE_STATUS_DROPPED)
	AuditErased  = AuditStatus(wire.EvidenceStatus_EVIDENCE_STATUS_ERASED)
)

// AuditState is what f+1 nodes report about one record. The other fields describe a closed tally, or with AuditMissing the votes
// that have followed the eviction.
type AuditState struct {
	Status  AuditStatus
	Ballots record.BallotSet
	// LateVotesDigest identifies the signed late votes. It is zero if the nodes are of a release that does not report it.
	LateVotesDigest claim.Digest
}

// ListAuditStates returns the states of certified records, as of the first logSize records or later. No certificate
// covers a late ballot, so this is how a reader of a whole log knows that an audit omits none.
func (c *Client) ListAuditStates(ctx context.Context, committee int, recordIndexes []uint64, logSize uint64) (agreed []AuditState, err error) {
	defer c.guardGeneration()(&err)
	if len(recordIndexes) > MaxAuditBatchSize {
		return nil, fmt.Errorf("recordIndexes has %d elements; the limit is %d", len(recordIndexes), MaxAuditBatchSize)
	}
	if err := c.checkCommittee(committee); err != nil {
		return nil, err
	}
	ctx, cancel := c.runtime.LimitRead(ctx)
	defer cancel()
	target, request := c.committees[committee], &wire.EvidenceRequest{RecordIndexes: recordIndexes, LogSize: logSize}
	// Usually f+1 nodes agree, so the others are asked only if those disagree or are late.
	var first replicaset.Set
	for range target.GetVoters().WeakQuorumSize {
		if n := target.ReadRanking.ChooseNode(first, target.GetVoters().WeakQuorumSize); n != nil {
			first.Add(n.Index)
		}
	}
	needsAll := make(chan struct{})
	askAll := sync.OnceFunc(func() { close(needsAll) })
	defer time.AfterFunc(2*quorumclient.HedgeDelay, askAll).Stop()
	err = quorumclient.PollNodes(ctx, target, func(ctx context.Context, n *quorumclient.Node) ([]AuditState, error) {
		if !first.Contains(n.Index) {
			select {
			case <-needsAll:
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		states, err := readEvidenceStates(ctx, n, request)
		if err != nil {
			askAll()
		}
		return states, err
	}, func(voters *quorumclient.Voters, replies [][]AuditState) bool {
		if agreed = findAgreedStates(replies, voters.WeakQuorumSize, voters.Quorum); agreed == nil && len(replies) >= voters.WeakQuorumSize {
			askAll()
		}
		return agreed != nil
	})
	return agreed, err
}

func readEvidenceStates(ctx context.Context, n *quorumclient.Node, request *wire.EvidenceRequest) (states []AuditState, err error) {
	response, err := n.GetService().ListEvidence(ctx, request)
	if err != nil {
		return nil, err
	}
	if len(response.States) != len(request.RecordIndexes) {
		return nil, n.ReportInvalidReply(fmt.Errorf("%d states answer %d records", len(response.States), len(request.RecordIndexes)))
	}
	for _, state := range response.States {
		reported := AuditState{Status: AuditStatus(state.Status), Ballots: record.BallotSet{First: state.FirstMask, Second: state.SecondMask, AfterClose: state.AfterCloseMask}}
		copy(reported.LateVotesDigest[:], state.LateVotesDigest)
		states = append(states, reported)
	}
	return states, nil
}

// findAgreedStates returns nil unless weakQuorumSize replies agree on each record. It takes evidence for missing only
// if a quorum has replied, and no other state has that many replies.
func findAgreedStates(replies [][]AuditState, weakQuorumSize, quorum int) []AuditState {
	agreed := make([]AuditState, len(replies[0]))
	for position := range agreed {
		counts := map[AuditState]int{}
		missingCount := 0
		for _, reply := range replies {
			state := reply[position]
			if state.Status == AuditMissing {
				missingCount++
			}
			// Nodes that have evicted a claim list only the votes that have arrived since.
			if counts[state]++; counts[reply[position]] >= weakQuorumSize && state != (AuditState{}) && (state.Status != AuditMissing || agreed[position].Status == AuditMissing) {
				agreed[position] = state
			}
		}
		if agreed[position].Status == AuditMissing && (len(replies) < quorum || missingCount < weakQuorumSize) {
			return nil
		}
	}
	return agreed
}

// AuditScope selects where FetchAudits looks for a bundle.
type AuditScope int

const (
	// ScopeQuorum asks nodes for their own copies until a quorum lacks the bundle.
	ScopeQuorum AuditScope = iota
	// ScopeEveryNode finds a copy that only one node has. It waits everyNodeTimeout for the nodes that do not answer.
	ScopeEveryNode
	// ScopeArchive is ScopeQuorum for a vote that has followed the eviction of its claim. A node adds it to the archived bundle.
	ScopeArchive
)

const everyNodeTimeout = 5 * time.Second

// AuditRequest asks for the bundle of a decision or resolution from ReadLog, with at least Ballots.
type AuditRequest struct {
	Event   *verify.Event
	Ballots record.BallotSet
	// LateVotesDigest, unless it is zero, is that of an AuditState. The bundle then has exactly the votes of that state.
	LateVotesDigest claim.Digest
	Scope           AuditScope
}

// FetchAudits returns verified bundles without rationales, and nil for each that the nodes of its Scope lack. Unlike GetAudit,
// it adds no later record. With an error, it returns the bundles so far.
func (c *Client) FetchAudits(ctx context.Context, committee int, requests []AuditRequest) (_ []*verify.AuditBundle, err error) {
	defer c.guardGeneration()(&err)
	if err := c.checkCommittee(committee); err != nil {
		return nil, err
	}
	target, bundles := c.committees[committee], make([]*verify.AuditBundle, len(requests))
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(maxConcurrentAuditBatches)
	positionsByScope := map[AuditScope][]int{}
	for position, request := range requests {
		positionsByScope[request.Scope] = append(positionsByScope[request.Scope], position)
	}
	for _, scopePositions := range positionsByScope {
		for positions := range slices.Chunk(scopePositions, auditbatch.MaxAuditCount) {
			fetches.Go(func() error {
				var batch []AuditRequest
				for _, position := range positions {
					batch = append(batch, requests[position])
				}
				received, err := fetchAuditBatch(ctx, target, batch)
				for offset, bundle := range received {
					bundles[positions[offset]] = bundle
				}
				return err
			})
		}
	}
	return bundles, fetches.Wait()
}

// fetchAuditBatch is FetchAudits for at most auditbatch.MaxAuditCount requests of one scope.
func fetchAuditBatch(ctx context.Context, c *quorumclient.Committee, batch []AuditRequest) ([]*verify.AuditBundle, error) {
	timeout, finalCount := batchTimeout, c.GetVoters().Quorum
	if batch[0].Scope == ScopeEveryNode {
		timeout, finalCount = everyNodeTimeout, len(c.GetVoters().Nodes)
	}
	callContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reads := &auditBatch{requests: batch, rejections: make([]atomic.Pointer[error], len(batch))}
	bundles, err := quorumclient.BatchCall[verify.AuditBundle]{
		// A node caches the packs that it has read from the archive.
		Ranking: c.ReadRanking, IsSpread: batch[0].Scope != ScopeArchive, Count: len(batch), FinalCount: finalCount, Call: reads.readAudits,
	}.CallNodes(callContext, c)
	for position, bundle := range bundles {
		if rejection := reads.rejections[position].Load(); bundle == nil && rejection != nil {
			c.Runtime.Logger.Warn("no node has supplied a valid audit", "committee", c.Index, "record_index", batch[position].Event.Certificate.Index, "error", *rejection)
		}
	}
	if batch[0].Scope == ScopeEveryNode && callContext.Err() != nil {
		err = ctx.Err()
	}
	return bundles, err
}

// auditBatch is one call of fetchAuditBatch.
type auditBatch struct {
	requests []AuditRequest
	// rejections holds, for each request, the last reason for which a node's reply was unusable.
	rejections []atomic.Pointer[error]
}

// readAudits is the BatchCall.Call of FetchAudits. A node lacks a bundle whose reply is unusable, so that one record fails no other.
func (b *auditBatch) readAudits(ctx context.Context, n *quorumclient.Node, positions []int) ([]*verify.AuditBundle, error) {
	request := &wire.CompactAuditsRequest{ReadsArchive: b.requests[0].Scope == ScopeArchive}
	for _, position := range positions {
		request.RecordIndexes = append(request.RecordIndexes, b.requests[position].Event.Certificate.Index)
	}
	batch, err := n.GetService().GetCompactAudits(ctx, request)
	if isNodeFailure(ctx, err) {
		return nil, err
	} else if err != nil {
		// Any record may be the cause, so the first is read by itself.
		batch = &wire.CompactAudits{Audits: []*wire.CompactAudit{{}}}
	}
	bundles := make([]*verify.AuditBundle, min(len(batch.Audits), len(positions)))
	for offset := range bundles {
		requested := b.requests[positions[offset]]
		bundle, err := auditbatch.DecodeBundle(batch, offset)
		if err != nil || bundle == nil || requested.Event.Record.Decision == nil {
			bundle, err = readSingleAudit(ctx, n, &wire.AuditRequest{RecordIndex: requested.Event.Certificate.Index, IsLocal: !request.ReadsArchive})
		}
		if err == nil && bundle != nil {
			err = requested.checkBundle(ctx, n, bundle)
		}
		switch {
		case isNodeFailure(ctx, err):
			return nil, err
		case err != nil:
			b.rejections[positions[offset]].Store(&err)
		default:
			bundles[offset] = bundle
		}
	}
	return bundles, nil
}

// isNodeFailure reports whether err concerns the node or its link, and not the record.
func isNodeFailure(ctx context.Context, err error) bool {
	return err != nil && (ctx.Err() != nil || slices.Contains([]codes.Code{codes.Unavailable, codes.ResourceExhausted, codes.DeadlineExceeded, codes.Canceled}, status.Code(err)))
}

// readSingleAudit returns the unverified bundle with its note, or nil if the node lacks it.
func readSingleAudit(ctx context.Context, n *quorumclient.Node, request *wire.AuditRequest) (*verify.AuditBundle, error) {
	response, err := n.GetService().GetAudit(ctx, request)
	if code := status.Code(err); code == codes.NotFound || code == codes.OutOfRange || code == codes.DataLoss {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	bundle, err := decodeBundle(response.Bundle)
	if len(response.NoteSalt) > 0 {
		bundle.Note = &record.Note{Text: response.Note}
		copy(bundle.Note.Salt[:], response.NoteSalt)
	}
	return bundle, err
}

// checkBundle removes from bundle what neither a certificate nor the request covers, except the signed late votes of a request without
// LateVotesDigest. It can also fail on the bundle of an honest node that is behind the request.
func (r AuditRequest) checkBundle(ctx context.Context, n *quorumclient.Node, bundle *verify.AuditBundle) error {
	required := record.BallotSet{First: r.Ballots.First | r.Ballots.AfterClose, Second: r.Ballots.Second}
	if omitted := required.Subtract(record.NewBallotSet(bundle.Votes, bundle.SecondVotes)); omitted != (record.BallotSet{}) {
		return fmt.Errorf("the bundle omits the ballots %+v", omitted)
	}
	if r.LateVotesDigest != (claim.Digest{}) && r.Event.Record.Decision != nil {
		bundle.Votes, bundle.SecondVotes = selectVotes(bundle.Votes, required.First), selectVotes(bundle.SecondVotes, required.Second)
		if evidence.HashLateVotes(bundle.Votes, bundle.SecondVotes, required) != r.LateVotesDigest {
			return errors.New("the late votes of the bundle do not have the digest on which f+1 nodes agree")
		}
	}
	for _, vote := range bundle.ListBallots() {
		if auditbatch.IsOversized(*vote) {
			return fmt.Errorf("the late vote of replica %d has %d bytes, so the ledger has not ordered it", vote.Replica, len(vote.Proof.Item))
		}
	}
	certificate, err := prepareBundle(ctx, n, bundle, r.Event.Certificate)
	if err != nil {
		return err
	}
	event := *r.Event
	event.Certificate = certificate
	return n.Committee.Runtime.Verifier.VerifyRecordAudit(&event, bundle)
}

func selectVotes(votes []verify.AuditVote, replicaMask uint64) []verify.AuditVote {
	return slices.DeleteFunc(votes, func(vote verify.AuditVote) bool { return replicaMask>>uint(vote.Replica)&1 == 0 })
}
