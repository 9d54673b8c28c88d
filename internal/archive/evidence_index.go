package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/record"
)

// Index lists the evidence of the records of one bundle. It is the only object that holds their keys.
type Index struct {
	// Generation is the newest log generation whose archiver has written the index.
	Generation uint32 `json:"generation,omitzero"`
	// Policies holds the digests of the policies that the decisions pin.
	Policies []claim.Digest `json:"policies,omitempty"`
	// Slots is keyed by record index.
	Slots map[uint64]*Slot `json:"slots"`
}

// Slot describes the evidence of one record.
type Slot struct {
	// RecordHash is a prefix of the record's leaf hash. After an accepted loss, another record can have the same index.
	RecordHash []byte `json:"record_hash"`
	// Absence is set exactly if Extents is empty.
	Absence Absence          `json:"absence,omitzero"`
	Ballots record.BallotSet `json:"ballots,omitzero"`
	// IsOpen means that the tally could still get votes.
	IsOpen bool `json:"open,omitzero"`
	// UnreachableVoters is a mask of the replicas with a rationale that unreachable nodes may hold.
	UnreachableVoters uint64 `json:"unreachable_voters,omitzero"`
	// LostVoters is a mask of the replicas whose late ballot is in the log, but whose signed vote no node had.
	LostVoters uint64 `json:"lost_voters,omitzero"`
	// Extents holds the claim with its first votes, and then any later votes.
	Extents []Extent `json:"extents,omitempty"`
}

// Absence is the reason why a record has no evidence.
type Absence string

// Erased and Dropped are permanent. Lost means that no node had the evidence. NotApplicable is for the records
// without HasEvidence, so that an index shows by itself whether it is complete.
const (
	NotApplicable Absence = "none"
	Erased        Absence = "erased"
	Dropped       Absence = "dropped"
	Lost          Absence = "lost"
)

// Extent is a byte range of a part, which is an immutable object. Key decrypts this range and no other.
type Extent struct {
	Part   string `json:"part"`
	Offset int64  `json:"offset"`
	Length int64  `json:"length"`
	Key    []byte `json:"key"`
	// Dictionary names the part with the Dictionary of the extent, if it has one. Only the first extent of a slot can.
	Dictionary string `json:"dictionary,omitzero"`
}

// The errors of a slot with an Absence.
var (
	ErrErased  = errors.New("its history was erased")
	ErrDropped = errors.New("its claim was dropped by retention")
	ErrLost    = errors.New("no node had its evidence when it was archived")
)

// NewSlot returns an empty slot for the encoded record.
func NewSlot(encoded []byte) *Slot {
	hash := tlog.RecordHash(encoded)
	return &Slot{RecordHash: hash[:12]}
}

// FindSlot returns nil unless the index has a slot for the encoded record at recordIndex.
func (i *Index) FindSlot(recordIndex uint64, encoded []byte) *Slot {
	if slot := i.Slots[recordIndex]; slot != nil && bytes.Equal(slot.RecordHash, NewSlot(encoded).RecordHash) {
		return slot
	}
	return nil
}

// IsDeleted reports whether the slot, which may be nil, must never hold evidence again.
func (s *Slot) IsDeleted() bool { return s != nil && (s.Absence == Erased || s.Absence == Dropped) }

// CountBytes returns the size of the extents.
func (s *Slot) CountBytes() (byteCount int64) {
	for _, extent := range s.Extents {
		byteCount += extent.Length
	}
	return byteCount
}

// HasEvidence reports whether nodes keep more about entry than the record itself.
func HasEvidence(entry record.Entry) bool {
	return entry.Decision != nil || entry.Resolution.HasText()
}

// The cursors of the evidence, for GetCursorKey. Each is a Cursor of one log generation.
const (
	// RecentCursor follows the log from the archiver's first start, and passes tallies that stay open.
	RecentCursor = "recent"
	// CompleteCursor starts at 0. Every record before it has all votes of its closed tally.
	CompleteCursor = "complete"
	// RetentionCursor is the first record that retention has not dropped.
	RetentionCursor = "retention"
	// ScrubCursor is the next record whose objects the archiver checks.
	ScrubCursor = "scrub"
)

// GetCursorKey returns the key of the cursor that has name.
func GetCursorKey(committee int, generation uint32, name string) string {
	return (&Log{Committee: committee, Generation: generation}).GetKey("evidence-" + name + ".json")
}

// ReadCursor returns the value of the cursor that has name, or 0 if it does not exist. Nothing certifies it.
func ReadCursor(ctx context.Context, objects bucket.Reader, committee int, generation uint32, name string) (uint64, error) {
	cursor, _, err := ReadJSON[Cursor](ctx, objects, GetCursorKey(committee, generation, name))
	if errors.Is(err, bucket.ErrNotFound) {
		return 0, nil
	}
	return cursor.NextIndex, err
}

// getPackDirectory numbers the packs as C2SP numbers the tiles.
func getPackDirectory(committee int, recordIndex uint64) string {
	tile := tlog.Tile{H: TileHeight, N: int64(recordIndex / BundleSize), W: BundleSize}
	return fmt.Sprintf("committee-%d/evidence/%s", committee, strings.TrimPrefix(tile.Path(), "tile/8/0/"))
}
