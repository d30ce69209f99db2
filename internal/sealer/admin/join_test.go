package admin

import (
	"errors"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/pki/pkitest"
)

func TestASealerLeavesTheRenewalOfAKeyThatItHasNotHeardOfToOthers(t *testing.T) {
	s, authority := newStandIn(), pkitest.NewAuthority(t)
	for _, newcomer := range []wire.Peer{wire.Node(4), wire.Sealer(2)} {
		id := pki.PeerIdentity(newcomer)
		_, err := s.desk.renew(s.State(), id, authority.Credential(t, id).Certificate())
		if failure, ok := errors.AsType[*wire.Failure](err); !ok || failure.Code != wire.NotHeld {
			t.Errorf("%v: got %v, want NotHeld", newcomer, err)
		}
	}
}
