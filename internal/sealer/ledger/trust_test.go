package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

var alice, bob = wire.Grantor{Key: wire.Hash{1, 1}, Name: wire.Hash{1, 2}}, wire.Grantor{Key: wire.Hash{2, 1}, Name: wire.Hash{2, 2}}

func by(operator wire.Grantor, a wire.Amendment) wire.Amendment {
	a.By = operator
	return a
}

func revoking(fingerprints ...wire.Hash) wire.Amendment { return wire.Amendment{Revoke: fingerprints} }

func allowing(names ...string) (a wire.Amendment) {
	for _, name := range names {
		a.Unsigned = append(a.Unsigned, []byte(name))
	}
	return a
}

func reopened(t *testing.T, l *Ledger) *Ledger {
	t.Helper()
	l, err := Restore(params, codec.Append(nil, &l.State))
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func TestRevokingAnOperatorEndsWhatItGranted(t *testing.T) {
	for name, fingerprint := range map[string]wire.Hash{"by its key": alice.Key, "by its name": alice.Name} {
		t.Run(name, func(t *testing.T) {
			l := started(t)
			join := func(digest byte) wire.Amendment {
				return wire.Amendment{Join: &wire.Join{Digest: wire.Hash{digest}, Key: wire.Hash{9, digest}}}
			}
			for i, operator := range []wire.Grantor{alice, alice, bob, {}} {
				amend(t, l, by(operator, invite(byte(i), wire.PeerInfo{Addr: fmt.Sprint("x:", i)})), "")
			}
			amend(t, l, join(1), "")
			amend(t, l, by(alice, allowing("hers", "taken over")), "")
			amend(t, l, by(bob, allowing("taken over")), "")
			l = reopened(t, l)
			amend(t, l, by(bob, revoking(fingerprint)), "")
			amend(t, l, join(0), "revoked")
			amend(t, l, join(1), "")
			amend(t, l, join(2), "")
			amend(t, l, join(3), "revoked") // Nobody knows who made it.
			if hers, other := l.Unsigned[0], l.Unsigned[1]; hers.Until != l.Epoch+1 || !other.InForce() {
				t.Errorf("the allowances end with epochs %d and %d", hers.Until, other.Until)
			}
			// This was on its way through the log.
			amend(t, l, by(alice, invite(7, wire.PeerInfo{Addr: "x:7"})), "revoked")
		})
	}
}

func TestLapsedCredentialsGiveUpTheirPlaces(t *testing.T) {
	l := started(t)
	var names []string
	for i := range MaxUnsigned {
		names = append(names, fmt.Sprint(i))
	}
	amend(t, l, allowing(names...), "")
	amend(t, l, allowing("0"), "")
	next := allowing("one more")
	amend(t, l, next, "at most")
	next.Lapsed = []wire.Hash{sha256.Sum256([]byte("5"))}
	amend(t, l, next, "")
	for range wire.AllowanceMemory + 1 {
		seal(t, l, nil)
	}
	if len(l.Unsigned) != MaxUnsigned+1 {
		t.Error("an allowance was forgotten while a backup may need it")
	}
	if seal(t, l, nil); len(l.Unsigned) != MaxUnsigned {
		t.Errorf("%d allowances are listed, want %d", len(l.Unsigned), MaxUnsigned)
	}
}

func fingerprint(i int) (h wire.Hash) {
	binary.BigEndian.PutUint64(h[8:], uint64(i+1))
	return h
}

// fingerprints returns n that differ from each other, and from those of any other first.
func fingerprints(first byte, n int) (all []wire.Hash) {
	for i := range n {
		all = append(all, fingerprint(i))
		all[i][0] = first
	}
	return all
}

// having returns a ledger with n revocations, of fingerprint(0) and on.
func having(t *testing.T, n int) *Ledger {
	l := started(t)
	l.Revoked = make([]wire.Revocation, n)
	for i := range l.Revoked {
		l.Revoked[i].Fingerprint = fingerprint(i)
	}
	l.indexRevocations()
	return l
}

func revokingOperators(fingerprints ...wire.Hash) wire.Amendment {
	return wire.Amendment{Revoke: fingerprints, OfOperators: true}
}

func TestNoOperatorUsesUpTheOthersRevocations(t *testing.T) {
	l := having(t, SharedRevocations)
	amend(t, l, by(alice, revoking(fingerprints(1, OwnRevocations)...)), "")
	amend(t, l, by(alice, revoking(fingerprint(-3))), "another operator")
	amend(t, l, by(alice, revokingOperators(fingerprints(2, OwnRevocations)...)), "")
	l = reopened(t, l)
	amend(t, l, by(alice, revokingOperators(fingerprint(-3))), "another operator")
	amend(t, l, by(alice, wire.Amendment{Remove: 5}), "")
	amend(t, l, by(bob, revoking(alice.Name)), "")
	if !l.IsRevoked(fingerprint(0)) || !l.IsRevoked(alice.Name) {
		t.Error("a revocation is missing")
	}
}

func TestPublishersLeaveRoomToRevokeOperatorsAndRemoveNodes(t *testing.T) {
	l := having(t, MaxRevocations-OwnRevocations)
	amend(t, l, by(alice, revoking(fingerprints(1, OwnRevocations)...)), "")
	amend(t, l, by(bob, invite(1, wire.PeerInfo{Addr: "x:1"})), "")
	node := l.Node(5).Key
	amend(t, l, by(alice, wire.Amendment{Remove: 5}), "")
	amend(t, l, by(alice, revokingOperators(bob.Name)), "")
	amend(t, l, wire.Amendment{Join: &wire.Join{Digest: wire.Hash{1}, Key: wire.Hash{9}}}, "revoked")
	if l = reopened(t, l); !l.IsRevoked(fingerprint(0)) || !l.IsRevoked(node) || !l.IsRevoked(bob.Name) {
		t.Error("a revocation is missing")
	}
}

func TestARevocationDoesNotCopyTheList(t *testing.T) {
	l, copies := having(t, 1000), 0
	for _, next := range fingerprints(1, 200) {
		before := l.Freeze()
		if amend(t, l, by(alice, revoking(next, fingerprint(7), next)), ""); &l.Revoked[0] != &before.Revoked[0] {
			copies++
		}
	}
	if len(l.Revoked) != 1200 || copies > 1 {
		t.Errorf("got %d revocations with %d copies, want 1200 with one", len(l.Revoked), copies)
	}
}

func TestExportsDoNotUseUpThePins(t *testing.T) {
	l := started(t)
	l.WindowEpochs = 1000
	for range MaxPins + 1 {
		seal(t, l, nil)
	}
	lease := func(holder, epoch uint64) wire.Amendment {
		return wire.Amendment{Lease: &wire.Lease{Holder: holder, Epoch: epoch, Epochs: 300}}
	}
	for holder := range uint64(3 * MaxPins) { // One export fails again and again.
		amend(t, l, lease(holder+1, 0), "")
	}
	if len(l.Pinned) != MaxPins {
		t.Errorf("one epoch has %d leases, want %d", len(l.Pinned), MaxPins)
	}
	for epoch := range uint64(MaxPins) {
		amend(t, l, lease(1000+epoch, epoch), "")
		amend(t, l, wire.Amendment{Pin: []uint64{epoch + 1}}, "")
	}
	amend(t, l, lease(2000, MaxPins), "exports already hold")
	amend(t, l, wire.Amendment{Pin: []uint64{0}}, "at most 64 pins")
}

func TestARefusedAmendmentChangesNothing(t *testing.T) {
	l := started(t)
	at := func(p wire.Peer, addr string) wire.PeerInfo {
		info := l.Node(p).PeerInfo
		info.Addr = addr
		return info
	}
	amend(t, l, wire.Amendment{Nodes: []wire.PeerInfo{at(3, "c:1")}}, "")
	before := string(codec.Append(nil, &l.State))
	amend(t, l, wire.Amendment{Nodes: []wire.PeerInfo{at(1, "a:1"), at(2, "c:1")}}, "already has the address")
	amend(t, l, wire.Amendment{Pin: []uint64{0}, Revoke: []wire.Hash{{7}}, Drain: 9}, "no node")
	if string(codec.Append(nil, &l.State)) != before || l.IsRevoked(wire.Hash{7}) {
		t.Error("the state has changed")
	}
}

func TestAnAddressIsTakenInEverySpellingOfItsHost(t *testing.T) {
	l := started(t)
	move := func(p wire.Peer, addr string) wire.Amendment {
		info := l.Node(p).PeerInfo
		info.Addr = addr
		return wire.Amendment{Nodes: []wire.PeerInfo{info}}
	}
	amend(t, l, move(1, "db.example:1"), "")
	amend(t, l, move(2, "DB.example:1"), "already has the address")
	amend(t, l, move(2, "db.example.:1"), "already has the address")
	amend(t, l, move(2, "DB.example:2"), "")
	amend(t, l, move(1, "DB.example:1"), "")
}

func TestALateCopyOfAnAmendmentUndoesNothing(t *testing.T) {
	l := started(t)
	pin := wire.Amendment{ID: 1, Pin: []uint64{0}}
	amend(t, l, pin, "")
	amend(t, l, wire.Amendment{ID: 3, Unpin: []uint64{0}}, "")
	l = reopened(t, l)
	if amend(t, l, pin, "twice"); len(l.Pins) > 0 {
		t.Errorf("%v are pinned", l.Pins)
	}
}

// A log that is applied again must give the state that it gave under the release that wrote it.
func TestEntriesOfAnEarlierVersionKeepTheirRules(t *testing.T) {
	l := started(t)
	amendment := wire.Amendment{Pin: []uint64{0}, Drain: 9}
	// No registrations, grants, seal, reliefs or unsigned prefixes follow.
	data := append(codec.Append([]byte{signedVersion}, codec.Func(amendment.WalkFirst)), 0, 0, 0, 0, 0)
	var e Entry
	if err := codec.Decode(data, &e); err != nil {
		t.Fatal(err)
	}
	if apply(t, l, &e).Refusal == nil || len(l.Pins) != 1 {
		t.Errorf("%v are pinned, want the part before the refusal applied", l.Pins)
	}
}

func TestARegistryThatHasRevokedVeryManyCanRevokeMore(t *testing.T) {
	l := having(t, MaxRevocations)
	l.Format = 4
	amend(t, l, by(alice, revoking(fingerprint(-3))), "from format 5 on")
	l.Format = 5
	if amend(t, l, by(alice, revoking(fingerprint(-3))), ""); !reopened(t, l).IsRevoked(fingerprint(-3)) {
		t.Error("the revocation is missing")
	}
}
