package query

import (
	"time"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/core/ledger/claimindex"
	"github.com/lorvane/quorate/internal/core/ledger/histories"
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/core/ledger/replicated"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// View answers queries about the ledger as of one commit. It is safe for concurrent use, also while the
// ledger executes further commits, and neither waits for the other. Only the ballots of an open tally can
// be newer than that commit.
type View struct {
	store    kv.Store
	log      recordlog.Reader
	auditLog auditlog.Reader
	publishedState
	index claimindex.Reader

	rulesByEpoch          replicated.MembershipRules
	policy, genesisPolicy *checker.Policy
	revokedTokens         replicated.RevokedTokens
	archiveURLs           []string
	retentionHorizon      time.Time
	erasedHistoryCount    uint64
	legalHolds            []*wire.LegalHold
	auditHead             auditlog.Head
}

// GetLogSize returns the number of records.
func (v *View) GetLogSize() uint64 { return v.log.GetLogSize() }

// GetPolicy returns the policy that the next admission pins.
func (v *View) GetPolicy() *checker.Policy { return v.policy }

// GetRevokedTokens returns the revocations that the ledger has executed.
func (v *View) GetRevokedTokens() replicated.RevokedTokens { return v.revokedTokens }

func (v *View) readClaim(claimID string) (result publishedClaim, err error) {
	if published := v.claims.getValue(claimID); published != nil {
		result = *published
	}
	if result.isRowKnown {
		return result, nil
	}
	result.row, err = v.index.ReadStoredRow(claimID)
	return result, err
}

// Lookup returns the executed state of claimID and of its history. It reads at most two rows,
// whatever the length of the history.
func (v *View) Lookup(claimID string) (*wire.ClaimState, error) {
	originalID := claim.GetOriginalID(claimID)
	original, err := v.readClaim(originalID)
	own := original
	if claimID != originalID && err == nil {
		own, err = v.readClaim(claimID)
	}
	if err != nil {
		return nil, err
	}
	return histories.BuildClaimState(own.row, original.row, own.pendingDigest, original.pendingHistory).ClaimState, nil
}

// ListHistory returns the record indexes of up to maxCount records of a history,
// from firstSequence. Sequences start at 1.
func (v *View) ListHistory(originalID string, firstSequence uint64, maxCount int) ([]uint64, error) {
	original, err := v.readClaim(originalID)
	if err != nil {
		return nil, err
	}
	return v.index.ListHistory(originalID, original.row, firstSequence, maxCount)
}

// ReadRange is recordlog.Reader.ReadRange.
func (v *View) ReadRange(first, count, treeSize uint64) (*wire.LogRange, error) {
	return v.log.ReadRange(first, count, treeSize)
}

// ReadMissingReplicas returns the replicas whose ballots the open commit at recordIndex lacks, also on the aborts
// that it repeats, or that the abort at recordIndex is still owed. It is empty for any other record.
func (v *View) ReadMissingReplicas(recordIndex uint64) (replicaset.Set, error) {
	row, err := v.index.ReadOpenCommit(recordIndex)
	return replicaset.Set(row.GetMissingMask() | row.GetMissingEarlierMask()), err
}

// ListReviewQueue is claimindex.Reader.ListReviewQueue.
func (v *View) ListReviewQueue(request *wire.QueueRequest) (*wire.QueueResponse, error) {
	return v.index.ListReviewQueue(request)
}

// GetArchiveURLs returns the buckets of the archive. The caller must not change the slice.
func (v *View) GetArchiveURLs() []string { return v.archiveURLs }

// ReadSnapshot is rowstore.ReadSnapshotChunk.
func (v *View) ReadSnapshot(commitIndex, offset uint64) ([]byte, error) {
	return rowstore.ReadSnapshotChunk(v.store, commitIndex, offset)
}

// ComputeLogRoot returns the root of the first size records, for a comparison with an archived checkpoint.
func (v *View) ComputeLogRoot(size uint64) ([32]byte, error) { return v.log.ComputePrefixRoot(size) }
