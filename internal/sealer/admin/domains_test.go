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

// An applying sealer applies each amendment at once.
type applying struct {
	punctual
	t      *testing.T
	ledger *ledger.Ledger
}

func newApplying(t *testing.T) *applying {
	s, authority := newStandIn(), pkitest.NewAuthority(t)
	deputy, err := authority.NewDeputy()
	if err != nil {
		t.Fatal(err)
	}
	u := &applying{punctual{s}, t, &ledger.Ledger{State: *s.State()}}
	u.ledger.Format = release.Newest
	s.desk.Sealer, s.desk.Log = u, slog.New(slog.DiscardHandler)
	s.desk.Welcome.Authority, s.desk.Welcome.Issuer = authority.Certificate(), deputy.PEM()
	return u
}

func (u *applying) State() *ledger.State { return u.ledger.Freeze() }

func (u *applying) Amend(a wire.Amendment) {
	refusal := u.ledger.Apply(&ledger.Entry{Amendment: a}).Refusal
	u.desk.Amended(a.ID, u.State(), refusal)
}

func (u *applying) amend(a *wire.Amendment, refusal string) {
	u.t.Helper()
	_, err := u.desk.amend(u.t.Context(), u.State(), pki.Identity{}, a, wire.Grantor{})
	wantRefusal(u.t, err, refusal)
}

func (u *applying) invite(secret byte, place wire.PeerInfo, refusal string) {
	u.t.Helper()
	whole := [32]byte{secret}
	u.amend(&wire.Amendment{Invite: &wire.Invite{Digest: sha256.Sum256(whole[:]), Place: place, ValidFor: time.Hour}}, refusal)
}

func (u *applying) join(secret byte, refusal string, beside ...wire.Hash) (self wire.PeerInfo) {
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

func TestAnArchiveHoldsItsMachineToADomain(t *testing.T) {
	u := newApplying(t)
	u.invite(1, wire.PeerInfo{Addr: "new:2"}, "")
	u.invite(2, rackedArchive, "")
	u.invite(4, wire.PeerInfo{Addr: "elsewhere:2"}, "")
	u.join(2, "")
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

func TestAnInvitationKeepsWhatAnArchivesInvitationLentIt(t *testing.T) {
	u := newApplying(t)
	u.invite(1, rackedArchive, "")
	u.invite(2, wire.PeerInfo{Addr: "new:2"}, "")
	u.join(1, "")
	wantPlace(t, u.join(2, ""), "rack", "east")
}

func TestASecondNameInAFolderGetsNoSecondDomain(t *testing.T) {
	u := newApplying(t)
	u.invite(1, wire.PeerInfo{Addr: "new:1", Domain: "rack"}, "")
	first := u.join(1, "")
	u.invite(2, wire.PeerInfo{Addr: "new.example:2"}, "")
	wantPlace(t, u.join(2, "", first.Key), "rack", "")
}
