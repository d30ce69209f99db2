package model

import (
	"container/heap"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
)

// A Setup says which faults a history may have. Sealer i and node i share machine i, in site i%3.
type Setup struct {
	Sealers, Keepers, Nodes int
	GrowTo                  int // seats, if they are to become more
	BackSealers, BackNodes  Set // these may return with old or empty disks, or get twins
	EmptyNodes              Set // these may return with empty disks, but never with old ones; no sealer then has a twin
	DeadSealers, DeadNodes  Set // these never return from the end of the storm
	Lost                    Set
	InTurn                  bool // any one machine may go back, once the last has stored a new entry that is kept
	Liars                   Set  // these nodes agree to everything, and show any mark that they were ever sent
	NoFullStop              bool
	Flaw                    Flaw
	Epoch                   int
}

type event struct {
	at, seq int
	do      func()
}
type events []event

func (e events) Len() int { return len(e) }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].seq < e[j].seq
}
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	x := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return x
}

type process struct {
	w             *World
	machine, side int
	down          bool
	pause         *pause // while it is frozen
}

// A Keeper is one run of a node.
type Keeper struct {
	*process
	memory, disk Register
	startedAt    int
	noticed      bool
	replica
}

// A World is one history. The first process of each name is the original, and the second its twin.
type World struct {
	Setup
	rand     *rand.Rand
	now, seq int
	queue    events
	genesis  State
	sealers  [][]*Sealer
	keepers  [][]*Keeper

	storm, sites bool
	word         bool // the operator has said that no sealer has a newer disk
	wantedSeats  int
	backAt       uint64 // the end of the longest log when a machine last went back or had a twin

	oldDisks     [][]Disk
	oldRegisters [][]Register

	history          map[uint64]uint64 // what any sealer has applied at each index
	proposedAt       map[string]int    // of each seal
	newest           State
	newestAt, gap    int
	waits            []int // from commit to apply
	Failure          string
	Foundings, Joins int
	Exchanges        int
}

// NewWorld returns a registry that is about to start for the first time.
func NewWorld(setup Setup, seed uint64) *World {
	w := &World{Setup: setup, rand: rand.New(rand.NewPCG(seed, 1)), history: map[uint64]uint64{}, proposedAt: map[string]int{}, wantedSeats: setup.Sealers}
	if w.Epoch == 0 {
		w.Epoch = 300
	}
	w.genesis = State{Index: 1, Hash: 1, Keepers: 1<<w.Keepers - 1, Seats: uint64(w.Sealers)}
	for seat := range max(w.Sealers, w.GrowTo) {
		var disk Disk
		if seat < w.Sealers {
			disk.Snapshot = w.genesis
		}
		w.sealers, w.oldDisks = append(w.sealers, []*Sealer{w.boot(seat, disk, 0)}), append(w.oldDisks, []Disk{{}, disk})
	}
	for i := range w.Nodes {
		w.keepers, w.oldRegisters = append(w.keepers, []*Keeper{{process: &process{w: w, machine: i}}}), append(w.oldRegisters, []Register{{}})
	}
	return w
}

func (w *World) after(d int, do func()) {
	w.seq++
	heap.Push(&w.queue, event{w.now + d, w.seq, do})
}

func (w *World) run(d int) {
	defer func() {
		if problem := recover(); problem != nil {
			w.Failure = fmt.Sprintf("PANIC %.24v", problem)
		}
	}()
	end := w.now + d
	for w.Failure == "" && len(w.queue) > 0 && w.queue[0].at <= end {
		e := heap.Pop(&w.queue).(event)
		w.now = e.at
		e.do()
	}
	w.now = end
}

// shown is the oracle. Hashes are chained, so it also catches the loss of any applied entry.
func (w *World) shown(s State) {
	if hash, ok := w.history[s.Index]; ok && hash != s.Hash {
		w.Failure = "FORK"
	}
	if w.history[s.Index] = s.Hash; s.Index > w.newest.Index {
		if s.Keepers != w.newest.Keepers && w.newest.Index > 0 {
			w.Exchanges++
		}
		w.newest, w.newestAt, w.gap = s, w.now, max(w.gap, w.now-w.newestAt)
	}
}

func (w *World) boot(seat int, disk Disk, side int) *Sealer {
	s := &Sealer{process: &process{w: w, machine: seat, side: side}, seat: seat, disk: disk, id: (w.rand.Uint64()|1<<63)&^255 | uint64(seat)}
	if w.Flaw == SeatIsID {
		s.id = 512 + uint64(seat)
	}
	var loop func()
	loop = func() {
		if !s.down {
			if s.pause == nil {
				s.tick()
			}
			w.after(tick, loop)
		}
	}
	w.after(w.rand.IntN(tick), loop)
	return s
}

var roundTrips = [3][3]int{{2, 90, 150}, {90, 2, 220}, {150, 220, 2}}

// send loses, delays and reorders messages in a storm. A cut may hold one back until long after.
func (p *process) send(to *process, do func()) {
	w, delay := p.w, 1+p.w.rand.IntN(40)
	if w.sites {
		delay = roundTrips[p.machine%3][to.machine%3] / 2
	}
	if w.storm {
		switch n := w.rand.IntN(100); {
		case n < 4:
			return
		case n < 6, n < 12 && p.side != to.side:
			delay += w.rand.IntN(6000)
		}
	}
	sentAt := w.now
	w.after(delay, func() {
		if to.pause != nil {
			if sentAt <= to.pause.since {
				to.pause.buffered = append(to.pause.buffered, do)
			}
		} else if !to.down && p.side == to.side {
			do()
		}
	})
}

func (s *Sealer) toSeat(seat int, do func(*Sealer)) {
	for _, to := range s.w.sealers[seat] {
		s.send(to.process, func() { do(to) })
	}
}

func (s *Sealer) ask(keepers Set, ask Register) {
	for seat := range s.w.sealers {
		s.toSeat(seat, func(to *Sealer) {
			answer := to.answer(ask)
			to.send(s.process, func() { s.takeAnswer(firstSeat+seat, ask, answer) })
		})
	}
	for i, twins := range s.w.keepers {
		if !keepers.Has(i) {
			continue
		}
		for _, k := range twins {
			s.send(k.process, func() {
				if s.w.Flaw != NoPromise || ask.Mark != (Mark{}) {
					k.take(ask)
				}
				answer := k.memory
				if s.w.Flaw != NoFsync || s.w.rand.IntN(50) == 0 {
					k.disk = answer
				}
				if s.w.Liars.Has(i) {
					s.w.oldRegisters[i] = append(s.w.oldRegisters[i], answer)
					if answer = ask; ask.Mark == (Mark{}) {
						answer.Mark = recent(s.w.rand, s.w.oldRegisters[i]).Mark
					}
				}
				k.send(s.process, func() { s.takeAnswer(i, ask, answer) })
			})
		}
	}
}

// wantedKeepers exchanges silent keepers within their site. In a storm it picks any committee at all.
func (w *World) wantedKeepers(now Set) Set {
	if w.storm {
		if w.rand.IntN(12) > 0 {
			return now
		}
		var next Set
		for _, i := range w.rand.Perm(w.Nodes)[:w.Keepers] {
			next |= 1 << i
		}
		return next
	}
	for i := range w.Nodes {
		if now.Has(i) && w.keepers[i][0].down {
			for _, j := range w.rand.Perm(w.Nodes) {
				if j%3 == i%3 && !now.Has(j) && !w.keepers[j][0].down {
					now ^= 1<<i | 1<<j
					break
				}
			}
		}
	}
	return now
}

func (w *World) restartSealer(i int, disk Disk) {
	old := w.sealers[i][0]
	old.down = true
	w.sealers[i][0] = w.boot(i, disk, old.side)
}

func (w *World) restartNode(i int, disk Register) {
	old := w.keepers[i][0]
	old.down = true
	w.keepers[i][0] = &Keeper{process: &process{w: w, machine: i, side: old.side}, memory: disk, disk: disk, startedAt: w.now}
	w.keepers[i][0].recover(old.root, disk != old.disk)
}

func (w *World) each(do func(*process)) {
	for _, twins := range w.sealers {
		for _, s := range twins {
			do(s.process)
		}
	}
	for _, twins := range w.keepers {
		for _, k := range twins {
			do(k.process)
		}
	}
}

func (w *World) startAll() {
	for i, s := range w.sealers {
		if s[0].down && (w.storm || !w.DeadSealers.Has(i)) {
			w.restartSealer(i, s[0].disk)
		}
	}
	for i, k := range w.keepers {
		if k[0].down && (w.storm || !w.DeadNodes.Has(i)) {
			w.restartNode(i, k[0].disk)
		}
	}
}

// recent favours the last few copies.
func recent[T any](r *rand.Rand, all []T) T {
	if r.IntN(4) == 0 {
		return all[r.IntN(len(all))]
	}
	return all[len(all)-1-r.IntN(min(3, len(all)))]
}

func (w *World) longestLog() (end uint64) {
	for _, twins := range w.sealers {
		for _, s := range twins {
			end = max(end, s.disk.Snapshot.Index+uint64(len(s.disk.Entries)))
		}
	}
	return end
}

// takeTurns ends a machine's twins now and then, and passes the turn on once it has caught up.
func (w *World) takeTurns(goesBack bool) {
	i := bits.TrailingZeros64(uint64(w.BackNodes))
	s, k := w.sealers[i], w.keepers[i]
	switch {
	case len(s)+len(k) > 2:
		if w.backAt = w.longestLog(); w.rand.IntN(2) == 0 {
			s[len(s)-1].down, k[len(k)-1].down = s[len(s)-1].down || len(s) > 1, k[len(k)-1].down || len(k) > 1
			w.sealers[i], w.keepers[i] = s[:1], k[:1]
		}
	case s[0].applied.Index > w.backAt && k[0].disk.Mark.Ballot == s[0].group && k[0].disk.Mark.Index > w.backAt:
		w.BackNodes = 1 << w.rand.IntN(w.Sealers)
		w.BackSealers = w.BackNodes
	}
	if goesBack {
		w.backAt = w.longestLog()
	}
}

func (w *World) fault() {
	r := w.rand
	n := r.IntN(20)
	if w.InTurn {
		w.takeTurns(n >= 15 && n < 19)
	}
	switch {
	case n < 4:
		w.each(func(p *process) { p.side = r.IntN(2) })
	case n < 7:
		w.each(func(p *process) { p.side = 0 })
	case n < 9:
		w.sealers[r.IntN(len(w.sealers))][0].down = true
	case n < 10:
		w.keepers[r.IntN(w.Nodes)][0].down = true
	case n < 12:
		w.each(func(p *process) { p.down = p.down || r.IntN(2) == 0 })
		w.startAll()
	case n < 15:
		w.startAll()
	case n < 17: // Old and empty disks.
		for i := range w.sealers {
			if w.BackSealers.Has(i) && r.IntN(2) == 0 {
				w.restartSealer(i, recent(r, w.oldDisks[i]))
			}
		}
		for i := range w.keepers {
			if w.BackNodes.Has(i) && r.IntN(2) == 0 {
				w.restartNode(i, recent(r, w.oldRegisters[i]))
			} else if w.EmptyNodes.Has(i) && r.IntN(2) == 0 {
				w.restartNode(i, Register{})
			}
		}
	case n < 19: // Twins, on the other side.
		for i, s := range w.sealers {
			if w.BackSealers.Has(i) && w.EmptyNodes == 0 && r.IntN(3) > 0 {
				s[len(s)-1].down = s[len(s)-1].down || len(s) > 1
				w.sealers[i] = []*Sealer{s[0], w.boot(i, recent(r, append(slices.Clone(w.oldDisks[i]), s[0].disk)), 1-s[0].side)}
			}
		}
		for i, k := range w.keepers {
			if w.BackNodes.Has(i) && r.IntN(3) > 0 {
				k[len(k)-1].down = k[len(k)-1].down || len(k) > 1
				w.keepers[i] = []*Keeper{k[0], {process: &process{w: w, machine: i, side: 1 - k[0].side}, memory: k[0].disk, disk: k[0].disk}}
			}
		}
	default:
		w.wantedSeats = max(w.Sealers, w.GrowTo)
	}
	if r.IntN(2) == 0 {
		for i, s := range w.sealers {
			w.oldDisks[i] = append(w.oldDisks[i], s[0].disk)
		}
		for i, k := range w.keepers {
			w.oldRegisters[i] = append(w.oldRegisters[i], k[0].disk)
		}
	}
}

// resumes returns how long it takes until a new entry is applied, or -1 after 20 s.
func (w *World) resumes() int {
	known, start, from, foundings := w.longestLog(), w.now, w.newest.Index, w.Foundings
	for w.now-start < 20000 && w.Failure == "" {
		w.run(50)
		for _, s := range w.sealers {
			s := s[0]
			term := uint64(0)
			if s.raft != nil {
				term, _ = s.log.Term(s.applied.Index)
			}
			if !s.down && s.applied.Index > from && (s.applied.Index > known || w.Foundings > foundings && term > 1 && s.applied.Index > s.disk.Snapshot.Index) {
				return w.now - start
			}
		}
	}
	return -1
}

// History runs a storm of 40 faults, and then asks that sealing resume.
func (w *World) History() string {
	w.run(1000)
	w.storm = true
	for range 40 {
		w.fault()
		w.run(w.rand.IntN([]int{150, 1500, 4000}[w.rand.IntN(3)]))
	}
	w.storm = false
	w.each(func(p *process) { p.side, p.down = 0, p.down || !w.NoFullStop })
	for i, s := range w.sealers {
		s[len(s)-1].down, s[0].down = s[len(s)-1].down || len(s) > 1, s[0].down || w.DeadSealers.Has(i)
	}
	for i, k := range w.keepers {
		k[len(k)-1].down, k[0].down = k[len(k)-1].down || len(k) > 1, k[0].down || w.DeadNodes.Has(i)
	}
	w.startAll()
	took := w.resumes()
	if took < 0 && w.EmptyNodes != 0 && w.Failure == "" {
		// The operator gives the word only if it is true.
		if w.word = slices.ContainsFunc(w.sealers, func(s []*Sealer) bool { return s[0].hasNewest() }); !w.word {
			return "stopped: the operator cannot give the word"
		}
		took = w.resumes()
	}
	switch {
	case w.Failure != "":
		return w.Failure
	case took > 10000:
		return "slow"
	case took >= 0:
		return "ok"
	}
	var highest Mark
	for _, k := range w.keepers {
		if !k[0].down && highest.Less(k[0].disk.Mark) {
			highest = k[0].disk.Mark
		}
	}
	for _, s := range w.sealers {
		if mark := s[0].answer(Register{}).Mark; !s[0].down && highest.Less(mark) {
			highest = mark
		}
	}
	if highest == (Mark{}) {
		highest = Mark{Index: 1, Hash: 1}
	}
	for _, s := range w.sealers {
		if _, ok := s[0].disk.find(highest); ok && !s[0].down {
			return "STUCK"
		}
	}
	if (w.BackSealers | w.DeadSealers).Len() <= w.Sealers/2 {
		return "STUCK without the marked log"
	}
	return "stopped: no running sealer has the marked log"
}
