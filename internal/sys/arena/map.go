package arena

import "golang.org/x/sys/unix"

const mapFlags = unix.MAP_PRIVATE | unix.MAP_ANON | unix.MAP_NORESERVE

// reserve returns addresses that take memory once they are touched.
func reserve(sizeBytes int) ([]byte, error) {
	return unix.Mmap(-1, 0, sizeBytes, unix.PROT_READ|unix.PROT_WRITE, mapFlags)
}

func unreserve(memory []byte) { _ = unix.Munmap(memory) } // It fails only for what reserve did not return.
