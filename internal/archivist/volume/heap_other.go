//go:build !cgo

package volume

// OutsideHeap says whether Config.MemoryBytes are hidden from Go's collector. Pebble takes them from C if it can.
const OutsideHeap = false
