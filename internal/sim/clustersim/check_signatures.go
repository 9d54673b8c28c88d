package clustersim

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/decision"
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
	// votePositions holds the last item that has carried each vote.
	votePositions map[signedVote]votePosition
	// conflicts holds the pairs of honest blocks of one round, which are no evidence.
	conflicts [][2]*wire.BlockHeader
	// repeatedVote is the last honest late vote whose process has also signed a timely one, with that one. They are no evidence.
	repeatedVote [2]votePosition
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

// newModelAnswer omits the fields in which a late vote differs from the timely one that it repeats.
func newModelAnswer(m *machine, vote *wire.Vote) modelAnswer {
	timely := proto.CloneOf(vote)
	if vote.Ordinal != decision.SecondOrdinal {
		usage := decision.ParseUsage(vote)
		usage.UnixMilliseconds = 0
		timely.Ordinal, timely.Context = decision.FirstOrdinal, usage.Encode()
	}
	return modelAnswer{m, string(wire.Encode(timely))}
}

type signedVote struct {
	process *process
	subject string
	ordinal uint32
}

type votePosition struct {
	block     *block.Block
	itemIndex int
}

type signedBlock struct {
	header   *wire.BlockHeader
	process  *process
	sendTime time.Duration
	digest   [32]byte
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
		acknowledged: map[slotKey][]*acknowledgedBlock{}, votePositions: map[signedVote]votePosition{},
		answers: map[modelAnswer]bool{}, votes: map[signedVote]string{}, observeBlock: func(*block.Block) {},
	}
}

// observeMessage checks the first transmission of each signature of an honest process.
func (s *simulation) observeMessage(p *process, content *wire.PeerMessage) {
	if p.machine.adversary != nil || s.observeFork != nil {
		return
	}
	isSigning := content.GetCheckpointSignature() != nil || content.GetAcknowledgement() != nil
	if isSigning && s.getMembership().GetLearners().Contains(p.machine.index) {
		s.failCheck(CheckCertificate, "%v signs as a learner", p.machine)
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
		if s.isByzantine(sent.Author) {
			s.countCoverage(CoverageRelayedByzantineBlock, 1)
		}
		if sent.Author == p.machine.index && sent.Incarnation == p.incarnation && s.signed.blocks[sent.Digest] == nil {
			s.checkDurability(p, "block")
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
	for itemIndex, encoded := range sent.Items {
		var item wire.Item
		if item.UnmarshalVT(encoded) != nil || item.GetVote() == nil {
			continue
		}
		vote, key := string(wire.Encode(item.GetVote())), signedVote{p, string(item.GetVote().Subject), item.GetVote().Ordinal}
		if (key.ordinal != decision.SecondOrdinal || item.GetVote().Verdict != 0) && !s.signed.answers[newModelAnswer(p.machine, item.GetVote())] {
			s.failCheck(CheckVote, "%v signs a vote that its model did not give: %v", p.machine, item.GetVote())
		}
		if first, found := s.signed.votes[key]; found && first != vote {
			s.failCheck(CheckVote, "%v signs two votes of ordinal %d on subject %x", p.machine, key.ordinal, key.subject)
		}
		s.signed.votes[key], s.signed.votePositions[key] = vote, votePosition{sent, itemIndex}
		switch key.ordinal {
		case decision.SecondOrdinal:
			s.countCoverage(CoverageSecondBallot, 1)
		case decision.LateOrdinal:
			s.countCoverage(CoverageLateVote, 1)
			if timely, found := s.signed.votePositions[signedVote{p, key.subject, decision.FirstOrdinal}]; found {
				s.signed.repeatedVote = [2]votePosition{timely, {sent, itemIndex}}
			}
		}
	}
}

func (s *simulation) recordSignedBlock(p *process, sent *block.Block) {
	m, round := p.machine, epochRound{sent.Epoch, sent.Round}
	if earlier := s.signed.lastBySlot[signedSlot{m, round}]; earlier != nil {
		s.checkConflict(p, round, earlier)
		s.signed.conflicts = append(s.signed.conflicts, [2]*wire.BlockHeader{earlier.header, sent.Header})
	}
	signed := &signedBlock{header: sent.Header, process: p, sendTime: s.now, digest: sent.Digest}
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
	case len(isHolder) > computeFaultLimit(s.getVoters(round.epoch)):
		s.failCheck(CheckBlockConflict, "%v signs %+v again although %d honest peers hold its first block", m, round, len(isHolder))
	}
	s.traceEvent("%v signs %+v again after an undetected loss", m, round)
	s.countCoverage(CoverageHonestConflict, 1)
}
