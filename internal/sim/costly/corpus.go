package costly

import (
	"bytes"
	"embed"

	"github.com/go-json-experiment/json"
	"google.golang.org/protobuf/reflect/protoreflect"
)

//go:embed corpus
var corpusFiles embed.FS

// Entry is one line of a corpus file.
type Entry struct {
	// Objective names the cost that the message maximizes.
	Objective string  `json:"objective"`
	Fields    []Field `json:"fields"`
}

// GetCorpusPath returns the file of a message type, relative to the directory of this package.
func GetCorpusPath(descriptor protoreflect.MessageDescriptor) string {
	return "corpus/" + string(descriptor.Name()) + ".jsonl"
}

// ReadCorpus returns the costliest known messages of a type, or nil if it has no corpus.
func ReadCorpus(descriptor protoreflect.MessageDescriptor) (entries []Entry) {
	content, _ := corpusFiles.ReadFile(GetCorpusPath(descriptor))
	for line := range bytes.Lines(content) {
		var entry Entry
		if err := json.Unmarshal(line, &entry); err != nil {
			panic(err) // The file is part of the program.
		}
		entries = append(entries, entry)
	}
	return entries
}
