package ledger

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// amend applies a, and checks that it is refused with the text, or with none accepted.
func amend(t *testing.T, l *Ledger, a wire.Amendment, refusal string) {
	t.Helper()
	got := apply(t, l, &Entry{Amendment: a}).Refusal
	if (got == nil) != (refusal == "") || got != nil && !strings.Contains(got.Error(), refusal) {
		t.Fatalf("got the refusal %v, want %q", got, refusal)
	}
}

func TestAnEpochIsPinnedWhileAnyoneHoldsIt(t *testing.T) {
	l := started(t)
	seal(t, l, nil)
	lease := func(holder uint64, epochs uint32) wire.Amendment {
		return wire.Amendment{Lease: &wire.Lease{Holder: holder, Epoch: 1, Epochs: epochs}}
	}
	for _, a := range []wire.Amendment{lease(7, 2), lease(8, 100), {Pin: []uint64{1}}, {Unpin: []uint64{1}}, lease(8, 0)} {
		amend(t, l, a, "")
	}
	for range 3 * window {
		amend(t, l, lease(7, 2), "")
		seal(t, l, nil)
	}
	if seal(t, l, nil); !l.Provable(1) {
		t.Fatal("the lease ended early")
	}
	if seal(t, l, nil); l.Provable(1) {
		t.Fatal("the lease outlived its holder")
	}
	amend(t, l, lease(7, 2), "left the proof window")
}

func TestARemovedNodeCountsForNothing(t *testing.T) {
	l := started(t)
	amend(t, l, wire.Amendment{Remove: 3}, "drain it first")
	amend(t, l, wire.Amendment{Remove: 3, Force: true}, "")
	amend(t, l, wire.Amendment{Remove: 2, Force: true}, "not yet replaced")
	amend(t, l, wire.Amendment{Drain: 4}, "2 failure domains")
	amend(t, l, wire.Amendment{Undrain: 3}, "was removed")
	apply(t, l, &Entry{Registrations: []Registration{{3, wire.Hello{Boot: 9}}}})
	for count := range uint64(4) {
		cut := nextCut(l)
		cut.Backup.BootCount = count
		if seal(t, l, []Cut{cut}).Cut.Seq != 0 {
			t.Fatal("a removed node's attestation sealed a cut")
		}
	}
}

func invite(digest byte, place wire.PeerInfo) wire.Amendment {
	return wire.Amendment{Invite: &wire.Invite{Digest: wire.Hash{digest}, Place: place, ValidFor: time.Second}}
}

func TestAnInvitationWorksOnceAndInTime(t *testing.T) {
	l := started(t)
	join := func(digest, key byte, unixMilli int64) wire.Amendment {
		return wire.Amendment{UnixMilli: unixMilli, Join: &wire.Join{Digest: wire.Hash{digest}, Key: wire.Hash{key}}}
	}
	amend(t, l, invite(1, wire.PeerInfo{Addr: "x:1"}), "")
	amend(t, l, invite(2, wire.PeerInfo{Addr: "x:1"}), "")
	amend(t, l, join(3, 1, 0), "not this registry's")
	amend(t, l, join(1, 1, 1001), "expired")
	amend(t, l, join(1, 1, 1000), "")
	amend(t, l, invite(1, wire.PeerInfo{Addr: "x:1"}), "") // A late copy does not make it new again.
	amend(t, l, join(1, 1, 1000), "")
	amend(t, l, join(1, 2, 1000), "already used")
	amend(t, l, join(2, 2, 1000), "already has the address")
	if len(l.Nodes) != 7 || l.Node(6).Key != (wire.Hash{1}) {
		t.Errorf("got %d node numbers, want only node-6 added", len(l.Nodes))
	}
	apply(t, l, &Entry{Seal: &Seal{Epoch: 1, UnixMilli: 1001}})
	amend(t, l, join(1, 1, 2000), "") // The machine has yet to finish joining.
	amend(t, l, join(1, 2, 2000), "already used")
	amend(t, l, join(2, 2, 2000), "expired")
	apply(t, l, &Entry{Registrations: []Registration{{6, wire.Hello{Boot: 9}}}})
	if seal(t, l, nil); len(l.Invitations) > 0 {
		t.Error("expired invitations are kept")
	}
}

func TestNothingIsSealedUntilAReseatingIsSigned(t *testing.T) {
	l, setup := started(t), committest.New(t, committest.Small())
	var private []ed25519.PrivateKey
	var public []ed25519.PublicKey
	for i := range byte(4) {
		private = append(private, ed25519.NewKeyFromSeed(slices.Repeat([]byte{i}, ed25519.SeedSize)))
		public = append(public, private[i].Public().(ed25519.PublicKey))
		l.Sealers = append(l.Sealers, wire.PeerInfo{ID: wire.Sealer(int(i) + 1), Key: wire.Hash{1, i}})
	}
	key, err := verify.NewRegistryKey(setup.Params, setup.VerifyingKey, public[:3])
	if err != nil {
		t.Fatal(err)
	}
	l.RegistryKey, l.Sealers = key.Bytes(), l.Sealers[:3]
	join := func(digest byte, signer int) wire.Amendment {
		return wire.Amendment{Join: &wire.Join{Digest: wire.Hash{digest}, Key: wire.Hash{2, digest}, Signer: [32]byte(public[signer])}}
	}
	consent := func(sealer int, epoch uint64) wire.Amendment {
		signature, err := rootlog.SignSuccession(key, private[sealer], epoch, []ed25519.PublicKey{public[0], public[3], public[2]})
		if err != nil {
			t.Fatal(err)
		}
		return wire.Amendment{Consent: new(wire.Signature(signature))}
	}
	amend(t, l, invite(1, wire.PeerInfo{ID: wire.Sealer(2)}), "")
	amend(t, l, invite(2, wire.PeerInfo{ID: wire.Sealer(3)}), "")
	amend(t, l, join(1, 0), "already a sealer's")
	amend(t, l, join(1, 3), "")
	amend(t, l, join(2, 3), "being replaced")
	parting := func(number, sealer int) wire.Amendment {
		return wire.Amendment{Parting: &wire.Parting{Number: number, Sealers: []wire.Peer{wire.Sealer(sealer)}}}
	}
	for _, a := range []wire.Amendment{parting(1, 1), parting(1, 2), parting(2, 3), consent(0, 1), consent(1, 1)} {
		if amend(t, l, a, ""); l.Reseating != nil || l.Retirement == nil {
			t.Fatalf("after %+v the reseating is %+v, though sealer-3 has not promised", a, l.Reseating)
		}
	}
	amend(t, l, parting(1, 3), "")
	amend(t, l, consent(2, 1), "")
	amend(t, l, consent(2, 1), "")
	amend(t, l, consent(0, 2), "not a sealer's consent")
	if seal(t, l, nil); l.Epoch != 0 || l.Sealers[1].Tenure != 0 {
		t.Fatalf("with one consent, got epoch %d and %+v", l.Epoch, l.Sealers[1])
	}
	amend(t, l, consent(0, 1), "")
	amend(t, l, join(2, 1), "being replaced") // Two successions cannot start with one epoch.
	seal(t, l, nil)
	overtaken := join(2, 1)
	overtaken.Unchecked = 1
	amend(t, l, overtaken, "another sealer was replaced")
	next, err := verify.ParseRegistryKey(l.RegistryKey)
	if err != nil {
		t.Fatal(err)
	}
	if l.Epoch != 1 || !next.Sealers(0)[1].Equal(public[1]) || !next.Sealers(1)[1].Equal(public[3]) || !slices.Equal(l.Revoked, []wire.Revocation{{Fingerprint: wire.Hash{1, 1}, Epoch: 1}}) {
		t.Errorf("got epoch %d, successions %+v and revocations %x", l.Epoch, next.Successions(), l.Revoked)
	}
}

func TestASeatIsAddedOnlyWhereItWeakensNothing(t *testing.T) {
	for _, c := range []struct{ domains, sites, domain, site, refusal string }{
		{"abc", "", "d", "", ""},
		{"abc", "", "a", "", ""},
		{"abca", "", "b", "", ""},
		{"abca", "", "a", "", `the domain "a" would have 3 of 5 sealers`},
		{"abcd", "xyzx", "e", "x", `the site "x" would have 3 of 5 sealers`},
		{"abcd", "xyxy", "e", "x", ""},
		{"aaa", "", "a", "", ""},
		{"a", "", "b", "", "an only sealer"},
		{"abcdefg", "", "h", "", "at most 7"},
	} {
		l := started(t)
		for i := range c.domains {
			seat := wire.PeerInfo{ID: wire.Sealer(i + 1), Domain: c.domains[i : i+1]}
			if c.sites != "" {
				seat.Site = c.sites[i : i+1]
			}
			l.Sealers = append(l.Sealers, seat)
		}
		amend(t, l, invite(1, wire.PeerInfo{ID: wire.NewSealer, Addr: "new:1", Domain: c.domain, Site: c.site}), c.refusal)
	}
}
