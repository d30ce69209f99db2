//go:build !cgo

package engine

// OffHeapBytes returns how much of Options.MemoryBytes lies outside Go's heap.
func OffHeapBytes(int64) int64 { return 0 }
