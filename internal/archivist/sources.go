package archivist

import (
	"maps"
	"slices"

	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file says from which other archives this one may still get some of the past. Those must keep their disks.
// It is worked out at each question, and an archive counts as a source until it has been asked and has answered.

// attempts are what the filler has asked each other archive for. They are replaced and never changed.
type attempts struct {
	// failed has the epochs of which it did not give what this one lacks, and drained those at which it never had that.
	failed, drained map[wire.Peer]wire.EpochSet
	// sound are this archive's volumes as of then. Damage to one changes what it lacks.
	sound []*volume.Volume
}

func (a *Archive) attemptsMade() attempts {
	if made := a.attempts.Load(); made != nil && !slices.ContainsFunc(made.sound, (*volume.Volume).Damaged) {
		return *made
	}
	return attempts{failed: map[wire.Peer]wire.EpochSet{}, drained: map[wire.Peer]wire.EpochSet{}}
}

func (f *filler) noteAttempt(change func(made attempts)) {
	made := f.attemptsMade()
	made = attempts{maps.Clone(made.failed), maps.Clone(made.drained), f.soundAtStep}
	change(made)
	f.attempts.Store(&made)
}

// noteFailed says that the archives which have answered in this step cannot complete some epochs.
func (f *filler) noteFailed(epochs wire.Epochs, offered offers) {
	f.noteAttempt(func(made attempts) {
		for _, other := range offered.from {
			if f.peers.silent.since(other.ID, f.stepAt).IsZero() {
				made.failed[other.ID] = wire.SetOf(slices.Concat(made.failed[other.ID], other.Kept.Within(epochs))...)
			}
		}
	})
}

// dueBefore returns those of some epochs that the archive is to keep, and that come before end.
func (a *Archive) dueBefore(epochs wire.EpochSet, end uint64) wire.EpochSet {
	return epochs.Among(a.due()).Within(wire.Epochs{End: end})
}

// sources returns the other archives, up or down, that may have something of the past for this one.
func (a *Archive) sources(d *wire.Archives) (sources []wire.Peer) {
	keys, made := d.Find(a.cfg.Self).Keys, a.attemptsMade()
	// It can begin an epoch only if the others have that of all its keys.
	possible := wire.SetOf(slices.Concat(d.Stored(keys, a.cfg.Self), a.library.Epochs(isAny))...)
	lacked := a.dueBefore(possible.Without(a.library.Complete(isSound)), max(a.heldFrom(), d.WindowStart))
	for _, other := range d.All {
		if other.ID != a.cfg.Self && other.Keys.Overlaps(keys.Lo, keys.Hi) &&
			len(lacked.Among(other.Kept).Without(made.failed[other.ID]).Without(made.drained[other.ID])) > 0 {
			sources = append(sources, other.ID)
		}
	}
	return sources
}

// withoutDown returns d with only this archive and those that are up.
func (a *Archive) withoutDown(d *wire.Archives) *wire.Archives {
	up := *d
	up.All = slices.DeleteFunc(slices.Clone(d.All), func(other wire.ArchiveInfo) bool { return other.ID != a.cfg.Self && !d.Up(&other) })
	return &up
}

func (a *Archive) answerReadiness() (wire.Message, error) {
	d := a.directory.Load()
	if d == nil {
		return nil, wire.Failf(wire.Unavailable, "%v has yet to hear from a sealer", a.cfg.Self)
	}
	return &wire.Readiness{Lack: wire.Lacking("it has yet to copy past epochs", a.sources(d))}, nil
}
