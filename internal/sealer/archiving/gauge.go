package archiving

import "github.com/shardroot/shardroot/internal/format/wire"

// This file tells whether it is the hold that fills a disk. The figures are explained in journal/size-of-the-hold.md.

const (
	// A disk that has ampleBytes left until a limit never ends a hold.
	ampleBytes = 8 << 30
	// The end of a hold that has largeBytes helps a disk, whatever has filled it.
	largeBytes = 32 << 20
	// What a hold keeps was also written to logs and to the usual window, so it has one part in holdShare of the room that goes.
	holdShare = 3
	// Less than leastGoneBytes may be the odd blocks that are left on a disk which something else has filled.
	leastGoneBytes = 64 << 10
)

// A gauge compares the growth of a hold with the room that its disk loses meanwhile.
type gauge struct {
	// Since the disk had freeBytes and the hold heldBytes, nothing else has taken most of the room, which is goneBytes.
	freeBytes, heldBytes int64
	goneBytes            int64
	epochs               wire.Epochs // of the last measurement
}

// note takes each epoch's measurements.
//
// A hold gains its epochs once in a beat, while a disk loses room all the time. So the gauge starts again only as the
// hold gains some. From any later moment, a whole beat's growth would be compared with a part of that beat's loss.
func (g *gauge) note(cost *wire.HoldCost) {
	gained := cost.Epochs != g.epochs
	g.epochs, g.freeBytes = cost.Epochs, max(g.freeBytes, cost.FreeBytes)
	if g.goneBytes = g.freeBytes - cost.FreeBytes; gained && cost.DiskBytes-g.heldBytes < g.goneBytes/holdShare {
		g.freeBytes, g.heldBytes, g.goneBytes = cost.FreeBytes, cost.DiskBytes, 0
	}
}

// isWorth reports whether a gain is worth the held epochs, for one of wire.HoldCost.Margins.
//
// Past the limit, it must end the refusals. Before the limit, the hold may take half of the room, since a store needs
// a while to free it. Near the limit any hold has that much, so a small one must also be what is taking the room.
func (g *gauge) isWorth(gainBytes, marginBytes int64) bool {
	switch {
	case marginBytes < 0:
		return gainBytes >= -marginBytes
	case marginBytes >= ampleBytes || gainBytes < marginBytes:
		return false
	case gainBytes >= largeBytes:
		return true
	}
	return g.goneBytes >= leastGoneBytes && gainBytes-g.heldBytes >= max(marginBytes, g.goneBytes/holdShare)
}
