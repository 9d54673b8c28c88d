package storage

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Environment is the operating system as a database sees it. The zero value is the real one.
type Environment struct {
	FileSystem vfs.FS
	Logger     *slog.Logger
	// Abort receives an error that Pebble cannot continue from, such as a failed fsync of the
	// write-ahead log. It must not return. The default logs the error and exits with status 1.
	Abort func(error)
}

// WithDefaults returns e with every unset field replaced by its default.
func (e Environment) WithDefaults() Environment {
	if e.FileSystem == nil {
		e.FileSystem = vfs.Default
	}
	if e.Logger == nil {
		e.Logger = slog.Default()
	}
	if e.Abort == nil {
		e.Abort = func(err error) {
			e.Logger.Error("stopping after a storage failure", "error", AddRepairInstruction(err))
			os.Exit(1)
		}
	}
	return e
}

// markerOrderingFS syncs a directory before Pebble creates a marker file in it. Pebble syncs only
// afterwards, so a crash could keep the marker and lose the manifest that it names.
type markerOrderingFS struct{ vfs.FS }

func (m markerOrderingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(filepath.Base(path), "marker.") {
		if err := SyncDirectory(m.FS, filepath.Dir(path)); err != nil {
			return nil, err
		}
	}
	return m.FS.Create(path, category)
}

// nonRecyclingFS replaces a write-ahead log that Pebble would reuse, whose tail would keep deleted values.
type nonRecyclingFS struct{ vfs.FS }

func (n nonRecyclingFS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := n.Remove(oldPath); err != nil {
		return nil, err
	}
	return n.Create(newPath, category)
}

type engineLogger struct{ database *Database }

func (l engineLogger) Infof(format string, arguments ...any) {
	l.database.options.Logger.Debug(fmt.Sprintf(format, arguments...), "database", l.database.path)
}

func (l engineLogger) Errorf(format string, arguments ...any) {
	l.database.options.Logger.Error(fmt.Sprintf(format, arguments...), "database", l.database.path)
}

func (l engineLogger) Fatalf(format string, arguments ...any) {
	failure := fatalEngineError{message: l.database.path + ": " + fmt.Sprintf(format, arguments...)}
	for _, argument := range arguments {
		if cause, isError := argument.(error); isError {
			failure.cause = cause
		}
	}
	l.database.options.Abort(failure)
}

// fatalEngineError keeps the cause that Pebble has formatted into a message.
type fatalEngineError struct {
	message string
	cause   error
}

func (e fatalEngineError) Error() string { return e.message }

func (e fatalEngineError) Unwrap() error { return e.cause }
