package report

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-json-experiment/json"
)

// The first byte of a key selects one of these kinds of row. A rowID identifies a decision or a resolution.
const (
	// prefixCursor, formatVersion: the feed cursor after the last applied record.
	prefixCursor = 'c'
	// prefixFilter, rowID: a filterRow.
	prefixFilter = 'f'
	// prefixClaim, rowID: the JSON of a claimRow.
	prefixClaim = 'r'
	// prefixTotal, original claim ID: the counters of the history.
	prefixTotal = 'h'
	// prefixOpen, original claim ID, 0, sequence: the rowID of a decision that has not taken effect.
	prefixOpen = 'o'
	// prefixDraw, day in UTC, draw: the rowID of a commit that has taken effect.
	prefixDraw = 'd'
	// prefixMinute, minute: the counters that minuteCounter names.
	prefixMinute = 'm'
	// prefixTokens, minute, family: the counters of its ballots, prompt tokens and completion tokens.
	prefixTokens = 't'
	// prefixFamilies, rowID: the JSON of the families' answers to a reviewed commit.
	prefixFamilies = 'a'
	// prefixErased, original claim ID: present if the history is erased.
	prefixErased = 'e'
	// prefixHorizon, Unix milliseconds: present if a committee has set that retention horizon.
	prefixHorizon = 'z'
)

// formatVersion must rise with each change of the rows. An index of another version is rebuilt.
const formatVersion = 4

// maxStoreCount bounds the indexes that share one directory.
const maxStoreCount = 16

var cursorKey = []byte{prefixCursor, formatVersion}

// store is an open database. Only the writer of an Index uses it.
type store struct {
	lock     *pebble.Lock
	database *pebble.DB
	cursor   string
}

// openStore opens the first numbered subdirectory of directory that no other index has locked. It calls
// reportFailure after an error from which the database cannot recover.
func openStore(directory string, logger *slog.Logger, reportFailure context.CancelCauseFunc) (opened *store, err error) {
	for number := range maxStoreCount {
		path := filepath.Join(directory, fmt.Sprint(number))
		if err = os.MkdirAll(path, 0o700); err != nil {
			break
		}
		opened = &store{}
		if opened.lock, err = pebble.LockDirectory(path, vfs.Default); err != nil {
			continue
		}
		if err = opened.openDatabase(path, engineLogger{logger, reportFailure}); err == nil {
			return opened, nil
		}
		_ = opened.lock.Close()
		logger.Warn("deleting the report index, which does not open", "path", path, "error", err)
		if err = os.RemoveAll(path); err != nil {
			break
		}
	}
	return nil, newUnavailableError("cannot open the report index: %w", err)
}

func (s *store) openDatabase(path string, logger engineLogger) (err error) {
	options := &pebble.Options{
		Lock: s.lock, Logger: logger, FormatMajorVersion: pebble.FormatValueSeparation, CacheSize: 32 << 20, MemTableSize: 16 << 20, MaxOpenFiles: 128,
		// A crash loses the newest batches together with their cursor, so the index reads those records again.
		DisableWAL: true,
		EventListener: &pebble.EventListener{
			// The read that has found the corruption returns it as an error.
			DataCorruption: func(pebble.DataCorruptionInfo) {},
			// Pebble repeats a failed flush at once, which would take a core while the disk is full.
			BackgroundError: func(err error) {
				logger.Errorf("%v", err)
				time.Sleep(time.Second)
			},
		},
	}
	options.Levels[0] = pebble.LevelOptions{BlockSize: 16 << 10, FilterPolicy: bloom.FilterPolicy(10)}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	if s.database, err = pebble.Open(path, options); err != nil {
		return err
	}
	cursor, err := readValue(s.database, cursorKey)
	if s.cursor = string(cursor); err == nil && cursor == nil {
		err = s.deleteAllRows()
	}
	if err != nil {
		return errors.Join(err, s.database.Close())
	}
	return nil
}

func (s *store) deleteAllRows() error {
	s.cursor = ""
	return s.database.DeleteRange([]byte{0}, []byte{0xff}, pebble.NoSync)
}

func (s *store) close(logger *slog.Logger) {
	if err := errors.Join(s.database.Flush(), s.database.Close(), s.lock.Close()); err != nil {
		logger.Warn("cannot save the report index", "error", err)
	}
}

// engineLogger keeps a failure of derived data from ending a process that also submits claims.
type engineLogger struct {
	logger        *slog.Logger
	reportFailure context.CancelCauseFunc
}

func (engineLogger) Infof(string, ...any) {}

func (l engineLogger) Errorf(format string, values ...any) {
	l.logger.Warn("report index", "error", fmt.Sprintf(format, values...))
}

// Fatalf must not return, so it blocks the database for the rest of the process.
func (l engineLogger) Fatalf(format string, values ...any) {
	err := fmt.Errorf("the report index has failed until a restart: "+format, values...)
	l.logger.Error("report index", "error", err)
	l.reportFailure(err)
	select {}
}

// readValue returns nil if key is absent.
func readValue(reader pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return bytes.Clone(value), nil
}

func readClaimRow(reader pebble.Reader, id rowID) (*claimRow, error) {
	value, err := readValue(reader, id.buildKey(prefixClaim))
	if err != nil {
		return nil, err
	}
	row := &claimRow{}
	return row, json.Unmarshal(value, row)
}

// scanRows visits the rows from lowerKey up to, but not including, upperKey. The arguments of visit are valid until it returns.
func scanRows(reader pebble.Reader, lowerKey, upperKey []byte, visit func(key, value []byte) error) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: lowerKey, UpperBound: upperKey})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		err = visit(iterator.Key(), iterator.Value())
	}
	return errors.Join(err, iterator.Close())
}

// buildKey returns prefix and then numbers, so that keys sort as their numbers do.
func buildKey(prefix byte, numbers ...uint64) []byte {
	key := []byte{prefix}
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// convertTime returns the Unix milliseconds of instant. A record that has no time gets 0, and so precedes every period.
func convertTime(instant time.Time) uint64 { return uint64(max(0, instant.UnixMilli())) }

// counters is a row of sums.
type counters []int64

// addEncoded adds an encoded row of the same kind.
func (c counters) addEncoded(encoded []byte) {
	for index := range c {
		value, length := binary.Varint(encoded)
		c[index], encoded = c[index]+value, encoded[length:]
	}
}

func (c counters) encode() (encoded []byte) {
	for _, value := range c {
		encoded = binary.AppendVarint(encoded, value)
	}
	return encoded
}
