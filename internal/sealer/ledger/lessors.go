package ledger

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file keeps each list of lessors that could still give an archive a lease. wire.Lessors has the argument.

// A Term is a list of lessors, with the epochs whose statements name it.
type Term struct {
	wire.Lessors
	// Until is the first epoch whose statement no longer names the list, or wire.NoEpoch.
	Until uint64
	// Onward are the lessors that have stored the statement of Until or a later one, and so lead an archive away from this list.
	Onward []wire.Peer
}

// Walk implements codec.Walker.
func (t *Term) Walk(c *codec.C) {
	t.Lessors.Walk(c)
	codec.Uint(c, &t.Until)
	codec.Each(c, &t.Onward, codec.Uint[wire.Peer])
}

// MayHold reports whether an archive may still go by the term, even if its disk has never gone back.
func (t *Term) MayHold(a *Archive) bool { return a.StoredStatement < t.Until }

// Covers reports whether no round under a term can give a lease any more without the news that some lessors have.
// held says that an archive without that news may hold the term.
//
// Against a backup that may one day be restored, most lessors are enough, and those that were removed count as gone, since
// the operator must not need them for ever. An archive that holds the term may be cut off with those right now, or with a liar.
func (s *State) Covers(t *Term, has func(wire.Peer) bool, held bool) bool {
	told := func(p wire.Peer) bool { return has(p) || slices.Contains(t.Onward, p) }
	return t.Spread(func(p wire.Peer) bool { return told(p) || s.isRemoved(p) }, held) && (!held || t.Spread(told, false))
}

// Untold returns those of a term's lessors that are still in the registry, and are not known to lead an archive onward.
func (s *State) Untold(t *Term) []wire.Peer {
	return t.Without(func(p wire.Peer) bool { return slices.Contains(t.Onward, p) || s.isRemoved(p) })
}

func (s *State) isRemoved(p wire.Peer) bool {
	if p.IsSealer() {
		return !slices.ContainsFunc(s.Sealers, func(seat wire.PeerInfo) bool { return seat.ID == p })
	}
	n := s.Node(p)
	return n == nil || n.Standing == Gone
}

// Lingering returns the lessors of ended terms that are not yet known to lead an archive onward.
// Each comes with the earliest statement by which it would.
func (s *State) Lingering() map[wire.Peer]uint64 {
	lingering := map[wire.Peer]uint64{}
	for _, t := range slices.Backward(s.Terms) {
		for _, p := range s.Untold(&t) {
			if t.Until != wire.NoEpoch {
				lingering[p] = t.Until
			}
		}
	}
	return lingering
}

// noteShown records that a lessor has stored the statement of an epoch.
func (l *Ledger) noteShown(p wire.Peer, epoch uint64) {
	l.Terms = slices.Clone(l.Terms)
	for i := range l.Terms {
		if t := &l.Terms[i]; t.Until <= min(epoch, l.Epoch) && slices.Contains(t.Peers, p) && !slices.Contains(t.Onward, p) {
			t.Onward = with(t.Onward, p)
		}
	}
}

// nameLessors returns what the annex of the newest epoch says of the lessors, which is nothing in a registry without archives.
// It begins a term if they have changed, and forgets the terms that are over.
func (l *Ledger) nameLessors() []byte {
	var roll wire.Roll
	if len(l.Archives) > 0 {
		for _, seat := range l.Sealers {
			roll.Peers = append(roll.Peers, seat.ID)
		}
		for _, p := range l.Committee.Keepers {
			if n := l.Node(p); n != nil {
				roll.Peers, roll.Keepers = append(roll.Peers, p), append(roll.Keepers, n.PeerInfo)
			}
		}
	}
	roll.Since = l.Epoch
	if i := slices.IndexFunc(l.Terms, func(t Term) bool { return t.Until == wire.NoEpoch }); i >= 0 && slices.Equal(l.Terms[i].Peers, roll.Peers) {
		roll.Since = l.Terms[i].Since
	} else if i >= 0 {
		l.Terms = slices.Clone(l.Terms)
		l.Terms[i].Until = l.Epoch
	}
	l.Terms = dropping(l.Terms, l.isOver)
	if len(roll.Peers) == 0 {
		return nil
	} else if roll.Since == l.Epoch {
		l.Terms = with(l.Terms, Term{Lessors: roll.Lessors, Until: wire.NoEpoch})
	}
	return codec.Append(nil, &roll)
}

// isOver reports whether no change of the retention need ever wait for a term again.
func (l *Ledger) isOver(t Term) bool {
	held := slices.ContainsFunc(l.Archives, func(a Archive) bool { return t.MayHold(&a) })
	return t.Until != wire.NoEpoch && l.Covers(&t, func(wire.Peer) bool { return false }, held)
}
