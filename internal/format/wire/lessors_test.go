package wire

import (
	"math/bits"
	"testing"
)

// Every set that Spread accepts meets every set that Grant accepts in a sealer, or in two keepers.
func TestNoOneKeeperCanHideAStatementFromAnArchive(t *testing.T) {
	const sealers = 3
	for keepers := 2; keepers <= 7; keepers++ {
		var l Lessors
		index := map[Peer]int{}
		for i := range sealers + keepers {
			p := Node(i)
			if i < sealers {
				p = Sealer(i + 1)
			}
			index[p], l.Peers = i, append(l.Peers, p)
		}
		in := func(set uint) func(Peer) bool { return func(p Peer) bool { return set>>index[p]&1 == 1 } }
		all := uint(1)<<len(l.Peers) - 1
		var granting []uint
		for answered := range all + 1 {
			if l.Grant(in(answered)) {
				granting = append(granting, answered)
			}
		}
		for has := range all + 1 {
			for i := 0; i < len(granting) && l.Spread(in(has)); i++ {
				if both := has & granting[i]; both&(1<<sealers-1) == 0 && bits.OnesCount(both) < 2 {
					t.Fatalf("of %d keepers, %b have the statement, and %b renew the lease", keepers, has, granting[i])
				}
			}
		}
		// One machine with a sealer and a keeper may be down. Among three keepers that leaves no room for a liar.
		if without := all &^ (1 | 1<<sealers); l.Spread(in(without)) != (keepers > 3) || !l.Grant(in(all&^(1<<sealers-1))) {
			t.Errorf("%d keepers do not bear the faults that they should", keepers)
		}
	}
}
