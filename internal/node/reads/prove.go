package reads

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
)

// A Found is the answer to a read of one key.
type Found struct {
	Proof   []byte // appended to the caller's buffer
	Present bool
	Value   []byte
}

// Key appends to dst the proof of key's record, or of its absence, at epoch.
func (s *Service) Key(dst []byte, epoch uint64, key []byte) (Found, error) {
	src, err := s.source(epoch, key)
	if err != nil {
		return Found{}, err
	}
	var found Found
	if cache := s.hot.count(src.holding, s.params.Slots()); cache != nil {
		found, err = s.hotKey(dst, src, key, cache)
	} else {
		found, err = s.coldKey(dst, src, key)
	}
	if err != nil {
		return Found{}, s.failed(src, key, err)
	}
	s.proofs.Add(1)
	return found, nil
}

// hotKey proves key from its whole page, which the next reads will share.
func (s *Service) hotKey(dst []byte, src source, key []byte, cache *hotCache) (found Found, err error) {
	o, err := s.open(src, key, cache)
	if err != nil {
		return Found{}, err
	}
	if record := o.Page.Cell(o.Page.Find(key)).Record; bytes.Equal(record.Key, key) {
		found.Present = true
		if found.Value, err = s.cfg.Store.Value(src.state, record); err != nil {
			return Found{}, err
		}
	}
	found.Proof = proof.AppendKey(dst, &o.Opened, key, found.Value)
	return found, nil
}

// coldKey proves key from its cell alone.
func (s *Service) coldKey(dst []byte, src source, key []byte) (found Found, err error) {
	s.pageMisses.Add(1)
	x, err := s.cfg.Store.Excerpt(src.state, key)
	if err != nil {
		return Found{}, err
	}
	o := proof.Opened{Shard: src.shard, Slot: x.Slot, Tree: x.Tree}
	if err := s.openSlot(src, &o); err != nil {
		return Found{}, err
	}
	if found.Present = bytes.Equal(x.Cell.Key, key); found.Present {
		if found.Value, err = s.cfg.Store.Value(src.state, x.Cell.Record); err != nil {
			return Found{}, err
		}
	}
	found.Proof = proof.AppendCell(dst, &o, x.Index, x.Cell, key, found.Value)
	return found, nil
}

// Limits on one segment of a range. The last record may pass the bytes.
const (
	maxSegmentPages = proof.MaxSegmentPages
	maxSegmentBytes = 512 << 10
)

// Range appends to dst the first segment of the answer to q at epoch. It ends
// with the shard that holds q.First(), or sooner. q.Limit is positive.
func (s *Service) Range(dst []byte, epoch uint64, q proof.Question) ([]byte, error) {
	first := q.First()
	src, err := s.source(epoch, first)
	if err != nil {
		return nil, err
	}
	if dst, err = s.appendSegment(dst, src, q); err != nil {
		return nil, s.failed(src, first, err)
	}
	s.proofs.Add(1)
	return dst, nil
}

func (s *Service) appendSegment(dst []byte, src source, q proof.Question) ([]byte, error) {
	var pages []proof.Opened
	var records []page.Record
	cache := s.hot.count(src.holding, s.params.Slots())
	// Pages are opened only for the records that will probably fit.
	expected := q.Limit
	if recordBytes := src.state.Bytes() / max(1, src.state.Records()); !q.KeysOnly {
		expected = min(expected, int(maxSegmentBytes/max(1, recordBytes))+1)
	}
	for from := q.First(); len(pages) < maxSegmentPages && len(records) < expected; {
		o, err := s.open(src, from, cache)
		if err != nil {
			return nil, err
		}
		pages = append(pages, o.Opened)
		wanted := within(o.Page, q.Start, q.End)
		if records = append(records, wanted...); q.Descending {
			slices.Reverse(records[len(records)-len(wanted):])
		}
		if from = q.Beyond(o.Page); !q.GoesBeyond(o.Page.Lo, o.Page.Hi) || !page.Within(from, src.lo, src.hi) {
			break
		}
	}
	records = records[:min(len(records), q.Limit)]
	values, _, err := s.values(src, records, q.KeysOnly, maxSegmentBytes)
	if err != nil {
		return nil, err
	}
	if len(values) < len(records) {
		q.Limit = len(values)
	}
	return proof.AppendRange(dst, pages, q, func(r page.Record) ([]byte, error) {
		if len(values) == 0 || !bytes.Equal(records[0].Key, r.Key) {
			return nil, fmt.Errorf("the value of %q was not read", r.Key)
		}
		value := values[0]
		records, values = records[1:], values[1:]
		return value, nil
	})
}

// within returns the records of p in [from, end).
func within(p *page.Page, from, end []byte) []page.Record {
	i := sort.Search(len(p.Records), func(i int) bool { return bytes.Compare(p.Records[i].Key, from) >= 0 })
	j := sort.Search(len(p.Records), func(i int) bool { return !page.Below(p.Records[i].Key, end) })
	return p.Records[i:max(i, j)]
}

// values returns the values of records, or with keysOnly their hashes, and the
// size of the keys and values. It stops once that reaches maxBytes.
func (s *Service) values(src source, records []page.Record, keysOnly bool, maxBytes int) (values [][]byte, size int, err error) {
	values = make([][]byte, 0, len(records))
	add := func(value []byte) bool {
		size += len(records[len(values)].Key) + len(value)
		values = append(values, value)
		return size < maxBytes
	}
	if !keysOnly {
		err = s.cfg.Store.EachValue(src.state, records, func(lent []byte) bool { return add(bytes.Clone(lent)) })
		return values, size, err
	}
	for i := range records {
		if !add(records[i].ValueHash[:]) {
			break
		}
	}
	return values, size, nil
}

// Shard appends to dst the top opening of a shard at epoch. Two of them show
// that the shard did not change.
func (s *Service) Shard(dst []byte, epoch uint64, shard uint32) ([]byte, error) {
	src, _, err := s.shardSource(epoch, shard, nil)
	if err != nil {
		return nil, err
	}
	return proof.AppendShard(dst, src.top.A, src.top.B), nil
}

// open returns the page of src that holds key, through cache unless that is nil.
func (s *Service) open(src source, key []byte, cache *hotCache) (*opened, error) {
	if cache == nil {
		return s.openAfresh(src, key, nil)
	}
	slot := src.state.Slot(key)
	cached := &cache.slots[slot]
	if o := cached.hit(src.epoch, key); o != nil {
		return o, nil
	}
	digest := src.state.Values().Get(slot)
	if src.epoch+recentEpochs <= s.view.Load().epoch {
		return s.openAfresh(src, key, cached.withDigest(&digest))
	}
	cached.mu.Lock()
	defer cached.mu.Unlock()
	if o := cached.hit(src.epoch, key); o != nil {
		return o, nil
	}
	o, err := s.openAfresh(src, key, cached.withDigest(&digest))
	if err == nil {
		cached.keep(o, &s.hot, cache)
	}
	return o, err
}

// openAfresh opens the page that holds key. same, unless nil, is that page as
// opened for another epoch, and saves reading and hashing it.
func (s *Service) openAfresh(src source, key []byte, same *opened) (o *opened, err error) {
	if same != nil && same.covers(key) {
		o = new(*same)
		o.ahead = false
	} else if o, err = s.loadPage(src, key); err != nil {
		return nil, err
	}
	if err := s.openSlot(src, &o.Opened); err != nil {
		return nil, err
	}
	o.epoch = src.epoch
	return o, nil
}

// openSlot gives o its shard's deed and its slot's opening.
func (s *Service) openSlot(src source, o *proof.Opened) error {
	s.openingMisses.Add(1)
	lower, err := src.prover.Open(src.seq, src.state.Values(), src.data, o.Slot)
	if err == nil {
		o.DeedLo, o.DeedHi, o.Opening = src.lo, src.hi, commitment.Join(src.top, lower)
	}
	return err
}

// loadPage returns the page that holds key, checked against its slot's value,
// but without an opening.
func (s *Service) loadPage(src source, key []byte) (*opened, error) {
	s.pageMisses.Add(1)
	slot, p, tree, err := s.cfg.Store.PageTree(src.state, key)
	if err != nil {
		return nil, err
	}
	return &opened{Opened: proof.Opened{Shard: src.shard, Slot: slot, Page: p, Tree: tree}, digest: src.state.Values().Get(slot)}, nil
}
