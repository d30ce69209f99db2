package repair

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// This file copies whole pages, values included, to a replica that has nothing
// of a shard. What it leaves out, the three rounds of Run fetch afterwards.

const (
	// chunkPages is how many pages one request asks for.
	chunkPages = 32
	// ChunkBytes bounds one reply.
	ChunkBytes = 5 << 18
	// maxWindow bounds the requests that one repair has under way.
	maxWindow = 16
	// maxChunkTries is how often a chunk is asked for.
	maxChunkTries = 4
)

// A Pending is a reply that may not have come yet. Calling it waits.
type Pending = func() (wire.Message, error)

// A Supply gives chunks of whole pages.
type Supply struct {
	// Ask sends the request for a chunk, without waiting.
	Ask func(request *wire.RepairRequest) Pending
	// MemoryBytes bounds the replies that are under way.
	MemoryBytes int64
}

// serveWhole returns the first pages of a chunk, as many as fit.
func serveWhole(s *store.Store, v *store.Version, chunk uint32) (wire.Message, error) {
	first := int(chunk) * chunkPages
	if first >= v.SlotsUsed() {
		return nil, invalid("no such page")
	}
	w := pageWriter{data: spare.Take(int(min(ChunkBytes, v.Bytes()/int64(v.SlotsUsed())*chunkPages*2)))}
	err := s.Dump(v, first, min(first+chunkPages, v.SlotsUsed()), func(key, value []byte) { w.add(store.Change{Key: key, Value: value}) }, w.endPage)
	if err != nil {
		return nil, err
	}
	reply := &wire.RepairWhole{Data: w.pages()}
	reply.Borrow(reply.Data)
	return reply, nil
}

func (r *run) chunkRequest(chunk uint32) wire.RepairRequest {
	t := &r.target
	return wire.RepairRequest{Shard: t.Shard, Seq: t.Seq, Part: wire.WholePart, Skip: chunk, Patient: t.Patient != nil && t.Patient()}
}

// copyWhole fetches the given pages from supply, and returns those that it did not get.
func (r *run) copyWhole(supply *Supply, pages []uint32) (left []uint32) {
	type request struct {
		chunk    uint32
		failures int
		reply    Pending
	}
	ask := func(chunk uint32, failures int) request {
		return request{chunk, failures, supply.Ask(new(r.chunkRequest(chunk)))}
	}
	wanted := map[uint32][]uint32{}
	var chunks []uint32
	for _, i := range pages {
		chunks, wanted[i/chunkPages] = append(chunks, i/chunkPages), append(wanted[i/chunkPages], i)
	}
	var underWay []request
	// The node's repairs share one window. More would only fill the peers' memory and queues.
	most := int(min(maxWindow, max(1, supply.MemoryBytes/ChunkBytes)))
	window := max(min(2, most), most/(1+r.target.Beside))
	for chunks = slices.Compact(chunks); len(chunks)+len(underWay) > 0; {
		for ; len(chunks) > 0 && len(underWay) < window; chunks = chunks[1:] {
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
	defer m.Release()
	got, err := r.replies.read(m.Data)
	if err != nil {
		return 0, err
	}
	var pairs [][]store.Change
	for _, i := range pages {
		if int(i%chunkPages) < len(got) {
			pairs = append(pairs, got[i%chunkPages])
		}
	}
	r.target.InTurn(func() { err = r.rebuild.PutPages(pages[:len(pairs)], pairs) })
	return len(pairs), err
}
