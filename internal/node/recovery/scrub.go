package recovery

import (
	"cmp"
	"errors"
	"time"

	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// The scrub reads up to scrubBytes at a time, and then rests for as long as those bytes take at its rate. That passes over the store in
// scrubPeriod, but is at least leastScrubRate a second. With rests of minScrubRest or more, it reads at most 43 GB a day.
const (
	scrubBytes     = 1 << 20
	scrubPeriod    = 6 * time.Hour
	minScrubRest   = 2 * time.Second
	leastScrubRate = 2 << 10
	// A piece counts as leastPieceBytes or more, since it opens files however little it reads. A small store's
	// pieces are no larger either: the nodes of one machine start together, and would all make thousands of reads at once.
	leastPieceBytes = 60 << 10
)

// A scrubber reads versions piece by piece, checking values against their hashes. A node has one
// for its newest cuts and one for its pinned ones, so that pins do not put the others off.
type scrubber struct {
	env   Env
	store *store.Store
	// failed is called in a job, with store.ErrDamaged or store.ErrNotKept.
	failed func(v scrubbed, err error)
	counts *Counts
	// reopens has each pass open the files anew. The pins' passes may be too frequent for that.
	reopens bool

	running bool
	dueAt   time.Duration
	next    scrubPlace
}

// A scrubbed is a version to scrub: the one given, or else the one that the store has of the batch seq.
type scrubbed struct {
	shard     uint32
	seq       uint64
	version   *store.Version
	sizeBytes int64
}

// A scrubPlace is where the next piece begins.
type scrubPlace struct {
	shard uint32
	seq   uint64
	key   []byte
}

func (p *scrubPlace) compare(v scrubbed) int {
	return cmp.Or(cmp.Compare(p.shard, v.shard), cmp.Compare(p.seq, v.seq))
}

func (m *Manager) connectScrubbers() {
	m.scrubber = scrubber{env: m.env, store: m.builder.Store, counts: m.counts, reopens: true, failed: func(v scrubbed, err error) {
		if errors.Is(err, store.ErrDamaged) {
			m.env.Post(func() { m.FoundDamaged(v.shard, err) })
		}
	}}
	m.pinWork.scrubber = scrubber{env: m.env, store: m.builder.Store, counts: m.counts, failed: func(v scrubbed, _ error) {
		m.env.Post(func() { m.DoubtPin(v.shard, v.seq) })
	}}
}

// newestVersions lists for the scrub the bases of the shards.
func (m *Manager) newestVersions() (list []scrubbed) {
	for _, c := range m.copies {
		if c.Whole() {
			list = append(list, scrubbed{shard: c.Shard(), version: c.Base().Version, sizeBytes: c.Base().Version.Bytes()})
		}
	}
	return list
}

// tick reads the next piece of the versions that list gives in order, if it is time to.
func (s *scrubber) tick(list func() []scrubbed) []Job {
	now := s.env.Now()
	if s.running || now < s.dueAt {
		return nil
	}
	var versions []scrubbed
	var bytes, storedBytes int64
	all := list()
	for _, v := range all {
		storedBytes += v.sizeBytes
	}
	perSecond := max(storedBytes/int64(scrubPeriod/time.Second), leastScrubRate)
	pieceBytes := min(perSecond*(leastPieceBytes/leastScrubRate), scrubBytes)
	for _, v := range all {
		if s.next.compare(v) <= 0 && bytes < pieceBytes {
			versions, bytes = append(versions, v), bytes+v.sizeBytes
		}
	}
	if len(versions) == 0 {
		s.next, s.dueAt = scrubPlace{}, now+minScrubRest
		return nil
	}
	s.running, s.dueAt = true, now+max(time.Duration(min(max(bytes, leastPieceBytes), pieceBytes))*time.Second/time.Duration(perSecond), minScrubRest)
	at := s.next
	// A piece of small pages is thousands of reads. Writes must not wait for a core meanwhile.
	return job(machine.Upkeep, func() { at = s.scrub(versions, at, int(pieceBytes)) }, func() []Job {
		s.running, s.next = false, at
		s.counts.ScrubbedBytes += uint64(min(bytes, pieceBytes))
		return nil
	})
}

// scrub runs in a job. It reads from a place on, and returns where to go on.
func (s *scrubber) scrub(versions []scrubbed, at scrubPlace, pieceBytes int) scrubPlace {
	if s.reopens && at.shard == 0 && at.seq == 0 && at.key == nil {
		s.store.Reopen()
	}
	for _, v := range versions {
		if at.compare(v) != 0 {
			at = scrubPlace{shard: v.shard, seq: v.seq}
		}
		var err error
		if v.version == nil {
			v.version, err = s.store.At(v.shard, v.seq)
		}
		if err == nil {
			at.key, err = s.store.Scrub(v.version, at.key, pieceBytes)
		}
		switch {
		case errors.Is(err, store.ErrDamaged), errors.Is(err, store.ErrNotKept):
			s.failed(v, err)
		case err != nil:
			s.env.Log().Warn("a shard could not be scrubbed", "shard", v.shard, "error", err)
		case at.key != nil:
			return at
		}
		at = scrubPlace{shard: v.shard, seq: v.seq + 1}
	}
	return at
}
