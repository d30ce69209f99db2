package ledger

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
	"github.com/shardroot/shardroot/internal/sealer/placement"
	"github.com/shardroot/shardroot/verify"
)

// This file admits new nodes, and gives a machine a sealer's seat: another's, or a new one.

// ErrNoInvitation is the refusal of a secret that the ledger does not know.
var ErrNoInvitation = errors.New("the invitation has expired or was withdrawn, was made by an operator who has been revoked, or is not this registry's")

// An Invitation stays until it expires. One that was used stays for as long as a Join
// whose reply was lost may have to be repeated.
type Invitation struct {
	Digest wire.Hash
	// Place has a Key, a new node's ID, and the domain and site that were left out, once the invitation is used.
	// Until then its Tenure is the one that the seat had when it was made.
	Place            wire.PeerInfo
	ExpiresUnixMilli int64
	By               wire.Grantor  // zero if it is from before that was recorded
	Keys             wire.KeyRange // an archive's
	// Machines is that of an open invitation, which has admitted so many as Admitted. Its Place never changes.
	Machines, Admitted uint32
}

// Walk implements codec.Walker. It leaves By and Keys to the State.
func (i *Invitation) Walk(c *codec.C) {
	i.Digest.Walk(c)
	i.Place.Walk(c)
	if codec.Int(c, &i.ExpiresUnixMilli); release.Six.In(c) {
		codec.Uint(c, &i.Machines)
		codec.Uint(c, &i.Admitted)
	}
}

func (i *Invitation) used() bool { return i.Place.Key != wire.Hash{} }

// mayFinish reports whether the machine that used i may still lack its certificate: a
// node that has never started, or a sealer, whose starts the ledger does not know.
func (s *State) mayFinish(i *Invitation) bool {
	p, ok := s.Peer(i.Place.ID)
	if r := s.Retirement; r != nil && r.To == i.Place {
		return true
	}
	return ok && i.used() && p.Key == i.Place.Key && (p.ID.IsSealer() || p.ID.IsArchive() || s.Node(p.ID).BootCount == 0)
}

// Invitation returns the invitation that j may use at the given time, or why there is none. A node
// that an open one has admitted, and that has never started, is given one that it has used.
func (s *State) Invitation(j *wire.Join, unixMilli int64) (*Invitation, error) {
	if j.Place.Addr != "" {
		if i := slices.IndexFunc(s.Nodes, func(n *Node) bool { return n != nil && n.Key == j.Key && n.BootCount == 0 }); i >= 0 {
			return &Invitation{Digest: j.Digest, Place: s.Nodes[i].PeerInfo}, nil
		}
	}
	switch i := s.invitation(j.Digest); {
	case i < 0 || s.Invitations[i].ExpiresUnixMilli < unixMilli && !s.mayFinish(&s.Invitations[i]):
		return nil, ErrNoInvitation
	case s.Invitations[i].used() && s.Invitations[i].Place.Key != j.Key:
		return nil, fmt.Errorf("the invitation was already used, by %v", s.Invitations[i].Place.ID)
	case (s.Invitations[i].Machines > 0) != (j.Place.Addr != ""):
		return nil, errors.New("only an invitation for many machines lets each name its address, and it needs one")
	case s.Invitations[i].Machines > 0 && s.Invitations[i].Admitted == s.Invitations[i].Machines:
		return nil, fmt.Errorf("the invitation has admitted its %d machines", s.Invitations[i].Machines)
	default:
		return &s.Invitations[i], nil
	}
}

func (s *State) invitation(digest wire.Hash) int {
	return slices.IndexFunc(s.Invitations, func(i Invitation) bool { return i.Digest == digest })
}

// Seat returns the index of a sealer in Sealers and in the registry key, or -1.
func (s *State) Seat(p wire.Peer) int {
	return slices.IndexFunc(s.Sealers, func(info wire.PeerInfo) bool { return info.ID == p })
}

func (l *Ledger) invite(invite *wire.Invite, unixMilli int64, by wire.Grantor) error {
	place := invite.Place
	switch {
	case invite.Withdraw:
		l.Invitations = dropping(l.Invitations, func(i Invitation) bool { return i.Digest == invite.Digest && !i.used() })
		if i := l.invitation(invite.Digest); i >= 0 {
			return fmt.Errorf("the invitation was already used, by %v", l.Invitations[i].Place.ID)
		}
		return nil
	case l.invitation(invite.Digest) >= 0:
		return nil
	case invite.Machines > 0 && place != (wire.PeerInfo{Domain: place.Domain, Site: place.Site}):
		return errors.New("an invitation for many machines admits only nodes, and names no address")
	case len(l.Invitations) >= MaxInvitations:
		return fmt.Errorf("a registry has at most %d invitations that have not expired", MaxInvitations)
	case place.ID == wire.NewSealer, place.ID == wire.NewArchive:
	case place.ID != 0 && l.Seat(place.ID) < 0:
		return fmt.Errorf("there is no sealer called %v", place.ID)
	case place.ID != 0 && len(l.Sealers) == 1:
		return errors.New("the only sealer cannot be replaced, since its successor would have nobody to learn from")
	}
	if err := l.vacant(place); err != nil {
		return err
	}
	located, err := l.locate(place, unixMilli)
	if err == nil && place.ID == wire.NewSealer {
		err = l.mayAddSeat(located)
	}
	if err != nil {
		return err
	}
	place.Key, place.Tenure = wire.Hash{}, 0
	if seat := l.Seat(place.ID); seat >= 0 {
		place.Tenure = l.Sealers[seat].Tenure
	}
	l.Invitations = with(l.Invitations, Invitation{
		Digest: invite.Digest, Place: place, ExpiresUnixMilli: unixMilli + invite.ValidFor.Milliseconds(), By: by, Machines: invite.Machines,
	})
	return nil
}

// mayAddSeat returns nil if the registry would be no weaker for a new sealer at place.
func (s *State) mayAddSeat(place wire.PeerInfo) error {
	switch n := len(s.Sealers); {
	case n == 1:
		return errors.New("an only sealer cannot be given a second, since no root would come until that ran; restore an export into a registry with three")
	case n >= wire.MaxSealers:
		return fmt.Errorf("a registry has at most %d sealers", wire.MaxSealers)
	}
	for _, kind := range []struct {
		name string
		of   func(wire.PeerInfo) string
	}{{"domain", func(p wire.PeerInfo) string { return p.Domain }}, {"site", func(p wire.PeerInfo) string { return p.Site }}} {
		seats := map[string]int{}
		for _, p := range s.Sealers {
			seats[kind.of(p)]++
		}
		// Of two places, one has a majority whatever is done.
		if n, there := len(s.Sealers), seats[kind.of(place)]; len(seats) > 2 && there < keeper.Majority(n) && there+1 >= keeper.Majority(n+1) {
			return fmt.Errorf("the %s %q would have %d of %d sealers, so that roots would stop without it", kind.name, kind.of(place), there+1, n+1)
		}
	}
	return nil
}

// vacant returns nil if no other process has one of place's addresses, or its key.
func (l *Ledger) vacant(place wire.PeerInfo) error {
	peers := slices.Clone(l.Sealers)
	for _, n := range l.Nodes {
		if n != nil {
			peers = append(peers, n.PeerInfo)
		}
	}
	for _, a := range l.Archives {
		peers = append(peers, a.PeerInfo)
	}
	if l.IsRevoked(place.Key) && place.Key != (wire.Hash{}) {
		return errors.New("that key was revoked")
	}
	wanted := place.Addresses()
	for _, p := range peers {
		if p.Key == place.Key && p.Key != (wire.Hash{}) {
			return fmt.Errorf("that key is already %v's", p.ID)
		}
		for _, addr := range p.Addresses() {
			same := func(want string) bool { return want == addr || !l.earlier && placement.SameAddress(want, addr) }
			if p.ID != place.ID && slices.ContainsFunc(wanted, same) {
				return fmt.Errorf("%v already has the address %s", p.ID, addr)
			}
		}
	}
	return nil
}

func (l *Ledger) join(j *wire.Join, unixMilli int64, unchecked uint64) error {
	invitation, err := l.Invitation(j, unixMilli)
	if err != nil || invitation.used() {
		return err
	}
	place := invitation.Place
	if place.Key = j.Key; invitation.Machines > 0 {
		place.Addr, place.URL, place.WriteURL = j.Place.Addr, j.Place.URL, j.Place.WriteURL
	}
	if err := l.vacant(place); err != nil {
		return err
	}
	if place, err = l.locateBeside(place, j.Beside, unixMilli); err != nil {
		return err
	}
	if place.ID == wire.NewSealer {
		// No first folder knows of the seat, and a tenure is how a process tells that it has missed a change.
		if err = l.mayAddSeat(place); err == nil {
			place.ID, place.Tenure = wire.Sealer(len(l.Sealers)+1), 1
			err = l.startReseating(place, j, unchecked)
		}
	} else if place.ID.IsSealer() {
		place.Tenure = l.Sealers[l.Seat(place.ID)].Tenure + 1
		err = l.startReseating(place, j, unchecked)
	} else if place.ID.IsArchive() {
		place.ID, err = l.addArchive(place, invitation.Keys)
	} else if place.ID = wire.Node(max(1, len(l.Nodes))); !l.putNode(place) {
		err = fmt.Errorf("all %d node numbers are used", MaxNodeNumber)
	}
	if err != nil {
		return err
	}
	l.Invitations = slices.Clone(l.Invitations)
	if used := &l.Invitations[l.invitation(j.Digest)]; used.Machines > 0 {
		used.Admitted++
	} else {
		used.Place = place
	}
	return nil
}

// A Reseating is a change of sealers, for a seat's successor or a new seat, that is
// decided and not yet signed. Sealers
// sign it only now, so no two successions of one registry key are ever signed.
// It names the next epoch, which is therefore not sealed until it is complete.
// The majority that could seal it is also enough to sign.
type Reseating struct {
	To       wire.PeerInfo
	Signer   [ed25519.PublicKeySize]byte
	Consents []wire.Signature
	// Appoints, unless nil, takes force with the succession. The seat then stays with its holder.
	Appoints *wire.Appointment
}

// Walk implements codec.Walker.
func (h *Reseating) Walk(c *codec.C) {
	h.To.Walk(c)
	c.Fixed(h.Signer[:])
	if codec.List(c, &h.Consents); release.Six.In(c) {
		codec.Optional(c, &h.Appoints)
	}
}

// Succession returns what the sealers of key sign for the Reseating under way.
func (s *State) Succession(key *verify.RegistryKey) verify.Succession {
	next := verify.Succession{Epoch: s.Epoch + 1, Sealers: key.Sealers(s.Epoch)}
	next.Sealers = seated(next.Sealers, s.Seat(s.Reseating.To.ID), s.Reseating.Signer[:])
	return next
}

// seated returns a copy of a list by seat, with an item in a seat, or at the end if that is -1.
func seated[T any](list []T, seat int, item T) []T {
	if seat < 0 {
		return with(list, item)
	}
	return slices.Concat(list[:seat], []T{item}, list[seat+1:])
}

// keyToSucceed returns the registry key if a Reseating may start. It refuses whatever
// that key would, since one that cannot complete would end all sealing.
func (l *Ledger) keyToSucceed() (*verify.RegistryKey, error) {
	key, err := verify.ParseRegistryKey(l.RegistryKey)
	if err != nil {
		return nil, err
	}
	switch past := key.Successions(); {
	case l.Reseating != nil || l.Retirement != nil || len(past) > 0 && past[len(past)-1].Epoch > l.Epoch:
		return nil, errors.New("another sealer is being replaced or added")
	case len(past) >= verify.MaxSuccessions:
		return nil, fmt.Errorf("sealers can be replaced at most %d times", verify.MaxSuccessions)
	}
	return key, nil
}

func (l *Ledger) startReseating(to wire.PeerInfo, j *wire.Join, unchecked uint64) error {
	key, err := l.keyToSucceed()
	if err != nil {
		return err
	}
	switch past := key.Successions(); {
	case unchecked != 0 && len(past) > 0 && past[len(past)-1].Epoch >= unchecked:
		return fmt.Errorf("%w: another sealer was replaced or added", ErrOvertaken)
	case slices.ContainsFunc(key.Sealers(l.Epoch), func(k ed25519.PublicKey) bool { return k.Equal(ed25519.PublicKey(j.Signer[:])) }):
		return errors.New("that signing key is already a sealer's")
	}
	if h := (Reseating{To: to, Signer: j.Signer}); l.Format >= release.Six && l.Seat(to.ID) >= 0 {
		l.retire(h, len(key.Successions())+1, j.Without)
	} else {
		l.Reseating = &h
	}
	return nil
}

// consent counts one sealer's signature, and completes the Reseating with a majority.
func (l *Ledger) consent(signature wire.Signature) error {
	if l.Reseating == nil || slices.ContainsFunc(l.Reseating.Consents, func(s wire.Signature) bool { return s.Sealer == signature.Sealer }) {
		return nil
	}
	key, err := verify.ParseRegistryKey(l.RegistryKey)
	if err != nil {
		return err
	}
	next, signers := l.Succession(key), key.Sealers(l.Epoch)
	if int(signature.Sealer) >= len(signers) ||
		!ed25519.Verify(signers[signature.Sealer], key.SuccessionText(next.Epoch, next.Sealers), signature.Bytes[:]) {
		return errors.New("the signature is not a sealer's consent to this reseating")
	}
	h := *l.Reseating
	h.Consents = with(h.Consents, signature)
	if l.Reseating = &h; len(h.Consents) <= len(signers)/2 {
		return nil
	}
	for _, s := range h.Consents {
		next.Signatures = append(next.Signatures, verify.Signature(s))
	}
	next.Signatures = rootlog.Sorted(next.Signatures)
	if key, err = key.Succeed(next); err != nil {
		return err
	}
	seat := l.Seat(h.To.ID)
	if h.Appoints != nil {
		l.RecoveryKeys = h.Appoints.Keys
	} else if seat >= 0 {
		l.addRevocation(l.Sealers[seat].Key) // Past any limit, if need be.
	}
	l.MapVersion++
	l.RegistryKey, l.Sealers, l.SealersVersion, l.Reseating = key.Bytes(), seated(l.Sealers, seat, h.To), l.MapVersion, nil
	return nil
}
