package commitment

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
)

// Limits on the versions that one Prover keeps.
const (
	maxUnsealed = 32
	// liveSealed versions stay live: the newest, and the one that its readers are leaving.
	liveSealed = 2
	// liveUnsealed versions stay live too. A cut is seldom further back, unless the node lags and is short of memory.
	liveUnsealed = 5
	// dropsPerChange old versions go at each change while the budget is overdrawn.
	// A change adds one at most, so every busy Prover gives way at the same pace.
	dropsPerChange = 2
)

// What the Budget is charged.
const (
	pointBytes   = 64
	versionBytes = 256 // with its entry, and what the allocator rounds up
)

// A Budget bounds the memory that Provers spend on opening terms. They meet it by
// dropping first the oldest terms that writes have replaced, which a read then multiplies
// again; then their combs. Next they compress the families' terms of the oldest versions,
// and then drop those. Last go whole versions, which a read has to derive. Each keeps its newest
// versions, and the last that it derived, regardless.
type Budget struct {
	limitBytes    int64
	usedBytes     atomic.Int64
	combBytes     atomic.Int64 // the part of usedBytes that is combs
	replacedBytes atomic.Int64 // and replaced terms
	extraBytes    atomic.Int64
	pinched       atomic.Bool
	fixedBases    fixedBaseBudget
	// With scarce memory, pages save more time than combs and replaced terms would. That is never
	// so without lanes, where a product costs ten times as much (journal/curve-costs.md).
	scarce atomic.Bool
	remade remade
}

// NewBudget returns a Budget for Provers to share.
func NewBudget(limitBytes int64) *Budget { return &Budget{limitBytes: limitBytes} }

// Stretch lets whole versions take extraBytes beyond the limit. To derive one costs as much as
// a hundred openings, so they are worth more than most other uses of memory.
func (b *Budget) Stretch(extraBytes int64) { b.extraBytes.Store(extraBytes) }

// Pinch says whether the process is so short of memory that it holds writes back. Provers then give up
// their fixed-base tables, combs and replaced terms as they next change, since those only save a part of their time.
func (b *Budget) Pinch(short bool) {
	if b.pinched.Store(short); short {
		b.remade.forget()
	}
}

// UsedBytes returns what the Provers held when each last changed.
func (b *Budget) UsedBytes() int64 { return b.usedBytes.Load() }

// firmBytes leaves out the replaced terms, which give way to everything else.
func (b *Budget) firmBytes() int64 { return b.usedBytes.Load() - b.replacedBytes.Load() }

// versionBytes leaves out the combs too.
func (b *Budget) versionBytes() int64 { return b.firmBytes() - b.combBytes.Load() }

// isTight reports whether whole versions will soon have to give way.
func (b *Budget) isTight() bool { return b.versionBytes() >= b.limitBytes/4*3 }

func (b *Budget) isOverdrawn() bool {
	return b.versionBytes() > b.limitBytes+b.extraBytes.Load()
}

// A Prover opens the lower levels of one replica's slots. It is a cache: its
// answers never depend on which versions it was told of, only their cost does.
// It is safe for concurrent use, and only Prepare and the opening calls read a disk.
type Prover struct {
	slice  *Slice
	budget *Budget
	// versions is in ascending order of seq, and is replaced whole, so that
	// readers take no lock.
	versions atomic.Pointer[[]entry]
	// deriving is held by the one reader that is making a version.
	deriving sync.Mutex

	copies copies
	kept   atomic.Pointer[keptLeaves]
	// known is a recent version that has passed its check, and is not coarse.
	known  atomic.Pointer[version]
	warmed atomic.Bool // WorthWarming has been asked

	mu     sync.Mutex    // is held to change the rest
	sealed atomic.Uint64 // the highest seq known to be sealed
	seals  atomic.Uint64 // how many states Sealed has named
	// The version that was last derived stays whatever the budget, or an export
	// would derive its epoch for every page.
	derived       uint64
	chargedBytes  int64
	replacedBytes int64 // the part of those that is replaced terms
	closed        bool
}

// NewProver returns a Prover that holds nothing yet.
func NewProver(slice *Slice, budget *Budget) *Prover {
	p := &Prover{slice: slice, budget: budget, derived: math.MaxUint64}
	p.versions.Store(new([]entry))
	return p
}

// A Job names the state of a shard after one batch.
type Job struct {
	Prover *Prover
	Seq    uint64
	Values Vector
	// ForReads leaves the report's terms out, which are half the work.
	ForReads bool
	// CheckLater leaves the check of moved terms to Check, or else to the state's first reader.
	CheckLater bool
}

// Ready reports whether a job would move p by deltas alone. If not, it costs about
// as much as changing a third of the slots in use.
func (p *Prover) Ready(forReads bool) bool {
	v := p.nearest(math.MaxUint64)
	return v != nil && (forReads || v.live.report != nil)
}

// Prepare moves each Prover's terms to its job's state, by deltas from the
// nearest state that it holds, and returns the reports for the sealers. The jobs that
// are checked at once share one pairing of about 0.6 ms. All must be of one
// registry. A primary prepares every batch. Other replicas may, to keep reads cheap.
//
// A shard starts with the terms above its slots alone, which is all that an
// attestation or a read must have. It keeps each leaf that a reader then makes, until
// moving them has cost, without any read, as much as making them all twice.
func Prepare(jobs []Job) ([]Report, error) {
	steps, due := make([]*versionUpdate, len(jobs)), make([]*versionUpdate, 0, len(jobs))
	for i, j := range jobs {
		p, from := j.Prover, j.Prover.nearest(j.Seq)
		if j.isDone(from) {
			steps[i] = &versionUpdate{to: from}
			continue
		}
		steps[i] = &versionUpdate{
			prover: p, from: from, seq: j.Seq, values: j.Values, report: !j.ForReads, later: j.CheckLater,
			adopt: p.toAdopt(from), bare: from != nil && p.slice.demand.hasEnded(from.span), combBudget: p.budget,
		}
		due = append(due, steps[i])
	}
	if err := advance(due); err != nil {
		return nil, err
	}
	reports := make([]Report, len(jobs))
	for i, s := range steps {
		if s.from != nil && s.from.seq == s.seq && s.from.data() == s.to.data() {
			s.to.given.Store(s.from.given.Load())
		}
		reports[i] = Report{s.to.data(), slices.Clone(s.to.live.report)}
		jobs[i].Prover.change(func(d *draft) { d.put(s.to) })
	}
	return reports, nil
}

// isDone reports whether a live version, which may be nil, will do for j. That is usual for a commit batch, which was guessed.
func (j *Job) isDone(v *version) bool {
	return v != nil && v.seq == j.Seq && j.CheckLater && (j.ForReads || v.live.report != nil) && v.live.values.Equal(j.Values)
}

// Sealed says that the state after batch seq was sealed, and that none between
// it and the last one sealed will be read.
func (p *Prover) Sealed(seq uint64) {
	p.change(func(d *draft) {
		if seq <= p.sealed.Load() {
			return
		}
		lo := d.after(p.sealed.Swap(seq))
		hi, _ := search(d.all, seq)
		p.seals.Add(1)
		// The newest stays in any case, for the next to be moved from.
		d.remove(lo, min(hi, len(d.all)-1))
	})
}

// DropAfter says that the batches after seq were abandoned.
func (p *Prover) DropAfter(seq uint64) {
	if all := *p.versions.Load(); len(all) == 0 || all[len(all)-1].seq <= seq {
		return
	}
	p.change(func(d *draft) { d.remove(d.after(seq), len(d.all)) })
}

// RollBack is DropAfter, unless the later terms are all that p has to move from.
func (p *Prover) RollBack(seq uint64) {
	if v := p.nearest(seq); v != nil && v.seq <= seq {
		p.DropAfter(seq)
	}
}

// Forget says that the states before seq have left the proof window.
func (p *Prover) Forget(before uint64) {
	if all := *p.versions.Load(); len(all) == 0 || all[0].seq >= before {
		return
	}
	p.change(func(d *draft) {
		first, _ := search(d.all, before)
		d.remove(0, first)
	})
}

// Close gives the Prover's memory back to the budget. Later calls work, but cache nothing.
func (p *Prover) Close() {
	p.slice.dropMultiples()
	p.change(func(*draft) { p.closed = true })
	p.known.Store(nil)
	p.editCopies(func(held *copies) { held.closed = true })
}

// find returns what lookUp does if it has passed its check (R15), or nil.
func (p *Prover) find(seq uint64, data Point) *version {
	if v := p.lookUp(seq, data); v != nil && v.checked.Load() {
		return v
	}
	return nil
}

// lookUp returns the best version of seq that has the given data, or nil.
func (p *Prover) lookUp(seq uint64, data Point) *version {
	all := *p.versions.Load()
	var v *version
	if i, found := search(all, seq); found && all[i].version.data() == data {
		if v = all[i].version; !v.isCoarse(p.slice.checker) {
			return v
		}
	}
	return cmp.Or(p.findCopy(seq, data), v)
}

// nearest returns the live version that is closest to seq, or nil.
func (p *Prover) nearest(seq uint64) (best *version) {
	distance := func(other uint64) uint64 { return max(other, seq) - min(other, seq) }
	for _, e := range slices.Backward(*p.versions.Load()) {
		if best != nil && distance(e.seq) > distance(best.seq) {
			break
		}
		if e.isLive {
			best = e.version
		}
	}
	return best
}

// change edits the list of versions with p.mu held, then applies the
// limits and publishes it.
func (p *Prover) change(edit func(*draft)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	d := &draft{all: *p.versions.Load()}
	if edit(d); p.closed {
		d.clear()
	}
	sealed := d.after(p.sealed.Load())
	d.remove(sealed, len(d.all)-maxUnsealed)
	older := max(0, sealed-liveSealed)
	for i := range d.all {
		if d.all[i].isLive && (i < older || i >= sealed && i < len(d.all)-liveUnsealed) {
			d.own()[i] = p.thinned(d.all[i:], i < older)
		}
	}
	if p.budget.scarce.Load() {
		p.slice.dropCombs()
	}
	if p.budget.pinched.Load() {
		p.slice.dropMultiples()
		for i := range d.own()[:older] {
			d.all[i].replaced, d.all[i].replacedBytes = nil, 0
		}
	}
	if p.budget.UsedBytes() > p.budget.limitBytes {
		d.remove(len(p.shed(d.own()[:older])), older)
	}
	all := d.all
	bytes := p.bytesOf(all)
	p.budget.usedBytes.Add(bytes - p.chargedBytes)
	p.chargedBytes = bytes
	var replaced int64
	for i := range all {
		replaced += int64(all[i].replacedBytes)
	}
	p.budget.replacedBytes.Add(replaced - p.replacedBytes)
	p.replacedBytes = replaced
	p.versions.Store(&all)
}

// thinned returns the first of all as a thin version, or if it is old as a sparse one, with the terms that the
// next live one has replaced.
func (p *Prover) thinned(all []entry, old bool) entry {
	v := all[0].version
	e := entryOf(v.thinned())
	// The readers of a hot shard would gather the same terms again and again.
	if i := slices.IndexFunc(all[1:], func(e entry) bool { return e.version.checked.Load() }); i >= 0 && old && v.checked.Load() && !p.slice.demand.hot.Load() {
		e = entryOf(cmp.Or(v.sparse(p.slice.checker, all[1+i].version), e.version))
	}
	most := v.span
	if p.budget.scarce.Load() && !p.slice.demand.hot.Load() {
		most /= scarceReplacedSlots
	}
	if i := slices.IndexFunc(all[1:], func(e entry) bool { return e.isLive }); i >= 0 && v.checked.Load() {
		if e.replaced = v.live.replacedBy(all[1+i].version.live, p.slice.checker.familySlots(), most); e.replaced != nil {
			e.replacedBytes = int32(len(e.replaced.names) * replacedTermBytes)
		}
	}
	return e
}

// shed frees some memory of what is cheapest to do without, and returns the thin
// versions that stay.
func (p *Prover) shed(thin []entry) []entry {
	b, left := p.budget, dropsPerChange
	for i := 0; i < len(thin) && left > 0; i++ {
		if thin[i].replacedBytes > 0 {
			thin[i].replaced, thin[i].replacedBytes, left = nil, 0, left-1
		}
	}
	if b.firmBytes() > b.limitBytes {
		p.slice.dropCombs()
	}
	overBytes := b.versionBytes() - b.limitBytes
	if left == 0 || overBytes <= 0 || p.shrink(thin, packing) == dropsPerChange {
		return thin
	}
	if overBytes <= b.extraBytes.Load() || p.shrink(thin, coarsening) > 0 {
		return thin
	}
	left = dropsPerChange
	return slices.DeleteFunc(thin, func(e entry) bool {
		if e.seq != p.derived {
			left--
		}
		return e.seq != p.derived && left >= 0
	})
}

// The ways to make a version smaller, in the order in which they are tried.
const (
	packing = iota
	coarsening
)

var smallerForms = [...]func(*version, *Checker) *version{packing: (*version).packed, coarsening: (*version).coarsened}

// shrink replaces the oldest few versions that have the given smaller form, and counts them.
func (p *Prover) shrink(thin []entry, form uint8) (n int) {
	for i := 0; i < len(thin) && n < dropsPerChange; i++ {
		if thin[i].shrunk > form {
			continue
		}
		if v := smallerForms[form](thin[i].version, p.slice.checker); v != nil {
			thin[i], n = entryOf(v), n+1
		}
		thin[i].shrunk = form + 1
	}
	return n
}

// bytesOf estimates the memory that the versions hold.
func (p *Prover) bytesOf(all []entry) int64 {
	c := p.slice.checker
	bytes, shares := 0, false
	for _, e := range all {
		bytes += versionBytes + int(e.upperBytes) + int(e.replacedBytes)
		if !e.isLive {
			shares = false
			continue
		}
		v := e.version
		leaves := v.live.ownLeaves
		if !shares {
			leaves = v.live.heldLeaves()
		}
		if made := v.made.Load(); made != nil {
			leaves += int(made.count.Load())
		}
		shares = true
		bytes += max(int(e.upperBytes), v.sharesBytes()) // Readers add shares between two changes.
		bytes += leaves * 2 * c.familySlots() * pointBytes
	}
	return int64(bytes)
}
