package sealer_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// All sealers go back to the epoch in which some nodes fell silent, and so does the first node, in one of three ways.
// The nodes that were silent start first, with just enough others for a founding. An emptied node must never allow a
// second root. The cases that do are the stated limit: restored copies of all that had the last epochs, or a false word.
func TestAllSealersAndOneNodeGoBackAtEachSize(t *testing.T) {
	t.Parallel()
	limits := []string{"3 nodes, 2 silent, old", "4 nodes, 2 silent, old", "5 nodes, 3 silent, old", "3 nodes, 2 silent, emptied and named"}
	for nodes := 3; nodes <= 5; nodes++ {
		for silent := 1; silent < nodes; silent++ {
			for _, how := range []string{"emptied", "old", "emptied and named"} {
				name := fmt.Sprint(nodes, " nodes, ", silent, " silent, ", how)
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					w := agreeingOf(t, 3, nodes, 1)
					w.run(interval / 2)
					old, register, newestRoot := w.copyDisks(), w.nodes[0].register, w.nodes[0].newestRoot
					stopNodes(w.nodes[nodes-silent:]...)
					w.run(3 * interval)
					killAll(w.sealers...)
					w.run(interval / 10)
					if how == "emptied and named" {
						w.sealers[0].lost = []wire.Peer{w.nodes[0].id}
					}
					w.coldStart(old)
					if w.nodes[0].register, w.nodes[0].newestRoot = register, newestRoot; how != "old" {
						w.nodes[0].empty()
					}
					for _, n := range append(w.nodes[:1:1], w.nodes[min(nodes-silent, max(1, nodes-2-nodes/5)):]...) {
						n.start()
						n.registered = 0
					}
					w.Sent, w.mayFork = nil, true
					if w.run(10 * interval); (w.forked != nil) != slices.Contains(limits, name) {
						t.Errorf("the fork is %v, and the limits are %q", w.forked, limits)
					}
				})
			}
		}
	}
}
