// Package protocol is a randomized model of transactions (T1 to T9) and of history (H1, H2).
//
// It has three replicas for each shard, batches, attestations, a leader's pool, a ledger,
// and clients that retry. Messages are lost, late and repeated. Replicas crash, lose their
// disks and are repaired, primaries change, shards split, and one replica of a shard may lie.
// A commitment is a sum of page hashes modulo 2^64, which adds as the real one does.
//
// This file is the protocol. oracle.go knows nothing of it, and judges every root.
package protocol

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
)

const (
	keys        = 12
	pageKeys    = 2
	historyFrom = 9 // keys from here on keep their history
)

// A Flaw weakens one rule.
type Flaw string

// The flaws.
const (
	None             Flaw = ""
	NoApplyTest      Flaw = "T6: the ledger skips an unfit cut, but keeps its partners' offers"
	NoNeeds          Flaw = "T5: an offer is taken without the earlier one on its page"
	OnePass          Flaw = "T5: the leader drops transactions in one pass, not to a fixed point"
	CountShards      Flaw = "T5: the leader counts the shards that the client named, not operations"
	NoKeyConflicts   Flaw = "T3: offers may share a key"
	NoCheckConflicts Flaw = "T3: a key that is only checked conflicts with nothing"
	OverPlain        Flaw = "T3: an offer may overwrite a plain write of its cut"
	LateOffers       Flaw = "T4: an offer stays good after its epoch"
	StandingOffers   Flaw = "T4: an offer is added to a later batch than its own"
	UnattestedOffers Flaw = "T4: backups do not attest the list of offers"
	AttestCommit     Flaw = "T7: a backup attests a commit batch that the sealers did not make"
	ForgetTaken      Flaw = "T8: taken transactions are not in the table of ids"
	ForgetFailed     Flaw = "T8: a failed condition is not in the table of ids"
	ChildForgets     Flaw = "T8: the upper half of a split does not inherit those ids"
	TrustReplay      Flaw = "T8: backups do not look parts up in the table of ids"
	RefuseOffered    Flaw = "T9: a primary refuses a part before the notice of its epoch"
	ArrivalOrder     Flaw = "T2: primaries order parts by arrival"
	StampPlain       Flaw = "H2: a plain batch stamps versions with the judged epoch plus one"
)

// Flaws has all but None.
var Flaws = []Flaw{NoApplyTest, NoNeeds, OnePass, CountShards, NoKeyConflicts, NoCheckConflicts, OverPlain, LateOffers,
	StandingOffers, UnattestedOffers, AttestCommit, ForgetTaken, ForgetFailed, ChildForgets, TrustReplay, RefuseOffered, ArrivalOrder, StampPlain}

// An op writes value (0 deletes) if writes is set, and wants its key to hold want, unless that is -1.
type op struct {
	key, value, want int
	writes           bool
}

// A request is a transaction, or a plain write if plain is set.
type request struct {
	id     int
	ops    []op
	plain  bool
	shards int // by the client's map; only CountShards uses it
	client
}

type version struct{ epoch, value int }

type outcome struct {
	failed bool
	in     *batch
}

// A state is a function of a batch and its ancestors.
type state struct {
	lo, hi  int
	values  [keys]int
	history [keys][]version
	ids     map[int]outcome
}

type batch struct {
	previous                       *batch
	shard, generation, seq, judged int
	writes, parts                  []*request
	splitAt                        int
	child                          *batch
	source                         *batch // for a commit batch, the batch with the parts
	taken                          []bool

	state
	applied []*request // in order
	replay  bool       // it repeats a request
}

type offer struct {
	part, here int
	request    *request
	needs      []int // parts
	delta      uint64
}

func mix(h uint64, vs ...int) uint64 {
	for _, v := range vs {
		h = (h ^ uint64(v)) * 0x9e3779b97f4a7c15
		h ^= h >> 29
	}
	return h
}

// commitment computes a shard's data from nothing.
func (s *state) commitment(shard int) (sum uint64) {
	for page := s.lo; page < s.hi; page += pageKeys {
		h := mix(1, shard, page)
		for k := page; k < page+pageKeys; k++ {
			h = mix(h, k, s.values[k])
			for _, v := range s.history[k] {
				h = mix(h, v.epoch, v.value)
			}
		}
		sum += h
	}
	return sum
}

func (s *state) own(r *request) (ops []op) {
	for _, o := range r.ops {
		if s.lo <= o.key && o.key < s.hi {
			ops = append(ops, o)
		}
	}
	return ops
}

func (s *state) holds(r *request) bool {
	return !slices.ContainsFunc(s.own(r), func(o op) bool { return o.want >= 0 && s.values[o.key] != o.want })
}

func (s *state) write(r *request, epoch int) {
	for _, o := range s.own(r) {
		if o.writes && s.values[o.key] != o.value {
			if s.values[o.key] = o.value; o.key >= historyFrom {
				s.history[o.key] = append(slices.Clip(s.history[o.key]), version{epoch, o.value})
			}
		}
	}
}

// compute applies a batch. Parts change no record until a commit batch takes them.
func (w *world) compute(b *batch) *batch {
	b.shard, b.seq, b.state = b.previous.shard, b.previous.seq+1, b.previous.state
	b.ids = maps.Clone(b.ids)
	for _, r := range b.writes {
		if _, seen := b.ids[r.id]; seen {
			b.replay = true
		}
		if b.ids[r.id] = (outcome{!b.holds(r), b}); b.holds(r) {
			b.write(r, b.judged+1)
			b.applied = append(b.applied, r)
		}
	}
	for i, r := range b.parts {
		_, seen := b.ids[r.id]
		if (seen && w.flaw != TrustReplay) || slices.Index(b.parts, r) < i {
			b.replay = true
		}
		if !seen && !b.holds(r) && w.flaw != ForgetFailed {
			b.ids[r.id] = outcome{true, b}
		}
	}
	for i, taken := range b.taken {
		if r := b.source.parts[i]; taken {
			b.write(r, b.source.judged+1)
			if b.applied = append(b.applied, r); w.flaw != ForgetTaken {
				b.ids[r.id] = outcome{false, b}
			}
		}
	}
	if b.splitAt != 0 {
		b.child = &batch{shard: w.numbers, seq: b.seq, state: b.state}
		b.hi, b.child.lo = b.splitAt, b.splitAt
		if w.numbers++; w.flaw == ChildForgets {
			b.child.ids = maps.Clone(b.ids)
			maps.DeleteFunc(b.child.ids, func(_ int, o outcome) bool { return o.in.source != nil })
		}
	}
	return b
}

// offers is T3. Every replica works it out for itself.
func (w *world) offers(b, base *batch) (offers []offer) {
	var plain, written, checked [keys]bool
	for a := b; a != base; a = a.previous {
		for _, r := range a.applied {
			plain[r.ops[0].key] = w.flaw != OverPlain
		}
	}
	s, last := b.state, map[int]int{}
	for i, r := range b.parts {
		ops := s.own(r)
		if !b.holds(r) || slices.ContainsFunc(ops, func(o op) bool {
			return o.writes && plain[o.key] || w.flaw != NoKeyConflicts && (written[o.key] && (o.writes || w.flaw != NoCheckConflicts) || o.writes && checked[o.key])
		}) {
			continue
		}
		f := offer{part: i, here: len(ops), request: r, delta: -s.commitment(b.shard)}
		for _, o := range ops {
			if !o.writes {
				checked[o.key] = w.flaw != NoCheckConflicts
				continue
			}
			if p, ok := last[o.key/pageKeys]; ok && p != i && w.flaw != NoNeeds {
				f.needs = append(f.needs, p)
			}
			written[o.key], last[o.key/pageKeys] = true, i
		}
		s.write(r, b.judged+1)
		f.delta += s.commitment(b.shard)
		offers = append(offers, f)
	}
	return offers
}

// A record is the ledger's, of one shard. It is replaced and never changed.
type record struct {
	generation, primary, boot int
	cut                       *batch
	data                      uint64
	mustSplit                 bool
}

type replica struct {
	number, boot int
	liar         bool
	has          map[*batch]bool // on its disk
	view         record
	epoch        int
	informed     bool

	head   *batch // as a primary
	intake []*attempt
	sent   map[*attempt]*batch
	heard  []*request // a liar forgets nothing
}

type shard struct {
	record
	replicas [3]*replica
	boots    [3]int // as registered
	batches  []*batch
	pool     []claim
}

type claim struct {
	by, boot   int
	base, head *batch
	source     *batch
	offers     []offer
	offerEpoch int
}

type cut struct {
	shard            *shard
	primary, backup  claim
	taken            []bool
	data, takenDelta uint64
}

type world struct {
	flaw     Flaw
	random   *rand.Rand
	shards   []*shard
	numbers  int
	epoch    int
	proposal []*cut
	proposed bool
	sealedIn map[*batch]int
	requests []*request
	oracle
	Stats
}

// Stats say what the runs came across.
type Stats struct{ Epochs, Commits, CrossShard, Chained, PartlyTaken, Failed, Refused, Fallbacks, Grants, Crashes, Wipes, Repairs, Splits, Lies, Retries int }

func newWorld(seed uint64, flaw Flaw) *world {
	w := &world{flaw: flaw, random: rand.New(rand.NewPCG(seed, 1)), sealedIn: map[*batch]int{}, numbers: 3}
	for i := range 3 {
		first := &batch{shard: i, state: state{lo: i * 4, hi: i*4 + 4, ids: map[int]outcome{}}}
		s := &shard{record: record{generation: 1, cut: first, data: first.commitment(i)}}
		for n := range s.replicas {
			s.replicas[n] = &replica{number: n, has: map[*batch]bool{first: true}, sent: map[*attempt]*batch{}}
		}
		s.replicas[w.random.IntN(2)].liar = seed%2 == 0 && w.random.IntN(4) > 0
		w.shards = append(w.shards, s)
	}
	w.truth, w.fewValues = append(w.truth, [keys]int{}), seed%4 < 2
	return w
}

func descends(b, base *batch) bool {
	for b != nil && b.seq > base.seq {
		b = b.previous
	}
	return b == base
}

func (r *replica) leads() bool {
	return r.informed && r.view.primary == r.number && r.view.boot == r.boot && r.head != nil
}

// notice gives a replica the committed state. It derives a commit batch by itself (T7).
func (w *world) notice(s *shard, r *replica) {
	if s.boots[r.number] != r.boot {
		s.boots[r.number] = r.boot // It registers.
	}
	old := r.view
	r.view, r.epoch = s.record, w.epoch
	if c := s.cut; c.source != nil && r.has[c.previous] {
		r.has[c] = true
	}
	if !r.informed || old.generation != s.generation {
		r.head = nil
		if s.primary == r.number && s.boot == r.boot && r.has[s.cut] {
			r.head = s.cut
		}
	} else if r.head != nil && !descends(r.head, s.cut) {
		r.head = s.cut
	}
	r.informed = true
	// Requests in batches are answered, or taken back (T9).
	for _, a := range slices.SortedFunc(maps.Keys(r.sent), func(a, b *attempt) int { return a.number - b.number }) {
		b := r.sent[a]
		o, decided := s.cut.ids[a.id]
		sealed := descends(s.cut, b)
		if w.flaw == ForgetTaken && sealed {
			for c := s.cut; c != b; c = c.previous {
				if slices.Contains(c.applied, a.request) {
					o, decided = outcome{false, c}, true
				}
			}
		}
		if w.flaw == ForgetFailed && sealed && !decided && !b.holds(a.request) {
			o, decided = outcome{true, b}, true
		}
		switch {
		case !r.has[s.cut]:
			delete(r.sent, a) // unknown
		case decided:
			delete(r.sent, a)
			w.answer(r, a, o)
		case b.generation < s.generation, !w.isPlain(a.request) && r.epoch > b.judged && (sealed || b.holds(a.request)):
			delete(r.sent, a)
			r.intake = append(r.intake, a)
		}
	}
	if !r.leads() {
		for _, a := range r.intake {
			w.refuse(r, a)
		}
		r.intake = nil
	}
}

// waits is the end of T4: an offer batch is the last until the next notice.
func (r *replica) waits() bool {
	return len(r.head.parts) > 0 && r.head.judged == r.epoch || r.head.splitAt != 0 && r.head.generation == r.view.generation
}

func (w *world) isPlain(r *request) bool {
	return r.plain && (r.ops[0].key < historyFrom || w.flaw == StampPlain) // H1
}

// close makes a batch. Only that of the main round has parts.
func (w *world) close(s *shard, r *replica, main bool) {
	if !r.leads() || r.waits() || !r.has[r.view.cut] {
		return
	}
	b := &batch{previous: r.head, generation: r.view.generation, judged: r.epoch}
	if r.view.mustSplit && main && r.head.hi-r.head.lo > pageKeys {
		b.splitAt, b.parts = r.head.lo+pageKeys, nil
	}
	var rest []*attempt
	for _, a := range r.intake {
		o, seen := r.head.ids[a.id]
		switch {
		case len(r.head.own(a.request)) == 0:
			w.refuse(r, a)
		case seen && w.sealedIn[o.in] != 0 && w.sealedIn[o.in] <= r.epoch:
			w.answer(r, a, o)
		case seen:
			r.sent[a] = o.in
		case b.splitAt != 0, !main && !w.isPlain(a.request):
			rest = append(rest, a)
		case w.isPlain(a.request):
			if r.sent[a] = b; !slices.Contains(b.writes, a.request) {
				b.writes = append(b.writes, a.request)
			}
		default:
			if r.sent[a] = b; !slices.Contains(b.parts, a.request) {
				b.parts = append(b.parts, a.request)
			}
		}
	}
	if r.intake = rest; len(b.writes)+len(b.parts) == 0 && b.splitAt == 0 {
		return
	}
	if w.flaw != ArrivalOrder {
		slices.SortFunc(b.parts, func(a, b *request) int { return a.id - b.id })
	}
	w.extend(s, r, b)
}

func (w *world) extend(s *shard, r *replica, b *batch) {
	r.head, r.has[b], s.batches = w.compute(b), true, append(s.batches, b)
}

// lie has a dishonest primary replay, reorder, go on after an offer, or make a commit batch.
func (w *world) lie(s *shard, r *replica) {
	if !r.liar || !r.leads() || r.head.splitAt != 0 && r.head.generation == r.view.generation {
		return
	}
	w.Lies++
	if w.random.IntN(3) == 0 {
		r.head = r.view.cut // It forks.
	}
	b := &batch{previous: r.head, generation: r.view.generation, judged: r.epoch}
	if len(r.head.parts) > 0 && w.random.IntN(2) == 0 {
		b.source = r.head
		for range r.head.parts {
			b.taken = append(b.taken, w.random.IntN(2) == 0)
		}
	} else {
		for range min(len(r.heard), 1+w.random.IntN(3)) {
			switch q := r.heard[w.random.IntN(len(r.heard))]; {
			case len(r.head.own(q)) == 0:
			case w.isPlain(q):
				b.writes = append(b.writes, q)
			default:
				b.parts = append(b.parts, q)
			}
		}
	}
	w.extend(s, r, b)
}

// attest is R1, R17, T4 and T7.
func (w *world) attest(s *shard, r *replica, head *batch) {
	base := r.view.cut
	if !r.informed || !r.has[base] || !r.has[head] || head == base || !descends(head, base) {
		return
	}
	c := claim{by: r.number, boot: r.boot, base: base, head: head}
	for b := head; b != base; b = b.previous {
		bad := b.replay || b.source != nil && w.flaw != AttestCommit || b.previous != base && b.previous.splitAt != 0
		if b.generation != r.view.generation || b.judged > r.epoch || bad && !r.liar {
			return
		}
		if len(b.parts) > 0 && c.source == nil && (b == head || w.flaw == StandingOffers) && (b.judged == r.epoch || w.flaw == LateOffers || b != head) {
			c.source, c.offers, c.offerEpoch = b, w.offers(b, base), r.epoch+1
		}
	}
	if r.liar && len(c.offers) > 0 && w.random.IntN(3) == 0 {
		f := &c.offers[w.random.IntN(len(c.offers))]
		f.here, f.needs = len(f.request.ops), nil
	}
	s.pool = append(s.pool, c)
}

func (s *shard) fits(c *cut) bool {
	p, b := c.primary, c.backup
	return p.base == s.cut && p.head.generation == s.generation && p.by == s.primary && p.boot == s.boot &&
		p.boot == s.boots[p.by] && b.boot == s.boots[b.by]
}

func sameOffers(a, b claim) bool {
	return a.offerEpoch == b.offerEpoch && slices.EqualFunc(a.offers, b.offers, func(f, g offer) bool {
		return f.part == g.part && f.here == g.here && f.delta == g.delta && slices.Equal(f.needs, g.needs)
	})
}

// propose is the leader's choice (R2, T5). It waits for nobody.
func (w *world) propose() {
	if w.proposed {
		return
	}
	w.proposal, w.proposed = nil, true
	offers := map[*cut][]offer{}
	for _, s := range w.shards {
		s.pool = slices.DeleteFunc(s.pool, func(c claim) bool { return c.base != s.cut || c.head.generation != s.generation })
		var best *cut
		for _, p := range s.pool {
			for _, b := range s.pool {
				c := &cut{shard: s, primary: p, backup: b}
				if p.by != b.by && p.head == b.head && s.fits(c) && (best == nil || p.head.seq >= best.primary.head.seq) {
					best = c
				}
			}
		}
		if best == nil {
			continue
		}
		p := best.primary
		best.data, w.proposal = p.head.commitment(p.head.shard), append(w.proposal, best)
		if p.source != nil && (p.offerEpoch == w.epoch+1 || w.flaw == LateOffers) && p.head.splitAt == 0 && (sameOffers(p, best.backup) || w.flaw == UnattestedOffers) {
			offers[best] = p.offers
		}
	}
	count, dropped := map[*request]int{}, map[*request]bool{}
	for _, list := range offers {
		for _, f := range list {
			if w.flaw == CountShards {
				count[f.request]++
			} else {
				count[f.request] += f.here
			}
		}
	}
	for r, n := range count {
		dropped[r] = w.flaw == CountShards && n < r.shards || w.flaw != CountShards && n != len(r.ops)
	}
	for again := true; again; again = again && w.flaw != OnePass {
		again = false
		for _, c := range w.proposal {
			for _, f := range offers[c] {
				if !dropped[f.request] && slices.ContainsFunc(f.needs, func(p int) bool { return dropped[c.primary.source.parts[p]] }) {
					dropped[f.request], again = true, true
				}
			}
		}
	}
	for _, c := range w.proposal {
		for _, f := range offers[c] {
			if dropped[f.request] {
				continue
			}
			if c.taken == nil {
				c.taken = make([]bool, len(c.primary.source.parts))
			}
			c.taken[f.part], c.takenDelta = true, c.takenDelta+f.delta
			w.Chained += min(1, len(f.needs))
		}
		if c.taken != nil && slices.ContainsFunc(offers[c], func(f offer) bool { return dropped[f.request] }) {
			w.PartlyTaken++
		}
	}
}

// seal applies the proposal, after whatever was committed since it was made (T6).
func (w *world) seal() {
	if !w.proposed {
		return
	}
	w.epoch, w.proposed = w.epoch+1, false
	w.Epochs++
	together := w.flaw == NoApplyTest || !slices.ContainsFunc(w.proposal, func(c *cut) bool { return c.taken != nil && !c.shard.fits(c) })
	if !together {
		w.Fallbacks++
	}
	var sealed []*batch
	for _, c := range w.proposal {
		s, head := c.shard, c.primary.head
		if !s.fits(c) {
			continue
		}
		for _, by := range []int{c.primary.by, c.backup.by} {
			w.require(s.replicas[by].has[head] || s.replicas[by].boot != s.boots[by], "a sealed batch is not on two disks")
		}
		base := s.cut
		if s.cut, s.data = head, c.data; together && c.taken != nil {
			s.cut = w.compute(&batch{previous: head, generation: s.generation, source: c.primary.source, taken: c.taken})
			s.data += c.takenDelta
			s.batches = append(s.batches, s.cut)
		}
		first := len(sealed)
		for b := s.cut; b != base; b = b.previous {
			w.sealedIn[b], sealed = w.epoch, append(sealed, b)
		}
		slices.Reverse(sealed[first:])
		if head.child != nil {
			w.split(s, head)
		}
	}
	w.judge(sealed)
}

func (w *world) split(s *shard, head *batch) {
	w.Splits++
	s.generation, s.mustSplit = s.generation+1, false
	upper := &shard{record: s.record, boots: s.boots}
	upper.cut, upper.data = head.child, head.child.commitment(head.child.shard)
	for i, r := range s.replicas {
		upper.replicas[i] = &replica{number: i, boot: r.boot, liar: r.liar, heard: slices.Clone(r.heard), has: map[*batch]bool{head.child: r.has[head]}, sent: map[*attempt]*batch{}}
	}
	w.shards = append(w.shards, upper)
}

func (w *world) repair(s *shard, r *replica) {
	c := r.view.cut
	if r.informed && !r.has[c] && slices.ContainsFunc(s.replicas[:], func(p *replica) bool { return p.has[c] || c.source != nil && p.has[c.previous] }) {
		r.has[c] = true
		w.Repairs++
	}
}

func (w *world) grant(s *shard, r *replica) {
	if r.informed && r.has[s.cut] && r.boot == s.boots[r.number] {
		s.generation, s.primary, s.boot = s.generation+1, r.number, r.boot
		w.Grants++
	}
}

func (w *world) crash(s *shard, r *replica, wipe bool) {
	w.Crashes++
	r.boot, r.informed, r.head, r.intake, r.sent = r.boot+1, false, nil, nil, map[*attempt]*batch{}
	// One disk at a time: the others have the sealed cut, and neither has just lost its own.
	if wipe && !slices.ContainsFunc(s.replicas[:], func(p *replica) bool { return p != r && (!p.has[s.cut] || p.boot != s.boots[p.number]) }) {
		r.has = map[*batch]bool{}
		w.Wipes++
	}
}

func (w *world) replicate(s *shard, r *replica) {
	for _, b := range s.batches {
		if r.informed && r.has[b.previous] && b.seq > r.view.cut.seq-3 {
			r.has[b] = true
		}
	}
}

func (w *world) attestAll(s *shard, r *replica, percent int) {
	for _, b := range s.batches {
		if r.informed && b.seq > r.view.cut.seq && w.random.IntN(100) < percent {
			w.attest(s, r, b)
		}
	}
}

// giveUp has a primary refuse what has waited too long (T9).
func (w *world) giveUp(r *replica) {
	for _, a := range r.intake {
		w.refuse(r, a)
	}
	if r.intake = nil; w.flaw == RefuseOffered {
		for _, a := range slices.SortedFunc(maps.Keys(r.sent), func(a, b *attempt) int { return a.number - b.number }) {
			if !a.plain {
				delete(r.sent, a)
				w.refuse(r, a)
			}
		}
	}
}

// step does one thing at random.
func (w *world) step() {
	s := w.shards[w.random.IntN(len(w.shards))]
	r, primary := s.replicas[w.random.IntN(3)], s.replicas[s.primary]
	switch n := w.random.IntN(100); {
	case n < 12:
		w.newRequest()
	case n < 24:
		w.resend()
	case n < 34:
		w.notice(s, r)
	case n < 44:
		w.close(s, primary, w.random.IntN(2) == 0)
	case n < 47:
		w.close(s, r, true) // It may be deposed, and not know.
	case n < 55:
		w.replicate(s, r)
	case n < 63:
		w.attestAll(s, r, 70)
	case n < 66:
		w.propose()
	case n < 69:
		w.seal()
	case n < 77:
		w.repair(s, r)
	case n < 82:
		w.grant(s, r)
	case n < 85:
		w.crash(s, r, w.random.IntN(3) == 0)
	case n < 86:
		s.mustSplit = true
	case n < 90:
		w.giveUp(primary)
	default:
		w.lie(s, primary)
	}
}

// round is an epoch in its usual order. Each thing is left out with some chance, and others come between.
func (w *world) round(loss, noise int) {
	each := func(f func(s *shard, r *replica)) {
		for _, s := range w.shards {
			for _, r := range s.replicas {
				if w.random.IntN(100) >= loss {
					f(s, r)
				}
			}
		}
		for n := noise; w.random.IntN(100) < n; n -= 10 {
			w.step()
		}
	}
	each(func(s *shard, r *replica) {
		w.notice(s, r)
		w.repair(s, r)
		if p := s.replicas[s.primary]; p.informed && p.view.generation == s.generation && (!p.leads() || p.head.judged < w.epoch-3 && p.head != s.cut) {
			w.grant(s, r)
			w.notice(s, r)
		}
	})
	each(func(s *shard, r *replica) { w.close(s, r, false) })
	each(func(s *shard, r *replica) {
		if r.liar && w.random.IntN(3) == 0 {
			w.lie(s, r)
		}
		w.close(s, r, true)
	})
	each(w.replicate)
	each(func(s *shard, r *replica) { w.attestAll(s, r, 100-loss) })
	w.propose()
	each(func(*shard, *replica) {})
	w.seal()
}

// Run makes one run, and returns what the oracle found wrong, or "".
func Run(seed uint64, flaw Flaw) (violation string, stats Stats) {
	w := newWorld(seed, flaw)
	defer func() {
		if v, ok := recover().(failure); ok {
			violation = fmt.Sprintf("epoch %d: %s", w.epoch, v)
		} else if !w.finished {
			panic(fmt.Sprintf("seed %d: the model is broken", seed))
		}
		stats = w.Stats
	}()
	loss, noise := w.random.IntN(25), 20+w.random.IntN(80)
	for range 14 {
		for range w.random.IntN(5) {
			w.newRequest()
		}
		for range w.random.IntN(4) {
			w.resend()
		}
		if w.random.IntN(8) == 0 {
			w.shards[w.random.IntN(len(w.shards))].mustSplit = true
		}
		w.round(loss, noise)
	}
	w.drain()
	w.finished = true
	return "", w.Stats
}
