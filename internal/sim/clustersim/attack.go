package clustersim

import (
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// An attack ends when it has signed maxForgedBytes or injected maxInjectedCount messages, which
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
			if p := a.machines[sender].process; rule.Action == actionLoad && p.Submit(&wire.Item{Kind: &wire.Item_Submissions{Submissions: &wire.SubmissionBatch{}}}) == nil {
				a.notifyInput(p)
			}
			for count := 0; rule.Action == actionForge && count < rule.Count && a.hasBudget(); count++ {
				round := uint64(max(int(a.round)+rule.RoundOffset, 2))
				forged := a.signEdited(ruleIndex, block.Draft{Round: round, Author: sender, Parents: a.listParents(round)})
				a.injectedCount += rule.Receivers.Count()
				a.injectMessage(sender, rule.Receivers, forged, rule.Delay)
			}
		}
	}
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
		a.versions[key] = a.signEdited(ruleIndex, block.Draft{
			Round: original.Round, Author: original.Author, Watermark: original.Watermark,
			Parents: slices.Clone(original.Parents), Items: slices.Clone(original.Items),
		})
	}
	return a.versions[key]
}

// signEdited applies the blockEdit of the rule at ruleIndex to draft, and signs the result.
func (a *attack) signEdited(ruleIndex int, draft block.Draft) *wire.PeerMessage {
	rule := &a.rules[ruleIndex]
	if rule.KeepsIncarnation {
		draft.Incarnation = a.machines[draft.Author].process.incarnation
		draft.Items = append(draft.Items, []byte{})
	}
	draft.Parents = a.editParents(ruleIndex, draft.Round, draft.Parents)
	if rule.FalsifiesClocks {
		draft.Watermark = rule.Salt
		for index, encoded := range draft.Items {
			if item := (&wire.Item{}); item.UnmarshalVT(encoded) == nil && item.GetVote() == nil {
				falsifyFields(item.ProtoReflect(), rule.Salt)
				draft.Items[index] = wire.Encode(item)
			}
		}
	}
	if rule.PaddingBytes > 0 {
		draft.Items = append(draft.Items, make([]byte, rule.PaddingBytes))
	}
	draft.Items = append(draft.Items, slices.Repeat([][]byte{a.forgeBatch()}, rule.ForgedBatchCount)...)
	signed := a.signDraft(draft)
	a.lastSigned[ruleIndex] = signed
	a.forgedBytes += len(signed.Encoded) + 100*len(signed.Items)
	return wrapBlock(signed)
}

func (a *attack) editParents(ruleIndex int, round uint64, parents []block.Reference) []block.Reference {
	rule := &a.rules[ruleIndex]
	surplus := -a.getQuorum()
	for _, parent := range parents {
		if parent.Round == round-1 {
			surplus++
		}
	}
	parents = slices.DeleteFunc(parents, func(parent block.Reference) bool {
		if !rule.OmittedParents.Contains(parent.Author) || parent.Round != round-1 {
			return rule.OmittedParents.Contains(parent.Author)
		}
		surplus--
		return surplus >= 0
	})
	for _, earlier := range a.lastSigned[:ruleIndex] {
		if rule.ReferencesForgery && earlier != nil && earlier.Round < round {
			parents = append(parents, earlier.Reference)
		}
	}
	if rule.FalseParentDepth > 0 && rule.FalseParentDepth < round {
		parents = append(parents, block.Reference{Round: round - rule.FalseParentDepth, Author: int(rule.Salt % productionReplicaCount)})
	}
	return parents
}

// forgeBatch returns an item that the ledger refuses only after it has checked its signature.
func (s *simulation) forgeBatch() []byte {
	return wire.Encode(&wire.Item{Kind: &wire.Item_Submissions{Submissions: &wire.SubmissionBatch{
		ClientKey: signing.GetPublicKey(s.clientKey), Submissions: []*wire.Submission{{}}, Signature: make([]byte, 64),
	}}})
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
