package scenario

import (
	"bytes"
	"fmt"
	"os"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/internal/protocol/textdecoding"
)

// MalformedAnswer in TraceLine.Answers is a reply without an answer.
const MalformedAnswer = -1

// TraceLine holds the recorded replies to one problem, indexed by replica.
type TraceLine struct {
	// Answers holds 0 for the correct answer, and equal numbers for equal answers.
	Answers []int `json:"answers"`
	// Lengths holds the number of characters of each reply.
	Lengths []int `json:"lengths"`
}

// readTrace reads the JSON Lines file at path, whose lines must have replicaCount columns.
func readTrace(path string, replicaCount int) ([]TraceLine, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var lines []TraceLine
	for index, text := range bytes.Split(textdecoding.DecodeBytes(data), []byte("\n")) {
		if len(bytes.TrimSpace(text)) == 0 {
			continue
		}
		line, err := parseTraceLine(text, replicaCount)
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, index+1, err)
		}
		lines = append(lines, line)
	}
	if len(lines) == 0 {
		return nil, fmt.Errorf("%s has no lines", path)
	}
	return lines, nil
}

func parseTraceLine(text []byte, replicaCount int) (line TraceLine, err error) {
	switch err := json.Unmarshal(text, &line); {
	case err != nil:
		return line, err
	case len(line.Answers) != replicaCount || len(line.Lengths) != replicaCount:
		return line, fmt.Errorf("has %d answers and %d lengths, but models.families has %d replicas", len(line.Answers), len(line.Lengths), replicaCount)
	case slices.Min(line.Answers) < MalformedAnswer || slices.Max(line.Answers) > maxReplicaCount:
		return line, fmt.Errorf("answers must be between %d and %d, got %v", MalformedAnswer, maxReplicaCount, line.Answers)
	}
	return line, nil
}
