package recovery

import (
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file gives each pinned epoch as many copies as the newest cut has (R16). The node asks the
// sealers which cut each of its shards had then, checks those that it has, and copies those that
// it lacks from its peers, or else from an archive. That goes on beside the shard's work, which never waits for it.
//
// A shard keeps its number and its start when it splits. So the members of a shard answer for all
// the keys that it had at the pinned epoch, and the upper half has no part in an earlier pin.

const (
	// A check that nothing has called for is followed by a rest of checkRest times its length.
	checkRest = 3
	// A copy that fails is tried again after a wait that doubles from retryWait up to maxCopyWait.
	maxCopyWait = 16 * time.Second
	// The archives, which serve all the nodes, are asked once that wait has reached archiveWait.
	archiveWait = time.Second
	// pinReview is how often the node looks for such work when it has had none.
	pinReview = 250 * time.Millisecond
)

// A pinnedCut is a shard's cut at one or more pinned epochs, or scarce ones of the window.
type pinnedCut struct {
	state         wire.ShardState // never changed
	standing      standing
	retryAt, wait time.Duration
	oversized     bool // its copy was given up for want of memory
}

func cutOf(s *wire.SealedShard) *pinnedCut {
	return &pinnedCut{state: wire.ShardState{Shard: s.Shard, Lo: s.Lo, Hi: s.Hi, Cut: s.Cut, CutEpoch: s.CutEpoch, Data: s.Data}}
}

func (p *pinnedCut) seq() uint64 { return p.state.Cut.Seq }

// A standing is what is known of a pinned cut for which the store has a version edit.
type standing uint8

const (
	presumed standing = iota // it has not been read since this boot, and it counts as a copy meanwhile
	sound
	doubted // a read of it has failed, or its shard has been damaged
	spoiled
)

// pinWork is the state of the two jobs that look after pins.
type pinWork struct {
	placing, tending bool
	// unanswered says that the sealers failed to name some cut when they were last asked.
	unanswered               bool
	placeAt, tendAt, checkAt time.Duration
	scrubber                 scrubber
	// mayCopy is read by the job too, so that a copy stops before it makes the node short of room.
	mayCopy atomic.Bool
}

// keepsPins reports whether the node counts as a holder of the pins of c.
func (m *Manager) keepsPins(c *Copy) bool { return c.listed }

// unplaced returns the pins at which the cut of c is not known.
func (m *Manager) unplaced(c *Copy) []uint64 {
	return slices.DeleteFunc(slices.Clone(m.pins), func(pin uint64) bool {
		_, placed := c.pins[pin]
		return placed
	})
}

// pinnedCuts returns the known cuts of c, oldest first.
func (m *Manager) pinnedCuts(c *Copy) (cuts []*pinnedCut) {
	for _, pin := range m.pins {
		if p := c.pins[pin]; p != nil {
			cuts = append(cuts, p)
		}
	}
	return slices.Compact(cuts)
}

func (m *Manager) pinnedSeqs(c *Copy) (seqs []uint64) {
	for _, p := range m.pinnedCuts(c) {
		seqs = append(seqs, p.seq())
	}
	for _, p := range []*pinnedCut{c.past.before, c.past.tended} {
		if p != nil {
			seqs = slices.Compact(slices.Sorted(slices.Values(append(seqs, p.seq()))))
		}
	}
	return seqs
}

// HasCheckedPins reports whether this boot has read all of each pinned cut of c before its newest.
func (m *Manager) HasCheckedPins(c *Copy) bool {
	storedSeq, _ := m.store.StoredSeq(c.Shard())
	return !m.keepsPins(c) || len(m.unplaced(c)) == 0 && !slices.ContainsFunc(m.pinnedCuts(c), func(p *pinnedCut) bool {
		return p.seq() < storedSeq && (!m.store.Has(c.Shard(), p.seq()) || p.standing != sound)
	})
}

func (m *Manager) tickPins(room bool) []Job {
	wanted := len(m.pins)+len(m.window.scarce) > 0
	if m.pinWork.mayCopy.Store(wanted && room); !wanted {
		return m.askScarce()
	}
	return slices.Concat(m.askScarce(), m.placeWindow(), m.placePins(), m.tendPins(), m.pinWork.scrubber.tick(m.pinnedVersions))
}

// placePins asks the sealers for the cuts that are not known.
func (m *Manager) placePins() []Job {
	w, now := &m.pinWork, m.env.Now()
	if w.placing || now < w.placeAt {
		return nil
	}
	w.placeAt = now + pinReview
	asked := map[uint64][]uint32{}
	for _, c := range m.copies {
		if m.keepsPins(c) {
			for _, pin := range m.unplaced(c) {
				asked[pin] = append(asked[pin], c.Shard())
			}
		}
	}
	if len(asked) == 0 {
		return nil
	}
	pins, got := slices.Sorted(maps.Keys(asked)), map[uint64][]wire.SealedShard{}
	w.placing = true
	return job(machine.Urgent, func() {
		for _, pin := range pins {
			if shards, err := m.config.Cuts(pin, asked[pin]); err == nil {
				got[pin] = shards
			}
		}
	}, func() []Job {
		if w.placing, w.unanswered, w.tendAt = false, len(got) < len(pins), 0; w.unanswered {
			w.placeAt = m.env.Now() + m.config.Settings.EpochInterval
		}
		for _, pin := range pins {
			if shards, ok := got[pin]; ok {
				m.place(pin, asked[pin], shards)
			}
		}
		return nil
	})
}

// place takes the sealers' answer, which leaves out the shards that were made after the pinned epoch.
func (m *Manager) place(pin uint64, asked []uint32, shards []wire.SealedShard) {
	for _, number := range asked {
		if c := m.find(number); c != nil {
			if c.pins == nil {
				c.pins = map[uint64]*pinnedCut{}
			}
			c.pins[pin] = nil
		}
	}
	for _, sealed := range shards {
		c := m.find(sealed.Shard)
		if c == nil || c.pins == nil {
			continue
		}
		cuts := append(m.pinnedCuts(c), cutOf(&sealed))
		c.pins[pin] = cuts[slices.IndexFunc(cuts, func(p *pinnedCut) bool { return p.seq() == sealed.Cut.Seq })]
	}
}

// AgePins lets go of the cuts of pins that have ended. It returns what the store must keep
// of c for the others: the batches of the known cuts, and the epochs of the rest.
func (m *Manager) AgePins(c *Copy) (seqs, unplaced []uint64) {
	maps.DeleteFunc(c.pins, func(pin uint64, _ *pinnedCut) bool {
		_, pinned := slices.BinarySearch(m.pins, pin)
		return !pinned
	})
	return m.pinnedSeqs(c), m.unplaced(c)
}

// Pins returns the pinned epochs in ascending order. The list must not be changed.
func (m *Manager) Pins() []uint64 { return m.pins }

// PinTooLarge reports whether the copy of a pinned cut of c was given up for its size.
func (m *Manager) PinTooLarge(c *Copy) bool {
	return slices.ContainsFunc(m.pinnedCuts(c), func(p *pinnedCut) bool { return p.oversized })
}

// firstPin returns the cut that a repair of c is to begin with, or nil. Rows serve only the versions from their
// own on, so a replica that copied a pinned cut after the newest would store twice what the two share.
func (m *Manager) firstPin(c *Copy) *wire.ShardState {
	if c.state != Absent || !m.keepsPins(c) || c.repair.vital {
		return nil
	}
	for _, p := range m.pinnedCuts(c) {
		if p.seq() > 0 && p.seq() < c.State().Cut.Seq {
			return &p.state
		}
	}
	return nil
}

// awaitsPins reports whether the first copy of c should wait until firstPin is known.
func (m *Manager) awaitsPins(c *Copy) bool {
	return c.State().Cut.Seq > 0 && m.keepsPins(c) && !m.pinWork.unanswered && len(m.unplaced(c)) > 0 &&
		!m.host.Vital(c)
}

// tendPins starts the next copy or check, and takes the checks that nothing has called for last.
func (m *Manager) tendPins() []Job {
	w, now := &m.pinWork, m.env.Now()
	if w.tending || now < w.tendAt {
		return nil
	}
	w.tendAt = now + pinReview
	var later func() []Job
	for _, c := range m.copies {
		if !m.keepsPins(c) || !c.Whole() || c.chore >= repairing {
			continue
		}
		storedSeq, _ := m.store.StoredSeq(c.Shard())
		for _, p := range m.pinnedCuts(c) {
			switch has := m.store.Has(c.Shard(), p.seq()); {
			case now < p.retryAt || p.seq() > storedSeq:
			case has && p.standing == doubted:
				return m.checkPin(c, p)
			case p.seq() == storedSeq: // It is looked after as the newest.
			case (!has || p.standing == spoiled) && c.Follows() && w.mayCopy.Load():
				return m.copyPin(c, p)
			case has && p.standing == presumed && later == nil && now >= w.checkAt:
				later = func() []Job { return m.checkPin(c, p) }
			}
		}
	}
	if jobs := m.tendWindow(); jobs != nil || later == nil {
		return jobs
	}
	return later()
}

// tended follows a copy or a check of p.
func (m *Manager) tended(p *pinnedCut, err error) []Job {
	w := &m.pinWork
	switch w.tending, w.tendAt = false, 0; {
	case err == nil:
		p.standing, p.wait, p.oversized = sound, 0, false
	case errors.Is(err, store.ErrCompacting):
		p.retryAt = m.env.Now() + pinReview
	default:
		p.wait = min(max(2*p.wait, retryWait), maxCopyWait)
		p.retryAt = m.env.Now() + p.wait
	}
	return m.tendPins()
}

func (m *Manager) checkPin(c *Copy, p *pinnedCut) []Job {
	w, began := &m.pinWork, m.env.Now()
	w.tending = true
	var err error
	a, newest := &attempt{state: p.state, slice: c.slice}, false
	check := m.builder.Store.Check
	if c.past.has(p) {
		check = m.builder.Store.CheckNext // Nothing speaks against a cut of the window but that it has not been read.
	}
	return job(machine.Upkeep, func() {
		err = m.builder.checkPinned(a, check)
		storedSeq, _ := m.store.StoredSeq(p.state.Shard)
		newest = storedSeq == p.seq()
	}, func() []Job {
		now := m.env.Now()
		switch w.checkAt = now + checkRest*(now-began); {
		case !errors.Is(err, store.ErrDamaged) || !slices.Contains(m.pinnedCuts(c), p) && !c.past.has(p):
		case newest:
			m.env.Post(func() { m.FoundDamaged(c.Shard(), err) })
		default:
			m.env.Log().Warn("a replica's copy of a past epoch is damaged", "shard", c.Shard(), "error", err)
			m.counts.Damaged++
			p.standing = spoiled
		}
		return m.tended(p, err)
	})
}

func (m *Manager) copyPin(c *Copy, p *pinnedCut) []Job {
	a := &attempt{state: p.state, slice: c.slice, sources: m.host.Sources(c), patient: true, mayGoOn: &m.pinWork.mayCopy}
	a.reservation, a.unreplayed = m.host.Reserve(c), &m.Unreplayed
	for _, pin := range m.pins {
		if c.pins[pin] == p && p.wait >= archiveWait {
			a.pinnedAt = &pin
		}
	}
	seqs := m.pinnedSeqs(c)
	m.pinWork.tending = true
	return job(machine.Upkeep, func() {
		m.builder.Store.Pin(a.state.Shard, seqs)
		a.err = m.builder.copyPinned(a, &a.state, true)
	}, func() []Job {
		if a.reservation.End(false); errors.Is(a.err, ErrOversized) && !p.oversized {
			m.env.Log().Warn("a shard at a pinned epoch does not fit this node's memory budget, and is not copied", "shard", c.Shard())
			p.oversized = true
		} else if a.err != nil {
			m.env.Log().Debug("a past epoch was not copied, and will be tried again", "shard", c.Shard(), "error", a.err)
		}
		return m.tended(p, a.err)
	})
}

// doubtPins has the pinned cuts of c checked, and the scarce ones of the window. Until then none counts as a copy.
func (m *Manager) doubtPins(c *Copy) {
	c.past = past{soundFrom: wire.NoEpoch}
	for _, p := range m.pinnedCuts(c) {
		p.doubt()
	}
}

func (p *pinnedCut) doubt() {
	if p.standing != spoiled {
		p.standing = doubted
	}
}

// DoubtPin follows a failed read of a version. It has that checked if it is pinned, and reports whether it is.
func (m *Manager) DoubtPin(number uint32, seq uint64) bool {
	c := m.find(number)
	if c == nil {
		return false
	}
	cuts := m.pinnedCuts(c)
	i := slices.IndexFunc(cuts, func(p *pinnedCut) bool { return p.seq() == seq })
	if i >= 0 {
		cuts[i].doubt()
	}
	return i >= 0
}

// pinnedVersions lists for the scrub the pinned cuts that are thought to be sound.
func (m *Manager) pinnedVersions() (list []scrubbed) {
	const leastBytes = 16 << 10 // for reading its page list
	for _, c := range m.copies {
		if !c.Whole() {
			continue
		}
		for _, p := range m.pinnedCuts(c) {
			if p.standing == sound && p.seq() < c.Base().Seq {
				list = append(list, scrubbed{shard: c.Shard(), seq: p.seq(), sizeBytes: max(c.Base().Version.Bytes(), leastBytes)})
			}
		}
	}
	return list
}
