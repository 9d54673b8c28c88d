package clustersim

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// An attack ends when it has signed maxForgedBytes or injected or requested maxInjectedCount messages, which
// bounds the memory and the time of one run.
const (
	maxForgedBytes   = 160 << 20
	maxInjectedCount = 200_000
)

// attack executes the rules of an attackPlan.
type attack struct {
	*coalition
	rules     []attackRule
	startTime time.Duration
	// round is the highest round of an honest block.
	round uint64
	// lastSigned holds the last block that each rule has signed.
	lastSigned []*block.Block
	// versions lets all receivers of a rule get the same altered block.
	versions                   map[versionKey]*wire.PeerMessage
	forgedBytes, injectedCount int
}

type versionKey struct {
	ruleIndex int
	original  block.Reference
}

func startAttack(c *coalition, rules []attackRule) {
	a := &attack{
		coalition: c, rules: rules, startTime: c.now,
		lastSigned: make([]*block.Block, len(rules)), versions: map[versionKey]*wire.PeerMessage{},
	}
	c.network.rewrite = a.rewriteMessage
	c.handleHonestBlock = func(sent *block.Block) {
		if sent.Round > a.round {
			a.round = sent.Round
			a.scheduleAfter(0, a.startRound)
		}
	}
}

func (a *attack) isActive(rule *attackRule) bool {
	elapsed := a.now - a.startTime - rule.Start
	return elapsed >= 0 && elapsed < rule.Duration && a.round%rule.RoundPeriod == 0
}

func (a *attack) hasBudget() bool {
	return a.forgedBytes < maxForgedBytes && a.injectedCount < maxInjectedCount
}

func (a *attack) startRound() {
	for ruleIndex := range a.rules {
		rule := &a.rules[ruleIndex]
		if !a.isActive(rule) {
			continue
		}
		for sender := range (rule.Senders & a.byzantine).All() {
			if rule.Action == actionLoad {
				a.submitLoad(rule, a.machines[sender].process)
			}
			for count := 0; rule.Action == actionFetch && count < rule.Count && a.hasBudget(); count++ {
				a.injectedCount += (rule.Receivers &^ a.byzantine).Count() * max(1, -rule.RoundOffset) * productionReplicaCount
				request := &wire.SyncRequest{FirstRound: a.getTargetRound(rule), LastRound: math.MaxUint64, MaxBytes: math.MaxUint64}
				a.injectMessage(sender, rule.Receivers&^a.byzantine, &wire.PeerMessage{Kind: &wire.PeerMessage_SyncRequest{SyncRequest: request}}, 0)
			}
			for count := 0; rule.Action == actionForge && count < rule.Count && a.hasBudget(); count++ {
				a.forgeBlock(ruleIndex, sender)
			}
		}
	}
}

func (a *attack) getTargetRound(rule *attackRule) uint64 {
	return uint64(max(int(a.round)+rule.RoundOffset, 2))
}

func (a *attack) submitLoad(rule *attackRule, p *process) {
	if p.GetQueuedBytes()+p.GetQueuedBatchBytes() > block.MaxPayloadBytes {
		return
	}
	var padding []byte
	if a.hasBudget() {
		padding = make([]byte, rule.PaddingBytes)
		a.forgedBytes += len(padding)
	}
	for isFirst := true; isFirst || len(padding) > 0; isFirst = false {
		batch := &wire.SubmissionBatch{Signature: padding[:min(len(padding), block.MaxItemBytes-16)]}
		padding = padding[len(batch.Signature):]
		// An excluded replica refuses the items.
		_ = p.Submit(&wire.Item{Kind: &wire.Item_Submissions{Submissions: batch}})
	}
	for range rule.ForgedBatchCount {
		_ = p.Submit(a.forgeBatch())
	}
	a.notifyInput(p)
}

// forgeBlock references the honest blocks of the previous round, and completes the quorum with
// slots that may be empty.
func (a *attack) forgeBlock(ruleIndex, author int) {
	rule := &a.rules[ruleIndex]
	round := a.getTargetRound(rule)
	parents := a.honestAuthors[round-1]
	for other := range (allReplicas &^ a.byzantine).All() {
		if parents.Count() < a.getQuorum() {
			parents.Add(other)
		}
	}
	a.injectedCount += rule.Receivers.Count() + a.byzantine.Count()*rule.Endorsees.Count()
	forged := a.signEdited(ruleIndex, block.Draft{Round: round, Author: author, Incarnation: uint64(a.injectedCount), Parents: []replicaset.Set{parents}})
	a.injectMessage(author, rule.Receivers, wrapBlock(forged), rule.Delay)
	a.acknowledgeBlock(forged, rule.Endorsees, a.computeHoldTime(rule.EndorsementInterval))
}

// computeHoldTime returns the time until the next multiple of interval.
func (a *attack) computeHoldTime(interval time.Duration) time.Duration {
	return interval - a.now%max(interval, 1)
}

func (a *attack) rewriteMessage(sender, receiver *machine, content *wire.PeerMessage) *wire.PeerMessage {
	if sender.adversary == nil && receiver.adversary == nil {
		return content
	}
	reflected := content.ProtoReflect()
	kind := reflected.WhichOneof(reflected.Descriptor().Oneofs().Get(0)).Number()
	original := a.decodeBlock(content)
	if original != nil && original.Author == sender.index {
		kind = 0
	}
	if sender.adversary != nil && content.GetAcknowledgement() != nil && len(a.endorsed) > 0 {
		content = a.applyEndorsements(content, receiver.index)
	}
	var delay time.Duration
	for ruleIndex := range a.rules {
		rule := &a.rules[ruleIndex]
		actor, peer := sender, receiver
		if rule.Action == actionIgnore {
			actor, peer = receiver, sender
		}
		switch {
		case actor.adversary == nil || !rule.Senders.Contains(actor.index) || !rule.Receivers.Contains(peer.index) || !a.isActive(rule):
		case rule.Action == actionAlter && kind == 0 && a.hasBudget():
			content = a.alterBlock(ruleIndex, original)
		case rule.Kinds>>kind&1 == 0:
		case rule.Action == actionDrop || rule.Action == actionIgnore:
			return nil
		case rule.Action == actionDelay:
			delay += rule.Delay
		case rule.Action == actionHold:
			delay += a.computeHoldTime(rule.Delay)
		case rule.Action == actionFalsify && original == nil:
			content = proto.CloneOf(content)
			falsifyFields(content.ProtoReflect(), rule.Salt)
		case rule.Action == actionReplay && a.hasBudget():
			a.injectedCount += rule.Count
			for range rule.Count {
				a.injectMessage(sender.index, replicaset.Set(0).With(receiver.index), content, rule.Delay)
			}
		}
	}
	if delay == 0 {
		return content
	}
	a.injectMessage(sender.index, replicaset.Set(0).With(receiver.index), content, delay)
	return nil
}

func (a *attack) alterBlock(ruleIndex int, original *block.Block) *wire.PeerMessage {
	key := versionKey{ruleIndex, original.Reference}
	if a.versions[key] == nil {
		a.versions[key] = wrapBlock(a.signEdited(ruleIndex, block.Draft{
			Round: original.Round, Author: original.Author, Incarnation: uint64(ruleIndex), Watermark: original.Watermark,
			Parents: slices.Clone(original.Parents), Items: slices.Clone(original.Items),
		}))
	}
	return a.versions[key]
}

// signEdited applies the blockEdit of the rule at ruleIndex to draft, and signs the result.
func (a *attack) signEdited(ruleIndex int, draft block.Draft) *block.Block {
	rule := &a.rules[ruleIndex]
	if rule.KeepsIncarnation {
		draft.Incarnation = a.machines[draft.Author].process.incarnation
		// The ledger ignores this item, which makes every version differ.
		draft.Items = append(draft.Items, binary.BigEndian.AppendUint64(nil, uint64(a.forgedBytes)))
	}
	a.editParents(ruleIndex, &draft)
	if rule.FalsifiesClocks {
		draft.Watermark = ^rule.Salt
		for index, encoded := range draft.Items {
			if item := (&wire.Item{}); item.UnmarshalVT(encoded) == nil && item.GetVote() == nil {
				falsifyFields(item.ProtoReflect(), rule.Salt)
				if report := item.GetReport(); report != nil && rule.Salt%2 == 0 {
					report.WindowWatermark, report.RevoteWatermark = math.MaxUint64, math.MaxUint64
					report.UnreachableMask, report.AbsentMask = uint64(rule.OmittedParents), uint64(rule.OmittedParents)
				}
				draft.Items[index] = wire.Encode(item)
			}
		}
	}
	if rule.PaddingBytes > 0 {
		draft.Items = append(draft.Items, make([]byte, rule.PaddingBytes))
	}
	draft.Items = append(draft.Items, slices.Repeat([][]byte{wire.Encode(a.forgeBatch())}, rule.ForgedBatchCount)...)
	if rule.FalseAccusationCount > 0 {
		draft.Items = append(draft.Items, slices.Repeat([][]byte{a.forgeFailedCheck(draft.Author)}, rule.FalseAccusationCount)...)
	}
	signed := a.signDraft(draft)
	a.lastSigned[ruleIndex] = signed
	a.forgedBytes += len(signed.Encoded) + 100*len(signed.Items)
	for receiver := range rule.Endorsees.All() {
		a.endorsed[endorsementKey{signed.Round, signed.Author, receiver}] = signed.Digest
	}
	return signed
}

func (a *attack) editParents(ruleIndex int, draft *block.Draft) {
	rule := &a.rules[ruleIndex]
	a.omitParents(draft, rule.OmittedParents)
	for _, earlier := range a.lastSigned[:ruleIndex] {
		if rule.ReferencesForgery && earlier != nil && earlier.Round < draft.Round {
			addParent(draft, draft.Round-earlier.Round, earlier.Author)
		}
	}
	for author := range a.byzantine.All() {
		addParent(draft, rule.FalseParentDepth, author)
	}
}

// forgeBatch returns an item that the ledger refuses only after it has checked its signature.
func (s *simulation) forgeBatch() *wire.Item {
	return &wire.Item{Kind: &wire.Item_Submissions{Submissions: &wire.SubmissionBatch{
		ClientKey: signing.GetPublicKey(s.clientKey), Submissions: []*wire.Submission{{}}, Signature: make([]byte, 64),
	}}}
}

// forgeFailedCheck returns an accusation that the ledger refuses only after it has run the checker,
// because the accused vote is valid. It returns nil before the first attempt.
func (c *coalition) forgeFailedCheck(author int) []byte {
	attempt := c.lastAttempt
	if attempt == nil {
		return nil
	}
	vote := buildVote(attempt, claim.Approve, initialMaxPayoutCents)
	signed := c.signDraft(block.Draft{Round: 1, Author: author, Items: [][]byte{wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: vote}})}})
	accusation := record.NewFailedCheck(evidence.NewVoteProof(signed.Header, signed.Items, 0), attempt.Claim.GetFacts(), attempt.Policy.GetDocument())
	return wire.Encode(&wire.Item{Kind: &wire.Item_Accusation{Accusation: accusation.Encode()}})
}

// falsifyFields changes about half of the integer and Boolean fields of message, at any depth. The
// same salt makes the same changes to every message, so that the search can keep a useful one.
func falsifyFields(message protoreflect.Message, salt uint64) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		random := rand.New(rand.NewPCG(salt, uint64(field.Number())))
		falsify := func() uint64 {
			actual := message.Get(field).Uint()
			return drawElement(random, []uint64{0, actual - 1, actual + 1, actual / 2, actual + 100, ^uint64(0), random.Uint64N(1 << productionReplicaCount)})
		}
		switch kind := field.Kind(); {
		case field.IsList() && kind == protoreflect.MessageKind:
			for list, element := message.Get(field).List(), 0; element < list.Len(); element++ {
				falsifyFields(list.Get(element).Message(), random.Uint64())
			}
		case field.IsList() || field.IsMap() || field.HasPresence() && !message.Has(field):
		case kind == protoreflect.MessageKind:
			falsifyFields(message.Mutable(field).Message(), random.Uint64())
		case random.IntN(2) == 0:
		case kind == protoreflect.Uint64Kind || kind == protoreflect.Fixed64Kind:
			message.Set(field, protoreflect.ValueOfUint64(falsify()))
		case kind == protoreflect.Uint32Kind:
			message.Set(field, protoreflect.ValueOfUint32(uint32(falsify())))
		case kind == protoreflect.Int64Kind:
			message.Set(field, protoreflect.ValueOfInt64(int64(random.Uint64())))
		case kind == protoreflect.BoolKind:
			message.Set(field, protoreflect.ValueOfBool(!message.Get(field).Bool()))
		}
	}
}
