//go:build cgo

package engine

// OffHeapBytes returns how much of Options.MemoryBytes lies outside Go's heap.
// With cgo, Pebble takes it all from malloc, which wastes up to a quarter more.
func OffHeapBytes(memoryBytes int64) int64 { return memoryBytes + memoryBytes/4 }
