// Package batch reads claims from JSON, JSON Lines and CSV files, submits them
// concurrently, and writes their results.
package batch

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
)

// maxRecordBytes bounds the memory that one row can use. A row between
// claim.MaxBytes and this size is a row error; a longer one ends the input.
const maxRecordBytes = 4 << 20

const byteOrderMark = "\ufeff"

var errRecordTooLarge = fmt.Errorf("record exceeds %d bytes", maxRecordBytes)

// ReadOptions resolves what a file leaves ambiguous. The zero value guesses nothing.
type ReadOptions struct {
	// Encoding is a WHATWG encoding name; empty means UTF-8. A byte-order mark overrides it.
	Encoding string
	// DateOrder is "dmy", "mdy" or empty.
	DateOrder string
	// ThousandsSeparator is ",", "." or empty.
	ThousandsSeparator string
	// IgnoreUnknownColumns skips CSV columns that are not claim fields.
	IgnoreUnknownColumns bool
	// LoadPolicy returns the policy that declares the facts. Only a CSV column of a fact calls it.
	LoadPolicy func() (*checker.Policy, error)
}

// Row is one claim of the input, or the reason why it is invalid.
type Row struct {
	// Location is "row N" in CSV, "line N" in JSON Lines and "item N" in JSON.
	Location string
	// ClaimID is set whenever it is readable, even if Err is set.
	ClaimID string
	// Claim is nil if Err is set.
	Claim *claim.Claim
	Err   error
	// possibleIDs holds each text that may be a claim ID of the row if Err is set.
	possibleIDs []string
	// aliases holds the IDs under which the claim of a CSV row may already exist. Only equal content shows that for lossyAliases.
	aliases, lossyAliases []string
	// hasTextID is set if the CSV cell of ClaimID has textIDPrefix.
	hasTextID bool
	// isFooter is set if an invalid CSV row lacks the dates and amounts of a claim, and is not the start of one.
	isFooter bool
	// mayLackID is set if an invalid row is cut off or shifted, or its ID is refused, so that possibleIDs may hold only other texts.
	mayLackID bool
}

// listPossibleHistories returns the original IDs that an invalid row may have.
func (r *Row) listPossibleHistories() (originalIDs []string) {
	for _, id := range r.possibleIDs {
		if originalID := strings.TrimSpace(claim.GetOriginalID(id)); claim.ValidateID(originalID) == nil {
			originalIDs = append(originalIDs, originalID)
		}
	}
	return originalIDs
}

// rowReader returns the next row. Its error is io.EOF, or prevents further reading.
type rowReader func() (Row, error)

// ReadRows detects the format of input and streams its rows. An invalid row has
// Row.Err set and the sequence continues; a non-nil error ends the sequence.
func ReadRows(input io.Reader, options ReadOptions) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		readRow, err := openRowReader(input, options)
		for err == nil {
			var row Row
			if row, err = readRow(); err == nil && !yield(row, nil) {
				return
			}
		}
		if !errors.Is(err, io.EOF) {
			yield(Row{}, err)
		}
	}
}

func openRowReader(input io.Reader, options ReadOptions) (rowReader, error) {
	if options.DateOrder != "" && options.DateOrder != "dmy" && options.DateOrder != "mdy" {
		return nil, fmt.Errorf("--date-order must be dmy or mdy, got %q", options.DateOrder)
	}
	if options.ThousandsSeparator != "" && options.ThousandsSeparator != "," && options.ThousandsSeparator != "." {
		return nil, fmt.Errorf(`--thousands-separator must be "," or ".", got %q`, options.ThousandsSeparator)
	}
	// UTF-8 passes through undecoded: its decoder would replace invalid bytes
	// silently, and validation must report them.
	decoder := transform.Transformer(transform.Nop)
	if options.Encoding != "" {
		encoding, err := htmlindex.Get(options.Encoding)
		if err != nil {
			return nil, fmt.Errorf("--encoding %q is unknown", options.Encoding)
		}
		if encoding != unicode.UTF8 {
			decoder = encoding.NewDecoder()
		}
	}
	source := &recordLimiter{source: &newlineNormalizer{source: transform.NewReader(input, unicode.BOMOverride(decoder))}}
	buffered := bufio.NewReaderSize(source, claim.MaxBytes)
	readRow, err := detectFormat(buffered, options)
	return func() (Row, error) {
		source.byteCount = 0
		return readRow()
	}, err
}

func detectFormat(input *bufio.Reader, options ReadOptions) (rowReader, error) {
	switch prefix := peekNonSpace(input, 2); {
	case prefix == "[{" || prefix == "[]":
		return newJSONReader(input, true)
	case strings.HasPrefix(prefix, "{"):
		return newObjectReader(input)
	default:
		return newCSVReader(input, options)
	}
}

// peekNonSpace returns up to count leading bytes of input that are not
// whitespace. It leaves a read error for the next read to report.
func peekNonSpace(input *bufio.Reader, count int) string {
	var prefix []byte
	for size := 1; len(prefix) < count; size++ {
		data, _ := input.Peek(size)
		if len(data) < size {
			break
		}
		if last := data[size-1]; last > ' ' {
			prefix = append(prefix, last)
		}
	}
	return string(prefix)
}

// readNonBlankLine appends lines to text through the first that is not blank,
// and returns that line. At the end of input, the line is empty.
func readNonBlankLine(input *bufio.Reader, text *strings.Builder) (string, error) {
	for {
		line, err := input.ReadString('\n')
		text.WriteString(line)
		if err != nil && !errors.Is(err, io.EOF) {
			return "", err
		}
		if strings.TrimSpace(line) != "" {
			return line, nil
		}
		if err != nil {
			return "", nil //nolint:nilerr // io.EOF is reported as an empty line.
		}
	}
}

// recordLimiter fails once maxRecordBytes were read since byteCount was reset.
type recordLimiter struct {
	source    io.Reader
	byteCount int
}

func (r *recordLimiter) Read(buffer []byte) (int, error) {
	if r.byteCount > maxRecordBytes {
		return 0, errRecordTooLarge
	}
	count, err := r.source.Read(buffer)
	r.byteCount += count
	return count, err
}

// newlineNormalizer converts CRLF and CR to LF. A narrative with a line break
// then has the same claim digest whichever system saved the file.
type newlineNormalizer struct {
	source        io.Reader
	isAfterReturn bool
}

func (r *newlineNormalizer) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	output := buffer[:0]
	for _, character := range buffer[:count] {
		if character == '\r' {
			output = append(output, '\n')
		} else if character != '\n' || !r.isAfterReturn {
			output = append(output, character)
		}
		r.isAfterReturn = character == '\r'
	}
	return len(output), err
}
