package node

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/node/eviction"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const (
	// maxConcurrentArchiveReads bounds the calls of clients that read the archive. A batch is one call.
	maxConcurrentArchiveReads  = 16
	optionalArchiveReadTimeout = time.Second
	// maxAttachedRationaleBytes is four times the typical size of an audit's rationales. GetRationale supplies any further ones.
	maxAttachedRationaleBytes = 1 << 20
)

func (v *view) getCertifiedLog() eviction.CertifiedLog {
	return eviction.CertifiedLog{Ledger: v.ledger, Note: v.certifiedNote, Epochs: v.chain.Certificates}
}

func (n *node) newEvictionVerifier(openBucket bucket.Opener) (*eviction.Verifier, error) {
	if openBucket == nil {
		openBucket = bucket.Open
	}
	buckets, err := eviction.NewBuckets(n.config.Cluster, n.config.Committee, openBucket)
	return &eviction.Verifier{
		Buckets: buckets, Delay: n.config.EvictionDelay, Logger: n.logger,
		RetrieveRationale: func(ctx context.Context, author int, locator codec.Locator) ([]byte, error) {
			return n.rationales.Retrieve(ctx, author, locator)
		},
		AbandonGap: func(endIndex uint64) error {
			defer n.executor.requestAdvance()
			n.executor.mutex.Lock()
			defer n.executor.mutex.Unlock()
			return n.replica.GetLedger().GetAuditLog().AbandonGap(endIndex)
		},
		GetState: func() eviction.State {
			current := n.view.Load()
			return eviction.State{
				CertifiedLog: current.getCertifiedLog(), CertifiedSize: current.certifiedSize, IsReady: current.isCaughtUp() && current.certifiedNote != nil,
				IsVoter: current.ready, Scope: current.evictionScope, Time: current.rationaleState.Time, PeerRanges: current.verifiedRanges,
				Self: n.config.Replica, FaultLimit: current.membership.GetFaultLimit(), Voters: current.membership.GetVoters(),
				HasPermanentGap: n.hasPermanentGap(current),
			}
		},
	}, err
}

// readArchivableEvent returns nil unless an archive may supply the evidence of the record at recordIndex. It fails with
// auditlog.ErrDropped if the evidence is erased or dropped, because the archiver may not have deleted its copy yet.
func (v *view) readArchivableEvent(recordIndex uint64) (*verify.Event, error) {
	if len(v.ledger.GetArchiveURLs()) == 0 || recordIndex >= v.certifiedSize {
		return nil, nil
	}
	if err := v.ledger.CheckRetention(recordIndex); errors.Is(err, auditlog.ErrDropped) || err != nil && !errors.Is(err, auditlog.ErrNotStored) {
		return nil, err
	}
	event, err := v.getCertifiedLog().ReadEvent(recordIndex)
	if err != nil || !archive.HasEvidence(event.Record) {
		return nil, err
	}
	return event, nil
}

// readArchivedAudit returns the bundle of a record with its rationales. It returns nil if the record or the cluster has none in
// an archive. Only a failure of the archive is an *archiveError. lostVoters is that of eviction.Buckets.ReadAudit.
func (s *clientService) readArchivedAudit(ctx context.Context, recordIndex uint64) (_ *verify.AuditBundle, lostVoters uint64, _ error) {
	var (
		event     *verify.Event
		lateVotes []verify.AuditVote
		urls      []string
	)
	err := s.queryLedger(ctx, func(current *view) (err error) {
		urls = current.ledger.GetArchiveURLs()
		if event, err = current.readArchivableEvent(recordIndex); event != nil {
			lateVotes, err = current.ledger.ReadAfterCloseVotes(recordIndex)
		}
		return err
	})
	if errors.Is(err, auditlog.ErrDropped) {
		return nil, 0, status.Error(codes.OutOfRange, err.Error())
	} else if err != nil || event == nil {
		return nil, 0, err
	}
	release, err := s.archiveReads.Acquire(ctx)
	if err != nil {
		return nil, 0, status.FromContextError(err).Err()
	}
	defer release()
	bundle, lostVoters, err := s.node.evictionVerifier.Buckets.ReadAudit(ctx, urls, event)
	if err != nil {
		return nil, 0, &archiveError{err}
	}
	archive.AddLateVotes(bundle, lateVotes)
	return bundle, lostVoters &^ record.NewBallotSet(lateVotes, nil).First, nil
}

type archiveError struct{ error }

// GRPCStatus gives the error its code.
func (e *archiveError) GRPCStatus() *status.Status {
	if errors.Is(e.error, eviction.ErrLost) {
		return status.New(codes.DataLoss, wire.EvidenceLostMessage)
	}
	return status.Newf(codes.DataLoss, "the node has no copy, and the archive does not supply one: %v", e.error)
}

// getArchivedAudit answers a GetAudit that has failed locally with localErr.
func (s *clientService) getArchivedAudit(ctx context.Context, request *wire.AuditRequest, localErr error) (*wire.AuditResponse, error) {
	bundle, lostVoters, err := s.readArchivedAudit(ctx, request.RecordIndex)
	if bundle == nil {
		return nil, cmp.Or(err, localErr)
	}
	response := &wire.AuditResponse{HasLostVotes: lostVoters != 0}
	if note := bundle.Note; note != nil {
		response.Note, response.NoteSalt, bundle.Note = note.Text, note.Salt[:], nil
	}
	if request.AcceptsRationales {
		response.Rationales = listRationales(bundle, maxAttachedRationaleBytes)
	}
	bundle.Result.Certificate = verify.Certificate{}
	for _, vote := range bundle.ListBallots() {
		vote.Rationale, vote.RationaleBytes, vote.RationaleUnreachable = nil, nil, false
	}
	response.Bundle, err = json.Marshal(bundle, jsontext.AllowInvalidUTF8(true))
	return response, err
}

// listRationales returns rationales of bundle with at most maxBytes in all.
func listRationales(bundle *verify.AuditBundle, maxBytes int) (texts [][]byte) {
	for _, vote := range bundle.ListBallots() {
		if text, isPresent := vote.GetRationale(); isPresent && len(text) <= maxBytes {
			texts, maxBytes = append(texts, text), maxBytes-len(text)
		}
	}
	return texts
}

// getArchivedRationale answers a GetRationale that has failed locally with localErr.
func (s *clientService) getArchivedRationale(ctx context.Context, request *wire.RationaleRequest, localErr error) (*wire.RationaleResponse, error) {
	isDeleted := status.Code(localErr) == codes.OutOfRange
	if !isDeleted {
		// A faulty author has probably withheld it, and a slow bucket must not fail the audit.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, optionalArchiveReadTimeout)
		defer cancel()
	}
	bundle, _, err := s.readArchivedAudit(ctx, *request.RecordIndex)
	failure, hasFailed := errors.AsType[*archiveError](err)
	switch {
	case hasFailed && errors.Is(failure.error, eviction.ErrLost):
		return nil, localErr
	case hasFailed && isDeleted:
		return nil, err
	case hasFailed && !errors.Is(failure.error, bucket.ErrNotFound):
		// Like an unreachable holder, the bucket may supply it later.
		return nil, status.Error(codes.Aborted, failure.Error())
	case bundle == nil && (err == nil || hasFailed):
		return nil, localErr
	case err != nil:
		return nil, err
	}
	for _, vote := range bundle.ListBallots() {
		text, isPresent := vote.GetRationale()
		if digest := sha256.Sum256(text); isPresent && bytes.Equal(digest[:], request.Digest) {
			return &wire.RationaleResponse{Text: text}, nil
		}
		if vote.RationaleUnreachable && isDeleted && vote.Answer.RationaleDigest == hex.EncodeToString(request.Digest) {
			localErr = status.Error(codes.Aborted, "a bucket or a holder that has not answered may have the rationale")
		}
	}
	return nil, localErr
}
