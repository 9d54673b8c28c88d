package clustersim

import (
	"cmp"
	"time"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// epochRound orders rounds across epochs.
type epochRound struct {
	epoch uint32
	round uint64
}

func (e epochRound) isBefore(other epochRound) bool {
	return e.epoch < other.epoch || e.epoch == other.epoch && e.round < other.round
}

// signatureHistory holds everything that honest machines have signed and sent.
type signatureHistory struct {
	blocks map[[32]byte]*signedBlock
	// lastBySlot holds the last block that each machine has sent for each round.
	lastBySlot   map[signedSlot]*signedBlock
	acknowledged map[slotKey][]*acknowledgedBlock
	checkpoints  map[signedCheckpoint]bool
	// answers holds the votes that each machine's model has given.
	answers map[modelAnswer]bool
	votes   map[signedVote]string
	// voteBlocks holds the digest of the last block that has carried each vote.
	voteBlocks map[signedVote][32]byte
	// conflicts holds the pairs of honest blocks of one round, which are no evidence.
	conflicts [][2]*wire.BlockHeader
	// observeBlock is called with each new block.
	observeBlock func(*block.Block)
}

type signedSlot struct {
	machine *machine
	epochRound
}

type signedCheckpoint struct {
	process     *process
	commitIndex uint64
}

type modelAnswer struct {
	machine *machine
	vote    string
}

type signedVote struct {
	process *process
	subject string
	ordinal uint32
}

type signedBlock struct {
	header   *wire.BlockHeader
	process  *process
	sendTime time.Duration
	digest   [32]byte
	// hasReport is false for a block that only fills an old round.
	hasReport bool
	// commitRound is the round of the commit that has delivered the block, or 0.
	commitRound uint64
}

func (h *signatureHistory) recordCommit(commit consensus.Commit) {
	for _, delivered := range commit.Blocks {
		if signed := h.blocks[delivered.Digest]; signed != nil {
			signed.commitRound = commit.Round
		}
	}
}

func newSignatureHistory() signatureHistory {
	return signatureHistory{
		blocks: map[[32]byte]*signedBlock{}, lastBySlot: map[signedSlot]*signedBlock{}, checkpoints: map[signedCheckpoint]bool{},
		acknowledged: map[slotKey][]*acknowledgedBlock{}, voteBlocks: map[signedVote][32]byte{},
		answers: map[modelAnswer]bool{}, votes: map[signedVote]string{}, observeBlock: func(*block.Block) {},
	}
}

// observeMessage checks the first transmission of each signature of an honest process.
func (s *simulation) observeMessage(p *process, content *wire.PeerMessage) {
	if p.machine.adversary != nil || s.observeFork != nil {
		return
	}
	if signature := content.GetCheckpointSignature(); signature != nil {
		if key := (signedCheckpoint{p, signature.CommitIndex}); !s.signed.checkpoints[key] {
			s.signed.checkpoints[key] = true
			s.checkDurability(p, "checkpoint signature")
		}
	}
	if acknowledgement := content.GetAcknowledgement(); acknowledgement != nil {
		s.checkAcknowledgement(p, acknowledgement)
	}
	if certificate := cmp.Or(content.GetRoundCertificate(), content.GetRecoveryReport().GetCertificate()); certificate != nil {
		s.recordCertifyingAcknowledgements(p.machine, certificate)
	}
	if sent := s.decodeBlock(content); sent != nil {
		if s.machines[sent.Author].adversary != nil {
			s.countCoverage(CoverageRelayedByzantineBlock, 1)
		}
		if sent.Author == p.machine.index && sent.Incarnation == p.incarnation && s.signed.blocks[sent.Digest] == nil {
			s.checkDurability(p, "block")
			p.machine.proposals.addRound(sent.Round, s.now)
			s.checkVotes(p, sent)
			s.recordSignedBlock(p, sent)
			s.signed.observeBlock(sent)
		}
	}
}

func (s *simulation) checkDurability(p *process, kind string) {
	if count := p.machine.store.GetUnsyncedLogCount(); count > 0 {
		s.failCheck(CheckDurability, "%v sends its %s while a crash would lose %d batches", p.machine, kind, count)
	}
}

func (s *simulation) checkVotes(p *process, sent *block.Block) {
	for _, encoded := range sent.Items {
		var item wire.Item
		if item.UnmarshalVT(encoded) != nil || item.GetVote() == nil {
			continue
		}
		vote, key := string(wire.Encode(item.GetVote())), signedVote{p, string(item.GetVote().Subject), item.GetVote().Ordinal}
		if (key.ordinal == 1 || item.GetVote().Verdict != 0) && !s.signed.answers[modelAnswer{p.machine, vote}] {
			s.failCheck(CheckVote, "%v signs a vote that its model did not give: %v", p.machine, item.GetVote())
		}
		if first, found := s.signed.votes[key]; found && first != vote {
			s.failCheck(CheckVote, "%v signs two votes of ordinal %d on subject %x", p.machine, key.ordinal, key.subject)
		}
		s.signed.votes[key], s.signed.voteBlocks[key] = vote, sent.Digest
		if key.ordinal == 2 {
			s.countCoverage(CoverageSecondBallot, 1)
		}
	}
}

func (s *simulation) recordSignedBlock(p *process, sent *block.Block) {
	m, round := p.machine, epochRound{sent.Epoch, sent.Round}
	if earlier := s.signed.lastBySlot[signedSlot{m, round}]; earlier != nil {
		s.checkConflict(p, round, earlier)
		s.signed.conflicts = append(s.signed.conflicts, [2]*wire.BlockHeader{earlier.header, sent.Header})
	}
	signed := &signedBlock{header: sent.Header, process: p, sendTime: s.now, digest: sent.Digest, hasReport: len(sent.Items) > 0}
	s.signed.blocks[sent.Digest], s.signed.lastBySlot[signedSlot{m, round}] = signed, signed
	if m.highestSigned.isBefore(round) {
		m.highestSigned, p.hasNewHighestRound = round, true
	}
}

// checkConflict fails unless the block earlier was lost in a way that recovery cannot detect. A
// quorum of reports omits at most f peers, so it includes one of any f+1 holders.
func (s *simulation) checkConflict(p *process, round epochRound, earlier *signedBlock) {
	m := p.machine
	isHolder := map[*machine]bool{}
	for _, h := range s.signed.findAcknowledged(slotKey{round, m.index}, earlier.digest).holders {
		if h.machine != m && h.time < p.startTime && h.machine.lossTime < h.time && !h.machine.isRetired {
			isHolder[h.machine] = true
		}
	}
	switch {
	case earlier.process == p || m.lossTime < earlier.sendTime:
		s.failCheck(CheckBlockConflict, "%v signs %+v twice without a disk loss", m, round)
	case len(isHolder) > s.getFaultLimit():
		s.failCheck(CheckBlockConflict, "%v signs %+v again although %d honest peers hold its first block", m, round, len(isHolder))
	}
	s.traceEvent("%v signs %+v again after an undetected loss", m, round)
	s.countCoverage(CoverageHonestConflict, 1)
}
