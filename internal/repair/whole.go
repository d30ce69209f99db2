package repair

import (
	"crypto/sha256"
	"slices"

	"github.com/shardroot/shardroot/internal/codec"
	"github.com/shardroot/shardroot/internal/page"
	"github.com/shardroot/shardroot/internal/store"
	"github.com/shardroot/shardroot/internal/wire"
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
	// Order returns chunks, which ascend, in the order to ask for them.
	Order(chunks []uint32) []uint32
	// Ask begins the request for a chunk, which has failed so many times before.
	Ask(request wire.RepairRequest, failures int) Pending
	// Window returns how many requests may be under way.
	Window() int
}

type keyValue struct{ key, value []byte }

// wholePages is the content of a wire.RepairWhole.
type wholePages [][]keyValue

func (w *wholePages) Walk(c *codec.C) {
	codec.Each(c, (*[][]keyValue)(w), func(c *codec.C, records *[]keyValue) {
		codec.Each(c, records, func(c *codec.C, r *keyValue) {
			c.Bytes(&r.key)
			c.Bytes(&r.value)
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
	var records []keyValue
	kept, size := make([]byte, 0, min(ChunkBytes, v.Bytes()/int64(v.SlotsUsed())*chunkPages*5/4)), 0
	keep := func(lent []byte) []byte {
		kept = append(kept, lent...)
		return kept[len(kept)-len(lent):]
	}
	err := s.Dump(v, first, func(key, value []byte) {
		if size += len(key) + len(value) + lengthsBytes; size <= ChunkBytes {
			records = append(records, keyValue{keep(key), keep(value)})
		}
	}, func() bool {
		if size <= ChunkBytes {
			pages, records = append(pages, records), make([]keyValue, 0, len(records))
		}
		return size <= ChunkBytes && len(pages) < chunkPages
	})
	if err != nil {
		return nil, err
	}
	return &wire.RepairWhole{Data: codec.Append(make([]byte, 0, min(size, ChunkBytes)+lengthsBytes*chunkPages), &pages)}, nil
}

// lengthsBytes is the most that the lengths of a key and a value take.
const lengthsBytes = 6

// copyWhole fetches the given pages from supply, and returns those that it did not get.
func (r *run) copyWhole(supply Supply, pages []uint32) (left []uint32) {
	type request struct {
		chunk    uint32
		failures int
		reply    Pending
	}
	ask := func(chunk uint32, failures int) request {
		m := wire.RepairRequest{Shard: r.target.Shard, Seq: r.target.Seq, Part: wire.WholePart, Skip: chunk}
		return request{chunk, failures, supply.Ask(m, failures)}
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
	var records [][]page.Record
	var all []keyValue
	for _, i := range pages {
		if int(i%chunkPages) >= len(got) {
			break
		}
		whole := got[i%chunkPages]
		hashed := make([]page.Record, len(whole))
		for k, kv := range whole {
			hashed[k] = page.Record{Key: kv.key, ValueHash: sha256.Sum256(kv.value)}
		}
		records, all = append(records, hashed), append(all, whole...)
	}
	missing, err := r.rebuild.SetPages(pages[:len(records)], records)
	if err != nil {
		return 0, err
	}
	values := make([][]byte, 0, len(missing))
	for _, kv := range all {
		if len(values) < len(missing) && string(kv.key) == string(missing[len(values)].Key) {
			values = append(values, kv.value)
		}
	}
	return len(records), r.rebuild.PutValues(missing, values)
}
