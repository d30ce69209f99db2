package admin

import (
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/placement"
)

// checkSpelling refuses an invitation whose failure domain or site reads like that of a process, or of an open invitation.
func checkSpelling(state *ledger.State, invite *wire.Invite) error {
	if invite == nil {
		return nil
	}
	var settled []placement.Location
	note := func(p wire.PeerInfo) { settled = append(settled, placement.LocationOf(p)) }
	for _, n := range state.Nodes {
		if n != nil && n.Standing != ledger.Gone {
			note(n.PeerInfo)
		}
	}
	for _, p := range state.Sealers {
		note(p)
	}
	for _, a := range state.Archives {
		note(a.PeerInfo)
	}
	asked := placement.LocationOf(invite.Place)
	for _, i := range state.Invitations {
		// A later invitation for a host corrects an earlier one.
		if i.ExpiresUnixMilli >= state.UnixMilli && !placement.SameHost(placement.LocationOf(i.Place).Host, asked.Host) {
			note(i.Place)
		}
	}
	if err := placement.CheckSpellings(settled, []placement.Location{asked}); err != nil {
		return wire.Failf(wire.Invalid, "%v", err)
	}
	return nil
}
