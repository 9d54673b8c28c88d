package verify

import (
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/record"
)

// No further line is read while the lines in progress reach either limit.
const maxPendingLineCount, maxPendingLineBytes = 256, 4 << 20

// decodedLine is a line of an export with the results that do not depend on other lines.
type decodedLine struct {
	ExportLine
	encoded jsontext.Value
	entry   record.Entry
	// decodeErr is io.EOF after the last line.
	decodeErr, entryErr, encodingErr, auditErr error
	// done is closed once the other fields are set.
	done chan struct{}
}

func (l *decodedLine) decodeLine(checkLine func(*decodedLine)) {
	defer close(l.done)
	if l.decodeErr == nil {
		l.decodeErr = json.Unmarshal(l.encoded, &l.ExportLine, json.RejectUnknownMembers(true))
	}
	if l.decodeErr != nil {
		return
	}
	if l.Record != nil {
		l.entry, l.entryErr = record.Decode(l.Record)
	}
	if checkLine != nil {
		checkLine(l)
	}
}

// decodeExportLines decodes lines in parallel and yields them in order. Only the caller's goroutine uses decoder.
func decodeExportLines(decoder *jsontext.Decoder, firstLine jsontext.Value, checkLine func(*decodedLine)) iter.Seq[*decodedLine] {
	return func(yield func(*decodedLine) bool) {
		var pending []*decodedLine
		var readErr error
		for pendingBytes, encoded := 0, firstLine; readErr == nil; encoded = nil {
			if encoded == nil {
				encoded, readErr = decoder.ReadValue()
			}
			line := &decodedLine{encoded: encoded.Clone(), decodeErr: readErr, done: make(chan struct{})}
			go line.decodeLine(checkLine)
			pending, pendingBytes = append(pending, line), pendingBytes+len(encoded)
			for len(pending) > 0 && (readErr != nil || len(pending) >= maxPendingLineCount || pendingBytes >= maxPendingLineBytes) {
				oldest := pending[0]
				if <-oldest.done; !yield(oldest) {
					return
				}
				pending[0] = nil
				pending, pendingBytes = pending[1:], pendingBytes-len(oldest.encoded)
			}
		}
	}
}

// visitExportLines calls checkLine, unless it is nil, on each line concurrently, and then visit in order.
// firstLine is nil unless the caller has already read it.
func visitExportLines(decoder *jsontext.Decoder, firstLine jsontext.Value, checkLine func(*decodedLine), visit func(*decodedLine) error) error {
	number, isAfterEnd := 0, false
	for line := range decodeExportLines(decoder, firstLine, checkLine) {
		number++
		err := line.decodeErr
		switch {
		case number == 1 && line.Export == nil:
			return errors.New(`the input is not an export; "quorate export" writes one`)
		case errors.Is(err, io.EOF) && isAfterEnd:
			continue
		case errors.Is(err, io.EOF):
			return fmt.Errorf("the export is truncated after line %d", number-1)
		case number == 1 && line.Export.Version != ExportVersion:
			return fmt.Errorf("export version is %d; this release reads version %d", line.Export.Version, ExportVersion)
		case err == nil:
			err = visit(line)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
		isAfterEnd = line.End != nil
	}
	return nil
}
