// Package archive defines the format of a cluster's archive in object storage, and reads and verifies it
// with nothing but cluster.json. docs/internals/stored-formats.md lists the objects.
//
// A reader trusts no object. Records are checked against a certified checkpoint, and evidence against its record.
package archive

import (
	"context"
	"fmt"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/lorvane/quorate/internal/archive/bucket"
)

const (
	// FormatVersion is the version of the layout and of every object in it.
	FormatVersion = 1
	// MaxObjectBytes limits a record bundle.
	MaxObjectBytes = 256 << 20

	// MaxMetadataBytes limits a checkpoint or a JSON object.
	MaxMetadataBytes = 4 << 20
)

// Manifest describes one generation of a committee's log. It is the first object of the generation, and immutable.
type Manifest struct {
	FormatVersion int    `json:"format_version"`
	GenesisDigest string `json:"genesis_digest"`
	// LossAcceptance has started the generation. Generation 0 has none.
	LossAcceptance jsontext.Value `json:"loss_acceptance,omitzero"`
	// IsRehearsal is that of the writer's cluster.json.
	IsRehearsal bool `json:"rehearsal,omitzero"`
}

// Backfill states that the records in [NextIndex, EndIndex) may not be archived yet, although the checkpoint covers them.
type Backfill struct {
	NextIndex uint64 `json:"next_index"`
	EndIndex  uint64 `json:"end_index"`
}

// Cursor states that a task has processed the records before NextIndex.
type Cursor struct {
	NextIndex uint64 `json:"next_index"`
}

// The names of a generation's mutable objects, for Log.GetKey.
const (
	CheckpointName = "checkpoint"
	BackfillName   = "backfill.json"
	ScrubName      = "scrub.json"
)

func getManifestDirectory(committee int) string {
	return fmt.Sprintf("committee-%d/manifests", committee)
}

// GetManifestKey returns the key of the Manifest of generation.
func GetManifestKey(committee int, generation uint32) string {
	return fmt.Sprintf("%s/%04d", getManifestDirectory(committee), generation)
}

// GetKey returns the key of the generation's object that has name.
func (l *Log) GetKey(name string) string {
	return fmt.Sprintf("committee-%d/generation-%d/%s", l.Committee, l.Generation, name)
}

// GetEpochKey returns the key of the certificate of the record that starts epoch.
func (l *Log) GetEpochKey(epoch uint32) string {
	return l.GetKey(fmt.Sprintf("epochs/%d.json", epoch))
}

// GetTileKey returns the C2SP path of tile.
func (l *Log) GetTileKey(tile tlog.Tile) string {
	return l.GetKey("tile/" + strings.Replace(strings.TrimPrefix(tile.Path(), "tile/8/"), "data", "entries", 1))
}

// ReadJSON decodes a metadata object. If that is missing, it returns the zero value, bucket.Absent and bucket.ErrNotFound.
func ReadJSON[Value any](ctx context.Context, objects bucket.Reader, key string) (value Value, version bucket.Version, err error) {
	content, version, err := objects.Get(ctx, key, MaxMetadataBytes)
	if err != nil {
		return value, bucket.Absent, err
	}
	if err := json.Unmarshal(content, &value); err != nil {
		return value, version, newCorruptError(key, err)
	}
	return value, version, nil
}
