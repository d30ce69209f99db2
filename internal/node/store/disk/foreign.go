package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// This file lends direct I/O to the node's log, whose files are not of a Dir.

// WriteDirectly has writes to f go around the kernel's file cache, if they can. Each must
// then be a multiple of the returned length, from the start of a Buffer.
func WriteDirectly(f vfs.File) (multipleBytes int) {
	if goDirect(f).on() {
		return blockBytes
	}
	return 1
}

// Buffer returns empty memory for direct writes, with at least the given room.
func Buffer(roomBytes int) []byte { return aligned(roomBytes)[:0] }
