package ledger

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/internal/core/ledger/counting"
	"github.com/lorvane/quorate/internal/core/ledger/replicated"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func (e *execution) executeBlock(delivered *block.Block) error {
	author, limits := e.state.Replicas[delivered.Author], &e.GetRules().Ledger
	e.state.ReplayMicroseconds += limits.BlockMicroseconds
	var retainedIndexes []uint32
	checkedVotes := e.counter.LoadCheckedVotes(delivered)
	for index, encoded := range delivered.Items {
		if author.Excluded {
			break
		}
		e.state.ReplayMicroseconds += limits.ItemMicroseconds + uint64(len(encoded))/limits.PayloadBytesPerMicrosecond
		retained, err := e.executeItem(replicated.ItemPosition{Block: delivered, Index: index}, &checkedVotes[index])
		if err != nil {
			return err
		}
		if retained {
			retainedIndexes = append(retainedIndexes, uint32(index))
			if number, _, _ := protowire.ConsumeTag(encoded); number == wire.VoteFieldNumber {
				e.counter.VoteCosts[delivered.Author] += e.GetRules().Ordering.ComputeRefundableCost(encoded, 0, 0)
			}
		}
	}
	if retainedIndexes != nil {
		e.auditLog.AppendBlock(delivered, retainedIndexes, e.GetRules().Histories.HasErasure)
	}
	author.Watermark = max(author.Watermark, min(delivered.Watermark, e.state.AdmissionCount))
	return nil
}

// executeItem reports whether the item had an effect for which the audit log must keep it.
func (e *execution) executeItem(position replicated.ItemPosition, checked *counting.CheckedVote) (retained bool, err error) {
	if e.counter.ExecuteCheckedVote(checked) {
		return true, nil
	}
	encoded := position.Block.Items[position.Index]
	if !e.state.IsItemDecodable(encoded) {
		return false, nil
	}
	item := e.decoder.DecodeItem(e.legacy.RemoveUnsupportedFields(encoded))
	if item.GetRevocation() != nil && e.GetRules().Ledger.MaxRevocationsPerClient == 0 {
		return false, nil
	}
	switch kind := item.GetKind().(type) {
	case nil:
	case *wire.Item_Vote:
		if kind.Vote.GetOrdinal() == decision.LateOrdinal {
			return e.counter.ExecuteLateVote(position, kind.Vote)
		}
		retained = e.counter.ExecuteVote(position.Block, position.Index, kind.Vote)
	case *wire.Item_Report:
		e.counter.ExecuteReport(position.Block, kind.Report)
	default:
		return e.executeSignedItem(e.state.Replicas[position.Block.Author], position, item, len(encoded))
	}
	return retained, nil
}

// executeSignedItem executes a batch, a revocation, an accusation or an admin command, and charges the author for
// the share of the estimated time that had no effect. An author could otherwise fill every block with
// forged or replayed signatures. A client resends a batch that gets no receipt. Batches have a budget of
// their own, so that a client that uses it up cannot block the command that revokes its key.
func (e *execution) executeSignedItem(author *wire.ReplicaState, position replicated.ItemPosition, item *wire.Item, byteCount int) (retained bool, err error) {
	wasted := &author.WastedDocumentMicroseconds
	if item.GetSubmissions() != nil || item.GetRevocation() != nil {
		wasted = &author.WastedMicroseconds
	} else if e.state.ExceedsDocumentBudget(*wasted, byteCount) {
		return false, nil
	}
	if *wasted > e.GetRules().Voting.MaxWastedMicroseconds {
		return false, nil
	}
	countEffects := func() uint64 { return e.state.AdmissionCount + e.state.EnqueuedCount + e.GetLogSize() }
	startMicroseconds, startEffectCount, requestCount := e.state.ReplayMicroseconds, countEffects(), uint64(1)
	switch kind := item.Kind.(type) {
	case *wire.Item_Submissions:
		requestCount = max(1, uint64(len(kind.Submissions.GetSubmissions())))
		retained, err = e.batches.ExecuteSubmissions(position, kind.Submissions)
	case *wire.Item_Accusation:
		e.excluder.ExecuteAccusation(kind.Accusation)
	case *wire.Item_Admin:
		previousPolicy := e.policies.Current
		if err = e.admin.ExecuteCommand(kind.Admin); err == nil && e.policies.Current != previousPolicy {
			err = e.policies.Save(e.policies.Current, e.GetLogSize()-1)
		}
	case *wire.Item_Revocation:
		e.admin.ExecuteRevocation(kind.Revocation)
	}
	limits := &e.GetRules().Ledger
	microseconds := e.state.ReplayMicroseconds - startMicroseconds + limits.ItemMicroseconds + uint64(byteCount)/limits.PayloadBytesPerMicrosecond
	wastedCount := requestCount - min(requestCount, countEffects()-startEffectCount)
	*wasted += microseconds * wastedCount / requestCount
	return retained, err
}
