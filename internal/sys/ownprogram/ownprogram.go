// Package ownprogram finds the running program, even once another release is installed in its place.
package ownprogram

import "os"

// running names it on Linux. A process that is started by this name is called "exe" in lists of processes.
const running = "/proc/self/exe"

// IsAt reports whether path is known to name the running program.
func IsAt(path string) bool {
	own, err := os.Stat(running)
	named, namedErr := os.Stat(path)
	return err == nil && namedErr == nil && os.SameFile(own, named)
}

// Path returns a name by which Linux can start the running program again, which was once at path.
func Path(path string) string {
	if IsAt(path) {
		return path
	}
	return running
}
