package ledger

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func joinWith(digest byte) wire.Amendment {
	return wire.Amendment{Join: &wire.Join{Digest: wire.Hash{digest}, Key: wire.Hash{9, digest}}}
}

func TestInvitationsForOneHostShareItsDomainInAnyOrder(t *testing.T) {
	named, plain := invite(1, wire.PeerInfo{Addr: "new:1", Domain: "rack", Site: "east"}), invite(2, wire.PeerInfo{Addr: "NEW:2"})
	for i, steps := range [][]wire.Amendment{
		{named, plain, joinWith(1), joinWith(2)},
		{named, plain, joinWith(2), joinWith(1)},
		{plain, named, joinWith(2), joinWith(1)},
		{named, joinWith(1), plain, joinWith(2)},
	} {
		l := started(t)
		for _, step := range steps {
			amend(t, l, step, "")
		}
		for _, n := range l.Nodes[len(l.Nodes)-2:] {
			if n.Domain != "rack" || n.Site != "east" {
				t.Errorf("order %d: %s is in the domain %q and the site %q, want rack and east", i, n.Addr, n.Domain, n.Site)
			}
		}
	}
}

func TestAHostCannotJoinASecondDomain(t *testing.T) {
	l := started(t)
	amend(t, l, invite(1, wire.PeerInfo{Addr: "new:1", Domain: "mistaken"}), "")
	amend(t, l, invite(2, wire.PeerInfo{Addr: "new:2", Domain: "rack"}), "")
	amend(t, l, joinWith(2), "")
	amend(t, l, joinWith(1), "cannot also be in")
	amend(t, l, invite(3, wire.PeerInfo{Addr: "new:3", Domain: "third"}), "cannot also be in")
}
