package objects

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// This file moves, joins and checks a run's objects. It removes
// a segment only once the home has another with all of its epochs, which has been read back.

const (
	// Segments of fewer than smallEpochs and smallBytes are joined, once they come to packEpochs or fill an object.
	smallEpochs, smallBytes, packEpochs = 128, fullBytes / 4, 256
	// roundParts are sent before the segments that they complete.
	roundParts = 8 * requestsAtOnce
	// mostFailures in a row show that the fault is the store's, and end a scrub.
	mostFailures = 8
)

// isLoss reports whether a read failed for the object's own fault. Another try will not help then.
func isLoss(err error, s side) bool {
	return errors.Is(err, ErrDamaged) || bucket.IsLost(err) || s == local && durable.IsUnreadable(err)
}

// groups divides segments into those that follow each other, and fit in one. It says of each whether it is full.
func groups(all []entry, use func(group []entry, full bool)) {
	for len(all) > 0 {
		n, bytes := 1, all[0].bytes
		full := func() bool { return bytes >= fullBytes || all[n-1].last+1-all[0].first >= packEpochs }
		for ; n < len(all) && !full() && all[n].first == all[n-1].last+1 && all[n].lacking == all[0].lacking &&
			all[n].last-all[0].first < maxSegmentEpochs; n++ {
			bytes += all[n].bytes
		}
		use(all[:n], full())
		all = all[n:]
	}
}

// join stores a group's epochs at home as one segment, and removes the group. It goes round one that is lost, or whose parts the home lacks.
func (r *Run) join(ctx context.Context, group []entry, lost func(error)) error {
	var epochs segment
	for i, e := range group {
		more, err := r.readSegment(ctx, e)
		if err == nil {
			err = r.hasParts(r.shelf.home(), more)
		}
		if isLoss(err, e.side) {
			r.spoil(e)
			lost(err)
			if err := r.replace(ctx, group[:i], epochs); err != nil {
				return err
			}
			return r.join(ctx, group[i+1:], lost)
		} else if err != nil {
			return err
		}
		epochs = append(epochs, more...)
	}
	return r.replace(ctx, group, epochs)
}

func (r *Run) replace(ctx context.Context, group []entry, epochs segment) error {
	if len(group) == 0 {
		return nil
	}
	joined, err := r.putSegment(ctx, r.shelf.home(), epochs, group[0].lacking)
	for _, e := range group {
		if err == nil && (e.name != joined || e.side != r.shelf.home()) {
			err = r.remove(ctx, e.side, e.name)
		}
	}
	return err
}

// Upload sends the outbox to the bucket.
// lost is told of each object that is found damaged or missing, whose epochs then no longer count as stored.
func (r *Run) Upload(ctx context.Context, lost func(error)) error {
	if !r.Extent().Unsent {
		return nil
	}
	// The parts are looked at second, so they include all that those segments refer to.
	waiting, parts := r.entries(func(e entry) bool { return e.side == local && !e.spoilt }), r.partsOn(local)
	// A backlog goes in rounds, so that the backup advances while it is sent.
	for {
		round := parts[:min(len(parts), roundParts)]
		if err := r.uploadParts(ctx, round, lost); err != nil {
			return err
		}
		for _, spoilt := range r.entries(func(e entry) bool { return e.spoilt }) {
			waiting = slices.DeleteFunc(waiting, func(e entry) bool { return compareEntries(e, spoilt) == 0 })
		}
		ready := len(waiting)
		if parts = parts[len(round):]; len(parts) > 0 {
			if i := slices.IndexFunc(waiting, func(e entry) bool { return e.last >= parts[0].first }); i >= 0 {
				ready = i
			}
		}
		if err := r.uploadSegments(ctx, waiting[:ready], lost); err != nil || len(parts) == 0 {
			return err
		}
		waiting = waiting[ready:]
	}
}

func (r *Run) uploadParts(ctx context.Context, parts []name, lost func(error)) error {
	return inParallel(ctx, parts, func(ctx context.Context, n name) error {
		data, err := Read(ctx, r.shelf.stores[local], r.path(n.String()))
		if isLoss(err, local) {
			lost(err)
			if err = r.spoilUsers(ctx, n); err != nil {
				return err
			}
		} else if err != nil {
			return err
		} else if err := r.put(ctx, remote, n, data); err != nil {
			return err
		}
		return r.remove(ctx, local, n)
	})
}

// uploadSegments sends them one by one, so that a crash leaves no hole, which would look like a lost object.
// That is quick enough, since those of a backlog are joined, and a large epoch lies mostly in parts.
func (r *Run) uploadSegments(ctx context.Context, waiting []entry, lost func(error)) (err error) {
	sent := r.first
	groups(waiting, func(group []entry, _ bool) {
		assert.That(group[0].first >= sent, "segments go to the bucket in the order of their epochs")
		if sent = group[0].first; err == nil {
			err = r.join(ctx, group, lost)
		}
	})
	return err
}

func (r *Run) partsOn(s side) []name {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.SortedFunc(maps.Keys(r.parts[s]), compareNames)
}

// hasParts returns nil if a side has all that some epochs refer to. The outbox's may have gone on to the bucket.
func (r *Run) hasParts(s side, epochs segment) error {
	parts := epochs.parts()
	r.mu.Lock()
	defer r.mu.Unlock()
	for n := range parts {
		if r.parts[s][n] == 0 && r.parts[remote][n] == 0 {
			return fmt.Errorf("%v/%s: %w", r.shelf.stores[s], r.path(n.String()), fs.ErrNotExist)
		}
	}
	return nil
}

// spoilUsers follows the loss of a part.
func (r *Run) spoilUsers(ctx context.Context, part name) error {
	for _, e := range r.covering(part.first) {
		if epochs, err := r.readSegment(ctx, e); isLoss(err, e.side) || epochs.parts()[part] {
			r.spoil(e)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// superseded returns the segments for each of whose epochs the home has a better one.
func (r *Run) superseded() (needless []entry) {
	home, all := r.shelf.home(), r.entries(func(entry) bool { return true })
	end := uint64(0)
	for i, e := range all {
		overlaps := e.first < end || i+1 < len(all) && all[i+1].first <= e.last
		if end = max(end, e.last+1); !overlaps || e.side != home && !e.spoilt {
			continue
		}
		// Of two that are as good, the longer stays, and so none is removed for one that is removed for it.
		better := func(other entry) bool {
			return other.side == home && !other.spoilt && other.lacking <= e.lacking &&
				(e.spoilt || other.lacking < e.lacking || other.last-other.first > e.last-e.first)
		}
		epoch := e.first
		for epoch <= e.last {
			others := r.covering(epoch)
			at := slices.IndexFunc(others, better)
			if at < 0 {
				break
			}
			epoch = others[at].last + 1
		}
		if epoch > e.last {
			needless = append(needless, e)
		}
	}
	return needless
}

// Pack joins one group of the home's small segments, so that their number follows the bytes and not the epochs.
// It also removes those that are superseded. It reports whether there are more groups.
func (r *Run) Pack(ctx context.Context, lost func(error)) (more bool, _ error) {
	for _, e := range r.superseded() {
		// What is to stand in for it may have been found by a listing, and never read.
		for epoch := e.first; epoch <= e.last; epoch++ {
			for _, other := range r.covering(epoch) {
				if other.name == e.name || other.spoilt {
					continue
				} else if err := r.check(ctx, other, lost); err != nil {
					return false, err
				}
				epoch = max(epoch, other.last)
			}
		}
		if !slices.ContainsFunc(r.superseded(), func(still entry) bool { return compareEntries(e, still) == 0 }) {
			continue
		} else if err := r.remove(ctx, e.side, e.name); err != nil {
			return false, err
		}
	}
	var full [][]entry
	groups(r.entries(func(e entry) bool {
		return e.side == r.shelf.home() && !e.spoilt && e.bytes < smallBytes && e.last-e.first < smallEpochs-1
	}), func(group []entry, isFull bool) {
		if isFull {
			full = append(full, group)
		}
	})
	if len(full) == 0 {
		return false, nil
	}
	return len(full) > 1, r.join(ctx, full[0], lost)
}

// check reads a segment, and looks for its parts.
func (r *Run) check(ctx context.Context, e entry, lost func(error)) error {
	epochs, err := r.readSegment(ctx, e)
	if err == nil {
		err = r.hasParts(e.side, epochs)
	}
	if !isLoss(err, e.side) {
		return err
	}
	if r.spoil(e) {
		lost(err)
	}
	return nil
}

// A Sample is one in every so many objects. All are read by the samples with each Index below Of.
type Sample struct{ Index, Of uint8 }

func (s Sample) has(hash wire.Hash) bool { return hash[0]%s.Of == s.Index }

// Has reports whether the object with a name is among s.
func (s Sample) Has(name string) bool {
	_, hash, ok := splitName(name)
	return ok && s.has(hash)
}

// Scrub lists the run again, and reads its first epoch's segments and a sample of its objects at home.
// read is told the size of each, and may wait.
func (r *Run) Scrub(ctx context.Context, sample func(homeBytes int64) Sample, read func(bytes int64), lost func(error)) error {
	count := func(by int) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.scrubs += by
	}
	count(1)
	defer count(-1)
	if err := r.ListAgain(ctx, lost); err != nil {
		return err
	}
	home := r.shelf.home()
	segments := r.entries(func(e entry) bool { return e.side == home && !e.spoilt })
	r.mu.Lock()
	parts := maps.Clone(r.parts[home])
	r.mu.Unlock()
	var homeBytes int64
	for _, e := range segments {
		homeBytes += e.bytes
	}
	for _, bytes := range parts {
		homeBytes += bytes
	}
	s := sample(homeBytes)
	var failure error
	inARow := 0
	// goesOn keeps one object that fails from hiding the damage of all after it.
	goesOn := func(bytes int64, err error) bool {
		if inARow++; err == nil {
			inARow = 0
		}
		failure = cmp.Or(failure, err)
		read(bytes)
		return inARow < mostFailures && ctx.Err() == nil
	}
	for _, e := range segments {
		if (e.first == r.first || s.has(e.hash)) && !goesOn(e.bytes, r.check(ctx, e, lost)) {
			return cmp.Or(failure, ctx.Err())
		}
	}
	for n, bytes := range parts {
		if !s.has(n.hash) {
			continue
		}
		_, err := Read(ctx, r.shelf.stores[home], r.path(n.String()))
		if isLoss(err, home) {
			lost(err)
			err = r.spoilUsers(ctx, n)
		}
		if !goesOn(bytes, err) {
			break
		}
	}
	return cmp.Or(failure, ctx.Err())
}
