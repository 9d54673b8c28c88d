package verify

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/textdecoding"
)

// maxNoteFileBytes exceeds the size of any signed note.
const maxNoteFileBytes = 1 << 20

func newDecoder(input io.Reader) *jsontext.Decoder {
	return jsontext.NewDecoder(textdecoding.NewReader(input))
}

// VerifyStream applies VerifyDocument to each JSON document in input, such as the lines of a JSON
// Lines file, and writes the descriptions to output. It stops at the first document that is invalid,
// or that contradicts an earlier one, which is ErrFork. If input is an export, it applies VerifyExport.
func (v *Verifier) VerifyStream(input io.Reader, output io.Writer) error {
	decoder, documents := newDecoder(input), documentVerifier{v, forkDetector{}}
	for number := 1; ; number++ {
		document, err := decoder.ReadValue()
		switch {
		case errors.Is(err, io.EOF) && number == 1:
			return errors.New("the input holds no JSON document")
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("document %d is not valid JSON: %w", number, err)
		}
		var description string
		if line := (ExportLine{}); number == 1 && json.Unmarshal(document, &line) == nil && line.Export != nil {
			if description, err = v.verifyExport(decoder, document, nil, false); err != nil {
				return err
			}
		} else if description, err = documents.verifyDocument(document); err != nil {
			return fmt.Errorf("document %d: %w", number, err)
		}
		if _, err := fmt.Fprintln(output, description); err != nil {
			return err
		}
	}
}

// ReadCheckpoints returns the largest checkpoint of each committee in input, without checking its
// signatures. The input is a signed note, or any JSON with certificates, such as a result or an export.
func ReadCheckpoints(input io.Reader) (signedNotes []string, err error) {
	text := bufio.NewReader(textdecoding.NewReader(input))
	if start, _ := text.Peek(len("quorate/")); string(start) == "quorate/" {
		signedNote, err := io.ReadAll(io.LimitReader(text, maxNoteFileBytes))
		// A note ends in exactly one LF, but jq -r appends another, and some shells write CRLF.
		signedNote = append(bytes.TrimSpace(bytes.ReplaceAll(signedNote, []byte("\r\n"), []byte("\n"))), '\n')
		if err == nil {
			_, err = checkpoint.ParseUnverified(signedNote)
		}
		return []string{string(signedNote)}, err
	}
	notes, sizes := map[string]string{}, map[string]uint64{}
	for decoder := jsontext.NewDecoder(text); ; {
		token, err := decoder.ReadToken()
		if errors.Is(err, io.EOF) && len(notes) > 0 {
			return slices.Sorted(maps.Values(notes)), nil
		} else if err != nil {
			return nil, errors.New("the input is neither a checkpoint nor valid JSON with a certificate")
		}
		if kind, length := decoder.StackIndex(decoder.StackDepth()); kind != '{' || length%2 == 0 || token.String() != "checkpoint" || decoder.PeekKind() != '"' {
			continue
		}
		var signedNote string
		if err := json.UnmarshalDecode(decoder, &signedNote); err != nil {
			return nil, err
		}
		if parsed, err := checkpoint.ParseUnverified([]byte(signedNote)); err == nil && parsed.Size > sizes[parsed.Origin] {
			notes[parsed.Origin], sizes[parsed.Origin] = signedNote, parsed.Size
		}
	}
}
