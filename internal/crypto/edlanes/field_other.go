//go:build !amd64 || purego

package edlanes

var haveLanes = false

func mul(_, _, _ *elements) { panic("edlanes: no vector kernel in this build") }

func addSub(_, _, _, _ *elements) { panic("edlanes: no vector kernel in this build") }

func blend(*addends, *[maxDigit + 1]addends, *[maxDigit + 1]uint8, uint8) {
	panic("edlanes: no vector kernel in this build")
}

func spread(*addends, *uint64, uint8) { panic("edlanes: no vector kernel in this build") }

func gather(*points, *[lanes]*bucket) { panic("edlanes: no vector kernel in this build") }

func scatter(*points, *[lanes]*bucket) { panic("edlanes: no vector kernel in this build") }
