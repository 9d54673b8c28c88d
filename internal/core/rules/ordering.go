package rules

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Ordering holds the constants that determine the commit sequence and which blocks are acknowledged.
type Ordering struct {
	// GarbageDepth is the number of rounds below the last commit whose blocks can still be delivered. It
	// determines the commit sequence, which runs ahead of an activation, so it is the same in all versions.
	GarbageDepth uint64

	// The cost of a payload item is its size in bytes plus ItemCost. An item that makes the ledger
	// check a signature adds SignatureCost, and an accusation or admin command adds DocumentCost.
	ItemCost, SignatureCost, DocumentCost int
	// MaxBlockCost bounds the cost of one block.
	MaxBlockCost int
	// CostPerSecond and BurstCost are the rate and the size of an author's token bucket, which pays for
	// the items that are not refunded.
	CostPerSecond, BurstCost int
	// CeilingCostPerSecond and CeilingBurstCost describe a second bucket, which pays for all items.
	CeilingCostPerSecond, CeilingBurstCost int
	// A counted vote or a new batch is refunded RefundFactor times its cost. At most RefundedItemBytes of
	// it count, plus the content and RefundedSubmissionBytes of each submission, so padding does not.
	RefundFactor, RefundedItemBytes, RefundedSubmissionBytes int
}

var orderingVersion2 = Ordering{
	GarbageDepth: 64,

	ItemCost:      64,
	SignatureCost: 4 << 10,
	DocumentCost:  16 << 10,

	MaxBlockCost:  1152 << 10,
	CostPerSecond: 256 << 10,
	BurstCost:     256 << 10,

	CeilingCostPerSecond: 3 << 20,
	CeilingBurstCost:     512 << 10,

	RefundFactor:            2,
	RefundedItemBytes:       512,
	RefundedSubmissionBytes: 128,
}

// ComputeItemCost returns what an encoded payload item uses of its author's budget.
func (o *Ordering) ComputeItemCost(item []byte) int {
	cost := len(item) + o.ItemCost
	switch fieldNumber, _, _ := protowire.ConsumeTag(item); fieldNumber {
	case wire.SubmissionsFieldNumber, wire.RevocationFieldNumber:
		cost += o.SignatureCost
	case wire.AccusationFieldNumber, wire.AdminFieldNumber:
		cost += o.DocumentCost
	}
	return cost
}

// ComputeRefundableCost returns the cost of a vote or a batch without its padding. The batch has
// submissionCount submissions, whose claims and resolutions have a total size of contentBytes.
func (o *Ordering) ComputeRefundableCost(item []byte, submissionCount, contentBytes int) int {
	return o.ComputeItemCost(item[:min(len(item), o.RefundedItemBytes+submissionCount*o.RefundedSubmissionBytes+contentBytes)])
}

func newOrderingVersion3() Ordering {
	version3 := orderingVersion2
	return version3
}
