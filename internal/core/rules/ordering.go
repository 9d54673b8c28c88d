package rules

// Ordering holds the constants that determine the commit sequence and which blocks are acknowledged.
type Ordering struct {
	// GarbageDepth is the number of rounds below the last commit whose blocks can still be delivered.
	GarbageDepth uint64

	// The cost of a payload item is its size in bytes plus ItemCost. An item that makes the ledger
	// check a signature adds SignatureCost, and an accusation or admin command adds DocumentCost.
	// One unit stands for about 10 ns of execution.
	ItemCost, SignatureCost, DocumentCost int
	// MaxBlockCost bounds the cost of one block, and CostPerSecond the sustained rate of one author.
	MaxBlockCost, CostPerSecond int
}

var orderingVersion2 = Ordering{
	GarbageDepth: 64,

	ItemCost:      64,
	SignatureCost: 4 << 10,
	DocumentCost:  64 << 10,

	MaxBlockCost:  1152 << 10,
	CostPerSecond: 4 << 20,
}
