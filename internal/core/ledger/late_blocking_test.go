package ledger

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPairThatBlocksMostClaimsWithLateBallotsIsMarked(t *testing.T) {
	for name, patterns := range map[string][]string{"together": {"....D..D"}, "in turn": {".......D", "....D"}} {
		f := newFixture(t, Options{})
		for index := range 200 {
			recordIndex := f.decideWithoutTally(fmt.Sprint("C", index), "AAAA.AA.AAAAA")
			for _, pattern := range patterns {
				if index%5 >= 3 {
					pattern = strings.ReplaceAll(pattern, "D", "A")
				}
				if f.getLateAttempt(recordIndex) != nil {
					f.castLateBallots(recordIndex, pattern)
				}
			}
		}
		for index, replica := range f.GetStatus().Replicas {
			require.Equal(t, index == 4 || index == 7, len(replica.CorrelatedWith) > 0, "%s: replica %d", name, index)
		}
	}
}
