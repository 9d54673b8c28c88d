package model

import (
	"bytes"
	"io"
	"log"
	"regexp"
)

// quotedTextPattern matches from the first quotation mark, because net/http quotes the bytes of a response that it cannot parse.
var quotedTextPattern = regexp.MustCompile(`".*`)

const redactionMarker = "(response omitted)"

// redactedError hides the bytes of a malformed response, which may be part of a reply.
type redactedError struct{ error }

var malformedResponsePattern = regexp.MustCompile(`(?s)(malformed (?:HTTP|MIME)[a-z ]*).*`)

func (e redactedError) Error() string {
	return malformedResponsePattern.ReplaceAllString(e.error.Error(), "$1"+redactionMarker)
}

func (e redactedError) Unwrap() error { return e.error }

type redactingWriter struct{ output io.Writer }

func (w redactingWriter) Write(line []byte) (int, error) {
	if !bytes.Contains(line, []byte("Unsolicited response")) {
		return w.output.Write(line)
	}
	_, err := w.output.Write(quotedTextPattern.ReplaceAll(line, []byte(redactionMarker)))
	return len(line), err
}

// RedactStandardLog removes from the standard logger the bytes after a response's Content-Length,
// which net/http logs there. Call it after slog.SetDefault.
func RedactStandardLog() { log.SetOutput(redactingWriter{log.Writer()}) }
