package admin

import (
	"crypto/sha256"
	"log/slog"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/pki/pkitest"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// An upgrading sealer applies each amendment at once, to a ledger of format 4.
type upgrading struct {
	punctual
	t      *testing.T
	ledger *ledger.Ledger
}

func newUpgrading(t *testing.T) *upgrading {
	release.Use(4)
	t.Cleanup(func() { release.Use(release.Newest) })
	s, authority := newStandIn(), pkitest.NewAuthority(t)
	deputy, err := authority.NewDeputy()
	if err != nil {
		t.Fatal(err)
	}
	u := &upgrading{punctual{s}, t, &ledger.Ledger{State: *s.State()}}
	s.desk.Sealer, s.desk.Log = u, slog.New(slog.DiscardHandler)
	s.desk.Welcome.Authority, s.desk.Welcome.Issuer = authority.Certificate(), deputy.PEM()
	return u
}

func (u *upgrading) State() *ledger.State { return u.ledger.Freeze() }

func (u *upgrading) Amend(a wire.Amendment) {
	refusal := u.ledger.Apply(&ledger.Entry{Amendment: a}).Refusal
	u.desk.Amended(a.ID, u.State(), refusal)
}

func (u *upgrading) amend(a *wire.Amendment, refusal string) {
	u.t.Helper()
	_, err := u.desk.amend(u.t.Context(), u.State(), pki.Identity{}, a, wire.Grantor{})
	wantRefusal(u.t, err, refusal)
}

func (u *upgrading) invite(secret byte, place wire.PeerInfo, refusal string) {
	u.t.Helper()
	whole := [32]byte{secret}
	u.amend(&wire.Amendment{Invite: &wire.Invite{Digest: sha256.Sum256(whole[:]), Place: place, ValidFor: time.Hour}}, refusal)
}

func (u *upgrading) join(secret byte, refusal string, beside ...wire.Hash) (self wire.PeerInfo) {
	u.t.Helper()
	key, err := pki.NewKey()
	if err != nil {
		u.t.Fatal(err)
	}
	r := &wire.JoinRequest{Secret: [32]byte{secret}, Program: release.This()}
	if r.Request, err = key.Request(beside...); err != nil {
		u.t.Fatal(err)
	}
	welcome, err := wire.As[*wire.Welcome](u.desk.Answer(u.t.Context(), nil, r))
	if wantRefusal(u.t, err, refusal); err == nil {
		self = welcome.Self
	}
	return self
}

func wantPlace(t *testing.T, p wire.PeerInfo, domain, site string) {
	t.Helper()
	if p.Domain != domain || p.Site != site {
		t.Errorf("%s is in the domain %q and the site %q, want %q and %q", p.Addr, p.Domain, p.Site, domain, site)
	}
}

var rackedArchive = wire.PeerInfo{ID: wire.NewArchive, Addr: "new:1", Domain: "rack", Site: "east"}

func TestAnArchiveHoldsItsMachineToADomainInFormatFour(t *testing.T) {
	u := newUpgrading(t)
	u.invite(1, wire.PeerInfo{Addr: "new:2"}, "")
	u.invite(2, rackedArchive, "")
	u.invite(4, wire.PeerInfo{Addr: "elsewhere:2"}, "")
	u.join(2, "")
	u.join(1, "invite it again with --domain rack")
	u.invite(5, wire.PeerInfo{Addr: "new:4", Domain: "other"}, "cannot also be in")
	u.invite(6, wire.PeerInfo{Addr: "NEW:5"}, "")

	moved := u.join(4, "")
	wantPlace(t, moved, "elsewhere", "")
	moved.Addr = "further:2"
	u.amend(&wire.Amendment{Nodes: []wire.PeerInfo{moved}}, "")

	for _, secret := range []byte{6, 1} {
		wantPlace(t, u.join(secret, ""), "rack", "east")
	}
	moved.Addr = "new:6"
	u.amend(&wire.Amendment{Nodes: []wire.PeerInfo{moved}}, `failure domain "rack"`)
}

func TestAnInvitationKeepsWhatAnArchivesInvitationLentItInFormatFour(t *testing.T) {
	u := newUpgrading(t)
	u.invite(1, rackedArchive, "")
	u.invite(2, wire.PeerInfo{Addr: "new:2"}, "")
	u.join(1, "")
	wantPlace(t, u.join(2, ""), "rack", "east")
}

func TestASecondNameInAFolderGetsNoSecondDomainInFormatFour(t *testing.T) {
	u := newUpgrading(t)
	u.invite(1, wire.PeerInfo{Addr: "new:1", Domain: "rack"}, "")
	first := u.join(1, "")
	u.invite(2, wire.PeerInfo{Addr: "new.example:2"}, "")
	u.join(2, "invite it again with --domain rack", first.Key)
	u.invite(3, wire.PeerInfo{Addr: "new.example:2", Domain: "rack"}, "")
	wantPlace(t, u.join(3, "", first.Key), "rack", "")
}
