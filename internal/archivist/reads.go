package archivist

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads"
)

// This file answers reads. reads.Service documents the methods.

const (
	// batchTime is after how long a batch of keys begins no further cut. Its reader asks again for the rest.
	batchTime = time.Second
	// maxPagesBytes is the size at which a list of pages takes no more records.
	maxPagesBytes = 1 << 20
)

var errBatchTooSlow = httpwire.Errorf(httpwire.Overloaded, "the batch has had its time")

// AtHand reports whether an epoch has been read lately.
func (a *Archive) AtHand(epoch uint64, _ []byte) bool {
	_, ok := a.roots.get(epoch)
	return ok
}

// Key implements api.Prover.
func (a *Archive) Key(dst []byte, epoch uint64, key []byte) (reads.Found, error) {
	one := []reads.Lookup{{Epoch: epoch, Key: key}}
	one[0].Proof = a.Keys(dst, one, nil)
	return one[0].Found, one[0].Err
}

// Keys implements api.Prover. The lookups of one cut share its list and its terms.
func (a *Archive) Keys(dst []byte, lookups []reads.Lookup, admit func(bytes int) error) []byte {
	var left []*reads.Lookup
	for i := range lookups {
		if lookups[i].Err == nil {
			left = append(left, &lookups[i])
		}
	}
	slices.SortFunc(left, func(x, y *reads.Lookup) int {
		return cmp.Or(cmp.Compare(x.Epoch, y.Epoch), bytes.Compare(x.Key, y.Key))
	})
	var full error // refuses all that are left
	sizeBytes := 0
	for began := time.Now(); len(left) > 0; {
		c, n, err := (*cut)(nil), 1, full
		if err == nil {
			c, err = a.cutOf(left[0].Epoch, left[0].Key)
		}
		for err == nil && n < len(left) && left[n].Epoch == c.epoch && c.Covers(left[n].Key) {
			n++
		}
		if err == nil {
			err = a.inTurn(c, func(list *volume.List) error {
				return a.proveKeys(c, list, left[:n], func(bytes int) error {
					if admit != nil {
						full = admit(bytes)
					}
					return full
				})
			})
		}
		for _, l := range left[:n] {
			if l.Proof == nil {
				l.Found, l.Err = reads.Found{}, err
			}
			sizeBytes += len(l.Proof)
		}
		if left = left[n:]; full == nil && time.Since(began) > batchTime {
			full = errBatchTooSlow
		}
	}
	dst = slices.Grow(dst, sizeBytes)
	for i := range lookups {
		if l, at := &lookups[i], len(dst); l.Proof != nil {
			dst = append(dst, l.Proof...)
			l.Proof = slices.Clip(dst[at:])
		}
	}
	return dst
}

// proveKeys answers some ascending lookups of one cut, until one fails.
func (a *Archive) proveKeys(c *cut, list *volume.List, lookups []*reads.Lookup, admit func(bytes int) error) error {
	slots := make([]uint32, len(lookups))
	for i, l := range lookups {
		slots[i] = list.PageInfo(list.Find(l.Key)).Slot
	}
	openings, err := a.open(c, list, slots)
	if err != nil {
		return err
	}
	var o *proof.Opened
	for i, l := range lookups {
		if o == nil || o.Slot != slots[i] {
			if o, err = c.pageOf(list, l.Key); err != nil {
				return err
			}
			o.Compressed = openings[o.Slot]
		}
		record := o.Page.Cell(o.Page.Find(l.Key)).Record
		if l.Present = bytes.Equal(record.Key, l.Key); l.Present {
			values, err := c.values([]page.Record{record}, false, 1)
			if err != nil {
				return err
			}
			l.Value = values[0]
		}
		made := proof.AppendKey(nil, o, l.Key, l.Value)
		if err := admit(len(made)); err != nil {
			return err
		}
		l.Proof = made
		a.proofs.Add(1)
	}
	return nil
}

// values returns the values of records, or with keysOnly their hashes. It stops once they and their keys reach maxBytes.
func (c *cut) values(records []page.Record, keysOnly bool, maxBytes int) (values [][]byte, _ error) {
	add := func(value []byte) bool {
		maxBytes -= len(records[len(values)].Key) + len(value)
		values = append(values, append([]byte{}, value...))
		return maxBytes > 0
	}
	if !keysOnly {
		err := c.volume.EachValue(c.epoch, records, add)
		return values, err
	}
	for i := 0; i < len(records) && add(records[i].ValueHash[:]); {
		i++
	}
	return values, nil
}

// readPage returns the page that holds key, the records of it that choose picks, and the values of at least the first of those.
func (c *cut) readPage(list *volume.List, key []byte, keysOnly bool, maxBytes int, choose func(*page.Page) []page.Record,
) (o *proof.Opened, records []page.Record, values [][]byte, err error) {
	if o, err = c.pageOf(list, key); err != nil {
		return nil, nil, nil, err
	}
	records = choose(o.Page)
	if values, err = c.values(records, keysOnly, maxBytes); len(values) == 0 && err != nil {
		return nil, nil, nil, err
	}
	return o, records, values, nil
}

func sizeOf(records []page.Record, values [][]byte) (bytes int) {
	for i, value := range values {
		bytes += len(records[i].Key) + len(value)
	}
	return bytes
}

// Range implements api.Prover.
func (a *Archive) Range(dst []byte, epoch uint64, q proof.Question) ([]byte, error) {
	c, err := a.cutOf(epoch, append([]byte{}, q.First()...))
	if err != nil {
		return nil, err
	}
	err = a.inTurn(c, func(list *volume.List) (err error) {
		dst, err = a.appendSegment(dst, c, list, q)
		return err
	})
	return dst, err
}

func (a *Archive) appendSegment(dst []byte, c *cut, list *volume.List, q proof.Question) ([]byte, error) {
	var pages []proof.Opened
	var slots []uint32
	var values [][]byte
	for from, size, more := q.First(), 0, true; more; {
		o, wanted, got, err := c.readPage(list, from, q.KeysOnly, proof.FullBytes-size, func(p *page.Page) []page.Record {
			wanted := slices.Clone(p.Within(q.Start, q.End))
			if q.Descending {
				slices.Reverse(wanted)
			}
			return wanted[:min(len(wanted), q.Limit-len(values))]
		})
		if err != nil && len(pages) > 0 {
			break // The reader asks for the rest, and another archive may have that.
		} else if err != nil {
			return nil, err
		}
		pages, slots, values, size = append(pages, *o), append(slots, o.Slot), append(values, got...), size+sizeOf(wanted, got)
		if len(got) < len(wanted) {
			q.Limit = len(values)
		}
		from = q.Beyond(o.Page)
		more = len(values) < q.Limit && size < proof.FullBytes && len(pages) < proof.MaxSegmentPages && q.GoesBeyond(o.Page.Lo, o.Page.Hi) && c.Covers(from)
	}
	openings, err := a.open(c, list, slots)
	if err != nil {
		return nil, err
	}
	for i := range pages {
		pages[i].Compressed = openings[pages[i].Slot]
	}
	a.proofs.Add(1)
	return proof.AppendRange(dst, pages, q, func(r page.Record) (value []byte, _ error) {
		if len(values) == 0 || sha256.Sum256(values[0]) != r.ValueHash {
			return nil, errors.New("a value of the range was not read")
		}
		value, values = values[0], values[1:]
		return value, nil
	})
}

// Diff implements api.Prover.
func (a *Archive) Diff(dst []byte, since, epoch uint64, spans []proof.Span, keysOnly bool) ([]byte, error) {
	first := append([]byte{}, spans[0].Start...)
	newer, err := a.cutOf(epoch, first)
	if err != nil {
		return nil, err
	}
	older, err := a.cutOf(since, first)
	if err != nil {
		return nil, err
	}
	err = a.inTurn(newer, func(list *volume.List) error {
		olderList, err := a.list(older)
		if err != nil {
			return err
		}
		from := proof.DiffSource{
			Newer: func(key []byte) (*proof.Opened, error) {
				if !newer.Covers(key) || !older.Covers(key) {
					return nil, nil
				}
				return newer.pageOf(list, key)
			},
			Older:   func(key []byte) (*page.Page, error) { return older.volume.Page(since, olderList, olderList.Find(key)) },
			OlderHi: older.Hi,
		}
		if !keysOnly {
			from.EachValue = func(records []page.Record, yield func([]byte) bool) error {
				return newer.volume.EachValue(epoch, records, yield)
			}
		}
		runs, err := proof.Diff(spans, from)
		if errors.Is(err, proof.ErrMerged) {
			return httpwire.Errorf(httpwire.NotFound, "%v", err)
		} else if err != nil {
			return err
		}
		slots := make([]uint32, len(runs))
		for i := range runs {
			slots[i] = runs[i].Slot
		}
		openings, err := a.open(newer, list, slots)
		if err != nil {
			return err
		}
		for i := range runs {
			runs[i].Opening = *openings[runs[i].Slot]
		}
		dst = proof.AppendDiff(dst, runs)
		a.proofs.Add(1)
		return nil
	})
	return dst, err
}

// Shard implements api.Prover.
func (a *Archive) Shard(dst []byte, epoch uint64, shard uint32) ([]byte, error) {
	c, err := a.numberedCut(epoch, shard)
	if err != nil {
		return nil, err
	}
	return proof.AppendShard(dst, c.TopA, c.TopB), nil
}

// Changes implements api.Prover.
func (a *Archive) Changes(dst []byte, since, epoch uint64, shard uint32) ([]byte, error) {
	newer, err := a.numberedCut(epoch, shard)
	if err != nil {
		return nil, err
	}
	older, err := a.cutOf(since, append([]byte{}, newer.Lo...))
	if err != nil {
		return nil, err
	}
	if older.Shard != shard || !bytes.Equal(older.Lo, newer.Lo) || !bytes.Equal(older.Hi, newer.Hi) {
		return nil, httpwire.Errorf(httpwire.NotFound, "shard %d had another range at epoch %d", shard, since)
	}
	changes := proof.Changes{Older: proof.AppendShard(nil, older.TopA, older.TopB), Newer: proof.AppendShard(nil, newer.TopA, newer.TopB)}
	if older.Data == newer.Data {
		return changes.Append(dst), nil
	}
	err = a.inTurn(newer, func(list *volume.List) error {
		before, err := a.list(older)
		if err != nil {
			return err
		}
		if err := cmp.Or(a.checkList(older, before), a.checkList(newer, list)); err != nil {
			return err
		}
		for slot, value := range before.Values.Diff(list.Values) {
			if len(changes.Moves) == proof.MaxMoves {
				return httpwire.Errorf(httpwire.NotFound, "more than %d pages of shard %d changed", proof.MaxMoves, shard)
			}
			old := before.Values.Get(slot)
			changes.Moves = append(changes.Moves, proof.Move{Slot: slot, By: *value.Sub(&value, &old)})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return changes.Append(dst), nil
}

// Pages implements api.Prover.
func (a *Archive) Pages(epoch uint64, shard uint32, start []byte, keysOnly bool) (pages []httpwire.Page, next []byte, _ error) {
	c, err := a.numberedCut(epoch, shard)
	if err != nil {
		return nil, nil, err
	} else if len(start) > 0 && !c.Covers(start) {
		return nil, nil, httpwire.Errorf(httpwire.NotFound, "at epoch %d those keys are not shard %d's", epoch, shard)
	}
	err = a.inTurn(c, func(list *volume.List) error {
		const overheadBytes = 48 // of a page or a record in memory
		next = page.MaxKey(start, c.Lo)
		for size := 0; size < maxPagesBytes; {
			o, records, values, err := c.readPage(list, next, keysOnly, maxPagesBytes-size, func(p *page.Page) []page.Record { return p.Within(next, nil) })
			if err != nil && len(pages) > 0 {
				break // As in a range.
			} else if err != nil {
				return err
			}
			listed := httpwire.Page{Slot: o.Slot, Lo: o.Page.Lo, Hi: o.Page.Hi}
			for i, value := range values {
				listed.Records = append(listed.Records, httpwire.Record{Key: records[i].Key, Value: value})
			}
			pages, size = append(pages, listed), size+sizeOf(records, values)+len(listed.Lo)+len(listed.Hi)+overheadBytes*(1+len(values))
			if next = listed.Hi; len(values) < len(records) {
				next = records[len(values)].Key
				break
			} else if bytes.Equal(next, c.Hi) {
				next = nil
				break
			}
		}
		return a.checkList(c, list)
	})
	return pages, next, err
}

// Commitments implements api.Prover. It gathers from the other archives the shards that this one does not keep.
func (a *Archive) Commitments(epoch uint64) ([]httpwire.ShardCommitment, error) {
	if a.shelf.Find(epoch) == nil || !a.serves(epoch) {
		return nil, a.lacks(epoch, []byte{})
	}
	a.listing.Lock()
	defer a.listing.Unlock()
	s, err := a.archivedAt(epoch, wire.KeyRange{})
	if err != nil {
		return nil, a.failed(err, epoch, []byte{})
	}
	claims, listed := make([]commitment.Claim, len(s.shards)), make([]httpwire.ShardCommitment, len(s.shards))
	for i := range s.shards {
		claims[i] = commitment.Claim{Shard: s.shards[i].Shard, Lo: s.shards[i].Lo, Hi: s.shards[i].Hi, Data: s.shards[i].Data}
		listed[i] = httpwire.ShardCommitment(claims[i])
	}
	if err := commitment.CheckSum(a.params, s.root.Root, claims); err != nil {
		return nil, a.failed(err, epoch, []byte{})
	}
	return listed, nil
}
