package versions

import (
	"context"
	"errors"
	"slices"

	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// This file reads whole versions from the disk: for a peer, and for the scrub.

// Dump lends record the keys and values of a version's pages [from, to), and
// calls endPage after each page, until that returns false. It is far cheaper than
// EachValue, and checks nothing: it is for a repair, whose other end does.
func (s *Disk) Dump(v *Version, from, to int, record func(key, value []byte), endPage func() bool) error {
	g := s.source.Gather(v)
	defer g.Release()
	change, endPage := withUnsaved(&g, from, 0, func(c Change) {
		if !c.Deleted {
			record(c.Key, c.Value)
		}
	}, endPage)
	return g.Explain(g.EachRecord(from, to, g.Stretches, func(row rows.Row, value []byte) { change(Change{Key: row.Key(), Value: value}) }, endPage))
}

// Scrub checks what the disk holds of v, values included, from the page that
// holds the key start until it has read about budgetBytes. It returns the key to
// go on from, or nil at the end of the shard. An empty start is the beginning.
func (s *Disk) Scrub(v *Version, start []byte, budgetBytes int) (next []byte, err error) {
	first := v.Dir().Find(start)
	if first == 0 {
		if err := s.checkHead(v.Shard()); err != nil {
			return nil, err
		}
	}
	release, err := s.roomToScrub(v.Shard())
	if err != nil {
		return nil, err
	}
	defer release()
	g := s.source.Gather(v)
	defer g.Release()
	err = g.Scrub(first, v.Dir().Len(), func(i int, e entries) error {
		_, sizeBytes := e.Totals()
		if budgetBytes -= len(e) + int(sizeBytes); budgetBytes > 0 || i+1 == v.Dir().Len() {
			return nil
		}
		next = slices.Clone(v.Dir().Fence(i + 1))
		return gather.ErrEnough
	})
	return next, err
}

// roomToScrub waits for the memory that a shard's largest page takes, if that is much.
func (s *Disk) roomToScrub(shard uint32) (release func(), err error) {
	sizeBytes := gather.Copies * s.source.Sizes(shard).LargestBytes()
	if sizeBytes <= gather.GroupBytes || s.largePages == nil {
		return func() {}, nil
	}
	return func() { s.largePages.Add(-sizeBytes) }, s.largePages.Take(context.Background(), sizeBytes)
}

// checkHead returns ErrDamaged if the disk does not give the page list that a restart would need.
func (s *Disk) checkHead(shard uint32) error {
	if head, ok := s.head(shard); ok {
		if _, _, err := s.readVersion(shard, head.seq); errors.Is(err, state.ErrDamaged) {
			return err
		}
	}
	return nil
}
