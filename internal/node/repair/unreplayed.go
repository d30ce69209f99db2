package repair

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"
	"sync"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file offers the writes of batches that a node cannot apply, since it lacks some other page that they
// write, or since it has stored them already and may have lost their rows.

// maxExcerpts is how many mends at once can each have the WAL read ahead of them.
const maxExcerpts = 4

// Unreplayed finds writes in the WAL, and in the batches of the replicas that have no base. It is safe for concurrent use.
type Unreplayed struct {
	// Log, unless nil, reads the WAL. With each batch it gives the way to read that again, which may return nil.
	Log func(use func(b *wire.Batch, again func() *wire.Batch))
	// MemoryBytes bounds what is remembered of it, apart from the writes to the one page that is being asked for.
	MemoryBytes int64

	reading sync.Mutex // held to read the WAL

	mu       sync.Mutex
	held     map[uint32][]*wire.Batch
	excerpts []*excerpt // of the WAL, oldest first
}

// Set replaces the batches that a replica holds, which may be in any order and must not change.
func (u *Unreplayed) Set(shard uint32, batches []*wire.Batch) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.held == nil {
		u.held = map[uint32][]*wire.Batch{}
	}
	if u.held[shard] = slices.SortedStableFunc(slices.Values(batches), func(a, b *wire.Batch) int { return cmp.Compare(a.Seq, b.Seq) }); batches == nil {
		delete(u.held, shard)
	}
}

// Forget undoes Set.
func (u *Unreplayed) Forget(shard uint32) { u.Set(shard, nil) }

// ForgetLog has the WAL read again when it is next needed.
func (u *Unreplayed) ForgetLog() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.excerpts = nil
}

// logged returns an excerpt of the WAL with at least some keys. A mend goes through
// its pages in order, so that takes as many of the later ones as there is memory for.
func (u *Unreplayed) logged(keys wire.KeyRange) *excerpt {
	u.reading.Lock()
	defer u.reading.Unlock()
	u.mu.Lock()
	known := u.excerpts
	u.mu.Unlock()
	for _, e := range known {
		if e.keys.Has(keys.Lo) && bytes.Equal(page.MinBound(e.keys.Hi, keys.Hi), keys.Hi) {
			return e
		}
	}
	e, hi, mostBytes := newExcerpt(wire.KeyRange{Lo: bytes.Clone(keys.Lo)}), bytes.Clone(keys.Hi), u.MemoryBytes/(maxExcerpts+1)
	if u.Log == nil {
		return e
	}
	u.Log(func(b *wire.Batch, again func() *wire.Batch) {
		if len(e.writes) > maxClues && bytes.Equal(e.keys.Hi, hi) {
			return // No mend takes so many.
		}
		for e.add(b, again); e.bytes > mostBytes && !bytes.Equal(e.keys.Hi, hi); {
			e = e.halved(hi)
		}
	})
	u.mu.Lock()
	defer u.mu.Unlock()
	known = slices.DeleteFunc(slices.Clone(u.excerpts), func(e *excerpt) bool { return e.bytes > mostBytes })
	u.excerpts = append(known[max(0, len(known)+1-maxExcerpts):], e)
	return e
}

// excerpt returns all the writes to some keys.
func (u *Unreplayed) excerpt(keys wire.KeyRange) *excerpt {
	e := u.logged(keys).of(keys)
	u.mu.Lock()
	held := maps.Clone(u.held)
	u.mu.Unlock()
	for _, shard := range slices.Sorted(maps.Keys(held)) {
		for _, b := range held[shard] {
			e.add(b, func() *wire.Batch { return b })
		}
	}
	return e
}

func (u *Unreplayed) value(r page.Record) (found []byte, ok bool) {
	for _, logged := range u.excerpt(wire.KeyRange{Lo: r.Key, Hi: append(slices.Clip(r.Key), 0)}).writes {
		if logged.Kind != wire.CluePut || logged.ValueHash != r.ValueHash || ok {
			continue
		} else if b := logged.again(); b != nil {
			eachWrite(b, func(w *wire.Write, _ int, _ bool) {
				if bytes.Equal(w.Key, r.Key) && sha256.Sum256(w.Value) == r.ValueHash {
					found, ok = bytes.Clone(w.Value), true
				}
			})
		}
	}
	return found, ok
}
