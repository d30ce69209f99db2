package bench

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"iter"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/client"
)

// A ledger records every write's outcome and everything that reads showed, and
// compares them once the run is over. Keys and values are kept as 64-bit
// hashes, so that a hundred million fit in memory.
type ledger struct {
	seed  maphash.Seed
	parts [ledgerParts]ledgerPart

	mu     sync.Mutex
	ranges []provenRange
}

const (
	ledgerParts = 256
	// Events are kept in chunks, since copying a list that has grown long would hold up the load.
	chunkEvents = 1024
)

type ledgerPart struct {
	mu     sync.Mutex
	full   [][]event
	events []event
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
)

// A provenRange says that [start, end) held exactly these keys.
type provenRange struct {
	start, end []byte // an empty end has no bound
	epoch      uint64
	keys       []uint64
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
	if len(p.events) == cap(p.events) {
		p.full, p.events = append(p.full, p.events), make([]event, 0, chunkEvents)
	}
	p.events = append(p.events, e)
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
		r.end = bytes.Clone(s.Next)
	}
	for _, record := range s.Records {
		l.saw(record.Key, record.Value, true, s.Epoch)
		r.keys = append(r.keys, l.hash(record.Key))
	}
	l.mu.Lock()
	l.ranges = append(l.ranges, r)
	l.mu.Unlock()
}

// addPreload enters, as sealed by epoch, the preloaded records that the run wrote, read or
// passed over in a range. No other can be judged, so the ledger grows with the run alone.
func (l *ledger) addPreload(lanes []iter.Seq[Op], epoch uint64) {
	l.addOmissions(lanes)
	var met [ledgerParts][]uint64
	l.eachPart(func(i int, events []event) {
		for _, e := range events {
			met[i] = append(met[i], e.key)
		}
		slices.Sort(met[i])
		met[i] = slices.Clone(slices.Compact(met[i]))
	})
	if !slices.ContainsFunc(met[:], func(keys []uint64) bool { return len(keys) > 0 }) {
		return // A command that only preloads has nothing to judge.
	}
	eachLane(lanes, func(lane iter.Seq[Op]) {
		var value []byte
		for op := range lane {
			key := l.hash(op.Key)
			if _, found := slices.BinarySearch(met[partOf(key)], key); found {
				value = op.appendValue(value[:0])
				l.add(op.Key, value, true, epoch, sealedWrite)
			}
		}
	})
}

// eachPart calls f, concurrently, with a copy of each part's events.
func (l *ledger) eachPart(f func(i int, events []event)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range l.parts {
		group.Go(func() error {
			p := &l.parts[i]
			f(i, slices.Concat(append(p.full, p.events)...))
			return nil
		})
	}
	_ = group.Wait() // Nothing fails.
}

// wrongAnswers compares the reads with the writes, given the load's lanes. A
// key is judged from its first acknowledged write on, since the cluster need
// not have been empty.
func (l *ledger) wrongAnswers(lanes []iter.Seq[Op]) uint64 {
	l.addOmissions(lanes)
	var wrong atomic.Uint64
	l.eachPart(func(_ int, events []event) { wrong.Add(judge(events)) })
	return wrong.Load()
}

// addOmissions turns each written key that a range passed over into a read
// that found it absent.
func (l *ledger) addOmissions(lanes []iter.Seq[Op]) {
	if len(l.ranges) == 0 {
		return
	}
	slices.SortFunc(l.ranges, func(a, b provenRange) int { return bytes.Compare(a.start, b.start) })
	below := func(key, end []byte) bool { return len(end) == 0 || bytes.Compare(key, end) < 0 }
	// reach[i] is the furthest end among the first i+1 ranges.
	reach := make([][]byte, len(l.ranges))
	for i, r := range l.ranges {
		slices.Sort(r.keys)
		if reach[i] = r.end; i > 0 && len(r.end) > 0 && below(r.end, reach[i-1]) {
			reach[i] = reach[i-1]
		}
	}
	var wg sync.WaitGroup
	for _, lane := range lanes {
		wg.Go(func() {
			for op := range lane {
				if op.Kind != Put {
					continue
				}
				after := sort.Search(len(l.ranges), func(i int) bool { return bytes.Compare(l.ranges[i].start, op.Key) > 0 })
				for i := after - 1; i >= 0 && below(op.Key, reach[i]); i-- {
					if r := &l.ranges[i]; below(op.Key, r.end) {
						if _, shown := slices.BinarySearch(r.keys, l.hash(op.Key)); !shown {
							l.saw(op.Key, nil, false, r.epoch)
						}
					}
				}
			}
		})
	}
	wg.Wait()
}

// judge counts the reads that show neither the last acknowledged write at
// their epoch nor a write of unknown outcome, and the second acknowledgements
// for one key in one epoch.
func judge(events []event) (wrong uint64) {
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
				wrong++
			}
			last = e
		case last != nil && e.value != last.value && !possible[e.value]:
			wrong++
		}
	}
	return wrong
}
