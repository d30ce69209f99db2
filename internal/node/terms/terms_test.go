package terms

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/nodetest"
	"github.com/shardroot/shardroot/internal/node/pace"
)

// busy is a node whose batches wait for a core.
type busy struct{}

func (busy) BatchesWait() bool { return true }
func (busy) Phase() pace.Phase { return pace.Midway }
func (busy) Overrun() bool     { return false }
func (busy) Paced() bool       { return false }

func TestTermsAreKeptWhereReadersAreExpected(t *testing.T) {
	for name, test := range map[string]struct {
		primary wire.Peer
		members []wire.Peer
		want    bool
	}{
		"the primary":          {1, []wire.Peer{2, 1, 3}, true},
		"the preferred member": {2, []wire.Peer{1, 2, 3}, true},
		"a backup":             {2, []wire.Peer{2, 1, 3}, false},
	} {
		n, state := nodetest.New(t), nodetest.State(0, test.primary)
		state.Members = test.members
		if got := NewSupply(n.Env, n.Shards, n.Peers, busy{}).Keeps(n.Serve(state)); got != test.want {
			t.Errorf("%s: got %v, want %v", name, got, test.want)
		}
	}
}
