//go:build !linux

package daemon

func adviseHugePages(int64) []uintptr { return nil }

func readyPages([]uintptr) {}

func tendHoles([]uintptr) {}

func residentBytes() int64 { return 0 }
