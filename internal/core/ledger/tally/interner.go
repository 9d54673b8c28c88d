package tally

import (
	"slices"
	"strings"
	"sync"

	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// maxInternedCount bounds the table of an interner; a full table is cleared.
const maxInternedCount = 4096

// voteLabels holds the strings of a vote. It is immutable.
type voteLabels struct {
	reasonCodes   []string
	PromptVersion string
	Abstention    *decision.Abstention
}

// interner returns shared copies of the strings in votes. A decoded vote points into its block,
// which an open tally must not retain, and shared copies stay in the CPU cache while tens of
// thousands of tallies are open. It is safe for concurrent use.
type interner struct {
	mutex  sync.Mutex
	labels map[string]*voteLabels
}

// internLabels returns the strings of vote. Those of an abstention are rare, and are not shared.
func (i *interner) internLabels(vote *wire.Vote, maxPromptVersionBytes int) *voteLabels {
	promptVersion := vote.PromptVersion[:min(len(vote.PromptVersion), maxPromptVersionBytes)]
	labels := i.internAnswer(decision.ParseForm(vote).ReasonCodes, promptVersion)
	if abstention := decision.ParseAbstention(vote); abstention != nil {
		return &voteLabels{PromptVersion: labels.PromptVersion, Abstention: abstention}
	}
	return labels
}

// internAnswer returns a copy of codes, and PromptVersion as valid UTF-8.
func (i *interner) internAnswer(codes []string, promptVersion string) *voteLabels {
	key := append(append(make([]byte, 0, 256), byte(len(promptVersion))), promptVersion...)
	for _, code := range codes {
		key = append(append(key, code...), ',')
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	shared := i.labels[string(key)]
	if shared != nil && slices.Equal(shared.reasonCodes, codes) {
		return shared
	}
	shared = &voteLabels{PromptVersion: strings.ToValidUTF8(strings.Clone(promptVersion), "?")}
	for _, code := range codes {
		shared.reasonCodes = append(shared.reasonCodes, strings.Clone(code))
	}
	if i.labels == nil || len(i.labels) >= maxInternedCount {
		i.labels = map[string]*voteLabels{}
	}
	i.labels[string(key)] = shared
	return shared
}
