package node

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

// reviewListings notes the shards that the newest notice has released, and returns some of
// those that are stored without being listed or released.
func (n *Node) reviewListings() (found []uint32) {
	for _, s := range n.ordered {
		switch {
		case s.listed:
			s.listing = listing{freshUntil: n.epoch + freshEpochs}
		case n.epoch < s.listing.freshUntil:
			s.listing.released = true
		case !s.disposable():
			found = append(found, s.Shard())
		}
	}
	return slices.Clip(found[:min(len(found), maxFound)])
}

// disposable reports whether deleting a shard that is not listed can lose nothing.
func (s *shard) disposable() bool { return s.listing.released || s.state == absent }
