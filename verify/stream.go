package verify

import (
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// VerifyStream applies VerifyDocument to each JSON document in input, such as the lines of a JSON
// Lines file, and writes the descriptions to output. It stops at the first invalid document. A
// byte-order mark selects UTF-8 or UTF-16, in which some shells save redirected output.
func (v *Verifier) VerifyStream(input io.Reader, output io.Writer) error {
	decoder := jsontext.NewDecoder(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))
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
		description, err := v.VerifyDocument(document)
		if err != nil {
			return fmt.Errorf("document %d: %w", number, err)
		}
		if _, err := fmt.Fprintln(output, description); err != nil {
			return err
		}
	}
}
