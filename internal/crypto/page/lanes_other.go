//go:build !amd64 || purego

package page

var haveLanes, haveSHA = false, false

const noKernel = "page: no kernel in this build"

func sumLanes(*[lanes][32]byte, *[lanes][laneBytes]byte, *[lanes]uint32) { panic(noKernel) }
func streamLanes(*laneStreams, uint16, uint16) uint16                    { panic(noKernel) }
func joinLanes(*Hash, *[lanes]join)                                      { panic(noKernel) }
func joinTwo(*Hash, *[2]join)                                            { panic(noKernel) }
func streamTwo(*[2]stream, int)                                          { panic(noKernel) }
