package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"time"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/parser"
)

// KeyError reports an invalid key or value of a scenario file.
type KeyError struct {
	// Key is a path such as "events[2].kill[0]".
	Key     string
	Line    int
	Problem string
}

func (e *KeyError) Error() string { return fmt.Sprintf("line %d: %s: %s", e.Line, e.Key, e.Problem) }

// keyLines maps the path of every key and list element in a file to its line.
type keyLines map[string]int

// newError returns an error at the line of key or, if key has its default
// value, at the line of its nearest ancestor in the file.
func (lines keyLines) newError(key, format string, arguments ...any) *KeyError {
	ancestor := key
	for lines[ancestor] == 0 && ancestor != "" {
		ancestor = ancestor[:max(0, strings.LastIndexAny(ancestor, ".["))]
	}
	if key == "" {
		key = "document"
	}
	return &KeyError{Key: key, Line: max(1, lines[ancestor]), Problem: fmt.Sprintf(format, arguments...)}
}

// decodeDocument decodes data over the defaults in target. It walks the syntax
// tree because yaml.Unmarshal truncates 1.5 to an integer, reads null as a zero
// value, and reports an invalid duration without its key or line.
func decodeDocument(data []byte, target *Scenario) (keyLines, error) {
	file, err := parser.ParseBytes(bytes.TrimPrefix(data, []byte("\ufeff")), 0)
	if err != nil {
		if positioned, ok := errors.AsType[yaml.Error](err); ok {
			return nil, fmt.Errorf("line %d: %s", positioned.GetToken().Position.Line, positioned.GetMessage())
		}
		return nil, err
	}
	if len(file.Docs) > 1 {
		return nil, fmt.Errorf("file has %d YAML documents; expected 1", len(file.Docs))
	}
	lines := keyLines{}
	if len(file.Docs) == 0 || file.Docs[0].Body == nil {
		return lines, nil
	}
	return lines, lines.decodeNode(file.Docs[0].Body, "", reflect.ValueOf(target).Elem())
}

func (lines keyLines) decodeNode(node ast.Node, key string, target reflect.Value) error {
	switch node.Type() {
	case ast.AnchorType, ast.AliasType, ast.TagType:
		return lines.newError(key, "YAML anchors, aliases and tags are not supported")
	case ast.NullType:
		return lines.newError(key, "has no value")
	}
	switch target.Kind() {
	case reflect.Pointer:
		target.Set(reflect.New(target.Type().Elem()))
		return lines.decodeNode(node, key, target.Elem())
	case reflect.Struct:
		return lines.decodeMapping(node, key, target)
	case reflect.Slice:
		return lines.decodeSequence(node, key, target)
	default:
		return lines.decodeScalar(node, key, target)
	}
}

func (lines keyLines) decodeMapping(node ast.Node, key string, target reflect.Value) error {
	mapping, ok := node.(ast.MapNode)
	if !ok {
		return lines.newError(key, "must be a mapping")
	}
	for entry := mapping.MapRange(); entry.Next(); {
		name := entry.Key().GetToken()
		childKey := strings.TrimPrefix(key+"."+name.Value, ".")
		lines[childKey] = name.Position.Line
		field, ok := findField(target, name.Value)
		if !ok {
			return lines.newError(childKey, "unknown key")
		}
		if err := lines.decodeNode(entry.Value(), childKey, field); err != nil {
			return err
		}
	}
	return nil
}

func findField(target reflect.Value, name string) (reflect.Value, bool) {
	for _, field := range reflect.VisibleFields(target.Type()) {
		if !field.Anonymous && field.Tag.Get("yaml") == name {
			return target.FieldByIndex(field.Index), true
		}
	}
	return reflect.Value{}, false
}

func (lines keyLines) decodeSequence(node ast.Node, key string, target reflect.Value) error {
	sequence, ok := node.(*ast.SequenceNode)
	if !ok {
		return lines.newError(key, "must be a list")
	}
	target.Set(reflect.MakeSlice(target.Type(), len(sequence.Values), len(sequence.Values)))
	for index, element := range sequence.Values {
		elementKey := formatElementKey(key, index)
		lines[elementKey] = element.GetToken().Position.Line
		if err := lines.decodeNode(element, elementKey, target.Index(index)); err != nil {
			return err
		}
	}
	return nil
}

func formatElementKey(key string, index int) string { return fmt.Sprintf("%s[%d]", key, index) }

func (lines keyLines) decodeScalar(node ast.Node, key string, target reflect.Value) error {
	if _, ok := node.(ast.ScalarNode); !ok {
		return lines.newError(key, "must be a scalar")
	}
	text := node.GetToken().Value
	if duration, ok := reflect.TypeAssert[*time.Duration](target.Addr()); ok {
		var err error
		if *duration, err = time.ParseDuration(text); err != nil || *duration < 0 {
			return lines.newError(key, "must be a non-negative duration such as 500ms or 2s, got %q", text)
		}
		return nil
	}
	isInteger := target.CanInt() || target.CanUint()
	if (isInteger && node.Type() != ast.IntegerType) || yaml.NodeToValue(node, target.Addr().Interface()) != nil {
		return lines.newError(key, "must have type %s, got %q", target.Type(), text)
	}
	return nil
}
