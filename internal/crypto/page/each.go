package page

import (
	"crypto/sha256"
	"sync"
)

var laneGroups = sync.Pool{New: func() any { return new(laneGroup) }}

// SumEach computes the SHA-256 of n messages, sixteen at once if they are short and
// the processor can. It calls message to append each to an empty buffer, and then or
// later done with its hash. A nil message is skipped.
func SumEach(n int, message func(i int, in []byte) []byte, done func(i int, sum *[sha256.Size]byte)) {
	b := laneGroups.Get().(*laneGroup)
	defer laneGroups.Put(b)
	for i := range n {
		switch in := message(i, b.next()); {
		case in == nil:
		case !haveLanes || len(in) > maxMessageBytes:
			b.sums[0] = sha256.Sum256(in)
			done(i, &b.sums[0])
		default:
			b.length[b.n], b.index[b.n] = len(in), i
			if b.n++; b.n == lanes {
				b.finish(done)
			}
		}
	}
	b.finish(done)
}

func (b *laneGroup) finish(done func(i int, sum *[sha256.Size]byte)) {
	n := b.n
	if b.n = 0; n < minLanes {
		for i := range n {
			b.sums[i] = sha256.Sum256(b.in[i][:b.length[i]])
		}
	} else {
		var blocks [lanes]uint32
		for i, length := range b.length[:n] {
			blocks[i] = pad(&b.in[i], length)
		}
		sumLanes(&b.sums, &b.in, &blocks)
	}
	for i, index := range b.index[:n] {
		done(index, &b.sums[i])
	}
}
