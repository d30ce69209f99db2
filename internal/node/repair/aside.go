package repair

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

const (
	// idleTime is how long an open folder keeps its memory after its last use.
	idleTime = 30 * time.Second
	// A disk whose failures come and go has a folder opened anew only after reopenRest times as long as that took.
	reopenRest = 10
)

// Asides makes sources of the folders that a store has set aside. They are trusted no more than a peer is.
//
// All its methods may wait for the disk. Offer, Answer and Refill may run beside any call, and the others one at a time.
type Asides struct {
	own *store.Store
	now func() time.Duration

	// mu guards the rest, and what the folders know of their stores. To open or close one may write its spills.
	mu      sync.Locker
	folders []*folder // oldest first
	// refilled has the batch to which Refill has brought each shard.
	refilled map[uint32]uint64
}

type folder struct {
	*store.Aside
	// heads has the last batch of each shard, and holes what could not be read, when it was last opened.
	heads   map[uint32]uint64 // nil before that
	holes   []store.Hole
	turn    int
	probeAt time.Duration
	// thinned has the shards whose tables have been deleted, and emptied says that all its files have been.
	// Only Thin uses them.
	thinned map[uint32]bool
	emptied bool
	open    *opened // nil while it is closed
}

// An opened store is closed when its last user leaves. Its folder is one.
type opened struct {
	*store.Store
	users  int
	usedAt time.Duration
}

// NewAsides returns the sources that own has, and lets its reads fall back on them. It opens none of them.
func NewAsides(own *store.Store, now func() time.Duration) *Asides {
	a := &Asides{own: own, now: now, mu: own.NewLock(), refilled: map[uint32]uint64{}}
	for _, aside := range own.Asides() {
		a.folders = append(a.folders, &folder{Aside: aside, thinned: map[uint32]bool{}})
	}
	own.FallBackOn(a.read)
	return a
}

// read calls work with each folder that may have a shard, newest first, and reports whether that succeeded.
func (a *Asides) read(shard uint32, work func(old *store.Store) error) bool {
	return a.tryEach(func(f *folder) bool { return a.mayHave(f, shard, 0) }, work)
}

func (a *Asides) tryEach(likely func(*folder) bool, work func(old *store.Store) error) bool {
	for _, f := range slices.Backward(a.list()) {
		if likely(f) && a.use(f, work) == nil {
			return true
		}
	}
	return false
}

func (f *folder) ensureOpen(now func() time.Duration) error {
	if f.open == nil {
		began := now()
		s, holes, err := f.Open()
		if err != nil {
			return err
		}
		f.open, f.holes, f.heads = &opened{Store: s, users: 1}, holes, map[uint32]uint64{}
		f.probeAt = now() + reopenRest*(now()-began)
		for _, shard := range s.Shards() {
			f.heads[shard], _ = s.StoredSeq(shard)
		}
	}
	f.open.usedAt = now()
	return nil
}

func (f *folder) shut() {
	if f.open != nil {
		f.open.leave()
		f.open = nil
	}
}

func (o *opened) leave() {
	if o.users--; o.users == 0 {
		_ = o.Close() // It was only read.
	}
}

func (a *Asides) list() []*folder {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.folders
}

var errNotAside error = wire.Failf(wire.NotHeld, "the folder that was set aside does not have it")

// mayHave reports whether a folder may have a shard as of a batch or a later one.
func (a *Asides) mayHave(f *folder, shard uint32, seq uint64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	head, ok := f.heads[shard]
	return f.heads == nil || ok && head >= seq
}

// use lends a folder's store to work.
func (a *Asides) use(f *folder, work func(old *store.Store) error) error {
	a.mu.Lock()
	err := errNotAside
	if slices.Contains(a.folders, f) {
		err = f.ensureOpen(a.now)
	}
	if err != nil {
		a.mu.Unlock()
		return err
	}
	o := f.open
	o.users++
	a.mu.Unlock()
	defer func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		o.leave()
	}()
	return work(o.Store)
}

// Offer calls run with each folder that may have a version, newest first, and reports whether that succeeded.
func (a *Asides) Offer(shard uint32, seq uint64, run func(Call) error) bool {
	return a.offer(false, shard, seq, run)
}

func (a *Asides) offer(all bool, shard uint32, seq uint64, run func(Call) error) bool {
	// If the store has the page list, any other version may share the pages and values that it lacks.
	likely := func(f *folder) bool { return all || a.own.Has(shard, seq) || a.mayHave(f, shard, seq) }
	return a.tryEach(likely, func(old *store.Store) error { return run(a.callOf(old)) })
}

// Answer is the Call of all the folders together.
func (a *Asides) Answer(m wire.Message) (reply wire.Message, err error) {
	request, err := wire.As[*wire.RepairRequest](m, nil)
	if err != nil {
		return nil, err
	}
	if a.offer(request.Part.ByContent(), request.Shard, request.Seq, func(call Call) (err error) {
		reply, err = call(request)
		return err
	}) {
		return reply, nil
	}
	return nil, errNotAside
}

// callOf answers from old, or else with whichever of the two stores has each page and value.
func (a *Asides) callOf(old *store.Store) Call {
	return func(m wire.Message) (wire.Message, error) {
		request, err := wire.As[*wire.RepairRequest](m, nil)
		if err != nil {
			return nil, err
		}
		if reply, err := Serve(old, request); err == nil {
			return reply, nil
		}
		v, err := a.own.At(request.Shard, request.Seq)
		if err != nil {
			if v, err = old.At(request.Shard, request.Seq); err != nil {
				return nil, err
			}
		}
		switch request.Part {
		case wire.PagesPart:
			return servePages(v, int(request.Skip)), nil
		case wire.ChangesPart:
			return NoChanges(), nil
		}
		if reply, err := Serve(a.own, request); err == nil {
			return reply, nil
		}
		return Serve(old, byContent(v, request))
	}
}

// Refill is for a shard whose sealed cut no source has. It makes whole the newest version that the store or a folder
// has a page list of, so that the WAL can be replayed on it. The caller checks what comes of that (R10).
func (a *Asides) Refill(shard uint32) (refilled bool) {
	for _, f := range slices.Backward(a.list()) {
		if _, stored := a.own.StoredSeq(shard); stored || a.mayHave(f, shard, 0) {
			refilled = a.use(f, func(old *store.Store) error { return a.refill(old, shard) }) == nil || refilled
		}
	}
	return refilled
}

func (a *Asides) refill(old *store.Store, shard uint32) error {
	from := old
	seq, has := old.StoredSeq(shard)
	if ownSeq, stored := a.own.StoredSeq(shard); stored && (!has || ownSeq > seq) {
		from, seq = a.own, ownSeq
	}
	a.mu.Lock()
	done, ok := a.refilled[shard]
	a.mu.Unlock()
	if ok && done == seq && a.own.Has(shard, seq) {
		return nil
	}
	v, meta, err := from.Head(shard)
	if err != nil {
		return err
	}
	target := Target{Shard: shard, Seq: v.Seq(), Epoch: from.EditEpoch(shard, wire.NoEpoch), Meta: meta}
	target.Lo, target.Hi = v.Range()
	if _, err := Run(a.own, target, func(commitment.Vector) error { return nil }, a.callOf(old)); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.refilled[shard] = v.Seq()
	return nil
}

// Review returns the shards that the folders are known to have, in order. It opens anew a
// folder of which the disk gives more than it did, and closes one that is idle.
func (a *Asides) Review() (shards []uint32, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, f := range a.folders {
		if f.turn++; f.heads == nil || len(f.holes) > 0 && a.now() >= f.probeAt && f.ReadsAgain(f.holes[f.turn%len(f.holes)]) {
			f.shut()
			err = errors.Join(err, f.ensureOpen(a.now))
		} else if f.open != nil && f.open.users == 1 && a.now()-f.open.usedAt >= idleTime {
			f.shut()
		}
		shards = slices.AppendSeq(shards, maps.Keys(f.heads))
	}
	slices.Sort(shards)
	return slices.Compact(shards), err
}

// Thin is for a disk that is short of room. It deletes the tables of the shards that are spare. If all that the
// folder is known to have are, and others says that any other shard would be, the logs go too.
func (a *Asides) Thin(spare func(shard uint32) bool, others bool) (err error) {
	for _, f := range a.list() {
		err = errors.Join(err, a.thin(f, spare, others))
	}
	return err
}

func (a *Asides) thin(f *folder, spare func(shard uint32) bool, others bool) (err error) {
	a.mu.Lock()
	shards, all := slices.Sorted(maps.Keys(f.heads)), others && f.heads != nil && !f.emptied
	a.mu.Unlock()
	all = all && !slices.ContainsFunc(shards, func(shard uint32) bool { return !spare(shard) })
	shards = slices.DeleteFunc(shards, func(shard uint32) bool { return !spare(shard) || f.thinned[shard] || f.emptied })
	switch {
	case all:
		err = f.Empty()
		f.emptied = err == nil
	case len(shards) == 0:
		return nil
	default:
		err = a.use(f, func(old *store.Store) error {
			var names []string
			for _, shard := range shards {
				names = append(names, old.Files(shard)...)
			}
			return f.Remove(names)
		})
		for _, shard := range shards {
			f.thinned[shard] = err == nil
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	f.shut() // An open file keeps its room.
	return err
}

// Delete deletes all the folders. It may be repeated.
func (a *Asides) Delete() (err error) {
	a.Close()
	for _, aside := range a.own.Asides() {
		err = errors.Join(err, aside.Delete())
	}
	return err
}

// Close ends all use of the folders, once the calls under way have.
func (a *Asides) Close() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, f := range a.folders {
		f.shut()
	}
	a.folders = nil
}
