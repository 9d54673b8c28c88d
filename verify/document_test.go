package verify

import (
	"bytes"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/record"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

// visitMutations calls visit with every document that differs from value in one changed, added or
// removed member or element. path names the difference.
func visitMutations(value any, path string, visit func(path string, mutated any)) {
	visit(path+" null", nil)
	switch value := value.(type) {
	case map[string]any:
		for _, name := range []string{"extra", "epochs", "simulated", "abort_reason", "superseded_by", "rationale", "headers", "facts"} {
			if _, exists := value[name]; !exists {
				mutated := maps.Clone(value)
				mutated[name] = nil
				visit(path+"."+name+" added", mutated)
			}
		}
		for name, member := range value {
			mutated := maps.Clone(value)
			delete(mutated, name)
			visit(path+"."+name+" removed", mutated)
			visitMutations(member, path+"."+name, func(path string, member any) {
				mutated[name] = member
				visit(path, mutated)
			})
		}
	case []any:
		for index, element := range value {
			elementPath := fmt.Sprintf("%s[%d]", path, index)
			if skippedElements.MatchString(elementPath) {
				continue
			}
			visit(elementPath+" removed", slices.Delete(slices.Clone(value), index, index+1))
			visit(elementPath+" repeated", slices.Insert(slices.Clone(value), index, element))
			mutated := slices.Clone(value)
			visitMutations(element, elementPath, func(path string, element any) {
				mutated[index] = element
				visit(path, mutated)
			})
		}
	case string:
		visit(path+" extended", value+"\n")
		if characters, padding := []rune(value), len(value)-len(strings.TrimRight(value, "=")); len(characters) > padding {
			// The last base64 digit before the padding has bits that a lenient decoder ignores.
			characters[len(characters)-padding-1]++
			visit(path+" changed", string(characters))
		}
	case float64:
		visit(path+" incremented", value+1)
		visit(path+" negated", -value-1)
	case bool:
		visit(path+" inverted", !value)
	}
}

// skippedElements have the same structure as element 0 of their array.
var skippedElements = regexp.MustCompile(`^audit\.votes\[[1-9]\]$|policy\.(codes|rules)\[[1-9][0-9]*\]$`)

func (f *fixture) buildDocuments() map[string][]byte {
	documents := map[string][]byte{"audit": encodeJSON(f.t, f.newAudit()), "abort": encodeJSON(f.t, f.newResult(exampleAbort, 9))}
	for _, evidence := range f.listValidEvidence() {
		documents[evidence.Kind] = evidence.Encode()
	}
	f.replaceKey(3, 9)
	result := f.newAudit().Result
	documents["result"], documents["certificate"] = encodeJSON(f.t, result), encodeJSON(f.t, result.Certificate)
	documents["exclusion"] = encodeJSON(f.t, f.newExclusion(f.listValidEvidence()[0]))
	return documents
}

func TestEveryMutationIsRejectedOrReported(t *testing.T) {
	f := newFixture(t, 1)
	for name, document := range f.buildDocuments() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var value any
			require.NoError(t, json.Unmarshal(document, &value))
			reformatted, err := json.Marshal(value, json.Deterministic(true), jsontext.WithIndent("\t"), jsontext.EscapeForHTML(true))
			require.NoError(t, err)
			original, err := f.verifier.VerifyDocument(reformatted)
			require.NoError(t, err)

			var accepted []string
			visitMutations(value, name, func(path string, mutated any) {
				if description, err := f.verifier.VerifyDocument(encodeJSON(t, mutated)); err == nil {
					require.NotEqual(t, original, description, path)
					accepted = append(accepted, path)
				}
			})
			var expected []string
			if name == "audit" {
				expected = []string{
					"audit.votes[0].rationale removed", "audit.votes[10].rationale_base64 removed",
					"audit.votes[11].rationale removed", "audit.votes[11] removed",
				}
			}
			require.ElementsMatch(t, expected, accepted)
		})
	}
}

func TestStreamAcceptsListsLinesAndByteOrderMarks(t *testing.T) {
	f := newFixture(t, 1)
	log := f.newExampleLog(0)
	exclusion := f.newExclusion(f.newBlockEquivocation(block.Draft{Author: 6, Round: 1}, block.Draft{Author: 6, Round: 1, Watermark: 1}))
	log.entries = append(log.entries, record.Entry{Decision: &exampleAbort}, exclusion.Record)
	abort := Result{Decision: exampleAbort, Certificate: log.certifyRecord(0, 2).Certificate}
	lines := fmt.Sprintf("%[1]s\r\n\r\n{\"results\":[%[1]s],\"events\":[%[2]s],\"cursor\":\"7\"}\n{\"evidence\":[%[2]s]}", encodeJSON(t, abort), encodeJSON(t, log.certifyRecord(1, 2)))
	utf16Lines, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(lines)
	require.NoError(t, err)
	for _, input := range []string{lines, "\ufeff" + lines, utf16Lines} {
		var output bytes.Buffer
		require.NoError(t, f.verifier.VerifyStream(strings.NewReader(input), &output))
		require.Equal(t, `valid result: claim CLM-1, attempt 1: abort, expired
valid result: claim CLM-1, attempt 1: abort, expired
valid event: replica 6 was excluded for block_equivocation
valid list of length 2; its order, completeness and cursor are not certified
valid evidence: replica 6 was excluded for block_equivocation
valid list of length 1; its order, completeness and cursor are not certified
`, output.String())
	}
}

func TestStreamErrorsNameDocumentAndCause(t *testing.T) {
	f := newFixture(t, 1)
	valid := string(encodeJSON(t, f.newResult(exampleAbort, 9)))
	forged := strings.Replace(valid, `"expired"`, `"contested"`, 1)
	for input, expected := range map[string]string{
		"":                             "no JSON document",
		valid + "\n" + valid[:100]:     "document 2 is not valid JSON",
		valid + "\n" + forged:          "document 2: invalid result: decision.abort_reason differs",
		`{"results":[` + forged + `]}`: "results[0]: invalid result",
		`{"code":"not_found"}`:         "not a result, certificate",
		`[]`:                           "not a JSON object",
		strings.Replace(valid, `"attempt":1`, `"attempt":2,"attempt":1`, 1):     "duplicate",
		strings.Replace(valid, `"attempt":1`, `"attempt":1,"supporters":[]`, 1): "member .decision.supporters is",
	} {
		require.ErrorContains(t, f.verifier.VerifyStream(strings.NewReader(input), new(bytes.Buffer)), expected)
	}
}

// fuzzDocuments checks that the verifier never panics, and accepts nothing that proves more than
// the seed documents do: the fuzzer cannot sign.
func fuzzDocuments(fuzzer *testing.F, names ...string) {
	f := newFixture(fuzzer, 1)
	provable := map[string]bool{}
	getStatement := func(description string) string {
		_, statement, _ := strings.Cut(description, ": ")
		statement, _, _ = strings.Cut(statement, ";")
		return statement
	}
	for name, document := range f.buildDocuments() {
		description, err := f.verifier.VerifyDocument(document)
		require.NoError(fuzzer, err)
		provable[getStatement(description)] = true
		if slices.Contains(names, name) {
			fuzzer.Add(document)
		}
	}
	fuzzer.Fuzz(func(t *testing.T, document []byte) {
		if description, err := f.verifier.VerifyDocument(document); err == nil && !strings.HasPrefix(description, "valid list of length 0") {
			require.Contains(t, provable, getStatement(description))
		}
	})
}

func FuzzCertificate(fuzzer *testing.F) { fuzzDocuments(fuzzer, "certificate", "result", "abort") }

func FuzzEvidence(fuzzer *testing.F) {
	fuzzDocuments(fuzzer, "block_equivocation", "vote_equivocation", "failed_check", "exclusion")
}

func FuzzAudit(fuzzer *testing.F) { fuzzDocuments(fuzzer, "audit") }
