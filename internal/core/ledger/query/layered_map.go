package query

import (
	"maps"
	"slices"
)

// layeredMap is an immutable map, oldest layer first. Each layer is more than twice as large as the next,
// so a lookup and the amortized cost of an update are logarithmic.
type layeredMap[Key comparable, Value any] []map[Key]Value

// getValue returns the zero value if key is absent.
func (m layeredMap[Key, Value]) getValue(key Key) (value Value) {
	for _, layer := range slices.Backward(m) {
		if value, found := layer[key]; found {
			return value
		}
	}
	return value
}

// addLayer returns m with the entries of changes, which the caller must no longer use.
func (m layeredMap[Key, Value]) addLayer(changes map[Key]Value) layeredMap[Key, Value] {
	if len(changes) == 0 {
		return m
	}
	keptCount, size := len(m), len(changes)
	for ; keptCount > 0 && len(m[keptCount-1]) <= 2*size; keptCount-- {
		size += len(m[keptCount-1])
	}
	if keptCount < len(m) {
		merged := make(map[Key]Value, size)
		for _, layer := range m[keptCount:] {
			maps.Copy(merged, layer)
		}
		maps.Copy(merged, changes)
		changes = merged
	}
	return append(slices.Clone(m[:keptCount]), changes)
}
