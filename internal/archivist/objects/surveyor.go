package objects

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/verify"
)

// This file does a survey's search. A place may have tens of millions of objects, so it lists no
// parts, and only those runs that can matter, which are usually the latest of each archive.

// A surveyor remembers what earlier surveys of a store have listed. It is not safe for concurrent use.
type surveyor struct {
	store bucket.Store
	// own, unless nil, knows of damaged objects.
	own *Shelf
	// readsHeirs is set for the survey that a deletion rests on.
	readsHeirs bool

	q    Query
	runs []*tally // the latest first
	// latest has the latest run of each archive.
	latest []*tally

	charters    []*checkedCharter
	blocks      wire.EpochSet
	keyComplete bool
}

func newSurveyor(store bucket.Store, own *Shelf) *surveyor { return &surveyor{store: store, own: own} }

func (v *surveyor) logs() []uint64 {
	if !v.q.EarlierLogs {
		return []uint64{v.q.Key.Log()}
	}
	logs := []uint64{0}
	for _, s := range v.q.Key.Successions() {
		logs = append(logs, verify.LogOf(s.Epoch))
	}
	return slices.Compact(logs)
}

// wanted returns the query's keys, in order and without overlaps.
func (v *surveyor) wanted() (all []wire.KeyRange) {
	if v.q.Keys == nil {
		return []wire.KeyRange{{}}
	}
	for _, keys := range slices.SortedFunc(slices.Values(v.q.Keys), func(a, b wire.KeyRange) int { return bytes.Compare(a.Lo, b.Lo) }) {
		if n := len(all) - 1; n < 0 || len(all[n].Hi) > 0 && bytes.Compare(all[n].Hi, keys.Lo) < 0 {
			all = append(all, keys)
		} else if len(all[n].Hi) > 0 && page.Below(all[n].Hi, keys.Hi) {
			all[n].Hi = keys.Hi
		}
	}
	return all
}

// begin finds which runs there are, and all that a backup has beside them.
func (v *surveyor) begin(ctx context.Context, q Query) (*Findings, error) {
	v.q = q
	var shelves []*Shelf
	for _, log := range v.logs() {
		found, err := Shelves(ctx, v.store, Log{q.Key.ID(), log})
		if err != nil {
			return nil, err
		}
		for _, id := range slices.Sorted(maps.Keys(found)) {
			shelves = append(shelves, found[id])
		}
	}
	known := map[RunID]*tally{}
	for _, t := range v.runs {
		known[t.run.ID()], t.current = t, false
	}
	var mu sync.Mutex
	var runs, latest []*tally
	laterFirst := func(a, b *tally) int { return compareRuns(b.run.ID(), a.run.ID()) }
	if err := inParallel(ctx, shelves, func(ctx context.Context, shelf *Shelf) error {
		names, err := shelf.Runs(ctx)
		if len(names) == 0 {
			return err
		}
		own := make([]*tally, len(names))
		for i, name := range names {
			run := shelf.Run(name)
			own[i] = cmp.Or(known[run.ID()], &tally{run: run})
		}
		mu.Lock()
		defer mu.Unlock()
		runs, latest = append(runs, own...), append(latest, slices.MinFunc(own, laterFirst))
		return err
	}); err != nil {
		return nil, err
	}
	slices.SortFunc(runs, laterFirst)
	v.runs, v.latest = runs, latest
	f := new(Findings)
	if err := v.update(ctx, latest); err != nil {
		return nil, err
	} else if err := v.findCharter(ctx, shelves, f); err != nil {
		return nil, err
	} else if err := v.listBlocks(ctx, f); err != nil {
		return nil, err
	}
	return f, v.listKey(ctx, f)
}

func (v *surveyor) update(ctx context.Context, runs []*tally) error {
	return inParallel(ctx, runs, func(ctx context.Context, t *tally) error { return t.update(ctx, v.own) })
}

// A reach is what a query may use of a run.
type reach struct {
	// It has an object of every epoch before unbrokenEnd, and of none from end on. An end of zero says that it has none.
	unbrokenEnd, end uint64
	// whole are those before unbrokenEnd that lack no shard.
	whole wire.EpochSet
}

func (v *surveyor) reachOf(t *tally) reach {
	x := reach{unbrokenEnd: t.unbrokenEnd(), end: t.end}
	if from, ok := v.q.Unsound[t.run.ID()]; ok {
		x.unbrokenEnd = min(x.unbrokenEnd, from)
	}
	if t.fault != nil {
		x.unbrokenEnd = min(x.unbrokenEnd, t.faultAt)
	}
	if v.q.Epoch == nil {
		base := rootlog.Lost(v.q.Key.Lost()).Clip(t.run.first, wire.NoEpoch)
		if x.unbrokenEnd, x.end = min(x.unbrokenEnd, base), min(x.end, base); base == t.run.first {
			x.end = 0
		}
	}
	x.whole = t.complete.Within(wire.Epochs{End: x.unbrokenEnd})
	return x
}

// A demand is for some keys, from the runs that pass a test. A nil test passes all.
type demand struct {
	keys []wire.KeyRange
	from func(RunID) bool
}

// some returns the end of an epoch within a span at which the runs meet all demands, or zero. It lists the latest runs first, and no more than it must.
func (v *surveyor) some(ctx context.Context, within wire.Epochs, demands []demand) (end uint64, sources []Source, err error) {
	left := slices.DeleteFunc(slices.Clone(v.runs), func(t *tally) bool { return t.current || t.run.first >= within.End })
	for n := 1; ; n *= 2 {
		if end, sources, err = v.choose(ctx, within, demands); end > 0 || err != nil || len(left) == 0 {
			return end, sources, err
		}
		n = min(n, len(left))
		if err := v.update(ctx, left[:n]); err != nil {
			return 0, nil, err
		}
		left = left[n:]
	}
}

// newest is some for the newest such epoch. An earlier run may go on for longer than a later one, so it looks at the end of each.
func (v *surveyor) newest(ctx context.Context, within wire.Epochs, demands []demand) (uint64, []Source, error) {
	end, sources, err := v.some(ctx, within, demands)
	if end == 0 || end == within.End {
		return end, sources, err
	}
	others := slices.DeleteFunc(slices.Clone(v.runs), func(t *tally) bool { return t.current || t.run.first >= within.End })
	if err := inParallel(ctx, others, func(ctx context.Context, t *tally) error { return t.updateIfItHas(ctx, end, v.own) }); err != nil {
		return 0, nil, err
	}
	return v.choose(ctx, within, demands)
}

// errRetally means that a run has just turned out to be shorter.
var errRetally = errors.New("a run is damaged")

// choose is newest among the runs that this survey has listed.
func (v *surveyor) choose(ctx context.Context, within wire.Epochs, demands []demand) (uint64, []Source, error) {
	var ends []uint64
	whole := map[*tally]wire.EpochSet{}
	for _, t := range v.runs {
		if t.current {
			whole[t] = v.reachOf(t).whole.Within(within)
		}
		for _, epochs := range whole[t] {
			ends = append(ends, epochs.End)
		}
	}
	slices.Sort(ends)
	for _, end := range slices.Backward(slices.Compact(ends)) {
		offers := slices.DeleteFunc(slices.Clone(v.runs), func(t *tally) bool { return !whole[t].Has(end - 1) })
		if sources, met, err := v.cover(ctx, offers, end-1, demands); errors.Is(err, errRetally) {
			return v.choose(ctx, within, demands)
		} else if err != nil {
			return 0, nil, err
		} else if met {
			return end, sources, nil
		}
	}
	return 0, nil, nil
}

// cover takes each key from the latest run that has it, since that one has the least to replay.
func (v *surveyor) cover(ctx context.Context, offers []*tally, epoch uint64, demands []demand) (sources []Source, met bool, _ error) {
	for _, d := range demands {
		for _, left := range d.keys {
			for done := false; !done; {
				var source Source
				for _, t := range offers {
					if d.from != nil && !d.from(t.run.ID()) {
						continue
					} else if keys, err := v.keysOf(ctx, t, epoch); err != nil {
						return nil, false, err
					} else if keys.Has(left.Lo) {
						source = Source{t.run, wire.KeyRange{Lo: left.Lo, Hi: page.MinBound(keys.Hi, left.Hi)}}
						break
					}
				}
				if source.Run == nil {
					return nil, false, nil
				}
				// A run of its own, since one that is replayed keeps all its names.
				source.Run = source.Run.shelf.Run(source.Run.name)
				sources, left.Lo, done = append(sources, source), source.Keys.Hi, bytes.Equal(source.Keys.Hi, left.Hi)
			}
		}
	}
	return sources, true, nil
}

// rangeOf returns the keys that a run has at all its epochs, if the query tells.
func (v *surveyor) rangeOf(id RunID) (wire.KeyRange, bool) {
	keys, ok := v.q.Ranges[id.Archive]
	return keys, ok && id.Log == v.q.Key.Log()
}

// keysOf returns those that a run has at an epoch. Splits and merges change them.
func (v *surveyor) keysOf(ctx context.Context, t *tally, epoch uint64) (wire.KeyRange, error) {
	if keys, ok := v.rangeOf(t.run.ID()); ok {
		return keys, nil
	} else if t.keys != nil && t.keysAt == epoch {
		return *t.keys, nil
	}
	keys, err := t.readKeys(ctx, epoch)
	if isLoss(err, local) {
		t.fault, t.faultAt = err, epoch
		return keys, errRetally
	} else if err == nil {
		t.keys, t.keysAt = &keys, epoch
	}
	return keys, err
}

// rootsWanted returns those of some epochs whose roots a backup must have.
func (v *surveyor) rootsWanted(epochs wire.EpochSet) wire.EpochSet {
	for _, lost := range v.q.Key.Lost() {
		epochs = epochs.Without(wire.EpochSet{wire.Epochs(lost)})
	}
	return epochs.Without(v.q.RootsGone)
}

// lackedRoots returns those of some epochs whose roots are neither in a block nor in a run that passes a test.
func (v *surveyor) lackedRoots(ctx context.Context, epochs wire.EpochSet, from func(RunID) bool) (wire.EpochSet, error) {
	lacked := v.rootsWanted(epochs).Without(v.blocks)
	for _, listed := range []bool{true, false} {
		for _, t := range v.runs {
			mayHave := len(lacked.Within(wire.Epochs{First: t.run.first, End: verify.LogStart(t.run.first) + verify.LogEpochs})) > 0
			if t.current != listed || !mayHave || from != nil && !from(t.run.ID()) {
				continue
			} else if err := t.update(ctx, v.own); err != nil {
				return nil, err
			}
			lacked = lacked.Without(t.stored)
		}
	}
	return lacked, nil
}

// listBlocks goes on from the first root that no block had.
func (v *surveyor) listBlocks(ctx context.Context, f *Findings) error {
	from := v.rootsWanted(wire.EpochSet{{End: wire.NoEpoch}}).Without(v.blocks)[0].First
	from = min(from, endOf(v.blocks))
	from -= from % BlockEpochs
	entries, err := bucket.ListAfter(ctx, v.store, RootsPrefix(v.q.Key.ID()), epochLabel(from))
	if err != nil {
		return err
	}
	all := v.blocks.Within(wire.Epochs{End: from})
	for _, e := range entries {
		if epochs, ok := BlockEpochsOf(e.Name); ok {
			all = append(all, epochs)
		}
	}
	v.blocks = wire.SetOf(all...)
	f.Reach = max(f.Reach, endOf(v.rootsWanted(v.blocks)))
	return nil
}

func endOf(epochs wire.EpochSet) uint64 {
	if len(epochs) == 0 {
		return 0
	}
	return epochs[len(epochs)-1].End
}

func (v *surveyor) listKey(ctx context.Context, f *Findings) error {
	if v.keyComplete {
		return nil
	}
	entries, err := v.store.List(ctx, KeyPrefix(v.q.Key.ID()))
	if err != nil {
		return err
	}
	found := map[string]bool{}
	for _, e := range entries {
		found[Label(e.Name)] = true
	}
	labels := []string{ManifestLabel}
	for shard := range uint32(v.q.Key.Params().Shards()) {
		labels = append(labels, SliceLabel(shard))
	}
	f.LackedKeyFiles = slices.DeleteFunc(labels, func(label string) bool { return found[label] })
	v.keyComplete = len(f.LackedKeyFiles) == 0
	return nil
}

// findCharter looks only at the last root log, which begins with the charter of its hand-over.
func (v *surveyor) findCharter(ctx context.Context, shelves []*Shelf, f *Findings) error {
	key := v.q.Key
	var all []*checkedCharter
	if logs := v.logs(); len(logs) > 1 {
		if first, _, err := Handover(ctx, v.store, key, logs[len(logs)-2]); err == nil && verify.LogOf(first.Epoch) == key.Log() {
			checked, err := checkCharter(first, key)
			if all = append(all, checked); err != nil {
				return err
			}
		} else if err != nil && !isLoss(err, local) {
			return err
		}
	}
	for _, shelf := range shelves {
		if shelf.log != key.Log() {
			continue
		}
		checked, fault, err := shelf.soundCharter(ctx, key, v.charters)
		if err != nil {
			return err
		} else if checked != nil {
			all = append(all, checked)
		}
		hasRuns := slices.ContainsFunc(v.latest, func(t *tally) bool { return t.run.shelf.prefix == shelf.prefix })
		if fault != nil && (hasRuns || !errors.Is(fault, fs.ErrNotExist)) {
			f.CharterFaults = append(f.CharterFaults, fault)
		}
	}
	if v.charters = all; len(all) == 0 {
		return nil
	}
	for _, c := range all {
		f.Reach = max(f.Reach, c.Epoch)
	}
	slices.SortStableFunc(all, compareCharters)
	newest := all[len(all)-1]
	if f.Charter, f.CharterEnd = newest.SignedCharter, newest.Epoch+charterSlack+1; newest.successions < len(key.Successions()) {
		f.CharterEnd = min(f.CharterEnd, key.Successions()[newest.successions].Epoch)
	}
	return nil
}
