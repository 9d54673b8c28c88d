package lossacceptance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestArchiveCheckNeedsMoreThanFReaders(t *testing.T) {
	const keptSize, weakQuorumSize = 5, 2
	newState := func(buckets ...*wire.BucketState) *wire.HistoryState { return &wire.HistoryState{Buckets: buckets} }
	var (
		equal         = newState(&wire.BucketState{Url: "a", ListedLogSize: keptSize, LogSize: keptSize})
		longer        = newState(&wire.BucketState{Url: "a", ListedLogSize: keptSize, LogSize: 9})
		failed        = newState(&wire.BucketState{Url: "a", ListedLogSize: keptSize, Error: "denied"})
		pending       = newState(&wire.BucketState{Url: "a", ListedLogSize: keptSize, IsPending: true})
		contradicting = newState(&wire.BucketState{Url: "a", ListedLogSize: keptSize, IsContradicting: true})
		dropped       = newState(&wire.BucketState{Url: "old", ListedLogSize: keptSize - 1, Error: "deleted"})
		witnessed     = newState(equal.Buckets[0], &wire.BucketState{Url: "b", ListedLogSize: 9, LogSize: 8})
		shown         = &wire.HistoryState{Buckets: equal.Buckets, ShownLogSize: 7}
		earlier       = &wire.HistoryState{ArchivedLogSize: 9}
	)
	for name, test := range map[string]struct {
		states   []*wire.HistoryState
		lostURLs []string
		expected string
	}{
		"one node overstates the size":      {states: []*wire.HistoryState{equal, equal, longer, nil}},
		"one node overstates the feed":      {states: []*wire.HistoryState{equal, equal, shown, nil}},
		"one node cannot read":              {states: []*wire.HistoryState{equal, equal, failed, nil}},
		"a shorter log has another bucket":  {states: []*wire.HistoryState{equal, equal, equal, dropped}},
		"the bucket is lost":                {[]*wire.HistoryState{failed, failed, failed, nil}, []string{"a"}, ""},
		"another bucket is lost":            {[]*wire.HistoryState{failed, failed, failed, nil}, []string{"b"}, "denied"},
		"a bucket that is named lost works": {[]*wire.HistoryState{longer, longer, longer, nil}, []string{"a"}, "the archive has 9"},
		"a liar beside a failed node":       {[]*wire.HistoryState{equal, failed, longer, nil}, nil, "the archive has 9"},
		"two nodes read an outdated mount":  {[]*wire.HistoryState{equal, equal, longer, longer}, nil, "the archive has 9"},
		"two nodes read a fork":             {[]*wire.HistoryState{equal, equal, contradicting, contradicting}, nil, "another log"},
		"one reader":                        {[]*wire.HistoryState{equal, pending, pending, nil}, nil, "has not answered"},
		"one witness.json has survived":     {[]*wire.HistoryState{equal, equal, equal, witnessed}, nil, `the archive has 8, in "b" according to replicas [3]`},
		"the bucket has a fork":             {[]*wire.HistoryState{contradicting, contradicting, equal, nil}, nil, "another log"},
		"the feed has shown more":           {[]*wire.HistoryState{shown, shown, equal, nil}, nil, "has shown the payments of 7 records"},
		"nodes of an earlier release":       {[]*wire.HistoryState{earlier, earlier, earlier, nil}, nil, "the archive has 9"},
	} {
		if err := NewAssessment(test.states, weakQuorumSize, keptSize).CheckArchive(test.lostURLs); test.expected == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.expected, name)
		}
	}
}

func TestBucketThatOneNodeInventsIsNeverPending(t *testing.T) {
	const keptSize, weakQuorumSize = 5, 2
	honest := &wire.HistoryState{Buckets: []*wire.BucketState{{Url: "a", ListedLogSize: keptSize, LogSize: keptSize}}}
	faulty := &wire.HistoryState{Buckets: []*wire.BucketState{{Url: "invented", ListedLogSize: keptSize, IsPending: true}}}
	assessment := NewAssessment([]*wire.HistoryState{honest, honest, honest, faulty}, weakQuorumSize, keptSize)
	require.False(t, assessment.isPending())
	require.Regexp(t, `replicas \[3\] cannot read.*stop those faulty replicas`, assessment.CheckArchive(nil).Error())
	require.NoError(t, assessment.CheckArchive([]string{"invented"}))
	require.True(t, NewAssessment([]*wire.HistoryState{honest, honest, faulty, faulty}, weakQuorumSize, keptSize).isPending())
}
