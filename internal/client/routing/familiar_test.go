package routing

import (
	"testing"

	"github.com/shardroot/shardroot/internal/client/remote"
)

func TestPollsFavourOpenConnectionsButNoSingleNode(t *testing.T) {
	for _, test := range []struct{ nodes, familiar, leastPercent, mostPercent int }{
		{3000, 150, 95, 100},
		{3000, 1, 0, 10},
		{40, 1, 0, 25},
		{5, 1, 10, 30},
	} {
		var routes Table
		for i := range test.nodes {
			if routes.Nodes = append(routes.Nodes, new(remote.Node)); i < test.familiar {
				routes.Nodes[i].Heard()
			}
		}
		hits := 0
		for range 10_000 {
			if routes.anyNode(true).Familiar() {
				hits++
			}
		}
		if got := hits / 100; got < test.leastPercent || got > test.mostPercent {
			t.Errorf("%d of %d nodes familiar: they got %d%% of the polls, want %d to %d",
				test.familiar, test.nodes, got, test.leastPercent, test.mostPercent)
		}
	}
}
