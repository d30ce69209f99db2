package asking

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
)

func TestAReadOfACrowdedSlowMachineGoesToAQuickHolderToo(t *testing.T) {
	const quick, slow, unknown = 5 * time.Millisecond, 20 * time.Millisecond, 0
	for name, c := range map[string]struct {
		nodesEach int
		latencies [3]time.Duration
		asked     []int
	}{
		"all are quick":        {200, [3]time.Duration{quick, quick, quick}, []int{0}},
		"all are slow":         {200, [3]time.Duration{slow, slow, slow}, []int{0}},
		"the first is slow":    {200, [3]time.Duration{slow, quick, quick}, []int{0, 1}},
		"two are slow":         {200, [3]time.Duration{slow, slow, quick}, []int{0, 2}},
		"no other is known":    {200, [3]time.Duration{slow, unknown, unknown}, []int{0}},
		"it has only one node": {1, [3]time.Duration{slow, quick, quick}, []int{0}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, time.Second)
				holders, directory := make([]*remote.Node, 3), remote.NewDirectory(t.Context(), time.Second, "")
				for i := range holders {
					// The reads so far were of the machine's other nodes.
					for port := range c.nodesEach {
						if holders[i], _ = directory.Node(fmt.Sprintf("http://192.0.2.%d:%d", i+1, port+1)); port == 0 {
							holders[i].PretendLatency(100, c.latencies[i])
						}
					}
					holders[i].Connected(0)
				}
				r.Pace, r.Nodes = r.asker.KeyPace, func(int) []*remote.Node { return slices.Clone(holders) }
				ended := r.launch(t.Context())
				synctest.Wait()
				var asked []int
				var requests []queued
				for i, n := range holders {
					if sent := r.take(n); len(sent) > 0 {
						asked, requests = append(asked, i), append(requests, sent...)
					}
				}
				for _, q := range slices.Backward(requests) {
					q.answer()
					synctest.Wait()
				}
				if err := <-ended; err != nil || !slices.Equal(asked, c.asked) {
					t.Errorf("it asks %v and ends with %v, want %v", asked, err, c.asked)
				}
				if len(ended) > 0 {
					t.Error("it ends twice")
				}
			})
		})
	}
}
