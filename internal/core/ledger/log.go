package ledger

import "github.com/lorvane/quorate/internal/protocol/wire"

// GetLogSize returns the number of records.
func (l *Ledger) GetLogSize() uint64 { return l.log.GetSize() }

// GetLogRoot returns the RFC 6962 root of all records.
func (l *Ledger) GetLogRoot() [32]byte { return l.log.GetRoot() }

// ReadRange is View.ReadRange. It may run concurrently with any method that began with at least treeSize records.
func (l *Ledger) ReadRange(first, count, treeSize uint64) (*wire.LogRange, error) {
	return l.log.GetReader().ReadRange(first, count, treeSize)
}

// ComputeLogRoot returns the root of the first size records, which the log must have.
func (l *Ledger) ComputeLogRoot(size uint64) ([32]byte, error) { return l.log.ComputePrefixRoot(size) }

// HasUnreplayedRecords reports whether the store holds a record beyond the first size that a later commit has appended.
func (l *Ledger) HasUnreplayedRecords(size uint64) (bool, error) {
	return l.log.HasUnreplayedRecords(size)
}
