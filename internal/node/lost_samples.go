package node

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/config/deployment"
)

const (
	// lostSampleLifetime ends the entries of ballots that were closed while the node was stopped.
	lostSampleLifetime = 30 * 24 * time.Hour
	// The file is rewritten once it has maxObsoleteLineCount lines more than twice its entries.
	maxObsoleteLineCount = 16384
	// A line has a subject and the Unix time of its entry, or removedTime if it removes that entry.
	lostSampleLineFormat = "%s %d\n"
	removedTime          = 0
)

// lostSamplesFile is a set of subjects in the file name of directory. A change appends one line.
type lostSamplesFile struct {
	directory, name string
	entries         map[claim.Digest]lostSampleEntry
	// inherited is immutable. It holds the entries that stay until their lifetime ends, whatever saveSubjects lists.
	inherited map[claim.Digest]lostSampleEntry
	lineCount int
	// saveCount numbers the calls of saveSubjects.
	saveCount uint64
	// canAppend is true if the file has the entries and ends with a whole line. isStale is true after a failed write.
	canAppend, isStale bool
}

type lostSampleEntry struct {
	unixTime int64
	// saveCount is that of the last call that has listed the subject.
	saveCount uint64
}

// readLostSamples returns the entries of the valid lines beside an error.
func readLostSamples(directory, name string) (*lostSamplesFile, error) {
	file := &lostSamplesFile{directory: directory, name: name, entries: map[claim.Digest]lostSampleEntry{}}
	content, err := deployment.ReadNodeLog(directory, name)
	invalidCount := 0
	for line := range bytes.Lines(content) {
		var (
			text    []byte
			subject claim.Digest
			entry   lostSampleEntry
		)
		if _, err := fmt.Sscanf(string(line), lostSampleLineFormat, &text, &entry.unixTime); err != nil || subject.UnmarshalText(text) != nil {
			invalidCount++
		} else if time.Since(time.Unix(entry.unixTime, 0)) > lostSampleLifetime {
			delete(file.entries, subject)
		} else {
			file.entries[subject] = entry
		}
	}
	if invalidCount > 0 {
		err = errors.Join(err, fmt.Errorf("%s has %d invalid lines", name, invalidCount))
	}
	return file, err
}

// inheritEntries must precede the first saveSubjects.
func (f *lostSamplesFile) inheritEntries() {
	f.inherited, f.entries = f.entries, map[claim.Digest]lostSampleEntry{}
}

// isInherited is safe for concurrent use.
func (f *lostSamplesFile) isInherited(subject claim.Digest) bool {
	_, isFound := f.inherited[subject]
	return isFound
}

func (f *lostSamplesFile) listSubjects() []claim.Digest { return slices.Collect(maps.Keys(f.entries)) }

// saveSubjects takes all subjects in any order, and writes their difference from the previous ones.
func (f *lostSamplesFile) saveSubjects(subjects []claim.Digest) (err error) {
	var lines []byte
	f.saveCount++
	for _, subject := range subjects {
		if f.isInherited(subject) {
			continue
		}
		entry, isSaved := f.entries[subject]
		if !isSaved {
			entry.unixTime = time.Now().Unix()
			lines = fmt.Appendf(lines, lostSampleLineFormat, subject, entry.unixTime)
		}
		f.entries[subject] = lostSampleEntry{entry.unixTime, f.saveCount}
	}
	for subject, entry := range f.entries {
		if entry.saveCount != f.saveCount {
			delete(f.entries, subject)
			lines = fmt.Appendf(lines, lostSampleLineFormat, subject, removedTime)
		}
	}
	if lines == nil && !f.isStale {
		return nil
	}
	if f.lineCount += bytes.Count(lines, []byte("\n")); f.canAppend && f.lineCount < 2*(len(f.entries)+len(f.inherited))+maxObsoleteLineCount {
		err = deployment.AppendNodeLog(f.directory, f.name, lines)
	} else {
		err = f.rewriteFile()
	}
	f.canAppend, f.isStale = err == nil, err != nil
	return err
}

func (f *lostSamplesFile) rewriteFile() error {
	var lines []byte
	for _, entries := range []map[claim.Digest]lostSampleEntry{f.inherited, f.entries} {
		for subject, entry := range entries {
			lines = fmt.Appendf(lines, lostSampleLineFormat, subject, entry.unixTime)
		}
	}
	f.lineCount = len(f.inherited) + len(f.entries)
	return deployment.ReplaceNodeLog(f.directory, f.name, lines)
}
