package archiver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/record"
)

func TestAnIndexVersionIsKeptUnlessTheCurrentSlotHasAllItsEvidence(t *testing.T) {
	newSlot := func(key string, voters uint64, missingRationales *record.BallotSet) *archive.Slot {
		return &archive.Slot{Ballots: record.BallotSet{First: voters}, MissingRationales: missingRationales, Extents: []archive.Extent{{Key: []byte(key)}}}
	}
	none, one := &record.BallotSet{}, &record.BallotSet{First: 1}
	withOldKey := newSlot("new", 7, one)
	withOldKey.UnreadableExtents = []archive.Extent{{Key: []byte("old")}}
	for name, test := range map[string]struct {
		earlier, current *archive.Slot
		isKept           bool
	}{
		"no slot":                  {newSlot("old", 7, none), nil, true},
		"lost":                     {newSlot("old", 7, none), &archive.Slot{Absence: archive.Lost}, true},
		"fewer rationales":         {newSlot("old", 7, none), newSlot("new", 7, one), true},
		"fewer votes":              {newSlot("old", 7, none), newSlot("new", 3, none), true},
		"unknown earlier content":  {newSlot("old", 7, nil), newSlot("new", 7, one), true},
		"unknown current content":  {newSlot("old", 7, nil), newSlot("new", 7, nil), true},
		"erased":                   {newSlot("old", 7, none), &archive.Slot{Absence: archive.Erased}, false},
		"rewritten in full":        {newSlot("old", 7, nil), newSlot("new", 7, none), false},
		"the same missing reply":   {newSlot("old", 7, one), newSlot("new", 7, one), false},
		"the same extents":         {newSlot("old", 7, nil), newSlot("old", 7, one), false},
		"the key is still present": {newSlot("old", 7, none), withOldKey, false},
	} {
		require.Equal(t, test.isKept, hasOnlyKeys(test.earlier, test.current), name)
	}
}
