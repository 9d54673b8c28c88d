package auditlog

import (
	"crypto/sha256"
	"errors"

	"sync/atomic"

	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// ErrNotStored means that the node skipped the entry in a state transfer and has not yet
// back-filled it, or that the entry is corrupt or older than the retention horizon.
var ErrNotStored = errors.New("this node does not hold the audit log entry")

// maxResponseBytes ends a log range or an audit log response; its last element may exceed it.
const maxResponseBytes = 1 << 20

// WaitingCommitFinder returns the record index of the oldest commit that awaits ballots, or nil. openTally is nil
// if its tally has closed.
type WaitingCommitFinder func() (recordIndex *uint64, openTally *wire.Tally, err error)

// Log appends, back-fills and deletes entries. Only the methods of its Reader are safe for concurrent use.
type Log struct {
	Reader
	rows                    *rowstore.Store
	log                     *recordlog.Log
	findOldestWaitingCommit WaitingCommitFinder
	// IsErased reports whether the history of originalID is erased. It must be set before ImportEntries.
	IsErased func(originalID string) (bool, error)
	// Of the replicated state, the Log changes only the head of the hash chain and the open overturns.
	state *wire.LedgerState
	// openClaims counts the enqueued claims and the open tallies by the index of the entry that holds the claim.
	openClaims map[uint64]int
	// overturns holds the locations of the claims that resolutions in the running block have carried.
	overturns []*wire.Tally
	// submissions and texts hold the accepted submissions of the running block, and rejected the rejected claims of the running commit.
	submissions []*wire.ArchivedSubmission
	texts       [][]byte
	rejected    []*wire.RejectedClaim
	// agreedDigest is the SHA-256 of the last encoded entry that TrustEntry has received.
	agreedDigest [sha256.Size]byte
	// firstNeededIndex is the first entry of the running commit, or that of the oldest claim that was open before it.
	firstNeededIndex uint64
	// cachedRetention is a final result of findFirstNeededIndex, which would otherwise read the same records at every snapshot.
	cachedRetention struct {
		horizonMs int64
		index     uint64
	}
	// sweptIndex is the first retained index for which PruneSharedBlocks has nothing left to do.
	sweptIndex uint64
	// snapshotSize is the size of the log in the last snapshot, and appliedVerifiedIndex that of the last eviction's verified prefix.
	snapshotSize, appliedVerifiedIndex uint64
	// verifiedRecords caches the entry index that EvictRecords has found.
	verifiedRecords struct{ recordCount, snapshotSize, entryIndex uint64 }
	entryBuffer     []byte
}

// Open returns the audit log in rows. RestoreState must precede any other call.
func Open(rows *rowstore.Store, records *recordlog.Log, findOldestWaitingCommit WaitingCommitFinder) *Log {
	reader := Reader{store: rows.Store, firstIndex: new(atomic.Uint64), mayHaveGaps: rows.MayHaveGaps, blockCache: newOpenedBlockCache(), lateEntries: newLateEntryCache()}
	reader.firstIndex.Store(rows.Manifest.FirstRetainedIndex)
	return &Log{Reader: reader, rows: rows, log: records, findOldestWaitingCommit: findOldestWaitingCommit}
}

// RestoreState continues from the state of a snapshot. The caller must then retain its open claims.
func (l *Log) RestoreState(state *wire.LedgerState) {
	l.state, l.openClaims = state, map[uint64]int{}
	l.MarkSnapshot()
}

// BeginCommit must precede the entries of each commit.
func (l *Log) BeginCommit() { l.firstNeededIndex = l.findFirstClaimIndex(l.state.ArchiveSize) }

// AppendTally appends a closed tally, which locates its claim and its votes.
func (l *Log) AppendTally(closed *wire.Tally) { l.appendTallyEntry(closed, l.state.TimeMs) }

// AppendLateVotes appends the locations of votes on commits whose tallies have closed.
func (l *Log) AppendLateVotes(locations []*wire.LateVoteLocation) {
	l.appendEntry(&wire.ArchiveEntry{Kind: &wire.ArchiveEntry_LateVotes{LateVotes: &wire.LateVoteLocations{Votes: locations}}}, l.state.TimeMs)
}

// appendEntry appends entry to the hash chain. Retention compares timeMs, which must never decrease, with the
// horizon.
func (l *Log) appendEntry(entry *wire.ArchiveEntry, timeMs int64) {
	entry.PreviousDigest = l.state.ArchiveDigest
	entry.PreviousTimeMs, l.state.ArchiveTimeMs = l.state.ArchiveTimeMs, timeMs
	if rules.GetNearestDefinition(l.state.RulesVersion).Ledger.RetainsOpenClaims {
		entry.NeededPredecessorCount = l.state.ArchiveSize - l.findFirstOverturnIndex(l.firstNeededIndex)
	}
	l.entryBuffer = appendHashedPart(l.entryBuffer[:0], entry)
	digest := sha256.Sum256(l.entryBuffer)
	l.entryBuffer = appendTexts(l.entryBuffer, entry)
	l.state.ArchiveDigest = digest[:]
	l.state.ArchiveSize++
	l.writeEntry(l.state.ArchiveSize-1, l.entryBuffer, entry)
}

func (l *Log) writeEntry(index uint64, encoded []byte, entry *wire.ArchiveEntry) {
	l.rows.GetBatch().Put(rowstore.BuildIndexKey(rowstore.PrefixAuditEntry, index), encoded)
	if closed := entry.GetTally(); closed != nil {
		l.rows.GetBatch().Put(rowstore.BuildIndexKey(rowstore.PrefixTally, closed.GetRecordIndex()), rowstore.EncodeIndex(index))
	}
	for _, late := range entry.GetLateVotes().GetVotes() {
		l.rows.GetBatch().Put(buildLateVoteKey(late.DecisionIndex, int(late.Vote.Replica)), rowstore.EncodeIndex(index))
	}
	l.writeRejectedClaimRows(entry.GetRejectedClaims().GetClaims())
}

func (l *Log) appendTallyEntry(closed *wire.Tally, timeMs int64) {
	entry := &wire.ArchiveEntry{Kind: &wire.ArchiveEntry_Tally{Tally: closed}}
	l.appendEntry(entry, timeMs)
}
