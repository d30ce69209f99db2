//go:build !linux

package priority

func quickenThreads() bool { return false }

func lowerThread(Level) {}

// RelaxTimers does nothing here.
func RelaxTimers() {}
