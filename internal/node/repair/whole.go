package repair

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

// This file copies whole pages, values included, to a replica that has nothing
// of a shard. What it leaves out, the three rounds of Run fetch afterwards.

const (
	// chunkPages is how many pages one request asks for. It is the same for every
	// replica, so that a Relay can give one reply to many.
	chunkPages = 32
	// ChunkBytes bounds the keys and values of one reply.
	ChunkBytes = 5 << 18
	// maxChunkTries is how often a chunk is asked for.
	maxChunkTries = 4
)

// A Pending is a reply that may not have come yet. Calling it waits.
type Pending = func() (wire.Message, error)

// A Supply gives chunks of whole pages.
type Supply interface {
	// Expect is told early that chunks like first will be asked for, and how many there are.
	Expect(first wire.RepairRequest, chunks int)
	// Order returns chunks, which ascend, in the order to ask for them.
	Order(chunks []uint32) []uint32
	// Ask begins the request for a chunk, which has failed so many times before.
	Ask(request wire.RepairRequest, failures int) Pending
	// Window returns how many requests may be under way.
	Window() int
}

// wholePages is the content of a wire.RepairWhole.
type wholePages [][]store.Pair

func (w *wholePages) Walk(c *codec.C) {
	codec.Each(c, (*[][]store.Pair)(w), func(c *codec.C, records *[]store.Pair) {
		codec.Each(c, records, func(c *codec.C, r *store.Pair) {
			c.Bytes(&r.Key)
			c.Bytes(&r.Value)
		})
	})
}

// serveWhole returns the first pages of a chunk, as many as fit.
func serveWhole(s *store.Store, v *store.Version, chunk uint32) (wire.Message, error) {
	first := int(chunk) * chunkPages
	if first >= v.SlotsUsed() {
		return nil, invalid("no such page")
	}
	var pages wholePages
	var records []store.Pair
	room := replyRoom{kept: make([]byte, 0, min(ChunkBytes, v.Bytes()/int64(v.SlotsUsed())*chunkPages*5/4))}
	err := s.Dump(v, first, min(first+chunkPages, v.SlotsUsed()), func(key, value []byte) {
		if r := (store.Pair{Key: key, Value: value}); room.keep(&r) {
			records = append(records, r)
		}
	}, func() bool {
		fits := room.endPage()
		if fits {
			pages, records = append(pages, records), make([]store.Pair, 0, len(records))
		}
		return fits
	})
	if err != nil {
		return nil, err
	}
	return &wire.RepairWhole{Data: room.encode(&pages)}, nil
}

// A replyRoom holds the keys and values of one reply, up to ChunkBytes.
type replyRoom struct {
	kept      []byte
	usedBytes int
}

// lengthsBytes is the most that a record takes beside its key and value, or a page beside its records.
const lengthsBytes = 6

// keep replaces a lent key and value by copies, and reports whether they fit.
func (r *replyRoom) keep(p *store.Pair) bool {
	if r.usedBytes += len(p.Key) + len(p.Value) + lengthsBytes; r.usedBytes > ChunkBytes {
		return false
	}
	for _, lent := range []*[]byte{&p.Key, &p.Value} {
		r.kept = append(r.kept, *lent...)
		*lent = r.kept[len(r.kept)-len(*lent):]
	}
	return true
}

// endPage reports whether all of the page has fitted.
func (r *replyRoom) endPage() bool {
	r.usedBytes += lengthsBytes
	return r.usedBytes <= ChunkBytes
}

func (r *replyRoom) encode(pages codec.Walker) []byte {
	return codec.Append(make([]byte, 0, min(r.usedBytes, ChunkBytes)), pages)
}

func (r *run) chunkRequest(chunk uint32) wire.RepairRequest {
	return wire.RepairRequest{Shard: r.target.Shard, Seq: r.target.Seq, Part: wire.WholePart, Skip: chunk}
}

// copyWhole fetches the given pages from supply, and returns those that it did not get.
func (r *run) copyWhole(supply Supply, pages []uint32) (left []uint32) {
	type request struct {
		chunk    uint32
		failures int
		reply    Pending
	}
	ask := func(chunk uint32, failures int) request {
		return request{chunk, failures, supply.Ask(r.chunkRequest(chunk), failures)}
	}
	wanted := map[uint32][]uint32{}
	var chunks []uint32
	for _, i := range pages {
		chunks, wanted[i/chunkPages] = append(chunks, i/chunkPages), append(wanted[i/chunkPages], i)
	}
	var underWay []request
	for chunks = supply.Order(slices.Compact(chunks)); len(chunks)+len(underWay) > 0; {
		for ; len(chunks) > 0 && len(underWay) < supply.Window(); chunks = chunks[1:] {
			underWay = append(underWay, ask(chunks[0], 0))
		}
		next := underWay[0]
		underWay = slices.Delete(underWay, 0, 1)
		want := wanted[next.chunk]
		got, err := r.storeWhole(want, next.reply)
		switch {
		case err == nil:
			left = append(left, want[got:]...)
		case next.failures+1 < maxChunkTries:
			underWay = append(underWay, ask(next.chunk, next.failures+1))
		default:
			// The peers may all be gone. The rounds that follow need only one.
			for _, q := range underWay {
				chunks = append(chunks, q.chunk)
			}
			for _, chunk := range append(chunks, next.chunk) {
				left = append(left, wanted[chunk]...)
			}
			chunks, underWay = nil, nil
		}
	}
	slices.Sort(left)
	return left
}

// storeWhole checks and stores the first few of pages, which lie in the chunk
// that reply answers for, and returns how many.
func (r *run) storeWhole(pages []uint32, reply Pending) (int, error) {
	m, err := wire.As[*wire.RepairWhole](reply())
	if err != nil {
		return 0, err
	}
	var got wholePages
	if err := codec.Decode(m.Data, &got); err != nil {
		return 0, err
	}
	var pairs [][]store.Pair
	for _, i := range pages {
		if int(i%chunkPages) < len(got) {
			pairs = append(pairs, got[i%chunkPages])
		}
	}
	return len(pairs), r.rebuild.PutPages(pages[:len(pairs)], pairs)
}
