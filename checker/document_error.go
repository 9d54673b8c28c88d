package checker

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// keyError is an error in the value at one JSON pointer of a policy document.
type keyError struct {
	pointer jsontext.Pointer
	message string
}

func (e *keyError) Error() string { return e.message }

var pathToPointer = strings.NewReplacer("[", "/", "]", "", ".", "/")

// newKeyError returns an error whose message is path, such as rules[2].name, and the formatted text.
func newKeyError(path, format string, arguments ...any) error {
	return &keyError{jsontext.Pointer("/" + pathToPointer.Replace(path)), path + fmt.Sprintf(format, arguments...)}
}

// locateError adds the line in document that err concerns. It also rewords the errors of the JSON
// decoder: the decoder varies its own wording between processes, but the ledger logs why it
// rejected a policy, and that record must be identical on every node.
func locateError(document []byte, err error) error {
	var offset int64
	if syntactic, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		offset, err = syntactic.ByteOffset, fmt.Errorf("invalid JSON at byte offset %d", syntactic.ByteOffset)
		if errors.Is(syntactic, jsontext.ErrDuplicateName) {
			err = fmt.Errorf("duplicate key %.128q", syntactic.JSONPointer)
		}
	} else if semantic, ok := errors.AsType[*json.SemanticError](err); ok {
		offset, err = findOffset(document, semantic.JSONPointer), fmt.Errorf("invalid type or value at %.128q", semantic.JSONPointer)
		if errors.Is(semantic, json.ErrUnknownName) {
			err = fmt.Errorf("unknown key %.128q", semantic.JSONPointer)
		}
	} else if invalid, ok := errors.AsType[*keyError](err); ok {
		offset = findOffset(document, invalid.pointer)
	} else {
		return err
	}
	return fmt.Errorf("line %d: %w", 1+bytes.Count(document[:min(int(offset), len(document))], []byte("\n")), err)
}

// findOffset returns the offset of the value at pointer or, if that is absent, of its nearest ancestor.
func findOffset(document []byte, pointer jsontext.Pointer) (offset int64) {
	decoder := jsontext.NewDecoder(bytes.NewReader(document))
	for matchedLength := -1; ; {
		if _, err := decoder.ReadToken(); err != nil {
			return offset
		}
		if current := decoder.StackPointer(); len(current) > matchedLength && current.Contains(pointer) {
			matchedLength, offset = len(current), decoder.InputOffset()
		}
	}
}
