// Package hearsay works out what a node may serve when it has started and no sealer answers. It goes by
// the notices on the node's own disk and on its peers', which the sealers have signed. It does no I/O.
//
// A peer can withhold a notice, but make none up. The node's own disk may be old, so it is no informant:
// a shard counts only once another of its members has answered (R10).
package hearsay

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// maxNotices bounds the work of one answer. An honest one has a notice for each shard at most, and mostly one in all.
const maxNotices = 1024

// A Record holds the newest word on each of a node's shards, and which peers have answered.
type Record struct {
	self wire.Peer
	key  *verify.RegistryKey // with every succession in the notices so far
	// notices has the newest of all, and the newest that names each of ours. It is ascending.
	notices  []*wire.Notice
	ours     map[uint32]bool // the shards for which any notice has listed the node
	informed bool            // a member of one has answered
	answers  map[wire.Peer]answer
}

type answer struct {
	stamp  wire.Hash
	proven []wire.Proven
}

// New returns the Record of a node that knows nothing.
func New(self wire.Peer, key *verify.RegistryKey) *Record {
	return &Record{self: self, key: key, ours: map[uint32]bool{}, answers: map[wire.Peer]answer{}}
}

// Sealed takes a notice from a sealer. That is complete, so it replaces all the rest.
func (r *Record) Sealed(n *wire.Notice) {
	r.notices = []*wire.Notice{n.Signed()}
	clear(r.answers)
	clear(r.ours)
}

// Notices returns what the node stores and passes on, oldest first.
func (r *Record) Notices() []*wire.Notice { return r.notices }

// Add takes a notice from a disk or a peer, and reports whether it told anything new.
func (r *Record) Add(n *wire.Notice) (news bool, err error) {
	n = n.Signed()
	// Of two notices of one epoch the first stays the word on a shard, since a replica's state must not go back.
	at, _ := slices.BinarySearchFunc(r.notices, n.Epoch, func(n *wire.Notice, epoch uint64) int { return cmp.Compare(n.Epoch, epoch) })
	next := r.needed(slices.Insert(slices.Clone(r.notices), at, n))
	if !slices.Contains(next, n) {
		return false, nil
	}
	signed, err := r.key.CheckSignedRoot(n.SignedRoot)
	if err != nil {
		return false, err
	} else if signed.Epoch != n.Epoch {
		return false, fmt.Errorf("the notice of epoch %d has the root of epoch %d", n.Epoch, signed.Epoch)
	}
	key, err := r.key.Follow(signed.Successions)
	if err != nil {
		return false, err
	}
	if !n.SignedBy(key.Origin(), key.Sealers(wire.NoEpoch)) {
		return false, errors.New("no present sealer has signed the notice")
	}
	r.key, r.notices = key, next
	for number := range r.newest(next) {
		r.ours[number] = true
	}
	return true, nil
}

// needed returns notices without those that later ones have made useless.
func (r *Record) needed(notices []*wire.Notice) []*wire.Notice {
	used := map[*wire.Notice]bool{notices[len(notices)-1]: true}
	for _, word := range r.newest(notices) {
		used[word.notice] = true
	}
	return slices.DeleteFunc(notices, func(n *wire.Notice) bool { return !used[n] })
}

// A word is what one notice says of a shard.
type word struct {
	notice *wire.Notice
	*wire.SealedShard
}

// newest returns the last word on each shard for which some notice lists the node.
func (r *Record) newest(notices []*wire.Notice) map[uint32]word {
	words := map[uint32]word{}
	for _, n := range notices {
		for i := range n.Shards {
			s := &n.Shards[i]
			if _, ours := words[s.Shard]; ours || r.ours[s.Shard] || r.keeps(s) {
				words[s.Shard] = word{n, s}
			}
		}
	}
	return words
}

// keeps reports whether the node holds a shard. A notice from before format 6 may list it as a mirror.
func (r *Record) keeps(s *wire.SealedShard) bool {
	return slices.Contains(s.Members, r.self) || slices.Contains(s.Learners, r.self) || slices.Contains(s.Leaving, r.self)
}

// Informants returns whom to ask: the other members of the node's shards, in order.
func (r *Record) Informants() []wire.Peer {
	peers := map[wire.Peer]bool{}
	for _, word := range r.newest(r.notices) {
		for _, id := range word.Members {
			peers[id] = true
		}
	}
	delete(peers, r.self)
	return slices.Sorted(maps.Keys(peers))
}

// Answered reports whether a peer has.
func (r *Record) Answered(id wire.Peer) bool {
	_, ok := r.answers[id]
	return ok && id != r.self
}

// Unanswered returns the Informants that have not.
func (r *Record) Unanswered() []wire.Peer { return slices.DeleteFunc(r.Informants(), r.Answered) }

// Stamp returns what a request to a peer names, so that it need not repeat its notices.
func (r *Record) Stamp(of wire.Peer) wire.Hash { return r.answers[of].stamp }

// Tell returns what to send a peer that has the notices with the given stamp.
// It is nil if there are none, since a node that knows nothing is no informant.
func (r *Record) Tell(stamp wire.Hash) *wire.Hearsay {
	if len(r.notices) == 0 {
		return nil
	}
	var names []byte
	for _, n := range r.notices {
		names = fmt.Appendln(names, n.Boot, n.Epoch)
	}
	h := &wire.Hearsay{Stamp: sha256.Sum256(names)}
	for i := 0; i < len(r.notices) && h.Stamp != stamp; i++ {
		h.Notices = append(h.Notices, *r.notices[i])
	}
	return h
}

// Hear takes a peer's answer, and reports whether that has changed the Notices or who has answered.
// One with a false notice is no answer.
func (r *Record) Hear(from wire.Peer, h *wire.Hearsay) (changed bool, err error) {
	last, answered := r.answers[from]
	if len(h.Notices) == 0 && (!answered || h.Stamp != last.stamp) {
		return false, nil // It is for an earlier boot.
	}
	if len(h.Notices) > maxNotices {
		return false, fmt.Errorf("%d notices are too many", len(h.Notices))
	}
	for i := range slices.Backward(h.Notices) {
		news, err := r.Add(&h.Notices[i])
		if changed = changed || news; err != nil {
			return changed, err
		}
	}
	r.answers[from] = answer{h.Stamp, slices.Clone(h.Proven[:min(len(h.Proven), len(r.ours))])}
	return changed || !answered, nil
}

// Confirmed returns the shards that the node may serve, in one notice for each epoch, oldest first. The last
// is of the newest epoch, even if it has no shard. There is none until some member has answered.
func (r *Record) Confirmed() (confirmed []*wire.Notice) {
	if r.informed = r.informed || slices.ContainsFunc(r.Informants(), r.Answered); !r.informed {
		return nil
	}
	words := r.newest(r.notices)
	for _, n := range r.notices {
		if len(confirmed) == 0 || confirmed[len(confirmed)-1].Epoch != n.Epoch {
			bare := n.Signed()
			bare.Shards, bare.Lineage, bare.Peers = nil, nil, nil
			confirmed = append(confirmed, bare)
		}
		merged := confirmed[len(confirmed)-1]
		merged.Peers, merged.Lineage = append(merged.Peers, n.Peers...), append(merged.Lineage, n.Lineage...)
		for _, s := range n.Shards {
			if words[s.Shard].notice == n && r.keeps(&s) && slices.ContainsFunc(s.Members, r.Answered) {
				s.PrimaryBoot = 0 // Only a sealer's own word lets a boot lead (R8).
				merged.Shards = append(merged.Shards, s)
			}
		}
	}
	return confirmed
}

// ProvenElsewhere reports whether two other members say that they can prove a shard from an epoch on.
func (r *Record) ProvenElsewhere(s *wire.ShardState, epoch uint64) bool {
	copies := 0
	for _, id := range s.Members {
		if slices.ContainsFunc(r.answers[id].proven, func(p wire.Proven) bool { return p.Shard == s.Shard && p.Epoch <= epoch }) {
			copies++
		}
	}
	return copies >= 2
}
