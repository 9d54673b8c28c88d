package checker

import (
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// convertDecodeError rewords an error of the JSON decoder. The decoder varies
// its own wording between processes, but the ledger logs why it rejected a
// policy, and that record must be identical on every node.
func convertDecodeError(err error) error {
	if syntactic, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		if errors.Is(err, jsontext.ErrDuplicateName) {
			return fmt.Errorf("duplicate key %.128q", syntactic.JSONPointer)
		}
		return fmt.Errorf("invalid JSON at byte offset %d", syntactic.ByteOffset)
	}
	if semantic, ok := errors.AsType[*json.SemanticError](err); ok {
		if errors.Is(err, json.ErrUnknownName) {
			return fmt.Errorf("unknown key %.128q", semantic.JSONPointer)
		}
		return fmt.Errorf("invalid type or value at %.128q", semantic.JSONPointer)
	}
	return errors.New("invalid JSON")
}
