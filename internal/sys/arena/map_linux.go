package arena

import "golang.org/x/sys/unix"

// discard gives memory back and keeps its addresses. It reports whether the system took it.
func discard(memory []byte) bool { return unix.Madvise(memory, unix.MADV_DONTNEED) == nil }

// A kernel without transparent huge pages refuses, which only costs speed.
func adviseHugePages(memory []byte, huge bool) {
	advice := unix.MADV_NOHUGEPAGE
	if huge {
		advice = unix.MADV_HUGEPAGE
	}
	_ = unix.Madvise(memory, advice)
}
