//go:build cgo

package volume

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
// Once glibc has freed a large block it raises this threshold, and then keeps the blocks of
// large values that each thread frees. A threshold that was set stays where it is.
__attribute__((constructor)) static void return_large_blocks(void) { mallopt(M_MMAP_THRESHOLD, 128 << 10); }
#endif
*/
import "C"

// OutsideHeap says whether Config.MemoryBytes are hidden from Go's collector. Pebble takes them from C if it can.
const OutsideHeap = true
