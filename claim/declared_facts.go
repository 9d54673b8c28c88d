package claim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

// MaxDeclaredFactsBytes is the maximum size of the canonical JSON of a claim's declared facts.
// The ledger keeps them in memory while an attempt is open.
const MaxDeclaredFactsBytes = 8 << 10

// DeclaredFacts is the "facts" object of a claim, whose members the policy declares. It holds
// canonical JSON (RFC 8785), so equal facts compare equal and have one digest. The zero value
// stands for no facts; ParseDeclaredFacts returns every other valid value.
type DeclaredFacts string

// ParseDeclaredFacts converts a JSON object to its canonical form. The error is a *FieldError.
func ParseDeclaredFacts(data []byte) (DeclaredFacts, error) {
	value := jsontext.Value(bytes.Clone(data))
	if kind := value.Kind(); kind != '{' && kind != 'n' {
		return "", &FieldError{"facts", "must be a JSON object"}
	}
	// Canonicalization converts numbers to doubles, so any that it could round is refused first.
	if err := validateFactNumbers(value); err != nil {
		return "", err
	}
	// Sorting the members takes time for each level of nesting, so a value that may be too large is measured first.
	isSmall, skipDuplicateCheck := len(value) <= MaxDeclaredFactsBytes, jsontext.AllowDuplicateNames(true)
	if value.Canonicalize(skipDuplicateCheck, jsontext.ReorderRawObjects(isSmall)) != nil {
		return "", &FieldError{"facts", "must be one JSON object"}
	}
	if len(value) > MaxDeclaredFactsBytes {
		return "", &FieldError{"facts", fmt.Sprintf("has %d bytes; the limit is %d", len(value), MaxDeclaredFactsBytes)}
	}
	if !isSmall {
		_ = value.Canonicalize(skipDuplicateCheck) // The first call has validated value.
	}
	if text := string(value); text != "{}" && text != "null" {
		return DeclaredFacts(text), nil
	}
	return "", nil
}

func validateFactNumbers(value jsontext.Value) error {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(value))
	for {
		token, err := decoder.ReadToken()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return &FieldError{"facts", convertDecodeError(err).Problem}
		}
		if token.Kind() != '0' {
			continue
		}
		if number, err := strconv.ParseInt(token.String(), 10, 64); err != nil || number < -MaxCents || number > MaxCents {
			return &FieldError{
				"facts." + formatFieldName(decoder.StackPointer()),
				fmt.Sprintf("must be an integer between %d and %d, without fraction or exponent", int64(-MaxCents), int64(MaxCents)),
			}
		}
	}
}

// MarshalJSON implements json.Marshaler.
func (f DeclaredFacts) MarshalJSON() ([]byte, error) { return []byte(cmp.Or(f, "{}")), nil }

// UnmarshalJSON implements json.Unmarshaler.
func (f *DeclaredFacts) UnmarshalJSON(data []byte) (err error) {
	*f, err = ParseDeclaredFacts(data)
	return err
}

func (f DeclaredFacts) validateEncoding() error {
	if f == "" {
		return nil
	}
	canonical, err := ParseDeclaredFacts([]byte(f))
	if err == nil && canonical != f {
		return &FieldError{"facts", "is not canonical JSON; build the value with claim.ParseDeclaredFacts"}
	}
	return err
}
