package consensus

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/block"
)

// generateDAG returns valid blocks in round order, in which f authors sign up to three blocks per
// round and every author omits random parents.
func generateDAG(random *rand.Rand, replicaCount int, roundCount uint64) []*block.Block {
	quorum := cluster.ComputeQuorum(replicaCount)
	equivocators := random.Perm(replicaCount)[quorum:]
	var blocks []*block.Block
	var previous [][]*block.Block
	for round := uint64(1); round <= roundCount; round++ {
		var current [][]*block.Block
		olderCount := len(blocks)
		for _, author := range random.Perm(replicaCount)[:quorum+random.IntN(replicaCount-quorum+1)] {
			versionCount := 1
			if slices.Contains(equivocators, author) {
				versionCount += random.IntN(3)
			}
			var slot []*block.Block
			for version := range versionCount {
				var parents []block.Reference
				if round > 1 {
					for _, index := range random.Perm(len(previous))[:quorum+random.IntN(len(previous)-quorum+1)] {
						parents = append(parents, previous[index][max(0, random.IntN(len(previous[index])+3)-3)].Reference)
					}
					if older := blocks[random.IntN(olderCount)]; older.Round < round-1 {
						parents = append(parents, older.Reference)
					}
				}
				slices.SortFunc(parents, block.Reference.Compare)
				slot = append(slot, newTestBlock(round, author, version, parents))
			}
			current, blocks = append(current, slot), append(blocks, slot...)
		}
		previous = current
	}
	return blocks
}

// naiveRule is the commit rule as its definition reads, evaluated on a whole DAG.
type naiveRule struct {
	config Config
	blocks []*block.Block
	// certifications caches certifiesBlock.
	certifications map[[2]*block.Block]bool
	// histories caches listHistory.
	histories map[*block.Block][]*block.Block
}

func (r naiveRule) hasQuorum(round uint64, matches func(*block.Block) bool) bool {
	authors := map[int]bool{}
	for _, b := range r.blocks {
		if b.Round == round && matches(b) {
			authors[b.Author] = true
		}
	}
	return len(authors) >= cluster.ComputeQuorum(r.config.ReplicaCount)
}

func (r naiveRule) certifiesBlock(certifier, candidate *block.Block) bool {
	if certifier.Round != candidate.Round+2 {
		return false
	}
	pair := [2]*block.Block{certifier, candidate}
	if _, isCached := r.certifications[pair]; !isCached {
		r.certifications[pair] = r.hasQuorum(candidate.Round+1, func(b *block.Block) bool {
			return slices.Contains(certifier.Parents, b.Reference) && slices.Contains(b.Parents, candidate.Reference)
		})
	}
	return r.certifications[pair]
}

func (r naiveRule) listHistory(root *block.Block) []*block.Block {
	if history, isCached := r.histories[root]; isCached {
		return history
	}
	reached := map[block.Reference]bool{root.Reference: true}
	var history []*block.Block
	for _, b := range slices.Backward(r.blocks) {
		if reached[b.Reference] {
			history = append(history, b)
			for _, parent := range b.Parents {
				reached[parent] = true
			}
		}
	}
	r.histories[root] = history
	return history
}

func (r naiveRule) decideSlot(round uint64, author int) (candidate *block.Block, isDecided bool) {
	isInSlot := func(b block.Reference) bool { return b.Round == round && b.Author == author }
	proposed := slices.DeleteFunc(slices.Clone(r.blocks), func(b *block.Block) bool { return !isInSlot(b.Reference) })
	for _, candidate := range proposed {
		if r.hasQuorum(round+2, func(b *block.Block) bool { return r.certifiesBlock(b, candidate) }) {
			return candidate, true
		}
	}
	if r.hasQuorum(round+1, func(b *block.Block) bool { return !slices.ContainsFunc(b.Parents, isInSlot) }) {
		return nil, true
	}
	for anchorRound := round + 3; anchorRound <= r.blocks[len(r.blocks)-1].Round; anchorRound++ {
		anchor, isDecided := r.decideSlot(anchorRound, r.config.GetLeader(anchorRound))
		if !isDecided {
			break
		}
		if anchor == nil {
			continue
		}
		history := r.listHistory(anchor)
		for _, candidate := range proposed {
			if slices.ContainsFunc(history, func(b *block.Block) bool { return r.certifiesBlock(b, candidate) }) {
				return candidate, true
			}
		}
		return nil, true
	}
	return nil, false
}

func (r naiveRule) listCommits() [][]block.Reference {
	var commits [][]block.Reference
	delivered := map[block.Reference]bool{}
	var previousRound uint64
	for round := uint64(1); ; round++ {
		var history []*block.Block
		for author := range r.config.ReplicaCount {
			committed, isDecided := r.decideSlot(round, author)
			if !isDecided {
				return commits
			}
			if committed != nil {
				history = append(history, r.listHistory(committed)...)
			}
		}
		if history == nil {
			continue
		}
		var commit []block.Reference
		for _, b := range history {
			if !delivered[b.Reference] && b.Round+r.config.GarbageDepth > previousRound {
				commit, delivered[b.Reference] = append(commit, b.Reference), true
			}
		}
		slices.SortFunc(commit, block.Reference.Compare)
		commits, previousRound = append(commits, commit), round
	}
}

// TestCommitsMatchNaiveRule gives cores the blocks of one DAG in different orders, restarts them
// from their positions, and compares their commits with the naive rule on the whole DAG.
func TestCommitsMatchNaiveRule(t *testing.T) {
	t.Parallel()
	comparedCount, expectedCount := 0, 0
	for seed := range uint64(160) {
		random := rand.New(rand.NewPCG(seed, 0))
		config := NewConfig([]int{4, 5, 7, 13}[seed%4], 0)
		config.GarbageDepth = 1 + random.Uint64N(6)
		blocks := generateDAG(random, config.ReplicaCount, 30)
		expected := naiveRule{config, blocks, map[[2]*block.Block]bool{}, map[*block.Block][]*block.Block{}}.listCommits()
		for _, shuffleDistance := range []int{1, 3 * config.ReplicaCount, len(blocks)} {
			actual := runShuffled(random, config, blocks, shuffleDistance)
			require.LessOrEqual(t, len(actual), len(expected), "seed %d", seed)
			for index := range actual {
				require.Equal(t, expected[index], actual[index], "seed %d, commit %d", seed, index)
			}
			comparedCount, expectedCount = comparedCount+len(actual), expectedCount+len(expected)
		}
	}
	// A core may end before the naive rule, because it drops unreferenced surplus blocks.
	t.Logf("compared %d of %d commits", comparedCount, expectedCount)
	require.Greater(t, comparedCount, 5000)
	require.Greater(t, comparedCount, expectedCount*9/10)
}

func runShuffled(random *rand.Rand, config Config, blocks []*block.Block, shuffleDistance int) [][]block.Reference {
	queue := slices.Clone(blocks)
	for index := range queue {
		other := min(index+random.IntN(shuffleDistance), len(queue)-1)
		queue[index], queue[other] = queue[other], queue[index]
	}
	blocksByReference := map[block.Reference]*block.Block{}
	for _, b := range blocks {
		blocksByReference[b.Reference] = b
	}
	core := New(config, nil)
	var commits [][]block.Reference
	var stored []*block.Block
	for now := time.Duration(0); len(queue) > 0; now += time.Second {
		core.AddBlock(now, 1+random.IntN(config.ReplicaCount-1), queue[0])
		queue = queue[1:]
		for commit, found := core.NextCommit(); found; commit, found = core.NextCommit() {
			commits = append(commits, listReferences(commit.Blocks))
		}
		effects := core.TakeEffects(now + fetchDelay)
		stored = append(stored, effects.Accepted...)
		for _, fetch := range effects.Fetches {
			for _, reference := range fetch.References {
				if fetched := blocksByReference[reference]; !slices.Contains(queue, fetched) {
					queue = append(queue, fetched)
				}
			}
		}
		if len(core.buffer.blocks) == 0 && random.IntN(40) == 0 {
			core = New(config, core.GetPosition())
			for _, restored := range stored {
				core.RestoreBlock(now, restored)
			}
		}
	}
	return commits
}
