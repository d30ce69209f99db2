package diskfault

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file keeps the bytes that a node has started without.

// unread is what the node keeps of the bytes that it has started without.
type unread struct {
	folders int   // that are set aside
	wal     error // of the first read of the WAL that failed
	// found has the shards that the folders are known to have.
	found   map[uint32]bool
	since   time.Duration
	probe   int
	running bool
	dueAt   time.Duration
	warnAt  time.Duration
}

func (u *unread) kept() bool { return u.folders > 0 || u.wal != nil }

func (w *Watch) announceUnread() {
	w.counts.Damaged++
	for _, folder := range w.store.Asides() {
		w.env.Log().Warn("the disk has failed reads, so the store as it was is set aside until every shard and pin is whole",
			"folder", folder.Path())
	}
	if err := w.unread.wal; err != nil {
		w.env.Log().Warn("the node runs without a part of its WAL, and keeps that until every shard and pin is whole",
			"error", err)
	}
}

func (w *Watch) tickUnread() {
	u, now := &w.unread, w.env.Now()
	if !u.kept() || u.running || now < u.dueAt {
		return
	}
	if u.probe == 0 {
		u.since = now
		w.announceUnread()
	}
	whole, former := w.recovery.ReviewUnread()
	whole = whole && (u.wal == nil || now-u.since >= store.Lasting)
	// The links keep every file that a compaction or a drop lets go, so repairs could wait for their room for ever.
	cramped := u.folders > 0 && w.session.Informed() && w.host.Cramped()
	var listed []uint32
	for _, s := range w.shards.All() {
		if s.Listed() {
			listed = append(listed, s.Shard())
		}
	}
	probe, readable, done := u.probe, false, false
	var found []uint32
	var err error
	u.running, u.probe = true, probe+1
	w.env.Go(machine.Urgent, func() {
		if readable = w.wal.ReadsAgain(probe); readable {
			return
		}
		var failure error
		if found, err = w.asides.Review(); whole || cramped {
			done, failure = w.freeAsides(whole, listed, former, cramped)
		}
		err = errors.Join(err, failure)
	}, func() {
		now := w.env.Now()
		if u.running, u.dueAt = false, now+probeInterval; err != nil && now >= u.warnAt {
			u.warnAt = now + warnInterval
			w.env.Log().Warn("a folder that was set aside could not be read or deleted", "error", err)
		}
		switch {
		case errors.Is(err, store.ErrUnsynced):
			w.env.Fail(err)
		case readable:
			w.env.Fail(fmt.Errorf("%w, since the disk gives what it did not at the start: %w", ErrMustRestart, u.wal))
		case done:
			w.env.Log().Info("every shard and pin is whole without what the disk could not read, so those files go")
			w.wal.GiveUpUnread()
			w.recovery.SetUnread(false, false)
			u.folders, u.wal = 0, nil
		case w.session.Informed():
			w.foundAside(found)
		}
	})
}

// foundAside has the node report the shards that only a folder has, like any others that it finds (R12).
func (w *Watch) foundAside(numbers []uint32) {
	for _, number := range numbers {
		if !w.unread.found[number] {
			w.unread.found[number] = true
			w.shards.Add(number).FoundAside()
			w.shards.Reorder()
		}
	}
}

// freeAsides runs in a job, and reports whether the folders are gone. What was not read may be the last copy of any shard
// that the node once had. So they go only if the node is whole, and the whole registry too.
// On a cramped disk, the files of a shard go once two members hold it, and its pins and the epochs of the window have two copies.
func (w *Watch) freeAsides(nodeWhole bool, listed, former []uint32, cramped bool) (gone bool, err error) {
	status, _ := w.host.Registry()
	if status == nil {
		return false, nil // No sealer leads, so nothing is known to be safe.
	}
	shards := slices.Concat(status.Shards, status.Absorbed)
	whole := !slices.ContainsFunc(shards, func(s wire.ShardStatus) bool {
		return s.Healthy < 2 || s.PinCopiesLacking > 1
	})
	needed := map[uint32]bool{}
	for _, s := range shards {
		needed[s.Shard] = s.Healthy < 2 || s.PinCopiesLacking > 0
	}
	nodeWhole = nodeWhole && !slices.ContainsFunc(former, func(shard uint32) bool { return needed[shard] })
	if whole && nodeWhole {
		err = w.asides.Delete()
		return err == nil, err
	}
	if !cramped {
		return false, nil
	}
	scarce, _ := w.host.Scarce()
	if scarce == nil {
		return false, nil
	}
	for _, gap := range scarce.Gaps {
		needed[gap.Shard] = true
	}
	// A folder whose log of edits cannot be read does not show which of the node's shards it has.
	others := whole && !slices.ContainsFunc(listed, func(shard uint32) bool { return needed[shard] })
	return false, w.asides.Thin(func(shard uint32) bool { return !needed[shard] }, others)
}
