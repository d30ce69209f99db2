package sim_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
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
		c.read(c.process(pick(c, shard.Holders())), pick(c, []reading{
			c.keyAt(epoch, key), c.keyAt(epoch, key), c.rangeAt(epoch, key), c.recount(epoch, shard), c.rootAt(epoch),
		}), func(error) {})
		c.After(c.UpTo(2*c.readGap), next)
	}
	next()
}

func (c *cluster) keyAt(epoch uint64, key []byte) reading {
	return func(s *reads.Service) error {
		found, err := s.Key(nil, epoch, key)
		if err != nil {
			return err
		}
		c.proofs++
		e := c.epochs[epoch]
		want, present := e.records[string(key)]
		got, err := c.verifier.CheckKey(e.header.Root, key, found.Proof)
		if err != nil || got.Present != present || found.Present != present || !bytes.Equal(got.Value, want) || !bytes.Equal(found.Value, want) {
			c.Failf("promise 4: %s at epoch %d: got %x, %v; want %x", key, epoch, got.Value, err, want)
		}
		return nil
	}
}

func (c *cluster) rangeAt(epoch uint64, start []byte) reading {
	return func(s *reads.Service) error {
		q := verify.Question{Start: start, Limit: 6}
		segment, err := s.Range(nil, epoch, proof.Question(q))
		if err != nil {
			return err
		}
		c.proofs++
		got, err := c.verifier.CheckSegment(c.epochs[epoch].header.Root, q, segment)
		if err != nil {
			c.Failf("promise 4: the range from %s at epoch %d: %v", start, epoch, err)
			return nil
		}
		records := map[string][]byte{}
		for _, r := range got.Records {
			records[string(r.Key)] = r.Value
		}
		end := got.Next
		if len(records) == q.Limit {
			end = append(bytes.Clone(got.Records[q.Limit-1].Key), 0)
		}
		c.checkRecords(epoch, start, end, records)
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
