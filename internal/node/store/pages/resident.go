package pages

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// This file decides whose pages stay in memory. A primary needs a page for every write and every proof, and
// a backup hardly any. So a node that has the memory for a third of its heads need not read one.

// A rank says how soon a shard's cached pages give way.
type rank int32

const (
	// stray pages are those of a backup that does not fit. They get what is left, and the busiest a little more.
	stray rank = iota
	// A backup whose pages all fit is whole.
	whole
	// A shard is favoured if the node leads it, or if it is read about as hard as those are used.
	favoured
	ranks
)

// demand is what is known of a shard's use.
type demand struct {
	// reads and writes are counted since the last Lead.
	reads, writes atomic.Int64
	// pageCount, records and entryBytes, which is their mean size in a head, are those of its newest version edit.
	pageCount, records, entryBytes atomic.Int64
	// meanReads and meanWrites are for each call of Lead, and for that alone.
	meanReads, meanWrites float64
}

const (
	// Reads beyond mostCountedReads leave the count alone, so that readers do not contend for it.
	mostCountedReads = 1 << 15
	// A backup is not favoured for fewer than leastFavouredReads from one Lead to the next.
	leastFavouredReads = 16
	// The means follow about the last meanCalls.
	meanCalls     = 16
	usualKeyBytes = 32
)

// An ebb is the lowest limit that has lately pushed pages out. The rest of a node's memory rises and falls within
// each epoch, so pages that were cached above it would only be pushed out again, and their memory given back.
type ebb struct{ ebbBytes, ebbCalls atomic.Int64 }

// An ebb lasts for ebbLeads calls of Lead.
const ebbLeads = 64

// noteLimit is told of each Squeeze. A limit that has risen by half is no longer part of such a tide.
func (e *ebb) noteLimit(limitBytes, heldBytes int64) {
	if limitBytes < heldBytes {
		e.ebbBytes.Store(limitBytes)
		e.ebbCalls.Store(ebbLeads)
	} else if limitBytes > e.ebbBytes.Load()/2*3 {
		e.ebbCalls.Store(0)
	}
}

// fillBytes returns up to where the cache takes any page that is read.
func (s *pageCache) fillBytes() int64 {
	if s.ebbCalls.Load() > 0 {
		return min(s.ebbBytes.Load(), s.LimitBytes.Load())
	}
	return s.LimitBytes.Load()
}

// headBytes returns about what the shard's pages would take in the cache.
func (d *demand) headBytes() int64 {
	return d.records.Load()*d.entryBytes.Load()/20*21 + d.pageCount.Load()*int64(cachedPageBytes+growthBytes/2)
}

// noteChanges is told of each committed version edit.
func (d *demand) noteChanges(v *Version, deltas []*state.Delta) {
	var count, sizeBytes int64
	for _, delta := range deltas {
		for i := range delta.Changes {
			count, sizeBytes = count+1, sizeBytes+int64(rows.EntryBytes+len(delta.Changes[i].Key))
		}
	}
	d.pageCount.Store(int64(v.SlotsUsed()))
	// The records that were there count for no more than a few version edits, or rounding would freeze the mean.
	old := min(d.records.Swap(v.Records()), 3*count)
	if d.writes.Add(count); count > 0 {
		d.entryBytes.Store((old*d.entryBytes.Load() + sizeBytes) / (old + count))
	} else {
		d.entryBytes.CompareAndSwap(0, rows.EntryBytes+usualKeyBytes)
	}
}

// Lead tells the store, a few times a second and from one goroutine, which shards the node leads.
// It never waits for the disk.
func (s *Memory) Lead(leads func(shard uint32) bool) {
	c := &s.cache
	c.ebbCalls.Add(-1)
	var led, others []*ShardCache
	var ledBytes int64
	var ledUses float64
	for _, b := range c.all() {
		b.meanReads += (float64(b.reads.Swap(0)) - b.meanReads) / meanCalls
		b.meanWrites += (float64(b.writes.Swap(0)) - b.meanWrites) / meanCalls
		if leads(b.number) {
			led, ledBytes, ledUses = append(led, b), ledBytes+b.headBytes(), ledUses+b.meanReads+b.meanWrites
		} else {
			others = append(others, b)
		}
	}
	wantedBytes := ledBytes
	others = slices.DeleteFunc(others, func(b *ShardCache) bool {
		least := max(leastFavouredReads, ledUses/2*float64(b.headBytes())/float64(max(ledBytes, 1)))
		busy := b.meanReads >= least || b.ranked() == favoured && b.meanReads >= least/4
		if busy {
			led, wantedBytes = append(led, b), wantedBytes+b.headBytes()
		}
		return busy
	})
	c.favouredBytes.Store(wantedBytes)
	defer c.aheadBytes.Store(min(c.aheadBytes.Load()+aheadBytes, mostAheadBytes))
	for _, b := range led {
		s.setRank(b, favoured)
	}
	// Those that are whole stay so for as long as they can, unless others are read and they are not.
	claim := func(b *ShardCache) (claim int) {
		if b.meanReads >= 1 {
			claim = 2
		}
		return claim + int(min(b.ranked(), whole))
	}
	slices.SortStableFunc(others, func(a, b *ShardCache) int { return cmp.Compare(claim(b), claim(a)) })
	pendingBytes, indexBytes := s.source.DB.MemoryBytes()
	limitBytes := c.LimitBytes.Load()
	roomBytes := limitBytes - limitBytes/16 - wantedBytes - pendingBytes - indexBytes - c.Indexes.Load()
	spareBytes := roomBytes
	for _, b := range others {
		spareBytes -= b.headBytes()
		if need := b.headBytes(); need <= roomBytes-limitBytes/8 || need <= roomBytes && b.ranked() != stray {
			roomBytes -= need
			s.setRank(b, whole)
		} else {
			s.setRank(b, stray)
		}
	}
	c.ample.Store(spareBytes > limitBytes/4)
}

func (s *Memory) setRank(b *ShardCache, r rank) {
	if b.ranked() != r {
		b.mu.Lock()
		s.cache.byRank[b.ranked()].Count(-b.sizeBytes)
		s.cache.byRank[r].Count(b.sizeBytes)
		b.rank.Store(int32(r))
		b.aheadFrom.Store(0)
		b.reviewCrowns()
		b.mu.Unlock()
	}
	if set := s.disk.Set(b.number); set != nil {
		set.KeepOffsets(r == favoured && s.cache.mostlyFits(set.KeepsOffsets()))
	}
}

// mostlyFits reports whether about half of the favoured pages fit. It errs on the side of what was so before.
func (s *pageCache) mostlyFits(before bool) bool {
	return s.favouredBytes.Load() <= 2*s.LimitBytes.Load() || before && s.favouredBytes.Load() <= 3*s.LimitBytes.Load()
}

func (b *ShardCache) ranked() rank { return rank(b.rank.Load()) }

// Ample reports whether the pages of all shards fit with much room to spare, as of the last Lead.
// It never waits for the disk.
func (s *Memory) Ample() bool { return s.cache.ample.Load() }

// Caches reports whether the store means to keep a shard's pages in memory. It never waits for the disk.
func (s *Memory) Caches(shard uint32) bool { return s.cache.shard(shard).ranked() != stray }
