//go:build !amd64 || purego

package curve

func fastestKernel() kernel { return new(plainKernel) }

func fastestLanes() int { return 1 }

func fastestLoop(all []lines) millerLoop { return plainLoop(all) }
