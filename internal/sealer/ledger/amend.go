package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/placement"
)

// This file applies what operators decide about pins, credentials and nodes.

// ErrOvertaken refuses an amendment that was checked against an older state. Check it again.
var ErrOvertaken = errors.New("the registry changed while the request was being checked")

// amendOnce applies all of a or none. A sealer offers it until it is applied, so a copy may
// come late, and must not undo what has followed the first.
func (l *Ledger) amendOnce(a *wire.Amendment) error {
	switch {
	case l.earlier:
		return l.amend(a)
	case a.ID != 0 && slices.Contains(l.Recent, a.ID):
		return fmt.Errorf("%w: it came twice", ErrOvertaken)
	case l.Format >= release.Five && a.IsLate(l.Recent):
		return fmt.Errorf("%w: another change came first", ErrOvertaken)
	case a.ID != 0:
		l.Recent = with(l.Recent[max(0, len(l.Recent)+1-maxRecent):], a.ID)
	}
	if l.hasRevoked(a.By) {
		return errors.New("the operator's credential was revoked")
	}
	before := l.Freeze()
	err := l.amend(a)
	if err != nil {
		for _, r := range l.Revoked[len(before.Revoked):] {
			delete(l.revoked, r.Fingerprint)
		}
		l.State = *before
		l.Freeze()
	}
	return err
}

// amend applies a's parts in order, and returns why it stopped.
func (l *Ledger) amend(a *wire.Amendment) error {
	var before *State
	if len(a.Nodes) > 0 {
		before = l.Freeze()
	}
	for _, info := range a.Nodes {
		if known, ok := l.Peer(info.ID); ok && (info.ID.IsSealer() || info.ID.IsArchive() || known.Addr != info.Addr) {
			if err := l.readdress(known, info, before, a.By != wire.Grantor{}); err != nil {
				return err
			}
		} else if !l.putNode(info) {
			return fmt.Errorf("%v cannot be given that place", info.ID)
		}
	}
	if l.Format >= release.Six {
		if err := l.settleMoves(a.Nodes); err != nil {
			return err
		}
	}
	for _, epoch := range a.Pin {
		if err := l.pin(wire.Pin{Epoch: epoch, Until: wire.NoEpoch}); err != nil {
			return err
		}
	}
	for _, epoch := range a.Unpin {
		l.dropPins(func(p wire.Pin) bool { return p.Holder == 0 && p.Epoch == epoch })
	}
	l.Format = max(l.Format, a.Format)
	if a.AllowMerges {
		l.allowMerges(a.IDSeals)
	}
	if len(a.Lapsed) > 0 {
		l.endUnsigned(func(u Unsigned) bool { return slices.Contains(a.Lapsed, u.Hash) })
	}
	for _, part := range []struct {
		present bool
		apply   func() error
	}{
		{len(a.Revoke) > 0, func() error { return l.revokeAll(a.Revoke, a.OfOperators, a.By) }},
		{len(a.Unsigned) > 0, func() error { return l.allowUnsigned(a.Unsigned, a.By) }},
		{a.Lease != nil, func() error { return l.lease(a.Lease) }},
		{a.Drain != 0, func() error { return l.setStanding(a.Drain, Draining) }},
		{a.Undrain != 0, func() error { return l.setStanding(a.Undrain, Active) }},
		{a.Remove != 0, func() error { return l.remove(a.Remove, a.Force, a.Unchecked) }},
		{a.Invite != nil, func() error { return l.invite(a.Invite, a.UnixMilli, a.By) }},
		{a.Archive != nil, func() error { return l.changeArchiving(a.Archive, a.Invite) }},
		{a.History != nil, func() error { return l.changeHistory(a.History) }},
		{a.Appoint != nil, func() error { return l.appoint(a.Appoint) }},
		{a.Join != nil, func() error { return l.join(a.Join, a.UnixMilli, a.Unchecked) }},
		{a.Parting != nil, func() error { l.part(a.Parting); return nil }},
		{a.Consent != nil, func() error { return l.consent(*a.Consent) }},
	} {
		if part.present {
			if err := part.apply(); err != nil {
				return err
			}
		}
	}
	return nil
}

// Peer returns a sealer, or a node or archive that has not been removed.
func (s *State) Peer(p wire.Peer) (wire.PeerInfo, bool) {
	if seat := s.Seat(p); seat >= 0 {
		return s.Sealers[seat], true
	} else if i := s.archive(p); i >= 0 {
		return s.Archives[i].PeerInfo, true
	}
	if n, err := s.Member(p); err == nil {
		return n.PeerInfo, true
	}
	return wire.PeerInfo{}, false
}

// readdress gives p the addresses of to. It keeps its key and its failure domain,
// so what it holds and what it may say do not change. before is the state at the request's start.
func (l *Ledger) readdress(p, to wire.PeerInfo, before *State, byOperator bool) error {
	if to.Key != p.Key || to.Domain != p.Domain || l.Reseating != nil || l.Retirement != nil && l.Retirement.To.ID == p.ID {
		return fmt.Errorf("%v is not as the request describes it, or a sealer is being replaced", p.ID)
	}
	if to.Addr == p.Addr {
		return nil // The request was repeated.
	}
	if err := l.vacant(wire.PeerInfo{ID: p.ID, Addr: to.Addr, URL: to.URL, WriteURL: to.WriteURL}); err != nil {
		return err
	}
	if err := l.checkMove(p, to, before); err != nil && !l.earlier {
		return err
	}
	var left string
	if byOperator && l.Format >= release.Six {
		left = placement.LocationOf(p).Host
	}
	if p.Addr, p.URL, p.WriteURL = to.Addr, to.URL, to.WriteURL; p.ID.IsArchive() {
		l.editArchive(l.archive(p.ID)).PeerInfo = p
		return nil
	} else if !p.ID.IsSealer() {
		l.putNode(p)
		moved := *l.Node(p.ID)
		moved.Left = left
		l.setNode(&moved)
		return nil
	}
	p.Tenure++ // Every process takes the seat with the highest.
	l.MapVersion++
	l.Sealers, l.SealersVersion = slices.Clone(l.Sealers), l.MapVersion
	l.Sealers[l.Seat(p.ID)] = p
	return nil
}

func (l *Ledger) lease(lease *wire.Lease) error {
	if lease.Holder == 0 {
		return errors.New("a lease needs a holder")
	}
	if lease.Epochs == 0 || l.isArchived(lease.Epoch) {
		l.dropPins(func(p wire.Pin) bool { return p.Holder == lease.Holder })
		return l.leaseArchived(lease)
	}
	return l.pin(wire.Pin{Holder: lease.Holder, Epoch: lease.Epoch, Until: l.Epoch + 1 + uint64(lease.Epochs)})
}

// pin stores p in place of its holder's earlier pin.
func (l *Ledger) pin(p wire.Pin) error {
	others := slices.DeleteFunc(slices.Clone(l.Pinned), func(q wire.Pin) bool {
		return q.Holder == p.Holder && (p.Holder != 0 || q.Epoch == p.Epoch)
	})
	switch {
	case p.Epoch > l.Epoch:
		return fmt.Errorf("epoch %d is not sealed; the newest is %d", p.Epoch, l.Epoch)
	case !l.Provable(p.Epoch):
		return fmt.Errorf("epoch %d has left the proof window", p.Epoch)
	case l.earlier && len(others) >= MaxPins:
		return fmt.Errorf("a registry has at most %d pins", MaxPins)
	}
	// Operators and leases count apart, so that failed exports cannot keep an epoch from being pinned.
	epochs, sharing := map[uint64]bool{p.Epoch: true}, []wire.Pin(nil)
	for _, q := range others {
		if (q.Holder == 0) == (p.Holder == 0) {
			if epochs[q.Epoch] = true; q.Epoch == p.Epoch {
				sharing = append(sharing, q)
			}
		}
	}
	switch {
	case len(epochs) > MaxPins && p.Holder == 0:
		return fmt.Errorf("a registry has at most %d pins", MaxPins)
	case len(epochs) > MaxPins:
		return fmt.Errorf("exports already hold %d epochs, which is the most", MaxPins)
	case len(sharing) >= MaxPins:
		// The others keep the epoch for longer, and a holder that still runs will renew its lease.
		others = without(others, slices.MinFunc(sharing, func(a, b wire.Pin) int { return cmp.Compare(a.Until, b.Until) }))
	}
	l.setPins(append(others, p))
	return nil
}

func (l *Ledger) dropPins(drop func(wire.Pin) bool) {
	if slices.ContainsFunc(l.Pinned, drop) {
		l.setPins(slices.DeleteFunc(slices.Clone(l.Pinned), drop))
	}
}

func (l *Ledger) setPins(pins []wire.Pin) {
	l.Pinned, l.Pins = pins, nil
	for _, p := range pins {
		l.Pins = append(l.Pins, p.Epoch)
	}
	slices.Sort(l.Pins)
	l.Pins = slices.Compact(l.Pins)
}

// expire ends the leases, invitations and allowances whose time has come. Leases count
// epochs, so none runs out while the sealers are down and cannot renew it.
func (l *Ledger) expire() {
	l.dropPins(func(p wire.Pin) bool { return p.Until <= l.Epoch })
	l.Invitations = dropping(l.Invitations, func(i Invitation) bool {
		return i.ExpiresUnixMilli < l.UnixMilli && (l.earlier || !l.mayFinish(&i))
	})
	l.Unsigned = dropping(l.Unsigned, func(u Unsigned) bool { return !u.InForce() && u.Until+wire.AllowanceMemory < l.Epoch })
}

// dropping is slices.DeleteFunc for a list that frozen states share.
func dropping[T any](list []T, drop func(T) bool) []T {
	if !slices.ContainsFunc(list, drop) {
		return list
	}
	return slices.DeleteFunc(slices.Clone(list), drop)
}

// Member returns a node that has not been removed, or why there is none.
func (s *State) Member(p wire.Peer) (*Node, error) {
	switch n := s.Node(p); {
	case n == nil:
		return nil, fmt.Errorf("there is no node called %v", p)
	case n.Standing == Gone:
		return nil, fmt.Errorf("%v was removed", p)
	default:
		return n, nil
	}
}

func (l *Ledger) setStanding(p wire.Peer, standing Standing) error {
	n, err := l.Member(p)
	if err == nil && standing != Active {
		err = l.canSpare(n)
	}
	if err != nil {
		return err
	}
	next := *n
	if next.Standing = standing; standing == Active {
		l.forgive(p)
	}
	l.setNode(&next)
	return nil
}

// canSpare returns nil if the other active nodes have enough failure domains for
// a shard (R12). Even an empty node may be where another's shards are to go.
func (l *Ledger) canSpare(n *Node) error {
	replicas := len(l.Shards[0].Members)
	domains := map[string]bool{}
	for _, other := range l.Nodes {
		if len(domains) >= replicas {
			break
		}
		if other != nil && other != n && other.Standing == Active {
			domains[other.domain()] = true
		}
	}
	if len(domains) < replicas {
		return fmt.Errorf("without %v there would be nodes in %d failure domains, and a shard needs %d: add a node first", n.ID, len(domains), replicas)
	}
	return nil
}

// remove ends a node's boot, so that nothing it has said counts, and revokes its key.
func (l *Ledger) remove(p wire.Peer, force bool, unchecked uint64) error {
	if p.IsArchive() {
		return l.removeArchive(p, force, unchecked)
	}
	n, err := l.Member(p)
	if err != nil {
		if l.Node(p) != nil {
			return nil
		}
		return err
	}
	if len(n.Holds) > 0 && !force {
		return fmt.Errorf("%v still holds %d shards: drain it first", p, len(n.Holds))
	}
	for _, number := range n.Holds {
		members := l.Shards[number].Members
		if slices.Contains(members, p) && slices.ContainsFunc(members, func(q wire.Peer) bool { return l.Node(q).Standing == Gone }) {
			return fmt.Errorf("shard %d has not yet replaced the last node that was removed", number)
		}
		restarted := func(q wire.Peer) bool { return q != p && l.Node(q).BootEpoch+1 >= unchecked }
		if unchecked != 0 && (l.Shards[number].ChangedEpoch >= unchecked || slices.ContainsFunc(members, restarted)) {
			return fmt.Errorf("%w: shard %d has changed", ErrOvertaken, number)
		}
	}
	if err := l.canSpare(n); err != nil {
		return err
	}
	if l.Format >= release.Five && l.RemovalMustWait(p) {
		return fmt.Errorf("%w: the keepers are changing", ErrOvertaken)
	}
	if !l.IsRevoked(n.Key) {
		if err := l.roomInEarlierList(); err != nil {
			return err
		}
		l.addRevocation(n.Key) // No limit applies, since each node is removed once.
	}
	l.forgive(p)
	l.MapVersion++
	next := *n
	next.Addr, next.URL, next.WriteURL, next.MapVersion = "", "", "", l.MapVersion
	next.Standing, next.Boot, next.BootCount = Gone, 0, n.BootCount+1
	l.setNode(&next)
	return nil
}
