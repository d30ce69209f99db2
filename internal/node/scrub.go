package node

import (
	"errors"
	"time"

	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// The scrub reads scrubBytes at a time. It means to pass over the store in scrubPeriod,
// with rests of minScrubRest to maxScrubRest. So it reads at most 43 GB a day.
const (
	scrubBytes   = 1 << 20
	scrubPeriod  = 6 * time.Hour
	minScrubRest = 2 * time.Second
	maxScrubRest = 30 * time.Second
)

// A scrubber reads the store piece by piece, checking values against their hashes.
type scrubber struct {
	env     machine.Env
	store   *store.Store
	damaged func(shard uint32, err error) // called in a job
	counts  *Counts

	running bool
	dueAt   time.Duration
	shard   uint32 // where the next piece begins
	key     []byte
}

// tick reads the next piece of the given shards, which are in order, if it is time to.
func (c *scrubber) tick(shards []*shard) {
	now := c.env.Now()
	if c.running || now < c.dueAt {
		return
	}
	var versions []*store.Version
	var bytes, storedBytes int64
	for _, s := range shards {
		if !s.ready() {
			continue
		}
		v := s.Base().Version
		if storedBytes += v.Bytes(); s.Shard() >= c.shard && bytes < scrubBytes {
			versions, bytes = append(versions, v), bytes+v.Bytes()
		}
	}
	if len(versions) == 0 {
		c.shard, c.key, c.dueAt = 0, nil, now+minScrubRest
		return
	}
	c.running, c.dueAt = true, now+min(max(scrubPeriod/time.Duration(1+storedBytes/scrubBytes), minScrubRest), maxScrubRest)
	shard, key := c.shard, c.key
	// A piece of small pages is thousands of reads. Writes must not wait for a core meanwhile.
	c.env.Go(machine.Patient, func() { shard, key = c.scrub(versions, shard, key) }, func() {
		c.running, c.shard, c.key = false, shard, key
		c.counts.ScrubbedBytes += uint64(min(bytes, scrubBytes))
	})
}

// scrub runs in a job. It reads from a shard's key on, and returns where to go on.
func (c *scrubber) scrub(versions []*store.Version, shard uint32, key []byte) (uint32, []byte) {
	for _, v := range versions {
		if v.Shard() != shard {
			shard, key = v.Shard(), nil
		}
		next, err := c.store.Scrub(v, key, scrubBytes)
		switch {
		case errors.Is(err, store.ErrDamaged):
			c.damaged(shard, err)
		case err != nil:
			c.env.Log().Warn("a shard could not be scrubbed", "shard", shard, "error", err)
		case next != nil:
			return shard, next
		}
		shard, key = shard+1, nil
	}
	return shard, key
}
