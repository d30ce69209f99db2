package recovery

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/repair"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// A Builder gives copies their bases. It runs in jobs, and has none of the loop's state.
type Builder struct {
	Self   wire.Peer
	Env    machine.Env
	Keys   *setup.Folder
	Store  *store.Store
	Asides *repair.Asides
	// CopyBytes bounds the whole pages that are on their way.
	CopyBytes int64
	// LastResort may be nil.
	LastResort LastResort
	// OldestKeptID returns from which epoch on a table of request ids keeps them in memory.
	OldestKeptID func(epoch uint64) uint64
	// SkippedIDs stores the ids after an epoch that the disk lacks, and returns the note of a repair.
	// It is given the replica's OwnNotes, and asks whether it has time for more.
	SkippedIDs func(shard *wire.ShardState, after uint64, own [][]byte, sources []Source, patient func() bool) []byte
}

// A LastResort is asked, in a job, for a cut that no peer supplied. It calls run with any source that it has.
type LastResort interface {
	// Repair is for a shard's newest cut, and reports whether run succeeded.
	Repair(cut *wire.ShardState, run func(repair.Call) error) bool
	// RepairPinned is for the cut that it had at a pinned epoch.
	RepairPinned(cut *wire.ShardState, pin uint64, run func(repair.Call) error) error
}

// A Source is a node to repair from.
type Source struct {
	ID wire.Peer
	// Gone, unless nil, says that it is taken for dead.
	Gone *atomic.Bool
}

var errGone = errors.New("it has gone silent")

// Call is Env.Call, but does not wait for a source that is gone.
func (s Source) Call(env machine.Env, request wire.Message) (wire.Message, error) {
	if s.Gone != nil && s.Gone.Load() {
		return nil, errGone
	}
	return env.Call(s.ID, request)
}

// An attempt is one try at giving a shard a base.
type attempt struct {
	copy  *Copy
	state wire.ShardState
	chore chore
	empty bool // the store has nothing of the shard
	sound bool // what it has is not suspect
	// from, unless nil, is the base that a sound copy has given up. Its commitment needs only the pages that have changed since.
	from    *replica.Batch
	sources []Source
	// pin, unless nil, is a pinned cut to copy before the newest.
	pin *wire.ShardState
	// pinnedAt, unless nil, is an epoch of the cut, for which the LastResort may be asked.
	pinnedAt *uint64
	// mayGoOn, unless nil, ends the copy of a pinned cut once it is false.
	mayGoOn     *atomic.Bool
	reservation Reservation
	slice       *commitment.Slice
	beside      int  // other repairs
	patient     bool // no reader or writer waits for it
	// oldestID is the oldest epoch that a request id may still name.
	oldestID uint64
	ownNotes [][]byte
	// refill has a repair that fails go on to [Builder.refill], and mend has that ask the sources too.
	refill, mend bool
	// mendFirst has the repair made only if a mend fails.
	mendFirst  bool
	unreplayed *repair.Unreplayed

	// stored says that the store has the shard, as of the batch storedSeq.
	stored    bool
	storedSeq uint64

	base *replica.Batch
	ids  replica.IDs
	err  error
	// early says that a repair failed, and that some peer has yet to store its cut.
	early bool
	// mended says that the stored version is whole now.
	mended bool
	// partly says that the store has an earlier cut now, whatever came of the repair.
	partly bool
}

// stillPatient allows for a learner that finds out only after a second that the members are down.
func (a *attempt) stillPatient() bool { return a.patient && (a.copy == nil || !a.copy.hurried.Load()) }

// inTurn has each piece of a's copy run in the class that it has by then.
func (b *Builder) inTurn(a *attempt) func(piece func()) {
	return func(piece func()) { b.Env.Do(machine.UpkeepUnless(!a.stillPatient()), piece) }
}

// build makes the attempts. What it builds is durable before anything can be attested
// on top of it (R1).
func (b *Builder) build(attempts []*attempt) error {
	var founded []store.VersionEdit
	for _, a := range attempts {
		a.storedSeq, a.stored = b.Store.StoredSeq(a.state.Shard)
		switch {
		case a.chore == loading:
			a.err = b.load(a)
		case a.chore == checking:
			_, _, a.err = b.Store.Load(a.state.Shard)
		case a.chore == refilling:
			b.refill(a)
		case a.state.Cut.Seq > 0:
			a.err = b.repair(a)
		default:
			if a.err = b.found(a); a.err == nil {
				// Without the start of the chain, no peer would believe the ids of the first cut.
				meta := replica.Meta{IDChain: new(a.state.IDChain())}
				founded = append(founded, store.VersionEdit{To: a.base.Version, Meta: codec.Append(nil, &meta)})
			}
		}
	}
	return b.Store.Commit(founded)
}

// load computes a shard's commitment from its stored page list. Before the replica
// attests, it compares that with the sealers'. Before it serves, a check or a repair
// compares the list with the stored keys and value hashes (R10).
func (b *Builder) load(a *attempt) error {
	if err := b.fetchKey(a); err != nil {
		return err
	}
	number := a.state.Shard
	version, rawMeta, err := b.Store.Head(number)
	if err != nil {
		return err
	}
	var meta replica.Meta
	if err := codec.Decode(rawMeta, &meta); err != nil {
		return fmt.Errorf("stored position: %w", err)
	}
	notes, since, err := b.Store.Notes(number, b.OldestKeptID(meta.Epoch))
	if err != nil {
		return err
	}
	if a.ids, err = replica.LoadIDs(meta, since, notes); err != nil {
		return err
	}
	data, err := dataOf(a.slice, version.Values())
	a.base = newBase(meta.Position, version, data, a.slice)
	return err
}

// found makes the empty state of a shard that has never been written.
func (b *Builder) found(a *attempt) error {
	if err := b.fetchKey(a); err != nil {
		return err
	}
	version := b.Store.Empty(a.state.Shard, a.state.Lo, a.state.Hi)
	data, err := dataOf(a.slice, version.Values())
	if err != nil {
		return err
	}
	a.base, a.ids = newBase(wire.Position{}, version, data, a.slice), replica.IDsAt(&a.state)
	return nil
}

// repair brings a shard to the cut in a notice of this boot (R11), from
// whichever peer has it. Peers are not trusted: their pages must give the
// sealed commitment.
func (b *Builder) repair(a *attempt) error {
	state := &a.state
	if a.mendFirst {
		if b.mend(a); a.mended {
			return errors.New("the shard was mended, and goes back to its own batches")
		}
	}
	if a.pin != nil && !a.stored {
		// Otherwise each try for a slice that is slow to come would first wait for all the pin's silent holders.
		if err := b.fetchKey(a); err != nil {
			return err
		} else if b.copyPinned(a, a.pin, false) == nil {
			a.empty, a.partly = false, true
		}
	}
	target := repair.Target{
		Shard: state.Shard, Lo: state.Lo, Hi: state.Hi, Seq: state.Cut.Seq, Epoch: state.CutEpoch,
		Meta:   codec.Append(nil, &replica.Meta{Position: state.Cut, Epoch: state.CutEpoch, IDsFrom: state.CutEpoch, IDChain: new(state.IDChain())}),
		Beside: a.beside, Patient: a.stillPatient, InTurn: b.inTurn(a), Fits: a.reservation.Fits, Sound: a.sound,
	}
	target.Note = func() []byte { return b.SkippedIDs(state, a.oldestID, a.ownNotes, a.sources, a.stillPatient) }
	run := func(call repair.Call) error {
		version, err := repair.Run(b.Store, target, b.checker(a, state), call)
		if err == nil {
			a.base = newBase(state.Cut, version, state.Data, a.slice)
			a.ids = replica.IDsAt(state)
		}
		return err
	}
	errs, early := errors.New("no peer supplied the sealed cut"), false
	for _, source := range a.sources {
		target.Supply = b.supply(a, source.ID)
		err := run(func(m wire.Message) (wire.Message, error) { return source.Call(b.Env, m) })
		if err == nil || errors.Is(err, setup.ErrUnavailable) {
			return err
		}
		errs, early = fmt.Errorf("%w; %v: %w", errs, source.ID, err), early || repair.TooEarly(err)
	}
	target.Supply = nil
	if b.Asides.Offer(state.Shard, state.Cut.Seq, run) || b.LastResort != nil && b.LastResort.Repair(state, run) {
		return nil
	}
	if a.refill {
		b.refill(a)
	}
	a.early = early && !errors.Is(errs, ErrOversized) // It would be as large from a peer that has yet to store it.
	return errs
}

// refill makes the stored shard as whole as it can, for the WAL to go on from.
func (b *Builder) refill(a *attempt) {
	if b.Asides.Refill(a.state.Shard) {
		a.storedSeq, a.stored = b.Store.StoredSeq(a.state.Shard)
		a.partly = true
	} else if a.mend {
		b.mend(a)
	}
}

func (b *Builder) mend(a *attempt) {
	a.mended = a.unreplayed.Mend(b.Store, a.state.Shard, b.everySource(a)) == nil
}

func (b *Builder) everySource(a *attempt) []repair.Call {
	calls := []repair.Call{b.Asides.Answer}
	for _, source := range a.sources {
		calls = append(calls, func(m wire.Message) (wire.Message, error) { return source.Call(b.Env, m) })
	}
	return calls
}

// checker returns the test that slot values are those of a sealed cut.
func (b *Builder) checker(a *attempt, state *wire.ShardState) func(commitment.Vector) error {
	return func(values commitment.Vector) error {
		if err := b.fetchKey(a); err != nil {
			return err
		}
		move := commitment.Move{Slice: a.slice, To: values}
		if a.from != nil {
			move.From, move.Data = a.from.Version.Values(), a.from.Data
		}
		data, err := commitment.MoveData([]commitment.Move{move})
		if err == nil && data[0] != state.Data {
			err = replica.ErrDiverged
		}
		return err
	}
}

// checkPinned returns store.ErrDamaged unless the store has a pinned cut whole, and it is the sealed one (R10).
// check is the store's Check or CheckNext.
func (b *Builder) checkPinned(a *attempt, check func(shard uint32, seq uint64) error) error {
	number, seq := a.state.Shard, a.state.Cut.Seq
	if err := check(number, seq); err != nil {
		return err
	}
	version, err := b.Store.At(number, seq)
	if err == nil {
		err = b.checker(a, &a.state)(version.Values())
	}
	if errors.Is(err, replica.ErrDiverged) {
		return fmt.Errorf("%w: %w", store.ErrDamaged, err)
	}
	return err
}

// copyPinned stores a pinned cut from whichever peer has it. With past, the store has a later one.
func (b *Builder) copyPinned(a *attempt, cut *wire.ShardState, past bool) error {
	target := repair.Target{
		Shard: cut.Shard, Lo: cut.Lo, Hi: cut.Hi, Seq: cut.Cut.Seq, Epoch: cut.CutEpoch, Past: past,
		Meta:   codec.Append(nil, &replica.Meta{Position: cut.Cut, Epoch: cut.CutEpoch, IDsFrom: cut.CutEpoch}),
		Beside: a.beside, Patient: a.stillPatient, InTurn: b.inTurn(a), Fits: a.reservation.FitsPinned,
	}
	run := func(call repair.Call) error {
		_, err := repair.Run(b.Store, target, b.checker(a, cut), func(m wire.Message) (wire.Message, error) {
			if a.mayGoOn != nil && !a.mayGoOn.Load() {
				return nil, errors.New("the node has no room for it now")
			}
			return call(m)
		})
		return err
	}
	errs := errors.New("no peer supplied the pinned cut")
	for _, source := range a.sources {
		target.Supply = b.supply(a, source.ID)
		err := run(func(m wire.Message) (wire.Message, error) { return source.Call(b.Env, m) })
		if err == nil || errors.Is(err, setup.ErrUnavailable) || errors.Is(err, store.ErrCompacting) {
			return err
		}
		errs = fmt.Errorf("%w; %v: %w", errs, source.ID, err)
	}
	if target.Supply = nil; b.Asides.Offer(cut.Shard, cut.Cut.Seq, run) {
		return nil
	}
	if past && b.Store.Has(cut.Shard, cut.Cut.Seq) && a.mayGoOn.Load() && !errors.Is(errs, ErrOversized) &&
		a.unreplayed.MendPast(b.Store, target, b.checker(a, cut), b.everySource(a)) == nil {
		return nil
	}
	if a.pinnedAt != nil && b.LastResort != nil && !errors.Is(errs, ErrOversized) {
		if err := b.LastResort.RepairPinned(cut, *a.pinnedAt, run); err != nil {
			return fmt.Errorf("%w; %w", errs, err)
		}
		return nil
	}
	return errs
}

// supply returns where a replica that has nothing of its shard gets whole pages,
// and nil for any other.
func (b *Builder) supply(a *attempt, source wire.Peer) *repair.Supply {
	if !a.empty {
		return nil
	}
	return &repair.Supply{Ask: func(r *wire.RepairRequest) repair.Pending { return b.Env.Begin(source, r) }, MemoryBytes: b.CopyBytes}
}

// fetchKey gives a its slice of the opening key, which may mean waiting for a peer.
func (b *Builder) fetchKey(a *attempt) (err error) {
	if a.slice == nil {
		a.slice, err = b.Keys.Slice(a.state.Shard)
	}
	return err
}

func newBase(at wire.Position, version *store.Version, data commitment.Point, slice *commitment.Slice) *replica.Batch {
	return &replica.Batch{Position: at, Computed: replica.Computed{Version: version, Commitment: wire.Commitment{Data: data}, Slice: slice}}
}

// dataOf computes a shard's commitment from nothing.
func dataOf(slice *commitment.Slice, values commitment.Vector) (commitment.Point, error) {
	sums, err := commitment.MoveData([]commitment.Move{{Slice: slice, To: values}})
	if err != nil {
		return commitment.Point{}, err
	}
	return sums[0], nil
}
