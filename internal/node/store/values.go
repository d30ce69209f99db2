package store

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

var errBadValue = fmt.Errorf("%w: a value is missing or does not match its hash", ErrDamaged)

func holds(value []byte, hash *[sha256.Size]byte) bool {
	return value != nil && sha256.Sum256(value) == *hash
}

const checkedAtOnce = 128

// A valueCheck is the memory of one dropWrong.
type valueCheck struct {
	sums     [checkedAtOnce][sha256.Size]byte
	messages [checkedAtOnce]page.Message
}

var valueChecks spare.List[valueCheck]

// dropWrong replaces with nil the values that are not those of their records. It hashes them side by side.
func dropWrong(values [][]byte, records []page.Record) {
	check := valueChecks.Get()
	defer valueChecks.Put(check)
	for some := range slices.Chunk(values, checkedAtOnce) {
		messages := check.messages[:0]
		for i, value := range some {
			if value != nil {
				messages = append(messages, page.Message{Data: value, Sum: &check.sums[i]})
			}
		}
		page.SumAll(messages)
		clear(messages)
		for i := range some {
			if check.sums[i] != records[i].ValueHash {
				some[i] = nil
			}
		}
		records = records[len(some):]
	}
}

// Value is EachValue for one record.
func (s *Store) Value(v *Version, r page.Record) (value []byte, err error) {
	err = s.EachValue(v, []page.Record{r}, func(lent []byte) bool {
		value = bytes.Clone(lent)
		s.values.tryPut(&r.ValueHash, lent)
		return true
	})
	return value, err
}

// unsavedValue returns the value that an unsaved batch last gave key, or nil.
func (g *gatherer) unsavedValue(key []byte) []byte {
	for _, d := range slices.Backward(g.deltas) {
		if c := from(d.changes, key); len(c) > 0 && bytes.Equal(c[0].Key, key) {
			if c[0].Value == nil && !c[0].Deleted {
				return []byte{}
			}
			return c[0].Value
		}
	}
	return nil
}

// ExpectValues has memory fetch what EachValue will first look at, while the caller does other work.
func (s *Store) ExpectValues(records []page.Record) {
	for i := range records {
		s.values.prefetch(&records[i].ValueHash)
	}
}

// EachValue lends yield the values of records in turn, each checked against its hash,
// until it returns false. It is quickest for records in key order.
func (s *Store) EachValue(v *Version, records []page.Record, yield func(value []byte) bool) error {
	g := s.newGatherer(v)
	defer g.Release()
	for more := true; more && len(records) > 0; g.Reset() {
		given := 0
		n, err := g.someValues(records, func(value []byte) bool { given, more = given+1, yield(value); return more })
		if err != nil {
			value, err := s.valueAside(g.explain(err), v, records[given:])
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
func (g *gatherer) someValues(records []page.Record, yield func(value []byte) bool) (int, error) {
	dir, cache := g.version.dir, &g.store.values
	// Memory has some of the values. For the others, numbers has their pages in the Reader.
	cached := cache.getAll(records[:min(len(records), groupRecords)], groupBytes)
	records = records[:len(cached)]
	known, numbers := cached[:0], make([]int, 0, len(records))
	number, last := -1, -1
	for sizeBytes := int64(0); len(known) < len(records); {
		r := &records[len(known)]
		// A page that is read serves all its records, however large it has grown.
		pageWanted := last >= 0 && page.Within(r.Key, dir.fence(last), dir.fence(last+1))
		if !pageWanted && (sizeBytes >= groupBytes || number >= 2*groupPages) {
			break
		}
		value := cached[len(known)]
		if sizeBytes += int64(len(value)); value == nil {
			if unsaved := g.unsavedValue(r.Key); holds(unsaved, &r.ValueHash) {
				value = unsaved
			}
		}
		if value == nil && !pageWanted {
			var pageBytes int64
			last = dir.find(r.Key)
			number, pageBytes = g.want(last, rows.Values)
			sizeBytes += pageBytes
		}
		known, numbers = append(known, value), append(numbers, number)
	}
	if err := g.Run(); err != nil {
		return 0, err
	}
	wanted, end := g.takeValues(records, known, numbers)
	next, more := 0, true
	yieldKnown := func() {
		for ; more && next < end && known[next] != nil; next++ {
			more = yield(known[next])
		}
	}
	yieldKnown()
	err := g.EachValue(wanted, func(_ int, value []byte) bool {
		if !more || next == end || !holds(value, &records[next].ValueHash) {
			return false
		}
		if cache.roomy() && len(value) <= shortValueBytes {
			cache.put(&records[next].ValueHash, value)
		}
		more, next = yield(value), next+1
		yieldKnown()
		return more
	})
	if err == nil && more && next < len(known) {
		err = errBadValue
	}
	return len(known), err
}

// takeValues follows the reading of the records' pages. It adds to known the values that came with those, and
// returns the rows of the others. From the record end on, the disk has failed to give them.
func (g *gatherer) takeValues(records []page.Record, known [][]byte, numbers []int) (wanted []rows.Item, end int) {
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
			if k, ok = findItem(items, records[end].Key); !ok {
				break
			}
		}
		if came[end] = g.AtHand(&items[k]); came[end] == nil {
			wanted = append(wanted, items[k])
		} else {
			numbers[end] = cameWithPage
		}
	}
	dropWrong(came, records)
	reads, cache := len(wanted), &g.store.values
	for i := 0; i < end; i++ {
		if numbers[i] != cameWithPage {
			continue
		}
		if known[i], reads = came[i], reads+1; came[i] == nil {
			end = i
		} else if cache.roomy() {
			cache.put(&records[i].ValueHash, came[i])
		}
	}
	g.store.valueReads.Add(uint64(reads))
	return wanted, end
}

// cameWithPage is no page's number.
const cameWithPage = -2
