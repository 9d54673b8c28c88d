package consensus

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

func parseAuthors(letters string) (authors replicaset.Set) {
	for _, letter := range strings.Trim(letters, "-") {
		authors.Add(int(letter - 'A'))
	}
	return authors
}

// The committee is A, B, C and D, and B leads round 1. Each input line adds certified blocks: their
// round, their authors, and the authors of their parents in each lower round. The output lists the
// new commits. Run with -rewrite to regenerate it.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		f := newFixture(4, nil)
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			for line := range strings.Lines(data.Input) {
				fields := strings.Fields(line)
				round, err := strconv.ParseUint(fields[0], 10, 64)
				require.NoError(t, err)
				var parents []replicaset.Set
				for _, letters := range fields[2:] {
					parents = append(parents, parseAuthors(letters))
				}
				f.addRound(round, parseAuthors(fields[1]), parents...)
			}
			var output strings.Builder
			for _, commit := range f.takeCommits() {
				fmt.Fprintf(&output, "commit %d:", commit.Round)
				for _, delivered := range commit.Blocks {
					fmt.Fprintf(&output, " %c%d", 'A'+delivered.Author, delivered.Round)
				}
				output.WriteString("\n")
			}
			return output.String()
		})
	})
}
