package sim_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/node/proving"
	"github.com/shardroot/shardroot/internal/node/reads"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/tools/audit"
	"github.com/shardroot/shardroot/verify"
)

// This file holds the readers. Whatever a node answers must verify against the
// named epoch's root and match the model (promises 4 and 5). It may refuse.

type readers struct {
	proofs       int
	checkedRoots map[string]bool
	// readGap is the mean time between two reads; zero stops them.
	readGap time.Duration
}

// A reading asks a node for something, checks any answer, and returns any refusal.
type reading func(*reads.Service) error

// read runs a reading in a job of p, unless p is down or busy with another, and
// then calls done. The read path holds locks while it asks a sealer, so two of a
// node's readings cannot interleave here.
func (c *cluster) read(p *process, r reading, done func(error)) {
	if p.node() == nil || p.reading {
		return
	}
	service := p.node().Reads()
	var err error
	p.reading = true
	p.Go(func() { err = r(service) }, func() {
		p.reading = false
		c.Record(fmt.Append(nil, err == nil))
		done(err)
	})
}

// ask waits for p's answer to a reading.
func (c *cluster) ask(p *process, r reading) (err error) {
	c.t.Helper()
	answered := false
	c.await(fmt.Sprint("an answer from ", p.ID), func() bool {
		if !answered {
			c.read(p, r, func(e error) { answered, err = true, e })
		}
		return answered
	})
	return err
}

// startReading has clients read until readGap is zero.
func (c *cluster) startReading(gap time.Duration) {
	c.readGap = gap
	var next func()
	next = func() {
		if c.readGap == 0 {
			return
		}
		epoch, key := c.epoch(), keyName(c.Rand.IntN(keyCount))
		if c.Chance(60) {
			epoch -= min(epoch, c.Rand.Uint64N(c.window+2))
		}
		shard := shardOf(c.epochs[epoch].shards, key)
		c.read(c.process(pick(c, slices.Concat(shard.Holders(), shard.Caches, shardOf(c.current, key).Caches))), pick(c, []reading{
			c.keyAt(epoch, key), c.keyAt(epoch, key), c.keysAround(epoch, key), c.recount(epoch, shard), c.rootAt(epoch),
			c.rangeAt(epoch, verify.Question{Start: key}), c.rangeAt(epoch, verify.Question{End: append(key, 0), Descending: true}),
			c.diffAt(c.before(epoch), epoch, key), c.changesAt(c.before(epoch), epoch, shard),
		}), func(error) {})
		c.After(c.UpTo(2*c.readGap), next)
	}
	next()
}

// before returns epoch or one of the few before it.
func (c *cluster) before(epoch uint64) uint64 { return epoch - min(epoch, c.Rand.Uint64N(4)) }

func (c *cluster) keyAt(epoch uint64, key []byte) reading {
	return func(s *reads.Service) error {
		found, err := s.Key(nil, epoch, key)
		if err == nil {
			c.checkKey(epoch, key, found)
		}
		return err
	}
}

// keysAround asks for key together with others, of any shard and of earlier epochs too.
func (c *cluster) keysAround(epoch uint64, key []byte) reading {
	asked := []proving.Lookup{{Epoch: epoch, Key: key}, {Epoch: c.before(epoch), Key: key}}
	for range 3 {
		asked = append(asked, proving.Lookup{Epoch: c.before(epoch), Key: keyName(c.Rand.IntN(keyCount))})
	}
	return func(s *reads.Service) error {
		lookups := slices.Clone(asked)
		s.Keys(nil, lookups, nil)
		for _, l := range lookups {
			if l.Err == nil {
				c.checkKey(l.Epoch, l.Key, l.Found)
			}
		}
		return lookups[0].Err
	}
}

func (c *cluster) checkKey(epoch uint64, key []byte, found proving.Found) {
	c.proofs++
	e := c.epochs[epoch]
	want, present := e.records[string(key)]
	got, err := c.verifier.CheckKey(e.header.Root, key, found.Proof)
	if err != nil || got.Present != present || found.Present != present || !bytes.Equal(got.Value, want) || !bytes.Equal(found.Value, want) {
		c.Failf("promise 4: %s at epoch %d: got %x, %v; want %x", key, epoch, got.Value, err, want)
	}
}

// rangeAt asks for the first few records of a range.
func (c *cluster) rangeAt(epoch uint64, q verify.Question) reading {
	q.Limit = 6
	return func(s *reads.Service) error {
		segment, err := s.Range(nil, epoch, proof.Question(q))
		if err != nil {
			return err
		}
		c.proofs++
		got, err := c.verifier.CheckSegment(c.epochs[epoch].header.Root, q, segment)
		if err != nil {
			c.Failf("promise 4: the range [%s, %s) at epoch %d: %v", q.Start, q.End, epoch, err)
			return nil
		}
		records := map[string][]byte{}
		for _, r := range got.Records {
			records[string(r.Key)] = r.Value
		}
		switch {
		case got.Complete:
			c.checkRecords(epoch, q.Start, q.End, records)
		case q.Descending:
			c.checkRecords(epoch, got.Next, q.End, records)
		default:
			c.checkRecords(epoch, q.Start, got.Next, records)
		}
		return nil
	}
}

// diffAt asks for the records from start on, as a reader would who holds those of since.
func (c *cluster) diffAt(since, epoch uint64, start []byte) reading {
	return func(s *reads.Service) error {
		spans, old := []verify.Span{{Start: start}}, c.epochs[since].records
		diff, err := s.Diff(nil, since, epoch, spans, false)
		if err != nil {
			return err
		}
		c.proofs++
		var held []verify.Record
		for _, key := range slices.Sorted(maps.Keys(old)) {
			if key >= string(start) {
				held = append(held, verify.Record{Key: []byte(key), ValueHash: sha256.Sum256(old[key])})
			}
		}
		got, err := c.verifier.CheckDiff(c.epochs[epoch].header.Root, spans, held, false, diff)
		if err != nil {
			c.Failf("promise 4: the diff from %s between epochs %d and %d: %v", start, since, epoch, err)
			return nil
		}
		records := map[string][]byte{}
		for _, r := range got[0].Records {
			if records[string(r.Key)] = r.Value; r.ValueHash == sha256.Sum256(old[string(r.Key)]) {
				records[string(r.Key)] = old[string(r.Key)]
			}
		}
		c.checkRecords(epoch, start, got[0].Next, records)
		return nil
	}
}

// changesAt asks which pages of a shard changed. If none did, its commitment must not have.
func (c *cluster) changesAt(since, epoch uint64, shard *ledger.Shard) reading {
	return func(s *reads.Service) error {
		changes, err := s.Changes(nil, since, epoch, shard.Shard)
		if err != nil {
			return err
		}
		c.proofs++
		older := c.epochs[since]
		slots, err := c.verifier.CheckChanges(shard.Shard, older.header.Root, c.epochs[epoch].header.Root, changes)
		if err != nil || (len(slots) == 0) != (shardOf(older.shards, shard.Lo).Data == shard.Data) {
			c.Failf("promise 4: the changes of shard %d between epochs %d and %d: got the slots %v, %v", shard.Shard, since, epoch, slots, err)
		}
		return nil
	}
}

func (c *cluster) checkRecords(epoch uint64, lo, hi []byte, got map[string][]byte) {
	want := maps.Clone(c.epochs[epoch].records)
	maps.DeleteFunc(want, func(key string, _ []byte) bool { return !page.Within([]byte(key), lo, hi) })
	if !maps.EqualFunc(got, want, bytes.Equal) {
		c.Failf("promise 4: [%s, %s) at epoch %d: got %v, want %v, or their values differ",
			lo, hi, epoch, slices.Sorted(maps.Keys(got)), slices.Sorted(maps.Keys(want)))
	}
}

// recount recomputes a shard's sealed commitment from its records, which must be
// the model's (promise 2).
func (c *cluster) recount(epoch uint64, shard *ledger.Shard) reading {
	return func(s *reads.Service) error {
		pages, _, err := s.Pages(epoch, shard.Shard, shard.Lo, false)
		if err != nil {
			return err
		}
		count := audit.NewRecount(c.setup.Params, verify.Shard{Number: shard.Shard, Lo: shard.Lo, Hi: shard.Hi}, false)
		records := map[string][]byte{}
		for _, p := range pages {
			claimed := client.Page{Slot: p.Slot, Lo: p.Lo, Hi: p.Hi}
			for _, r := range p.Records {
				records[string(r.Key)], claimed.Records = r.Value, append(claimed.Records, client.PageRecord{Key: r.Key, Value: r.Value})
			}
			err = errors.Join(err, count.Add(&claimed))
		}
		if err = errors.Join(err, count.Check(shard.Data.RawBytes())); err != nil {
			c.Failf("promise 2: shard %d at epoch %d: %v", shard.Shard, epoch, err)
		}
		c.checkRecords(epoch, shard.Lo, shard.Hi, records)
		return nil
	}
}

func (c *cluster) rootAt(epoch uint64) reading {
	return func(s *reads.Service) error {
		root, err := s.Root(epoch)
		if err == nil {
			c.checkSignedRoot(root.Signed, epoch)
		}
		return err
	}
}

// checkSignedRoot requires that a root which is shown is the committed one (R4).
func (c *cluster) checkSignedRoot(data []byte, epoch uint64) {
	if c.checkedRoots[string(data)] {
		return
	}
	c.checkedRoots[string(data)] = true
	signed, err := c.key.CheckSignedRoot(data)
	if err != nil || epoch > c.epoch() || !bytes.Equal(signed.Leaf(), c.epochs[epoch].header.Leaf()) {
		c.Failf("R4: the signed root of epoch %d is not the committed one: %v", epoch, err)
	}
}
