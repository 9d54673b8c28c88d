package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCalibrationLearnsWhichBallotsAgreeWithTheCommit(t *testing.T) {
	for name, test := range map[string]struct {
		timely, late string
		expected     []int
	}{
		"late ballots": {"AAAAAAAAAAA..", "...........HD", listRange(0, 12)},
		"abort":        {evenSplit, "", nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Options{})
			subject := f.admitClaim("claim", 1)
			f.castBallots(subject, test.timely)
			f.castBallots(subject, test.late)
			var agreeing []int
			for replica, observed := range f.buffers.Observations {
				require.True(t, observed.Cast)
				if observed.AgreesWithCommit {
					agreeing = append(agreeing, replica)
				}
			}
			require.Equal(t, test.expected, agreeing)
		})
	}
}
