package admin

import (
	"log/slog"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

func TestAnInvitationSpellsADomainAndASiteAsTheOthersDo(t *testing.T) {
	s := newStandIn()
	s.desk.Log = slog.New(slog.DiscardHandler)
	state := *s.State()
	state.Sealers = []wire.PeerInfo{{ID: wire.Sealer(1), Addr: "one:1", Domain: "rack-1", Site: "north"}}
	state.Invitations = []ledger.Invitation{{Place: wire.PeerInfo{Addr: "two:1", Domain: "Rack-2"}, ExpiresUnixMilli: state.UnixMilli + 1}}
	for place, refusal := range map[wire.PeerInfo]string{
		{Addr: "new:1", Domain: "rack-1", Site: "north"}:  "",
		{Addr: "new:1", Domain: "Rack-1"}:                 `"rack-1" and "Rack-1" would be two failure domains`,
		{Addr: "new:1", Domain: "rack-3", Site: "north."}: `"north" and "north." would be two sites`,
		{Addr: "new:1", Domain: "rack-2"}:                 `"Rack-2" and "rack-2"`,
		{Addr: "two:1", Domain: "rack-2"}:                 "",
	} {
		_, err := s.desk.amend(t.Context(), &state, pki.Identity{}, &wire.Amendment{Invite: &wire.Invite{Place: place}}, wire.Grantor{})
		wantRefusal(t, err, refusal)
	}
}
