package bench

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"iter"
	"runtime"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
)

// A ledger records every write's outcome and everything that reads showed, and
// compares them once the run is over. Keys and values are kept as 64-bit
// hashes in a spool, and compared a part at a time, so that memory does not limit a run.
type ledger struct {
	seed  maphash.Seed
	spool spool
	parts [ledgerParts]ledgerPart

	mu     sync.Mutex
	ranges list // of provenRange
}

const (
	ledgerParts = 256
	eventBytes  = 8 + 8 + 4 + 1
	// rangeBatchBytes of ranges are compared with the load's keys in one pass over those.
	rangeBatchBytes = 128 << 20
	// Each part has metWords of bits that say which keys it may have met.
	metWords = 1 << 14
	// recentKeys is how many keys a pass remembers, so as not to enter a hot one's omissions again.
	recentKeys = 1 << 16
)

type ledgerPart struct {
	mu     sync.Mutex
	events list
}

// An event is a write that was sealed or left unknown, or a read.
type event struct {
	key, value uint64 // a value of 0 is an absence
	epoch      uint32
	kind       eventKind
}

// The kinds, in the order in which a key's events are judged: unknown writes
// have no epoch and so come first, and an epoch's write comes before its reads.
type eventKind uint8

const (
	unknownWrite eventKind = iota
	sealedWrite
	read
	omission // of a key from a range, which is a read of no record
)

// A provenRange says that [start, end) held exactly these keys.
type provenRange struct {
	start, end []byte // an empty end has no bound
	epoch      uint64
	keys       []uint64
}

// Walk implements codec.Walker.
func (r *provenRange) Walk(c *codec.C) {
	c.Bytes(&r.start)
	c.Bytes(&r.end)
	codec.Uint(c, &r.epoch)
	codec.Each(c, &r.keys, codec.Uint[uint64])
}

func newLedger() *ledger { return &ledger{seed: maphash.MakeSeed()} }

func (l *ledger) hash(b []byte) uint64 { return maphash.Bytes(l.seed, b) | 1 }

func partOf(key uint64) uint64 { return key >> 56 }

func (l *ledger) add(key, value []byte, present bool, epoch uint64, kind eventKind) {
	e := event{key: l.hash(key), epoch: uint32(epoch), kind: kind}
	if present {
		e.value = l.hash(value)
	}
	p := &l.parts[partOf(e.key)]
	p.mu.Lock()
	order := binary.LittleEndian
	p.events.tail = append(order.AppendUint32(order.AppendUint64(order.AppendUint64(p.events.tail, e.key), e.value), e.epoch), byte(e.kind))
	l.spool.settle(&p.events)
	p.mu.Unlock()
}

// wrote records an outcome. Superseded and refused writes are left out, so a
// read that shows one is wrong.
func (l *ledger) wrote(w *client.Write, r client.Result) {
	switch r.Outcome {
	case client.Sealed:
		l.add(w.Key, w.Value, !w.Delete, r.Epoch, sealedWrite)
	case client.Unknown:
		l.add(w.Key, w.Value, !w.Delete, 0, unknownWrite)
	default:
	}
}

func (l *ledger) saw(key, value []byte, present bool, epoch uint64) {
	l.add(key, value, present, epoch, read)
}

func (l *ledger) sawSegment(s *client.Segment) {
	r := provenRange{start: s.Question.Start, end: s.Question.End, epoch: s.Epoch}
	if !s.Complete {
		r.end = s.Next
	}
	for _, record := range s.Records {
		l.saw(record.Key, record.Value, true, s.Epoch)
		r.keys = append(r.keys, l.hash(record.Key))
	}
	slices.Sort(r.keys)
	l.mu.Lock()
	l.ranges.tail = frame.Append(l.ranges.tail, &r)
	l.spool.settle(&l.ranges)
	l.mu.Unlock()
}

// addPreload enters, as sealed by epoch, the preloaded records that the run wrote, read or
// passed over in a range. No other can be judged, so the ledger grows with the run alone.
func (l *ledger) addPreload(lanes []iter.Seq[Op], epoch uint64) {
	l.addOmissions(lanes)
	// A key that only shares a bit with one that was met is entered to no purpose, and no harm.
	var met [ledgerParts][]uint64
	l.eachPart(func(i int, events []event) {
		if len(events) > 0 {
			met[i] = make([]uint64, metWords)
		}
		for _, e := range events {
			word, bit := bitOf(e.key)
			met[i][word] |= bit
		}
	})
	if !slices.ContainsFunc(met[:], func(bits []uint64) bool { return bits != nil }) {
		return // A command that only preloads has nothing to judge.
	}
	eachLane(lanes, func(lane iter.Seq[Op]) {
		var value []byte
		for op := range lane {
			key := l.hash(op.Key)
			word, bit := bitOf(key)
			if bits := met[partOf(key)]; bits != nil && bits[word]&bit != 0 {
				value = op.appendValue(value[:0])
				l.add(op.Key, value, true, epoch, sealedWrite)
			}
		}
	})
}

func bitOf(key uint64) (word, bit uint64) { return key >> 7 % metWords, 1 << (key >> 1 % 64) }

// eachPart calls f, concurrently, with a copy of each part's events.
func (l *ledger) eachPart(f func(i int, events []event)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range l.parts {
		group.Go(func() error {
			var events []event
			l.spool.each(&l.parts[i].events, func(chunk []byte) {
				for b := range slices.Chunk(chunk, eventBytes) {
					order := binary.LittleEndian
					events = append(events, event{order.Uint64(b), order.Uint64(b[8:]), order.Uint32(b[16:]), eventKind(b[20])})
				}
			})
			f(i, events)
			return nil
		})
	}
	_ = group.Wait() // Nothing fails.
}

// wrongAnswers compares the reads with the writes, given the load's lanes. A
// key is judged from its first acknowledged write on, since the cluster need
// not have been empty.
// It returns the count, and some of the mismatches.
func (l *ledger) wrongAnswers(lanes []iter.Seq[Op]) (wrong uint64, some []mismatch) {
	l.addOmissions(lanes)
	var mu sync.Mutex
	l.eachPart(func(_ int, events []event) {
		judge(events, func(m mismatch) {
			mu.Lock()
			defer mu.Unlock()
			if wrong++; len(some) < maxEvidence {
				some = append(some, m)
			}
		})
	})
	return wrong, some
}

// eachRange calls f with each range that was read, and its size in the spool.
func (l *ledger) eachRange(f func(r provenRange, sizeBytes int)) {
	l.spool.each(&l.ranges, func(chunk []byte) {
		for len(chunk) > 0 {
			var r provenRange
			rest, err := frame.Next(chunk, &r)
			if err != nil {
				l.spool.fail(err)
				return
			}
			f(r, len(chunk)-len(rest))
			chunk = rest
		}
	})
}

// spans yields the bounds of all that a run can have met: each key of its lanes, and each range that was read.
func (l *ledger) spans(lanes []iter.Seq[Op]) iter.Seq2[[]byte, []byte] {
	return func(yield func(first, last []byte) bool) {
		for _, lane := range lanes {
			for op := range lane {
				if !yield(op.Key, op.Key) {
					return
				}
			}
		}
		going := true
		l.eachRange(func(r provenRange, _ int) { going = going && yield(r.start, r.end) })
	}
}

// addOmissions turns each written key that a range passed over into a read
// that found it absent.
func (l *ledger) addOmissions(lanes []iter.Seq[Op]) {
	var batch []provenRange
	batchBytes := 0
	l.eachRange(func(r provenRange, sizeBytes int) {
		if batch, batchBytes = append(batch, r), batchBytes+sizeBytes; batchBytes >= rangeBatchBytes {
			l.addOmissionsOf(batch, lanes)
			batch, batchBytes = nil, 0
		}
	})
	if len(batch) > 0 {
		l.addOmissionsOf(batch, lanes)
	}
}

func (l *ledger) addOmissionsOf(ranges []provenRange, lanes []iter.Seq[Op]) {
	slices.SortFunc(ranges, func(a, b provenRange) int { return bytes.Compare(a.start, b.start) })
	below := func(key, end []byte) bool { return len(end) == 0 || bytes.Compare(key, end) < 0 }
	// reach[i] is the furthest end among the first i+1 ranges.
	reach := make([][]byte, len(ranges))
	for i, r := range ranges {
		if reach[i] = r.end; i > 0 && len(r.end) > 0 && below(r.end, reach[i-1]) {
			reach[i] = reach[i-1]
		}
	}
	var wg sync.WaitGroup
	for _, lane := range lanes {
		wg.Go(func() {
			recent := make([]uint64, recentKeys)
			for op := range lane {
				key := l.hash(op.Key)
				if op.Kind != Put || recent[key>>1%recentKeys] == key {
					continue
				}
				recent[key>>1%recentKeys] = key
				after := sort.Search(len(ranges), func(i int) bool { return bytes.Compare(ranges[i].start, op.Key) > 0 })
				for i := after - 1; i >= 0 && below(op.Key, reach[i]); i-- {
					if r := &ranges[i]; below(op.Key, r.end) {
						if _, shown := slices.BinarySearch(r.keys, key); !shown {
							l.add(op.Key, nil, false, r.epoch, omission)
						}
					}
				}
			}
		})
	}
	wg.Wait()
}

// judge reports the reads that show neither the last acknowledged write at
// their epoch nor a write of unknown outcome, and the second acknowledgements
// for one key in one epoch.
func judge(events []event, wrong func(mismatch)) {
	slices.SortFunc(events, func(a, b event) int {
		if a.key != b.key {
			return cmp.Compare(a.key, b.key)
		}
		return cmp.Or(cmp.Compare(a.epoch, b.epoch), cmp.Compare(a.kind, b.kind))
	})
	var (
		last     *event
		possible = map[uint64]bool{}
	)
	for i := range events {
		e := &events[i]
		if i > 0 && e.key != events[i-1].key {
			if last = nil; len(possible) > 0 {
				possible = map[uint64]bool{}
			}
		}
		switch {
		case e.kind == unknownWrite:
			possible[e.value] = true
		case e.kind == sealedWrite:
			if last != nil && last.epoch == e.epoch {
				wrong(mismatch{*e, *last})
			}
			last = e
		case last != nil && e.value != last.value && !possible[e.value]:
			wrong(mismatch{*e, *last})
		}
	}
}
