package wire

// HoldLeavesBytes is the free disk above which a hold never ends for the room that it takes.
const HoldLeavesBytes = 8 << 30

const (
	// The end of a hold that has largeHoldBytes helps a disk, whatever has filled it.
	largeHoldBytes = 32 << 20
	// What a hold keeps was also written to logs and to the usual window, so it has one part in holdShare of the room that goes.
	holdShare = 3
	// Less than leastGoneBytes may be the odd blocks that are left on a disk which something else has filled.
	leastGoneBytes = 64 << 10
)

// A HoldGauge tells a node or sealer whether it is the hold that fills its disk.
type HoldGauge struct {
	// Since the disk had freeBytes and the hold heldBytes, nothing else has taken most of the room.
	freeBytes, heldBytes int64
	goneBytes            int64
}

// Note takes each epoch's measurements.
func (g *HoldGauge) Note(freeBytes, heldBytes int64) {
	g.freeBytes = max(g.freeBytes, freeBytes)
	if g.goneBytes = g.freeBytes - freeBytes; heldBytes-g.heldBytes < g.goneBytes/holdShare {
		*g = HoldGauge{freeBytes: freeBytes, heldBytes: heldBytes}
	}
}

// EndsAt returns the size at which the hold is to end, on a disk that has leftBytes until some limit. That is
// as much as is left. Near the limit any hold has that, so a small one must also be what is taking the room.
func (g *HoldGauge) EndsAt(leftBytes int64) int64 {
	if g.goneBytes < leastGoneBytes {
		return max(leftBytes, largeHoldBytes)
	}
	return max(leftBytes, min(largeHoldBytes, g.heldBytes+max(leftBytes, g.goneBytes/holdShare)))
}
