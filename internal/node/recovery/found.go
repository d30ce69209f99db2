package recovery

import "slices"

// This file decides when a shard that no notice lists may be deleted (R12). The sealers release
// a holder on the word of two members, which says nothing of who has the shard later. So a node
// that did not see its release happen reports what it has found, and keeps it. The sealers list
// it as a leaving holder again, from which members can repair, and release it on fresh word.

const (
	// freshEpochs is how old a shard's last listing may be for its end to count as seen.
	freshEpochs = 3
	// maxFound bounds the shards that one report names.
	maxFound = 64
)

// A listing is what a node has seen of the sealers' word on one shard.
type listing struct {
	freshUntil uint64 // the epoch from which the last one is old; zero if this boot saw none
	released   bool
}

// ReviewListings notes the shards that the newest notice has released, and returns some of
// those that are stored without being listed or released.
func (m *Manager) ReviewListings() (found []uint32) {
	for _, c := range m.copies {
		switch {
		case c.listed:
			c.listing = listing{freshUntil: m.epoch + m.config.Settings.EpochsFor(freshEpochs)}
		case m.epoch < c.listing.freshUntil:
			c.listing.released = true
		case !c.disposable():
			found = append(found, c.Shard())
		}
	}
	return slices.Clip(found[:min(len(found), maxFound)])
}

// disposable reports whether deleting a shard that is not listed can lose nothing.
func (c *Copy) disposable() bool { return c.listing.released || c.state == Absent }

// Gone reports whether committed state no longer gives the node c in any role, so that it may be deleted.
// It stays while its replay may split off a half that has not left.
func (m *Manager) Gone(c *Copy) bool {
	if !m.informed {
		return false // A shard is not listed until its members have answered.
	} else if m.unread.kept && !c.listing.released {
		return false // It may seem absent only because its version edits could not be read, and the WAL may have its last batches.
	}
	return !c.listed && c.disposable() && (c.Splits() == nil || !m.replays(c))
}

// ReviewStale runs each epoch, and notes since when each copy has lacked the sealed cut.
func (m *Manager) ReviewStale() {
	for _, c := range m.copies {
		if !c.listed || !c.Follows() || c.Linked() {
			c.staleSince = 0
		} else if c.staleSince == 0 {
			c.staleSince = m.epoch
		}
	}
}
