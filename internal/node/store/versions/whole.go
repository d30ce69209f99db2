package versions

import (
	"bytes"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// This file stores whole pages, as the copy of a lost node's shards does with all its records (journal/copying-a-shard.md).

// PutPages checks and stores records[k] as the whole of page pages[k], where pages ascend. It hashes
// everything once. EndPages must follow the last call.
func (r *Rebuild) PutPages(pages []uint32, records [][]Change) error {
	s, v, h := r.disk, r.to, gather.NewHasher()
	defer h.Release()
	all, err := r.checkPages(h, pages, records)
	if err != nil {
		return err
	}
	if r.bare && r.ingest == nil && len(pages) > 0 {
		_, sizeBytes := h.Spare.Totals()
		r.ingest = s.historyOf(v.Shard()).set.Ingest(sizeBytes * int64(v.Dir().Len()/len(pages)))
	}
	if r.ingest == nil {
		err = r.logPages(pages, records, all)
	} else {
		err = r.put(nil)
		for k := 0; k < len(pages) && err == nil; k++ {
			err = r.ingest.Add(v.Dir().Fence(int(pages[k])), v.Dir().Fence(int(pages[k])+1), all[k], func(j int) []byte { return records[k][j].Value })
		}
	}
	for k := 0; k < len(pages) && err == nil; k++ {
		r.knowCounted(pages[k], all[k], r.totals[k])
	}
	return err
}

// checkPages returns the entries of each page, with their leaves, if they all give their digests. They lie in h.Spare.
func (r *Rebuild) checkPages(h *gather.Hasher, pages []uint32, records [][]Change) ([]entries, error) {
	sizeBytes := 0
	for k, i := range pages {
		if !r.tiles(int(i), records[k]) {
			return nil, r.mismatch(i)
		}
		for j := range records[k] {
			sizeBytes += rows.EntryBytes + len(records[k][j].Key)
		}
	}
	// The entries do not move, so all the values can be hashed side by side, each into its place.
	all, values, e := make([]entries, len(pages)), r.values[:0], slices.Grow(h.Spare[:0], sizeBytes)
	for k := range pages {
		start := len(e)
		for j := range records[k] {
			c, at := &records[k][j], len(e)
			e = e.AddUnhashed(c.Key, len(c.Value), r.to.Seq())
			values = append(values, page.Message{Data: c.Value, Sum: e[at:].Row().Hash()})
		}
		all[k] = e[start:]
	}
	page.SumAll(values)
	clear(values)
	r.values, h.Spare = values, e
	r.totals = r.totals[:0]
	for k, i := range pages {
		t, ok := h.MatchesAfresh(&r.disk.params, r.to, int(i), all[k])
		if !ok {
			return nil, r.mismatch(i)
		}
		all[k].TakeLeaves(h.Forest.Tree(0))
		r.totals = append(r.totals, t)
	}
	return all, nil
}

// tiles reports whether some changes are all records of allowed sizes, which ascend within page i.
func (r *Rebuild) tiles(i int, records []Change) bool {
	var previous []byte
	for j := range records {
		c := &records[j]
		if c.Deleted || bytes.Compare(previous, c.Key) >= 0 || len(c.Key) > wire.MaxKeyBytes || len(c.Value) > wire.MaxValueBytes {
			return false
		}
		previous = c.Key
	}
	lo, hi := r.to.Dir().Fence(i), r.to.Dir().Fence(i+1)
	return len(records) == 0 || page.Within(records[0].Key, lo, hi) && page.Within(previous, lo, hi)
}

// logPages stores checked pages through the log.
func (r *Rebuild) logPages(pages []uint32, records [][]Change, all []entries) error {
	r.changes = r.changes[:0]
	for k, e := range all {
		for _, c := range records[k] {
			r.changes = append(r.changes, rows.Change{Record: page.Record{Key: c.Key, ValueHash: *e.Row().Hash()}, Value: c.Value, Seq: r.to.Seq()})
			e = e.Rest()
		}
	}
	if r.bare {
		return r.put(r.changes)
	}
	// The disk may have records of these pages that they lack.
	_, stale, err := r.compare(pages, func(k int) []page.Record { return all[k].Records(len(records[k])) })
	if err != nil {
		return err
	}
	return r.put(append(r.changes, stale...))
}

// EndPages makes the pages of PutPages durable. After an error the Rebuild must be given up.
func (r *Rebuild) EndPages() error {
	ingest := r.ingest
	if r.ingest = nil; ingest == nil {
		return nil
	}
	return ingest.Close()
}
