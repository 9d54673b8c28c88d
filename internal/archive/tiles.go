package archive

import (
	"encoding/binary"
	"fmt"
	"math"

	"golang.org/x/mod/sumdb/tlog"
)

const (
	// TileHeight is the number of tree levels that a tile spans.
	TileHeight = 8
	// BundleSize is the number of records in a full bundle, and of hashes in a full tile.
	BundleSize = 1 << TileHeight
	// BundleLevel is the tlog.Tile.L of a record bundle.
	BundleLevel = -1

	// longRecordMarker replaces the 16-bit length of a record that does not fit it. A 32-bit length follows.
	longRecordMarker = math.MaxUint16
)

// GetBundleStart returns the index of the first record in the bundle that holds index.
func GetBundleStart(index uint64) uint64 { return index - index%BundleSize }

// GetBundleTile returns the bundle that holds index in a log of logSize records.
func GetBundleTile(index, logSize uint64) tlog.Tile {
	return tlog.Tile{H: TileHeight, L: BundleLevel, N: int64(index / BundleSize), W: int(min(BundleSize, logSize-GetBundleStart(index)))}
}

// GetTileRange returns the records [first, end) that tile covers.
func GetTileRange(tile tlog.Tile) (first, end uint64) {
	shift := TileHeight * max(tile.L, 0)
	first = uint64(tile.N) * BundleSize << shift
	return first, first + uint64(tile.W)<<shift
}

// ListNewTiles returns the hash tiles and bundles that a log of newSize has and one of oldSize lacks.
func ListNewTiles(oldSize, newSize uint64) []tlog.Tile {
	return appendBundles(tlog.NewTiles(TileHeight, int64(oldSize), int64(newSize)))
}

// ListPartialTiles returns the hash tiles and the bundle that are not full in a log of logSize records.
func ListPartialTiles(logSize uint64) (tiles []tlog.Tile) {
	for level, hashCount := 0, logSize; hashCount > 0; level, hashCount = level+1, hashCount/BundleSize {
		if width := int(hashCount % BundleSize); width > 0 {
			tiles = append(tiles, tlog.Tile{H: TileHeight, L: level, N: int64(hashCount / BundleSize), W: width})
		}
	}
	return appendBundles(tiles)
}

func appendBundles(tiles []tlog.Tile) []tlog.Tile {
	for _, tile := range tiles {
		if tile.L == 0 {
			tile.L = BundleLevel
			tiles = append(tiles, tile)
		}
	}
	return tiles
}

// AppendRecord appends encoded, with its length, to the content of a bundle.
func AppendRecord(content, encoded []byte) []byte {
	content = binary.BigEndian.AppendUint16(content, uint16(min(len(encoded), longRecordMarker)))
	if len(encoded) >= longRecordMarker {
		content = binary.BigEndian.AppendUint32(content, uint32(len(encoded)))
	}
	return append(content, encoded...)
}

func decodeBundle(content []byte, recordCount int) ([][]byte, error) {
	records := make([][]byte, 0, recordCount)
	for len(records) < recordCount && len(content) >= 2 {
		start, length := 2, int(binary.BigEndian.Uint16(content))
		if length == longRecordMarker && len(content) >= 6 {
			start, length = 6, max(int(binary.BigEndian.Uint32(content[2:])), longRecordMarker)
		}
		if start+length > len(content) {
			break
		}
		records, content = append(records, content[start:start+length:start+length]), content[start+length:]
	}
	if len(records) != recordCount || len(content) > 0 {
		return nil, fmt.Errorf("it holds %d of %d records and %d further bytes", len(records), recordCount, len(content))
	}
	return records, nil
}
