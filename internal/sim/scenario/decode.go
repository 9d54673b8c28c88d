package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/parser"

	"github.com/lorvane/quorate/internal/protocol/textdecoding"
)

// KeyError reports an invalid key or value of a scenario file.
type KeyError struct {
	// Key is a path such as "events[2].kill[0]".
	Key     string
	Line    int
	Problem string
}

func (e *KeyError) Error() string { return fmt.Sprintf("line %d: %s: %s", e.Line, e.Key, e.Problem) }

// The YAML library truncates 1.5 to an integer, and reports an invalid duration without its
// position. checkValue therefore examines the keys of these two types first.
var (
	durationKeyPattern = regexp.MustCompile(`\b(duration|expiry|answer_window|at|from|until|ramp|rollout|min|median|p99|max|delay|jitter)$`)
	integerKeyPattern  = regexp.MustCompile(`\b(seed|committees|slots|burst|max_\w+|\w+_bytes|(replicas|kill|wipe|start|backup|restore|pause|resume|remove_waiver|partition)\[.*)$`)
)

// document lists the keys and values of a file in order, so that an error can name its line.
type document []ast.Node

// Visit implements ast.Visitor.
func (d *document) Visit(node ast.Node) ast.Visitor {
	*d = append(*d, node)
	return d
}

func getKey(node ast.Node) string { return strings.TrimLeft(node.GetPath(), "$.") }

// findLine returns 0 if the file lacks key.
func (d document) findLine(key string) int {
	for _, node := range d {
		if getKey(node) == key {
			return node.GetToken().Position.Line
		}
	}
	return 0
}

// newError returns an error at the line of key or, if key has its default
// value, at the line of its nearest ancestor in the file.
func (d document) newError(key, format string, arguments ...any) *KeyError {
	ancestor := key
	for d.findLine(ancestor) == 0 && ancestor != "" {
		ancestor = ancestor[:max(0, strings.LastIndexAny(ancestor, ".["))]
	}
	return &KeyError{Key: cmp.Or(key, "document"), Line: max(1, d.findLine(ancestor)), Problem: fmt.Sprintf(format, arguments...)}
}

// decodeDocument decodes data over the defaults in target.
func decodeDocument(data []byte, target *Scenario) (nodes document, err error) {
	file, err := parser.ParseBytes(textdecoding.DecodeBytes(data), 0)
	switch {
	case err != nil:
		return nil, nodes.locateError(err)
	case len(file.Docs) > 1:
		return nil, fmt.Errorf("file has %d YAML documents; expected 1", len(file.Docs))
	case len(file.Docs) == 0 || file.Docs[0].Body == nil:
		return nil, nil
	}
	ast.Walk(&nodes, file.Docs[0].Body)
	for _, node := range nodes {
		if err := nodes.checkValue(node); err != nil {
			return nil, err
		}
	}
	return nodes, nodes.locateError(yaml.NodeToValue(file.Docs[0].Body, target, yaml.Strict()))
}

func (d document) checkValue(node ast.Node) error {
	key := getKey(node)
	switch node := node.(type) {
	case *ast.AnchorNode, *ast.AliasNode, *ast.TagNode:
		return d.newError(key, "YAML anchors, aliases and tags are not supported")
	case *ast.NullNode:
		return d.newError(key, "has no value")
	case *ast.FloatNode:
		if integerKeyPattern.MatchString(key) {
			return d.newError(key, "must have type int, got %v", node.Value)
		}
	case *ast.MappingValueNode:
		key, text := getKey(node.Value), node.Value.GetToken().Value
		if duration, err := time.ParseDuration(text); (err != nil || duration < 0) && durationKeyPattern.MatchString(key) {
			return d.newError(key, "must be a non-negative duration such as 500ms or 2s, got %q", text)
		}
	}
	return nil
}

// locateError adds the line, and the key if d has it, to an error of the YAML library.
func (d document) locateError(err error) error {
	positioned, ok := errors.AsType[yaml.Error](err)
	if !ok {
		return err
	}
	problem := positioned.GetMessage()
	if mismatch, ok := errors.AsType[*yaml.TypeError](err); ok {
		problem = fmt.Sprintf("must have type %s, got %q", mismatch.DstType, mismatch.Token.Value)
	}
	for _, node := range d {
		if entry, ok := node.(*ast.MappingValueNode); ok && entry.Key.GetToken() == positioned.GetToken() {
			return d.newError(getKey(entry.Value), "unknown key")
		}
		if node.GetToken() == positioned.GetToken() {
			return d.newError(getKey(node), "%s", problem)
		}
	}
	return fmt.Errorf("line %d: %s", positioned.GetToken().Position.Line, problem)
}

func formatElementKey(key string, index int) string { return fmt.Sprintf("%s[%d]", key, index) }
