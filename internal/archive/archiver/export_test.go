package archiver

// WithoutSharedMemory makes every extent leave the memory as soon as it is built.
func WithoutSharedMemory(options Options) Options {
	options.maxSharedBytes = 1
	return options
}
