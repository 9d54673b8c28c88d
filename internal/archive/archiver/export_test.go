package archiver

// WithoutSharedMemory makes every extent leave the memory as soon as it is built.
func WithoutSharedMemory(options Options) Options {
	options.budget = newMemoryBudget(FullMemoryBytes)
	options.budget.sharedBytes = 1
	return options
}
