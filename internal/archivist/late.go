package archivist

import (
	"context"
	"errors"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file keeps a silent shard from delaying the others. The follower goes on without it, and holds the window
// for it. Once a holder answers again, the shard is added to the epochs that lack it, one after another.

// errArrears is why the follower does not ask for a shard.
var errArrears = errors.New("its earlier epochs have yet to come")

// An arrear is some keys that each stored epoch lacks, from one on.
type arrear struct {
	keys  wire.KeyRange
	epoch uint64
	since time.Time
	// An arrear that is givenUp holds no window, and passes over the epochs that nobody gives.
	givenUp bool
	// answered says that a holder has just offered the epoch, and failed that the last pull of it has failed all the same.
	answered, failed bool
}

// arrears belong to the follower. Their keys overlap only where shards have merged since the earlier one's epoch.
type arrears struct {
	all []*arrear
	// probed, unless nil, gets what has become of each. Only a probe waits for silent holders.
	probed  chan map[*arrear][2]arrear
	probeAt time.Time
}

func overlapping(all []*arrear) func(lo, hi []byte) bool {
	return func(lo, hi []byte) bool {
		return slices.ContainsFunc(all, func(r *arrear) bool { return r.keys.Overlaps(lo, hi) })
	}
}

// add takes a shard that the newest epoch lacks.
func (s *arrears) add(r arrear) {
	if !slices.ContainsFunc(s.all, func(old *arrear) bool {
		return old.keys.Has(r.keys.Lo) && slices.Equal(page.MinBound(old.keys.Hi, r.keys.Hi), r.keys.Hi)
	}) {
		s.all = append(s.all, &r)
	}
}

// settle joins those that overlap and are at one epoch. One that has come as far as a merge so goes on with the merged shard.
func (s *arrears) settle() {
	for i := 0; i < len(s.all); i++ {
		r := s.all[i]
		at := slices.IndexFunc(s.all, func(other *arrear) bool {
			return other != r && other.epoch == r.epoch && other.keys.Overlaps(r.keys.Lo, r.keys.Hi)
		})
		if at < 0 {
			continue
		}
		joined := arrear{keys: r.keys, epoch: r.epoch, since: r.since, givenUp: r.givenUp && s.all[at].givenUp}
		joined.widen(s.all[at].keys)
		s.all[at] = &joined
		s.all, i = slices.Delete(s.all, i, i+1), -1
	}
}

// widen adds some keys to r's, if the two overlap.
func (r *arrear) widen(other wire.KeyRange) {
	if other.Has(r.keys.Lo) {
		r.keys.Lo = other.Lo
	}
	if len(r.keys.Hi) > 0 && other.Has(r.keys.Hi) {
		r.keys.Hi = other.Hi
	}
}

// takeIn widens r to whole shards of its epoch. A merged shard so waits for all its parts, which a restart would otherwise forget.
func (r *arrear) takeIn(shards []wire.SealedShard) {
	first := sort.Search(len(shards), func(i int) bool { return page.Below(r.keys.Lo, shards[i].Hi) })
	for i := first; i < len(shards) && r.keys.Overlaps(shards[i].Lo, shards[i].Hi); i++ {
		r.widen(wire.KeyRange{Lo: shards[i].Lo, Hi: shards[i].Hi})
	}
}

// waits reports whether some of r's keys are lacked at an earlier epoch, which must come first.
func (s *arrears) waits(r *arrear) bool {
	return slices.ContainsFunc(s.all, func(other *arrear) bool { return other.epoch < r.epoch && other.keys.Overlaps(r.keys.Lo, r.keys.Hi) })
}

// publishArrears says from which epoch on the window is held for them.
func (f *follower) publishArrears() {
	first := wire.NoEpoch
	for _, r := range f.arrears.all {
		if !r.givenUp {
			first = min(first, r.epoch)
		}
	}
	f.awaited.Store(first)
}

// heldFrom returns the first epoch that the follower still wants of the nodes.
func (a *Archive) heldFrom() uint64 { return min(a.next.Load(), a.awaited.Load()) }

// recallArrears finds those that an earlier process has left in the volume that the follower goes on with.
func (f *follower) recallArrears() {
	f.arrears = arrears{}
	if v := f.library.Last(); v != nil && !v.Damaged() && v.Epochs().End == f.next.Load() {
		absences, _ := v.Absences(f.directory.Load().WindowStart) // Damage makes the follower begin another volume.
		for _, absence := range absences {
			f.arrears.add(arrear{keys: absence.Keys, epoch: absence.Since, since: time.Now()})
		}
	}
	f.publishArrears()
}

// catchUp adds late shards for up to half a beat, and starts the next probe.
func (f *follower) catchUp(ctx context.Context) {
	s := &f.arrears
	select {
	case verdicts := <-s.probed:
		s.probed, s.probeAt = nil, time.Now().Add(f.cfg.Settings.EpochInterval)
		for r, verdict := range verdicts {
			if was, now := verdict[0], verdict[1]; r.epoch == was.epoch {
				if *r = now; now.givenUp && !was.givenUp {
					f.cfg.Log.Error("leaving a gap for some keys, which only other archives can fill", "first", was.epoch, "from", r.keys.Lo, "to", r.keys.Hi)
					f.reportSoon()
				}
			}
		}
	default:
	}
	// Two steps for each new epoch are enough to catch up.
	for began, steps := time.Now(), 0; (steps < 2 || time.Since(began) < f.cfg.Settings.EpochInterval/2) && ctx.Err() == nil && f.pullLate(ctx); {
		steps++
	}
	if f.publishArrears(); s.probed == nil && len(s.all) > 0 && time.Now().After(s.probeAt) {
		f.beginProbe(ctx)
	}
}

// pullLate takes the earliest of the answered arrears one epoch further, and reports whether there were any.
func (f *follower) pullLate(ctx context.Context) bool {
	s, head := &f.arrears, f.puller
	s.settle()
	var due []*arrear
	for _, r := range s.all {
		if !r.answered || r.epoch >= head.epoch || s.waits(r) {
			continue
		} else if len(due) == 0 || r.epoch < due[0].epoch {
			due = []*arrear{r}
		} else if r.epoch == due[0].epoch {
			due = append(due, r)
		}
	}
	if len(due) == 0 {
		return false
	}
	d, began := f.directory.Load(), time.Now()
	p := &puller{
		Archive: f.Archive, keys: head.keys, epoch: due[0].epoch, slices: head.slices, resumed: true,
		copyUntil: f.byHold(d, d.Epoch) + max(1, f.epochsLeft(d, head.epoch)/2), late: overlapping(due),
	}
	var err error
	if p.writer, p.last, err = head.writer.Behind(p.epoch, p.late); err == nil {
		err = p.pull(ctx)
	}
	var next []wire.SealedShard
	if err == nil && p.epoch < head.epoch {
		next, err = head.writer.Layout(p.epoch)
	}
	for _, r := range due {
		failed, byShard := errors.AsType[shardError](err)
		switch {
		case err == nil:
			r.epoch, r.failed, r.since = r.epoch+1, false, time.Now()
			r.takeIn(next)
		case byShard && !r.keys.Overlaps(failed.shard.Lo, failed.shard.Hi):
			continue
		case errors.Is(err, errLater):
			r.epoch = head.epoch // It is too large a copy to be made late.
		default:
			if r.answered, r.failed = false, true; r.givenUp {
				r.epoch++
			}
			s.probeAt = time.Now().Add(retryAfterTimes * time.Since(began))
			continue
		}
		if r.epoch == head.epoch {
			s.all = slices.DeleteFunc(s.all, func(other *arrear) bool { return other == r })
			f.reportSoon()
		}
	}
	return true
}

func (f *follower) beginProbe(ctx context.Context) {
	d, done := f.directory.Load(), make(chan map[*arrear][2]arrear, 1)
	p := &probe{Archive: f.Archive, keys: f.puller.keys, stored: f.puller.epoch}
	verdicts, overdue := map[*arrear][2]arrear{}, map[*arrear]bool{}
	for _, r := range f.arrears.all {
		if !r.answered && r.epoch < p.stored {
			// The window is held for as long as the hold allows, and then all of it would be lost at once. So it is given up half way there.
			verdicts[r], overdue[r] = [2]arrear{*r}, uint64(time.Since(r.since)/f.cfg.Settings.EpochInterval) >= f.epochsLeft(d, r.epoch)
		}
	}
	f.arrears.probed = done
	f.probing.Go(func() {
		var mu sync.Mutex
		var group errgroup.Group
		group.SetLimit(maxShardsAtOnce)
		for r, isOverdue := range overdue {
			mu.Lock()
			was := verdicts[r][0]
			mu.Unlock()
			group.Go(func() error {
				now := p.judge(ctx, was, isOverdue)
				mu.Lock()
				defer mu.Unlock()
				verdicts[r] = [2]arrear{was, now}
				return nil
			})
		}
		_ = group.Wait() // None fails.
		done <- verdicts
	})
}

// A probe asks for page lists, to see who answers. It is safe for concurrent use.
type probe struct {
	*Archive
	keys   wire.KeyRange
	stored uint64   // the epochs before it are
	tables sync.Map // by epoch
}

// table asks once for each epoch. The other callers wait on a channel, since a wait for a mutex would stop a simulation's clock.
func (p *probe) table(epoch uint64) (*sealed, error) {
	type told struct {
		*sealed
		err  error
		done chan struct{}
	}
	stored, asked := p.tables.LoadOrStore(epoch, &told{done: make(chan struct{})})
	t := stored.(*told)
	if !asked {
		t.sealed, t.err = p.toldAt(epoch, p.keys)
		close(t.done)
	}
	<-t.done
	return t.sealed, t.err
}

// ask returns nil if somebody gives a page list for each shard of some keys at an epoch.
func (p *probe) ask(ctx context.Context, epoch uint64, keys wire.KeyRange) error {
	s, err := p.table(epoch)
	for i := 0; err == nil && i < len(s.shards); i++ {
		if shard := &s.shards[i]; keys.Overlaps(shard.Lo, shard.Hi) {
			request := &wire.PagesRequest{Pull: wire.Pull{Shard: shard.Shard, Cut: wire.Mark{Seq: shard.Cut.Seq, Epoch: epoch}}}
			others := slices.DeleteFunc(p.holdersOf(shard, epoch, p.keys), func(peer wire.Peer) bool { return peer == p.cfg.Self })
			err = p.firstOf(others, func(peer wire.Peer) error {
				if ctx.Err() != nil {
					return own(ctx.Err())
				}
				_, err := ask[*wire.PageEdits](p.Archive, peer, request)
				return err
			})
		}
	}
	return err
}

// reachesNodes reports whether some shard can be had at an epoch. If not, it may be this archive that is cut off.
func (p *probe) reachesNodes(ctx context.Context, epoch uint64) bool {
	const samples = 8
	s, err := p.table(epoch)
	for i := 0; err == nil && i < len(s.shards); i += 1 + len(s.shards)/samples {
		if p.ask(ctx, epoch, wire.KeyRange{Lo: s.shards[i].Lo, Hi: s.shards[i].Hi}) == nil {
			return true
		}
	}
	return false
}

// judge returns what is to become of an arrear.
func (p *probe) judge(ctx context.Context, r arrear, overdue bool) arrear {
	d, err := p.directory.Load(), p.ask(ctx, r.epoch, r.keys)
	if !r.givenUp && (err != nil || r.failed) {
		hopeless := func() bool {
			return r.epoch < d.WindowStart || overdue && p.reachesNodes(ctx, d.Epoch) || noneHolds(err) && p.ask(ctx, d.Epoch, r.keys) == nil
		}
		// The list of archives may not say yet that another has the cut.
		if hopeless() && p.askDirectory(&wire.ArchivesRequest{}) == nil {
			err = p.ask(ctx, r.epoch, r.keys)
			r.givenUp = err != nil || r.failed
		}
	}
	if last := p.stored - 1; r.givenUp && err != nil {
		if r.epoch == last || p.ask(ctx, last, r.keys) != nil {
			r.epoch = last
			return r
		}
		// It has been given since some epoch, which halving finds.
		for lacked := r.epoch; lacked+1 < last; {
			if middle := lacked + (last-lacked)/2; p.ask(ctx, middle, r.keys) == nil {
				last = middle
			} else {
				lacked = middle
			}
		}
		r.epoch, err = last, nil
	}
	r.answered = err == nil
	return r
}
