package rules

// Ordering holds the constants that determine the commit sequence and which blocks are acknowledged.
type Ordering struct {
	// GarbageDepth is the number of rounds below the last commit whose blocks can still be delivered.
	GarbageDepth uint64

	// The cost of a payload item is its size in bytes plus ItemCost. An item that makes the ledger
	// check a signature adds SignatureCost, and an accusation or admin command adds DocumentCost.
	// One unit stands for about 10 ns of execution.
	ItemCost, SignatureCost, DocumentCost int
	// Every block may cost BlockAllowance. What the blocks of one author cost beyond that may add
	// up to WindowBudget in each aligned window of WindowRounds rounds.
	BlockAllowance, WindowBudget int
	WindowRounds                 uint64
}

var orderingVersion2 = Ordering{
	GarbageDepth: 64,

	ItemCost:      64,
	SignatureCost: 4 << 10,
	DocumentCost:  64 << 10,

	BlockAllowance: 32 << 10,
	WindowBudget:   1280 << 10,
	WindowRounds:   8,
}
