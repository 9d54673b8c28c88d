package consensus

import (
	"testing"
	"time"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simkeys"
)

// verificationCount counts the signature checks of the package's tests, which do not run in parallel.
var verificationCount int

func TestMain(m *testing.M) {
	simkeys.InstallHashSignatures(func(_ []byte, isVerification bool) {
		if isVerification {
			verificationCount++
		}
	})
	m.Run()
}

// fixture is the core of replica 0, with the keys to play all of its peers.
type fixture struct {
	*Core
	committee *simkeys.Committee
	all       replicaset.Set
	now       time.Duration
}

func newFixture(replicaCount int, position *wire.ConsensusPosition) *fixture {
	committee := simkeys.NewCommittee("origin", replicaCount)
	return &fixture{Core: New(0, NewConfig(replicaCount, 0), committee.Membership, position), committee: committee, all: 1<<replicaCount - 1}
}

func (f *fixture) signBlock(round uint64, author int, parents []replicaset.Set, items ...[]byte) *block.Block {
	return block.Sign(block.Draft{Round: round, Author: author, Parents: parents, Items: items}, f.membership, f.committee.Keys[author])
}

func (f *fixture) signAcknowledgement(signer int, blocks ...*block.Block) *block.Acknowledgement {
	signed := &block.Acknowledgement{Round: blocks[0].Round, Signer: signer}
	for _, b := range blocks {
		signed.Authors.Add(b.Author)
		signed.Digests = append(signed.Digests, b.Digest[:]...)
	}
	signed.Sign(f.membership, f.committee.Keys[signer])
	return signed
}

// signCertificate returns the acknowledgements of the last quorum of replicas.
func (f *fixture) signCertificate(blocks ...*block.Block) (certificate block.RoundCertificate) {
	for index := range f.quorum {
		certificate = append(certificate, f.signAcknowledgement(f.config.ReplicaCount-1-index, blocks...))
	}
	return certificate
}

func (f *fixture) addCertified(blocks ...*block.Block) {
	f.AddCertificate(f.now, f.signCertificate(blocks...))
	for _, b := range blocks {
		f.AddBlock(f.now, b.Author, b)
	}
}

// addRound adds a certified empty block of each of authors, all with the same parents.
func (f *fixture) addRound(round uint64, authors replicaset.Set, parents ...replicaset.Set) {
	var blocks []*block.Block
	for author := range authors.All() {
		blocks = append(blocks, f.signBlock(round, author, parents))
	}
	f.addCertified(blocks...)
}

func (f *fixture) takeCommits() (commits []Commit) {
	for commit, found := f.NextCommit(f.now); found; commit, found = f.NextCommit(f.now) {
		commits = append(commits, commit)
	}
	return commits
}

func (f *fixture) isHeld(b *block.Block) bool {
	state := f.dag.getRound(b.Round)
	return state.held.Contains(b.Author) && state.slots[b.Author].block.Reference == b.Reference
}
