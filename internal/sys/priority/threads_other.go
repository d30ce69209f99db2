//go:build !linux

package priority

func quickenThreads() bool { return false }

func lowerThread(Level) {}

func relaxTimers() {}
