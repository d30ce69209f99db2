package pages

import (
	"bytes"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/valuecache"
)

// Value is EachValue for one record.
func (s *Memory) Value(v *Version, r page.Record) (value []byte, err error) {
	err = s.EachValue(v, []page.Record{r}, func(lent []byte) bool {
		value = bytes.Clone(lent)
		s.values.TryPut(&r.ValueHash, lent)
		return true
	})
	return value, err
}

// ExpectValues has memory fetch what EachValue will first look at, while the caller does other work.
func (s *Memory) ExpectValues(records []page.Record) {
	for i := range records {
		s.values.Prefetch(&records[i].ValueHash)
	}
}

// EachValue lends yield the values of records in turn, each checked against its hash,
// until it returns false. It is quickest for records in key order.
func (s *Memory) EachValue(v *Version, records []page.Record, yield func(value []byte) bool) error {
	g := s.source.Gather(v)
	defer g.Release()
	for more := true; more && len(records) > 0; g.Reset() {
		given := 0
		n, err := s.someValues(&g, records, func(value []byte) bool { given, more = given+1, yield(value); return more })
		if err != nil {
			value, err := s.valueAside(g.Explain(err), v, records[given:])
			if err != nil {
				return err
			}
			n, more = given+1, yield(value)
		}
		records = records[n:]
	}
	return nil
}

// groupRecords bounds the records whose values are looked for at once.
const groupRecords = 4096

// someValues is EachValue for the records of the first few pages, and returns how many those are.
func (s *Memory) someValues(g *gather.Gatherer, records []page.Record, yield func(value []byte) bool) (int, error) {
	dir, cache := g.Of.Dir(), &s.values
	// Memory has some of the values. For the others, numbers has their pages in the Reader.
	cached := cache.GetAll(records[:min(len(records), groupRecords)], gather.GroupBytes)
	records = records[:len(cached)]
	known, numbers := cached[:0], make([]int, 0, len(records))
	number, last := -1, -1
	for sizeBytes := int64(0); len(known) < len(records); {
		r := &records[len(known)]
		// A page that is read serves all its records, however large it has grown.
		pageWanted := last >= 0 && page.Within(r.Key, dir.Fence(last), dir.Fence(last+1))
		if !pageWanted && (sizeBytes >= gather.GroupBytes || number >= 2*gather.GroupPages) {
			break
		}
		value := cached[len(known)]
		if sizeBytes += int64(len(value)); value == nil {
			if unsaved := g.UnsavedValue(r.Key); gather.HasHash(unsaved, &r.ValueHash) {
				value = unsaved
			}
		}
		if value == nil && !pageWanted {
			var pageBytes int64
			last = dir.Find(r.Key)
			number, pageBytes = g.WantPage(last, rows.Values)
			sizeBytes += pageBytes
		}
		known, numbers = append(known, value), append(numbers, number)
	}
	if err := g.Run(); err != nil {
		return 0, err
	}
	wanted, end := s.takeValues(g, records, known, numbers)
	next, more := 0, true
	yieldKnown := func() {
		for ; more && next < end && known[next] != nil; next++ {
			more = yield(known[next])
		}
	}
	yieldKnown()
	err := g.EachValue(wanted, func(_ int, value []byte) bool {
		if !more || next == end || !gather.HasHash(value, &records[next].ValueHash) {
			return false
		}
		if cache.Roomy() && len(value) <= valuecache.ShortBytes {
			cache.Put(&records[next].ValueHash, value)
		}
		more, next = yield(value), next+1
		yieldKnown()
		return more
	})
	if err == nil && more && next < len(known) {
		err = gather.ErrBadValue
	}
	return len(known), err
}

// takeValues follows the reading of the records' pages. It adds to known the values that came with those, and
// returns the rows of the others. From the record end on, the disk has failed to give them.
func (s *Memory) takeValues(g *gather.Gatherer, records []page.Record, known [][]byte, numbers []int) (wanted []rows.Item, end int) {
	var items []rows.Item
	var came [][]byte
	for number, k := -1, 0; end < len(known); end++ {
		if known[end] != nil {
			continue
		}
		if came == nil {
			came = make([][]byte, len(known))
		}
		if numbers[end] != number {
			number, items = numbers[end], g.Rows(numbers[end])
		}
		if k++; k >= len(items) || !bytes.Equal(items[k].Row.Key(), records[end].Key) {
			var ok bool
			if k, ok = gather.FindItem(items, records[end].Key); !ok {
				break
			}
		}
		if came[end] = g.AtHand(&items[k]); came[end] == nil {
			wanted = append(wanted, items[k])
		} else {
			numbers[end] = cameWithPage
		}
	}
	valuecache.DropWrong(came, records)
	reads, cache := len(wanted), &s.values
	for i := 0; i < end; i++ {
		if numbers[i] != cameWithPage {
			continue
		}
		if known[i], reads = came[i], reads+1; came[i] == nil {
			end = i
		} else if cache.Roomy() {
			cache.Put(&records[i].ValueHash, came[i])
		}
	}
	s.valueReads.Add(uint64(reads))
	return wanted, end
}

// cameWithPage is no page's number.
const cameWithPage = -2
