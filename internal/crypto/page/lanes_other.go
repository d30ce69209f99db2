//go:build !amd64 || purego

package page

var haveLanes = false

func sumLanes(*[lanes][32]byte, *[lanes][laneBytes]byte, *[lanes]uint32) {
	panic("page: no vector kernel in this build")
}
