package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/record"
)

func TestLiarCannotDemoteAReplicaByChoosingWhichTalliesCloseTogether(t *testing.T) {
	const victim, liar = 0, 12
	for _, firstGroup := range []int{0, 1} {
		f := newFixture(t, Options{})
		// The liar's votes, for the claims on which the victim dissents and for the others.
		var groups [2][][]byte
		var victimVotes, otherVotes [][]byte
		for index := range 300 {
			subject, victimForm, group := f.admitClaim(fmt.Sprint("C", index), 1), approval, min(index%10, 1)
			if group == 0 {
				victimForm = denial
			}
			victimVotes, otherVotes = append(victimVotes, encodeVote(subject, victimForm)), append(otherVotes, encodeVote(subject, approval))
			groups[group] = append(groups[group], encodeVote(subject, approval))
		}
		f.executeRound([]int{victim}, victimVotes...)
		f.executeRound(listRange(victim+1, liar), otherVotes...)
		f.executeRound([]int{liar}, groups[firstGroup]...)
		f.executeRound([]int{liar}, groups[1-firstGroup]...)
		require.Zero(t, f.GetOpenCount())
		for _, entry := range f.listEntries() {
			require.NotEqual(t, record.KindStanding, entry.Kind)
		}
	}
}
