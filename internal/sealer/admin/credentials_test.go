package admin

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// A revoker has revoked one fingerprint after epoch 10, and seals up to the epoch last.
type revoker struct {
	*standIn
	last    uint64
	unaware func() (int, error)
}

func (r revoker) Unaware(uint64) (int, error) { return r.unaware() }

func (r revoker) State() *ledger.State {
	state := r.standIn.State()
	state.Epoch, state.Revoked = min(state.Epoch, r.last), []wire.Revocation{{Fingerprint: wire.Hash{1}, Epoch: 11}}
	return state
}

func TestRevokeSucceedsOnlyOnceItHolds(t *testing.T) {
	for name, c := range map[string]struct {
		last    uint64
		unaware int
		err     error
		after   time.Duration // zero if it must fail
	}{
		"every node has heard":                {last: 11, after: testInterval},
		"a node is late, and sealing goes on": {last: 99, unaware: 1, after: 5 * testInterval},
		"a node is late, and sealing stops":   {last: 14, unaware: 1},
		"no sealer leads":                     {last: 11, err: errors.New("no leader")},
		"nothing is sealed":                   {last: 10},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := revoker{newStandIn(), c.last, func() (int, error) { return c.unaware, c.err }}
				r.desk.Sealer = r
				err := r.desk.awaitNodes(t.Context(), r.State(), []wire.Hash{{1}})
				if took := time.Since(r.began); (err == nil) != (c.after > 0) || took < c.after {
					t.Errorf("got %v after %v", err, took)
				}
			})
		})
	}
}
