package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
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
	// LostVoters is a mask of the replicas whose late ballot is in the log, but whose signed vote no source had.
	LostVoters uint64 `json:"lost_voters,omitzero"`
	// MissingRationales holds the ballots that name a rationale which the extents lack. An archiver of the first
	// release with an archive omits it, and then only the content shows them.
	MissingRationales *record.BallotSet `json:"missing_rationales,omitzero"`
	// LateVotesDigest is that of the late votes in the extents. A closed slot has it only if f+1 nodes have stated it.
	LateVotesDigest claim.Digest `json:"late_votes_digest,omitzero"`
	// Extents holds the claim with its first votes, and then any later votes.
	Extents []Extent `json:"extents,omitempty"`
	// UnreadableExtents keeps all keys of a damaged slot that no source could replace in full, in case the damaged part is restored.
	UnreadableExtents []Extent `json:"unreadable_extents,omitempty"`
	// UnreadableRationales holds the ballots whose rationale UnreadableExtents may have. Any other was absent before the damage.
	UnreadableRationales record.BallotSet `json:"unreadable_rationales,omitzero"`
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

// HasExtents reports whether the slot, which may be nil, holds evidence.
func (s *Slot) HasExtents() bool { return s != nil && len(s.Extents) > 0 }

// ListAllExtents returns every extent whose key the slot holds.
func (s *Slot) ListAllExtents() []Extent { return slices.Concat(s.Extents, s.UnreadableExtents) }

// GetLostVoters returns LostVoters, in which an archiver that omits MissingRationales does not clear a regained vote.
func (s *Slot) GetLostVoters() uint64 {
	if s.MissingRationales == nil {
		return s.LostVoters &^ s.Ballots.First
	}
	return s.LostVoters
}

func (s *Slot) getMissingRationales() record.BallotSet {
	return *cmp.Or(s.MissingRationales, &record.BallotSet{})
}

// ListRationales returns the ballots for which the slot states no missing rationale.
func (s *Slot) ListRationales() record.BallotSet { return s.Ballots.Subtract(s.getMissingRationales()) }

// HasGaps reports whether the slot, which may be nil, lacks anything that a source could have, or does not state otherwise.
func (s *Slot) HasGaps() bool {
	if s == nil || s.Absence != "" {
		return s == nil || s.Absence == Lost
	}
	return s.IsOpen || s.MissingRationales == nil || *s.MissingRationales != record.BallotSet{} || s.LostVoters != 0 || len(s.UnreadableExtents) > 0
}

// LacksEvidenceOf reports whether other states a claim, a vote or a rationale that s does not state. Either may be nil, and
// one without MissingRationales counts as having all of them.
func (s *Slot) LacksEvidenceOf(other *Slot) bool {
	if other == nil || other.Absence != "" || s.IsDeleted() {
		return false
	}
	if s == nil || s.Absence != "" {
		return true
	}
	listVotes := func(slot *Slot) record.BallotSet {
		return slot.Ballots.Subtract(record.BallotSet{First: slot.GetLostVoters(), AfterClose: slot.GetLostVoters()})
	}
	held, offered := listVotes(s), listVotes(other)
	return offered.Subtract(held) != record.BallotSet{} ||
		offered.Subtract(other.getMissingRationales()).Subtract(held.Subtract(s.getMissingRationales())) != record.BallotSet{}
}

// markUnreachable sets RationaleUnreachable in the votes of bundle, which holds the slot's extents.
func (s *Slot) markUnreachable(bundle *verify.AuditBundle) {
	for _, vote := range bundle.ListBallots() {
		vote.RationaleUnreachable = s.UnreachableVoters>>uint(vote.Replica)&1 != 0 && lacksRationale(vote)
	}
}

// slicePart returns the bytes of the extent that part has.
func (e Extent) slicePart(part []byte) []byte {
	size := int64(len(part))
	return part[min(e.Offset, size):min(e.Offset+e.Length, size)]
}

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
	// ReadBackCursor is the next record whose content the archiver verifies.
	ReadBackCursor = "read-back"
	// RecordReadBackCursor is its counterpart for the records themselves.
	RecordReadBackCursor = "record-read-back"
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
