//go:build !linux

package priority

func quickenThreads() bool { return false }

func lowerThread() {}

func relaxTimers() {}
