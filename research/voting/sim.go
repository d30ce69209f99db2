package model

import (
	"math/rand/v2"
	"slices"
)

// A Scenario says who may do what. Every process may crash, restart and be cut off, and all may stop at once.
type Scenario struct {
	Rules
	Nodes, Keepers int  // keepers are exchanged at random if there are more nodes
	Back           Set  // may return with old or empty disks, and have twins
	InTurn         bool // any machine may do that, once the last has caught up
	Liars          Set
	Dead           Set // never return from the last full stop
	Lost           Set // keepers that are named with --lost from that stop on
}

// The ways in which a run ends.
const (
	OK          = "ok"
	HistoryLost = "stopped: no running sealer has the last block"
	Stuck       = "STUCK"
	TwoRoots    = "TWO ROOTS"
	BadRoot     = "INVALID ROOT"
)

type disk struct {
	head      *Block // a sealer's last applied block, or a node's newest signed head
	certified *Block // a sealer's newest signed head
	Voter
	bodies []*Block // those that a sealer has prevoted for at this height
}

type tally struct{ votes, registered Set }

type process struct {
	id, boot, side int
	up             bool
	disk
	synced disk // only for NoFsync
	memory
}

type memory struct {
	wishes  [7]int
	signers Set
	boots   [7]int
	idle    int
	lead    leading
}

type leading struct {
	calls    int
	answers  tally
	best     Lock
	bodies   []*Block
	proposal *Block
	why      Lock
	votes    [2]tally
}

type kind int

const (
	status kind = iota // among sealers: a signed head, a timeout, and what is needed to catch up
	call               // a leader opens a round
	answer
	propose
	prevote
	locked
	precommit
	kinds
)

type message struct {
	kind              kind
	from, boot, side  int // side is -1 for a liar, who reaches all
	to                int
	head, cert, block *Block
	round, wish       int
	lock              Lock
	bodies            []*Block
}

type ballot struct {
	Lock
	phase int
}

type world struct {
	Scenario
	*rand.Rand
	genesis   *Block
	processes []*process
	backups   [][]disk
	queue     []message
	boots     int
	waived    Set
	calm      bool

	// What has ever been signed. Liars know it all, and have signed everything.
	votes    map[ballot]tally
	signed   map[*Block]Set
	wished   map[*Block]*[7]int
	children map[*Block][]*Block
	locks    map[*Block][]Lock // by parent
	decided  map[int]*Block
	roots    []*Block
	top      int
	verdict  string
}

// Run plays one seed: a storm of faults, a full stop, and then a calm in which three more roots must come.
func Run(s Scenario, seed uint64) (verdict string, heights int) {
	g := &Block{Keepers: first(s.Keepers) << s.N}
	w := &world{
		Scenario: s, Rand: rand.New(rand.NewPCG(seed, 1)), genesis: g, roots: []*Block{g},
		votes: map[ballot]tally{}, signed: map[*Block]Set{}, wished: map[*Block]*[7]int{},
		children: map[*Block][]*Block{}, locks: map[*Block][]Lock{}, decided: map[int]*Block{},
		backups: make([][]disk, s.N+s.Nodes),
	}
	for id := range s.N + s.Nodes {
		if !s.Liars.Has(id) {
			p := &process{id: id, disk: w.empty(), synced: w.empty()}
			w.processes = append(w.processes, p)
			w.start(p)
		}
	}
	w.storm()
	heights = len(w.roots) - 1
	if w.verdict == "" {
		w.settle()
	}
	return w.verdict, heights
}

func (w *world) empty() disk        { return disk{head: w.genesis, certified: w.genesis} }
func (w *world) one(in int) bool    { return w.IntN(in) == 0 }
func pick[T any](w *world, s []T) T { return s[w.IntN(len(s))] }

func (w *world) start(p *process) {
	if w.Flaw == NoFsync {
		p.disk = p.synced
	}
	w.boots++
	p.boot, p.up, p.memory = w.boots, true, memory{}
}

func (w *world) storm() {
	faultEvery, loss := pick(w, []int{15, 40, 120, 400}), pick(w, []int{4, 10, 50, 1000})
	muted := kinds
	var held []message
	faultHeight := 0
	for range 120 {
		for _, p := range w.processes {
			if p.up && !w.one(8) {
				w.tick(p)
			}
			if w.one(6) {
				w.backups[p.id], p.synced = append(w.backups[p.id], p.disk), p.disk
			}
		}
		w.lie()
		if len(held) > 0 && w.one(3) { // Late messages, some of them twice.
			for range 6 {
				w.queue = append(w.queue, pick(w, held))
			}
		}
		for len(w.queue) > 0 && w.verdict == "" {
			i := w.IntN(len(w.queue))
			m := w.queue[i]
			w.queue[i] = w.queue[len(w.queue)-1]
			w.queue = w.queue[:len(w.queue)-1]
			if m.kind == muted && !w.one(4) || w.one(loss) || !w.deliver(m) {
				held = append(held[max(0, len(held)-60):], m)
			}
			if !w.one(faultEvery) {
				continue
			}
			switch p := pick(w, w.processes); w.IntN(12) {
			case 0:
				p.up = false
			case 1:
				w.start(p)
			case 2: // A full stop.
				for _, q := range w.processes {
					if q.up = false; !w.one(8) {
						w.start(q)
					}
				}
			case 3, 4:
				w.partition()
			case 5, 6:
				for _, q := range w.processes {
					if q.side = 0; !q.up {
						w.start(q)
					}
				}
				muted = kinds
			case 7:
				muted = kind(w.IntN(int(kinds)))
			case 8:
				w.endTwins()
				if w.InTurn && !slices.ContainsFunc(w.processes, func(q *process) bool { return w.Back.Has(q.id) && q.head.Height <= faultHeight }) {
					i := w.IntN(w.Nodes)
					w.Back = 1<<(w.N+i) | 1<<i&first(w.N)
				}
			default:
				w.goBack()
				faultHeight = w.top
			}
			if w.InTurn && len(w.processes) > w.N+w.Nodes {
				faultHeight = 1 << 30 // The next fault sets it again.
			}
		}
		if w.one(12) { // Nothing may be left to make faults happen.
			for _, q := range w.processes {
				if q.side = 0; !q.up {
					w.start(q)
				}
			}
		}
	}
}

func (w *world) partition() {
	few := pick(w, []int{2, 3, 5})
	for i, p := range w.processes {
		if p.side = 0; w.one(few) {
			p.side = 1
		}
		for _, q := range w.processes[:i] {
			if q.id == p.id {
				p.side = 1 - q.side
			}
		}
	}
}

// goBack gives some or all of those that may an old disk, an empty one, or a twin.
func (w *world) goBack() {
	all, how, age := !w.one(3), w.IntN(5), pick(w, []int{1, 1, 2, 4, 100})
	for _, p := range slices.Clone(w.processes) {
		if !w.Back.Has(p.id) || !all && w.one(2) {
			continue
		}
		d := p.disk
		if b := w.backups[p.id]; how == 0 {
			d = w.empty()
		} else if how < 4 && len(b) > 0 {
			d = b[max(0, len(b)-1-w.IntN(age))]
		}
		if how >= 3 && len(w.processes) < 2*(w.N+w.Nodes) {
			p = &process{id: p.id, side: 1 - p.side}
			w.processes = append(w.processes, p)
		}
		p.disk, p.synced = d, d
		w.start(p)
	}
	if w.one(2) {
		w.partition()
	}
}

func (w *world) endTwins() {
	w.Shuffle(len(w.processes), func(i, j int) { w.processes[i], w.processes[j] = w.processes[j], w.processes[i] })
	var seen Set
	w.processes = slices.DeleteFunc(w.processes, func(p *process) bool {
		twin := seen.Has(p.id)
		seen |= 1 << p.id
		return twin
	})
}

// settle stops everything, starts all but the dead, and delivers every message. Liars go on, and never help.
func (w *world) settle() {
	w.endTwins()
	w.processes = slices.DeleteFunc(w.processes, func(p *process) bool { return w.Dead.Has(p.id) })
	for _, p := range w.processes {
		p.side = 0
		w.start(p)
	}
	w.calm, w.waived, w.queue = true, w.Lost, nil
	lost := w.historyLost() // A liar may hand the block back, too late for this run.
	for tick, want := 0, len(w.roots)+3; tick < 400 && w.verdict == ""; tick++ {
		for _, p := range w.processes {
			w.tick(p)
		}
		w.lie()
		for i := 0; i < len(w.queue); i++ {
			w.deliver(w.queue[i])
		}
		if w.queue = w.queue[:0]; len(w.roots) >= want && w.verdict == "" {
			w.verdict = OK
		}
	}
	if w.verdict != "" {
		return
	}
	if w.verdict = Stuck; lost || w.historyLost() {
		w.verdict = HistoryLost
	}
}

// historyLost reports whether a voter knows of a head, or is locked on a block, that no running sealer has.
func (w *world) historyLost() bool {
	var newest *Block
	var bodies []*Block
	for _, p := range w.processes {
		if p.id < w.N {
			if bodies = append(bodies, p.bodies...); newest == nil || p.head.Height > newest.Height {
				newest = p.head
			}
		}
	}
	return slices.ContainsFunc(w.processes, func(p *process) bool {
		return p.head.Height > newest.Height || p.head == newest && p.Lock.Block != nil && !slices.Contains(bodies, p.Lock.Block)
	})
}

func (w *world) send(p *process, to int, m message) {
	m.from, m.boot, m.side, m.to = p.id, p.boot, p.side, to
	w.queue = append(w.queue, m)
}

func (w *world) broadcast(p *process, to Set, m message) {
	for id := range w.N + w.Nodes {
		if to.Has(id) {
			w.send(p, id, m)
		}
	}
}

func (w *world) deliver(m message) (delivered bool) {
	for _, p := range w.processes {
		if p.id == m.to && p.up && (m.side < 0 || m.side == p.side) {
			w.receive(p, m)
			delivered = true
		}
	}
	return delivered
}

func (w *world) leader(head *Block, round int) int { return (head.Seat + round) % w.N }

func (w *world) quorum(head *Block, t tally, liarsHelp bool) bool {
	if liarsHelp {
		t.votes, t.registered = t.votes|w.Liars, t.registered|w.Liars
	}
	return w.Quorum(head.Keepers, t.votes|w.waived, t.registered)
}

func (w *world) count(t *tally, head *Block, id, boot int) {
	if t.votes |= 1 << id; id < w.N && head.Boots[id] == boot {
		t.registered |= 1 << id
	}
}

// record notes a vote, and what a quorum of them would let anybody prove.
func (w *world) record(p *process, l Lock, phase int) {
	b, parent := l.Block, l.Block.Parent
	t := w.votes[ballot{l, phase}]
	w.count(&t, parent, p.id, p.boot)
	w.votes[ballot{l, phase}], w.top = t, max(w.top, b.Height)
	switch {
	case !w.quorum(parent, t, true):
	case phase == 0 && !slices.Contains(w.locks[parent], l):
		w.locks[parent] = append(w.locks[parent], l)
	case phase == 1 && w.decided[b.Height] == nil:
		w.decided[b.Height] = b
	case phase == 1 && w.decided[b.Height] != b:
		w.verdict = TwoRoots
	}
}

// sign is a sealer's signature of a head and its root. Clients of today take any majority.
func (w *world) sign(p *process, b *Block) {
	switch w.signed[b] |= 1 << p.id; {
	case !w.Majority(w.signed[b] | w.Liars):
	case b.Invalid:
		w.verdict = BadRoot
	case b.Height == len(w.roots) && b.Parent == w.roots[b.Height-1]:
		w.roots = append(w.roots, b)
	case b.Height >= len(w.roots) || w.roots[b.Height] != b:
		w.verdict = TwoRoots
	}
}

func (w *world) advance(p *process, b *Block) {
	p.head, p.Voter, p.bodies, p.memory = b, Voter{}, nil, memory{boots: p.boots}
	if p.id < w.N {
		w.sign(p, b)
		w.tell(p)
	}
}

func (w *world) tell(p *process) {
	w.broadcast(p, first(w.N), message{kind: status, head: p.head, cert: p.certified, round: p.Round, wish: p.wishes[p.id]})
}

func (w *world) enter(p *process, round int) bool {
	if round > p.Round {
		p.idle, p.lead = 0, leading{}
	}
	return p.Enter(round, w.Flaw)
}

func (w *world) child(head *Block, seat int, boots [7]int) *Block {
	b := &Block{Height: head.Height + 1, Parent: head, Seat: seat, Boots: head.Boots, Keepers: head.Keepers}
	for i, boot := range boots {
		if boot != 0 {
			b.Boots[i] = boot
		}
	}
	if in, out := w.N+w.IntN(w.Nodes), w.N+w.IntN(w.Nodes); b.Keepers.Has(out) && !b.Keepers.Has(in) {
		b.Keepers ^= 1<<in | 1<<out
	}
	w.children[head] = append(w.children[head], b)
	return b
}

func (w *world) tick(p *process) {
	if p.id >= w.N {
		return // A keeper has no timer.
	}
	if p.idle++; p.idle > 4 {
		p.wishes[p.id] = p.Round + 1
		if w.wished[p.head] == nil {
			w.wished[p.head] = new([7]int)
		}
		w.wished[p.head][p.id] = max(w.wished[p.head][p.id], p.Round+1)
	}
	w.tell(p)
	if w.leader(p.head, p.Round) != p.id || p.certified != p.head {
		return
	}
	l := &p.lead
	if l.calls++; l.proposal == nil && l.calls > 1 && w.quorum(p.head, l.answers, !w.calm) {
		if l.proposal, l.why = l.best.Block, l.best; !slices.Contains(l.bodies, l.proposal) {
			l.proposal, l.why = w.child(p.head, p.id, p.boots), Lock{}
		}
		if w.Flaw == OneVote && p.Voted != nil {
			l.proposal = p.Voted
		}
	}
	if l.proposal == nil {
		w.broadcast(p, first(w.N+w.Nodes), message{kind: call, head: p.head, round: p.Round})
	} else {
		w.broadcast(p, first(w.N)|p.head.Keepers, message{kind: propose, head: p.head, round: p.Round, block: l.proposal, lock: l.why})
	}
}

// timedOut returns the highest round that a majority of sealers have asked for.
func (w *world) timedOut(wishes [7]int, liarsHelp bool) int {
	for i := range w.N {
		if liarsHelp && w.Liars.Has(i) {
			wishes[i] = 1 << 30
		}
	}
	slices.Sort(wishes[:w.N])
	return wishes[(w.N-1)/2]
}

func (w *world) receive(p *process, m message) {
	sealer := p.id < w.N
	if m.kind == status {
		p.boots[m.from] = m.boot
		if m.cert.Height > p.head.Height { // A snapshot under a signed head.
			p.certified = m.cert
			w.advance(p, m.cert)
		}
		for b := m.head; b != nil && b.Height > p.head.Height; b = b.Parent {
			if b.Parent == p.head { // A block with its quorum of precommits.
				w.advance(p, b)
			}
		}
		if m.head == p.head {
			p.signers |= 1 << m.from
			if w.Majority(p.signers) || m.cert == p.head {
				p.certified = p.head
			}
			p.wishes[m.from] = max(p.wishes[m.from], m.wish)
			w.enter(p, max(m.round, w.timedOut(p.wishes, false)))
		}
		return
	}
	if !sealer && m.head.Height > p.head.Height {
		w.advance(p, m.head)
	}
	if m.head != p.head || !sealer && !p.head.Keepers.Has(p.id) {
		return
	}
	if !sealer && w.Flaw == NoPromise {
		p.Voter = Voter{}
	}
	current, l := w.enter(p, m.round), &p.lead
	switch m.kind {
	case call:
		w.send(p, m.from, message{kind: answer, head: p.head, round: p.Round, lock: p.Lock, bodies: p.bodies})
	case answer:
		if current {
			w.count(&l.answers, p.head, m.from, m.boot)
			if l.bodies = append(l.bodies, m.bodies...); m.lock.Block != nil && (l.best.Block == nil || m.lock.Round > l.best.Round) {
				l.best = m.lock
			}
		}
	case propose:
		if sealer && m.block.Invalid && w.Flaw != NoChecks || !p.Prevote(m.block, m.round, m.lock, w.Flaw) {
			return
		}
		if sealer && !slices.Contains(p.bodies, m.block) {
			p.bodies = append(slices.Clip(p.bodies), m.block)
		}
		w.record(p, Lock{m.block, m.round}, 0)
		w.send(p, m.from, message{kind: prevote, head: p.head, round: m.round, block: m.block})
	case locked:
		if !p.Precommit(m.lock, w.Flaw) {
			return
		}
		if w.record(p, m.lock, 1); sealer && w.Flaw == SignEarly {
			w.sign(p, m.lock.Block)
		}
		w.send(p, m.from, message{kind: precommit, head: p.head, round: m.round, block: m.lock.Block})
	case prevote, precommit:
		if !current || m.block != l.proposal {
			return
		}
		t := &l.votes[(m.kind-prevote)/2]
		had := w.quorum(p.head, *t, !w.calm)
		if w.count(t, p.head, m.from, m.boot); !w.quorum(p.head, *t, !w.calm) {
			return
		}
		if m.kind == precommit {
			w.advance(p, m.block)
		} else if !had || m.from == p.id {
			w.broadcast(p, first(w.N)|p.head.Keepers, message{kind: locked, head: p.head, round: p.Round, lock: Lock{m.block, p.Round}})
		}
	}
}

// lie has each lying sealer send whatever the signatures so far allow, to whom it likes.
func (w *world) lie() {
	for id := range w.N {
		for i := 0; w.Liars.Has(id) && i < 3; i++ {
			head := w.roots[len(w.roots)-1]
			if w.one(10) {
				head = pick(w, w.roots)
			}
			round := 0
			if wished := w.wished[head]; wished != nil {
				round = max(0, w.timedOut(*wished, true)-w.IntN(2))
			}
			liar, to := &process{id: id, side: -1}, Set(w.Uint32()|w.Uint32()*uint32(w.IntN(2)))
			var l Lock
			if len(w.locks[head]) > 0 {
				l = pick(w, w.locks[head])
			}
			switch decided := w.decided[head.Height+1]; w.IntN(4) {
			case 0:
				m := message{kind: status, head: head, cert: head, round: round, wish: 1 << 30}
				if decided != nil && w.one(2) {
					m.head, m.round = decided, 0
				}
				w.broadcast(liar, to&first(w.N), m)
			case 1:
				if l.Block != nil {
					w.broadcast(liar, to, message{kind: locked, head: head, round: l.Round, lock: l})
				}
			default:
				if w.leader(head, round) != id {
					continue
				}
				if len(w.children[head]) == 0 || w.one(3) {
					var boots [7]int
					if p := pick(w, w.processes); p.id < w.N {
						boots[p.id] = p.boot
					}
					w.child(head, id, boots).Invalid = w.one(5)
				}
				w.broadcast(liar, to, message{kind: propose, head: head, round: round, block: pick(w, w.children[head]), lock: l})
			}
		}
	}
}
