// Package hold measures what a node spends on the epochs that are held for archives (R18).
//
// It decides nothing. The figures go to the leading sealer, and a later notice says where the window starts.
package hold

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// A count of rows is followed by a rest of countRest times its length.
const countRest = 3

// Store is what a Meter needs of a store.Store.
type Store interface {
	PastSize(store.Past) store.PastSize
	CountDoubtful(store.Past) int64
	HeldBytes(shard uint32) int64
	GainBytes(garbageBytes int64) int64
	SpareEditBytes() int64
}

// A Survey is what a node knows without asking its store.
type Survey struct {
	// Epochs are the held ones, and Pins all pinned epochs.
	Epochs wire.Epochs
	Pins   []uint64
	Shards []Shard
	// Deleting says that shards are being deleted, whose room has yet to show in the figures below.
	Deleting bool
	// These are as in wire.HoldCost.
	FreeBytes, OutgrownBytes int64
	Margins                  []int64
}

// A Shard is one of a node's shards.
type Shard struct {
	store.Past
	// Leftover says that it is a wire.Leftover, which needs MemoryBytes.
	Leftover    bool
	MemoryBytes int64
}

// A Meter belongs to a node's loop.
type Meter struct {
	env   machine.Env
	store Store
	// fileBytes returns the room that the read path's files of some epochs take.
	fileBytes func(wire.Epochs) int64

	measuring bool
	measured  *measurement // the last of this hold, or nil

	counting bool
	countAt  time.Duration
	counted  count
}

// A measurement is what the store's totals say of a Survey.
type measurement struct {
	Survey
	sizes []store.PastSize // for each of Shards
	// wholeBytes has, for each of Shards that is a leftover, all the room that it takes.
	wholeBytes []int64
	fileBytes  int64
}

// A count has the room that each shard's past was found to take by reading its rows, under some pins.
type count struct {
	pins    []uint64
	byShard map[uint32]int64
}

// NewMeter returns a Meter that has measured nothing.
func NewMeter(env machine.Env, s Store, fileBytes func(wire.Epochs) int64) *Meter {
	return &Meter{env: env, store: s, fileBytes: fileBytes}
}

// Report is called once an epoch, with nil if no epochs are held. It begins to measure now, and returns the last
// finished measurement together with the room that the node has now. It returns nil if there is none.
func (m *Meter) Report(now *Survey) *wire.HoldCost {
	if now == nil {
		m.measured, m.counted = nil, count{}
		return nil
	}
	m.measure(now)
	last := m.measured
	if last == nil || !slices.Equal(last.Pins, now.Pins) {
		return nil // A new pin may keep what was measured.
	} else if last.Deleting || now.Deleting {
		return nil // The room that is on its way may be all that the node needs.
	}
	cost := &wire.HoldCost{
		Epochs: last.Epochs, FreeBytes: now.FreeBytes, Margins: now.Margins,
		MostMemoryBytes: m.store.SpareEditBytes(), OutgrownBytes: now.OutgrownBytes,
	}
	var pastBytes int64
	for i, size := range last.sizes {
		pastBytes += m.knownBytes(last, i)
		cost.MemoryBytes += size.MemoryBytes
	}
	gainBytes := m.store.GainBytes(pastBytes)
	cost.DiskBytes = gainBytes + last.fileBytes
	for i, s := range last.Shards {
		if s.Leftover {
			restBytes := max(0, last.wholeBytes[i]-m.knownBytes(last, i))
			cost.Leftovers = append(cost.Leftovers, wire.Leftover{
				Shard: s.Shard, DiskBytes: m.store.GainBytes(pastBytes+restBytes) - gainBytes, MemoryBytes: s.MemoryBytes,
			})
		}
	}
	if m.couldMatter(last, now.Margins) {
		m.count(last)
	}
	return cost
}

// knownBytes returns the room that the past of a shard is known to take. A bound that no count has confirmed
// is worth nothing, since epochs that are given up for it are lost for good.
func (m *Meter) knownBytes(of *measurement, i int) int64 {
	switch size := of.sizes[i]; {
	case size.Sure:
		return size.DiskBytes
	case slices.Equal(m.counted.pins, of.Pins):
		return min(size.DiskBytes, m.counted.byShard[of.Shards[i].Shard])
	}
	return 0
}

func (m *Meter) measure(survey *Survey) {
	if m.measuring {
		return
	}
	m.measuring = true
	next := &measurement{Survey: *survey, wholeBytes: make([]int64, len(survey.Shards))}
	m.env.Go(machine.Urgent, func() {
		next.fileBytes = m.fileBytes(next.Epochs)
		for i, s := range next.Shards {
			if next.sizes = append(next.sizes, m.store.PastSize(s.Past)); s.Leftover {
				next.wholeBytes[i] = m.store.HeldBytes(s.Shard)
			}
		}
	}, func() { m.measuring, m.measured = false, next })
}

// couldMatter reports whether some size is in doubt, and the bounds reach a margin. Below that no count is worth its reads.
func (m *Meter) couldMatter(of *measurement, margins []int64) bool {
	var boundBytes int64
	for i, size := range of.sizes {
		boundBytes += max(size.DiskBytes, of.wholeBytes[i])
	}
	boundBytes = m.store.GainBytes(boundBytes) + of.fileBytes
	return slices.ContainsFunc(of.sizes, func(size store.PastSize) bool { return !size.Sure }) &&
		slices.ContainsFunc(margins, func(margin int64) bool { return boundBytes >= max(margin, -margin) })
}

// count has the store read the rows of which its totals cannot tell who keeps them.
func (m *Meter) count(of *measurement) {
	began := m.env.Now()
	if m.counting || began < m.countAt {
		return
	}
	m.counting = true
	next := count{pins: of.Pins, byShard: map[uint32]int64{}}
	m.env.Go(machine.Upkeep, func() {
		for _, s := range of.Shards {
			next.byShard[s.Shard] = m.store.CountDoubtful(s.Past)
		}
	}, func() {
		now := m.env.Now()
		m.counting, m.counted, m.countAt = false, next, now+countRest*(now-began)
	})
}
