// Package display formats results, lists and status reports for a terminal.
package display

import (
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/text/language"
	"golang.org/x/text/message"
)

const simulationWarning = "simulated models; do not pay on these decisions"

// WriteJSON writes value as one line.
func WriteJSON(output io.Writer, value any) error {
	encoded, err := json.Marshal(value)
	if err == nil {
		_, err = output.Write(append(encoded, '\n'))
	}
	return err
}

// WriteJSONLines writes each of values as one line.
func WriteJSONLines[Value any](output io.Writer, values []Value) error {
	for _, value := range values {
		if err := WriteJSON(output, value); err != nil {
			return err
		}
	}
	return nil
}

func newTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

// escapeText keeps a string that a replica chose, such as a prompt version, from controlling the
// terminal or adding rows.
func escapeText(text string) string {
	if text == "" {
		return "-"
	}
	quoted := strconv.Quote(text)
	return quoted[1 : len(quoted)-1]
}

func joinText(texts []string) string { return escapeText(strings.Join(texts, ", ")) }

func formatTime(instant time.Time) string {
	if instant.IsZero() {
		return "-"
	}
	return instant.UTC().Format(time.RFC3339)
}

func formatDollars(cents int64) string {
	return message.NewPrinter(language.English).Sprintf("$%d.%02d", cents/100, cents%100)
}
