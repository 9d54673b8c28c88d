package decision

import (
	"cmp"
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// Grouping holds the sets of ballots that agree in meaning. It has a fixed size, so that a
// caller can keep it on the stack.
//
// Agreement is a sliding window over the amounts. Rounding to buckets would separate amounts
// one cent apart, and chaining neighbours would admit any spread.
type Grouping struct {
	order       [cluster.MaxReplicaCount]uint8
	windows     [cluster.MaxReplicaCount]replicaset.Set
	windowCount int
	answerCount int
}

// Build groups the last answers of the replicas in answered, which must all have one.
func (g *Grouping) Build(ballots []Ballot, answered replicaset.Set, policy *checker.Policy) {
	g.answerCount, g.windowCount = 0, 0
	for replica := range answered.All() {
		g.order[g.answerCount] = uint8(replica)
		g.answerCount++
	}
	order := g.order[:g.answerCount]
	slices.SortStableFunc(order, func(left, right uint8) int {
		return compareForms(ballots[left].GetLastForm(), ballots[right].GetLastForm())
	})

	var members replicaset.Set
	end := 0
	for start, replica := range order {
		lowest := ballots[replica].GetLastForm()
		if start == 0 || compareForms(ballots[order[start-1]].GetLastForm(), lowest) != 0 {
			// The upper edge never decreases within one verdict and code set, so end only advances.
			width := policy.GetWindowWidth(lowest.PayoutCents)
			for ; end < len(order) && isInWindow(lowest, width, ballots[order[end]].GetLastForm()); end++ {
				members = members.With(int(order[end]))
			}
			g.windows[g.windowCount] = members
			g.windowCount++
		}
		members.Remove(int(replica))
	}
}

// GetWindows returns one window for each distinct form: the replicas whose verdict and codes
// equal that form's and whose amounts are at most one tolerance above it. Windows with the same
// verdict and codes are in ascending order of amount.
func (g *Grouping) GetWindows() []replicaset.Set { return g.windows[:g.windowCount] }

// FindLargestWindow returns the first of the windows that have the most members.
func (g *Grouping) FindLargestWindow() replicaset.Set {
	var largest replicaset.Set
	for _, window := range g.GetWindows() {
		if window.Count() > largest.Count() {
			largest = window
		}
	}
	return largest
}

// FindMedian returns the replica with the lower-median amount among members, which is a
// non-empty subset of one window.
func (g *Grouping) FindMedian(members replicaset.Set) int {
	remaining := (members.Count() - 1) / 2
	for _, replica := range g.order[:g.answerCount] {
		if members.Contains(int(replica)) {
			if remaining == 0 {
				return int(replica)
			}
			remaining--
		}
	}
	panic("decision: FindMedian requires a non-empty subset of the grouped ballots")
}

// Agree reports whether two forms fit in one window.
func Agree(first, second *claim.Form, policy *checker.Policy) bool {
	if first.PayoutCents > second.PayoutCents {
		first, second = second, first
	}
	return isInWindow(first, policy.GetWindowWidth(first.PayoutCents), second)
}

func isInWindow(lowest *claim.Form, widthCents int64, other *claim.Form) bool {
	return other.Verdict == lowest.Verdict && other.PayoutCents-lowest.PayoutCents <= widthCents &&
		slices.Equal(other.ReasonCodes, lowest.ReasonCodes)
}

func compareForms(left, right *claim.Form) int {
	if left.Verdict != right.Verdict {
		return cmp.Compare(left.Verdict, right.Verdict)
	}
	if !slices.Equal(left.ReasonCodes, right.ReasonCodes) {
		return slices.Compare(left.ReasonCodes, right.ReasonCodes)
	}
	return cmp.Compare(left.PayoutCents, right.PayoutCents)
}
