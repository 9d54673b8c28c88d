package consensus

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

type slotID struct {
	round  uint64
	author int
}

// naiveDAG states the commit rule by its definition, on a complete DAG and without any caching.
type naiveDAG struct {
	config             Config
	quorum, faultLimit int
	blocks             map[slotID]*block.Block
	// indirectCounts counts the indirect decisions by their result.
	indirectCounts map[bool]int
}

func (d *naiveDAG) collectHistory(root slotID, history map[slotID]bool) map[slotID]bool {
	if !history[root] {
		history[root] = true
		for index, authors := range d.blocks[root].Parents {
			for author := range authors.All() {
				d.collectHistory(slotID{root.round - 1 - uint64(index), author}, history)
			}
		}
	}
	return history
}

func (d *naiveDAG) countVoters(id slotID, matches func(voter slotID, supports bool) bool) (count int) {
	for author := range d.config.ReplicaCount {
		if voter := (slotID{id.round + 1, author}); d.blocks[voter] != nil && matches(voter, d.blocks[voter].Parents[0].Contains(id.author)) {
			count++
		}
	}
	return count
}

func (d *naiveDAG) decideSlot(id slotID) (isCommitted, isDecided bool) {
	for _, expected := range []bool{true, false} {
		if d.countVoters(id, func(_ slotID, supports bool) bool { return supports == expected }) >= d.quorum {
			return expected, true
		}
	}
	if d.countVoters(id, func(slotID, bool) bool { return true }) == 0 {
		return false, false
	}
	for round := id.round + 2; ; round++ {
		anchor := slotID{round, d.config.GetLeader(round)}
		if isAnchor, isDecided := d.decideSlot(anchor); !isDecided {
			return false, false
		} else if isAnchor {
			history := d.collectHistory(anchor, map[slotID]bool{})
			isCommitted = d.countVoters(id, func(voter slotID, supports bool) bool { return supports && history[voter] }) > d.faultLimit
			d.indirectCounts[isCommitted]++
			return isCommitted, true
		}
	}
}

func (d *naiveDAG) listCommits() (commits [][]slotID) {
	delivered, garbageRound := map[slotID]bool{}, uint64(0)
	for round := uint64(1); ; round++ {
		history := map[slotID]bool{}
		for author := range d.config.ReplicaCount {
			if isCommitted, isDecided := d.decideSlot(slotID{round, author}); !isDecided {
				return commits
			} else if isCommitted {
				d.collectHistory(slotID{round, author}, history)
			}
		}
		var commit []slotID
		for id := range history {
			if !delivered[id] && id.round > garbageRound {
				delivered[id], commit = true, append(commit, id)
			}
		}
		slices.SortFunc(commit, func(a, b slotID) int { return cmp.Or(cmp.Compare(a.round, b.round), a.author-b.author) })
		if commit != nil {
			commits, garbageRound = append(commits, commit), round-min(round, d.config.GarbageDepth)
		}
	}
}

// drawSubset removes random members of set, and keeps at least minCount.
func drawSubset(random *rand.Rand, set replicaset.Set, minCount int) replicaset.Set {
	members := slices.Collect(set.All())
	for _, index := range random.Perm(len(members))[:random.IntN(len(members)-minCount+1)] {
		set.Remove(members[index])
	}
	return set
}

// drawDAG returns certified blocks with arbitrary parents, as Byzantine authors and an asynchronous
// network could produce them.
func drawDAG(random *rand.Rand, f *fixture, roundCount int) (blocks []*block.Block) {
	var authorsByRound []replicaset.Set
	for index := range roundCount {
		authors, isTimely := drawSubset(random, f.all, f.quorum), random.IntN(2) == 0
		for author := range authors.All() {
			var parents []replicaset.Set
			for depth := range min(index, 1+random.IntN(2)*random.IntN(8)) {
				parents = append(parents, drawSubset(random, authorsByRound[index-1-depth], f.quorum*(1-min(depth, 1))))
			}
			if isTimely && index > 0 {
				parents[0] = authorsByRound[index-1]
				// Most blocks of a timely round omit the same author, whose slot then has few supporters.
				if others := parents[0] &^ (1 << f.config.GetLeader(uint64(index+1))); others.Count() >= f.quorum && random.IntN(3) > 0 {
					parents[0] = others
				}
			}
			blocks = append(blocks, f.signBlock(uint64(index+1), author, parents))
		}
		authorsByRound = append(authorsByRound, authors)
	}
	return blocks
}

// Each replica gets the blocks in its own order, and restarts from its position at random times.
func TestCommitsMatchNaiveRule(t *testing.T) {
	indirectCounts := map[bool]int{}
	for seed := range uint64(160) {
		random := rand.New(rand.NewPCG(seed, 0))
		f := newFixture([]int{4, 5, 6, 7, 13}[seed%5], nil)
		f.config.GarbageDepth = 1 + random.Uint64N(6)
		blocks := drawDAG(random, f, 30)
		naive := naiveDAG{f.config, f.quorum, f.membership.GetFaultLimit(), map[slotID]*block.Block{}, indirectCounts}
		certificates := map[*block.Block]block.RoundCertificate{}
		for _, b := range blocks {
			naive.blocks[slotID{b.Round, b.Author}], certificates[b] = b, f.signCertificate(b)
		}
		expected := naive.listCommits()

		for _, shuffleDistance := range []int{1, 3 * f.config.ReplicaCount, len(blocks)} {
			for index := range blocks {
				other := min(index+random.IntN(shuffleDistance), len(blocks)-1)
				blocks[index], blocks[other] = blocks[other], blocks[index]
			}
			var actual [][]slotID
			f.Core = New(0, f.config, f.membership, nil)
			for index, b := range blocks {
				if random.IntN(40) == 0 {
					f.Core = New(0, f.config, f.membership, f.GetPosition())
					for _, stored := range blocks[:index] {
						if stored.Round > f.GetGarbageRound() {
							f.RestoreRound(0, certificates[stored], []*block.Block{stored})
						}
					}
				}
				f.AddCertificate(0, certificates[b])
				f.AddBlock(0, 1, b)
				for _, commit := range f.takeCommits() {
					var ids []slotID
					for _, delivered := range commit.Blocks {
						ids = append(ids, slotID{delivered.Round, delivered.Author})
					}
					actual = append(actual, ids)
				}
			}
			require.Equal(t, expected, actual, "seed %d", seed)
		}
	}
	require.Greater(t, indirectCounts[true], 100)
	require.Greater(t, indirectCounts[false], 100)
}
