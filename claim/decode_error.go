package claim

import (
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// maxReportedFieldLength bounds the part of a client's key that an error repeats.
const maxReportedFieldLength = 64

// convertDecodeError converts an error of the JSON decoder to a FieldError.
// The result contains no field value, so it is safe to log.
func convertDecodeError(err error) *FieldError {
	if syntactic, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		field := formatFieldName(syntactic.JSONPointer)
		switch {
		case errors.Is(err, jsontext.ErrDuplicateName):
			return &FieldError{field, "is a duplicate key"}
		case errors.Is(err, io.ErrUnexpectedEOF):
			return &FieldError{field, "JSON is empty or truncated"}
		default:
			return &FieldError{field, fmt.Sprintf("invalid JSON or UTF-8 at byte offset %d", syntactic.ByteOffset)}
		}
	}
	semantic, ok := errors.AsType[*json.SemanticError](err)
	if !ok {
		return &FieldError{"claim", "JSON is empty or truncated"}
	}
	field := formatFieldName(semantic.JSONPointer)
	switch {
	case errors.Is(err, json.ErrUnknownName):
		return &FieldError{field, "is an unknown key (keys are case-sensitive, and a fact that the policy declares belongs in \"facts\")"}
	case errors.Is(err, strconv.ErrRange):
		return &FieldError{field, "overflows a 64-bit integer"}
	case semantic.GoType == nil || semantic.GoType.Kind() == reflect.Struct:
		return &FieldError{field, "must be a JSON object"}
	case semantic.GoType.Kind() == reflect.String:
		return &FieldError{field, "must be a JSON string"}
	default:
		return &FieldError{field, "must be a JSON integer, without quotes, fraction or exponent"}
	}
}

// formatFieldName converts pointer to a dotted name of bounded length, with
// control characters escaped.
func formatFieldName(pointer jsontext.Pointer) string {
	name := strings.Join(slices.Collect(pointer.Tokens()), ".")
	if name == "" {
		return "claim"
	}
	quoted := fmt.Sprintf("%.*q", maxReportedFieldLength, name)
	return quoted[1 : len(quoted)-1]
}
