package page

import (
	"crypto/sha256"
	"math/bits"
	"sync"
	"unsafe"

	"github.com/shardroot/shardroot/internal/sys/prefetch"
)

// A Message is bytes to hash, and the place for their SHA-256.
type Message struct {
	Data []byte
	Sum  *[sha256.Size]byte
}

const (
	// The lanes run for as long as their longest message, at about a tenth of the speed of a
	// pair. So a message goes apart unless there is lanePace times as much to hash in all.
	lanePace = minPairedLanes
	// maxStreamBytes keeps a message's length in bits within one word.
	maxStreamBytes = 1 << 28
)

// laneStreams is what the kernel keeps of the message in each lane.
type laneStreams struct {
	_               [8][lanes]uint32 // their states
	starts          [lanes]*byte
	lengths, hashed [lanes]int32 // bytes
	_               [lanes]int32
	sums            [lanes][sha256.Size]byte
}

// nothing is where an empty lane points. It reads no byte, but would be slow to find that out at nil.
var nothing [sha256.BlockSize]byte

// SumAll hashes messages of any lengths, side by side if the processor can.
func SumAll(messages []Message) {
	longest := -1
	if haveLanes {
		total := 0
		for i := range messages {
			total += len(messages[i].Data) + 2*sha256.BlockSize // Starting and ending one alone takes that long.
		}
		longest = min(total/lanePace-sha256.BlockSize, maxStreamBytes)
	}
	if sumApart(messages, longest); longest < 0 {
		return
	}
	var s laneStreams
	for lane := range lanes {
		s.starts[lane] = &nothing[0]
	}
	var fresh, busy uint16
	var owners [lanes]*[sha256.Size]byte
	for next := 0; next < len(messages) || busy != 0; {
		if next == len(messages) || busy == 1<<lanes-1 {
			ended := streamLanes(&s, fresh, busy)
			for fresh, busy = 0, busy&^ended; ended != 0; ended &= ended - 1 {
				lane := bits.TrailingZeros16(ended) % lanes
				*owners[lane], s.hashed[lane] = s.sums[lane], 0
			}
			continue
		}
		m := &messages[next]
		if next++; len(m.Data) > longest {
			continue
		}
		if later := next + lanes/2; later < len(messages) {
			prefetch.Slice(messages[later].Data[:min(len(messages[later].Data), 2*sha256.BlockSize)])
		}
		lane := bits.TrailingZeros16(^busy) % lanes
		if owners[lane], s.lengths[lane] = m.Sum, int32(len(m.Data)); len(m.Data) > 0 {
			s.starts[lane] = unsafe.SliceData(m.Data)
		}
		fresh, busy = fresh|1<<lane, busy|1<<lane
	}
}

// A pairing is the memory of one sumApart.
type pairing struct {
	pair
	endings [2]ending
}

var pairings = sync.Pool{New: func() any { return new(pairing) }}

// sumApart hashes those of the messages that are longer than the lanes take.
func sumApart(messages []Message, longest int) {
	total := 0
	for i := range messages {
		if length := len(messages[i].Data); length > longest {
			total += length + 1
		}
	}
	if total == 0 {
		return
	}
	p := pairings.Get().(*pairing)
	defer pairings.Put(p)
	for i := range messages {
		if later := i + 4; later < len(messages) && longest < 0 {
			prefetch.Slice(messages[later].Data[:min(len(messages[later].Data), 4*sha256.BlockSize)])
		}
		switch m := &messages[i]; {
		case len(m.Data) <= longest:
		case !haveSHA || len(m.Data) > total/4*3:
			*m.Sum = sha256.Sum256(m.Data)
		default:
			body, end := p.endings[p.idle()].cut(m.Data)
			p.add(body, end, m.Sum)
		}
	}
	p.finish()
}
