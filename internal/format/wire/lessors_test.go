package wire

import (
	"math/bits"
	"reflect"
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// Every set that Spread accepts meets every set that Grant accepts in a sealer, or in a keeper, and if strict in two.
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
			if l.Spread(in(has), true) && !l.Spread(in(has), false) {
				t.Fatalf("of %d keepers, %b are enough only if strict", keepers, has)
			}
			for i := 0; i < len(granting) && l.Spread(in(has), false); i++ {
				if both := has & granting[i]; both == 0 || l.Spread(in(has), true) && both&(1<<sealers-1) == 0 && bits.OnesCount(both) < 2 {
					t.Fatalf("of %d keepers, %b have the statement, and %b renew the lease", keepers, has, granting[i])
				}
			}
		}
		// One machine with a sealer and a keeper may be down. Among three keepers that leaves no room for a liar.
		if without := all &^ (1 | 1<<sealers); l.Spread(in(without), true) != (keepers > 3) || l.Spread(in(without), false) != (keepers > 2) || !l.Grant(in(all&^(1<<sealers-1))) {
			t.Errorf("%d keepers do not bear the faults that they should", keepers)
		}
	}
}

func FuzzRoll(f *testing.F) {
	f.Add(codec.Append(nil, &Roll{Lessors{7, []Peer{Sealer(1), 1}}, []PeerInfo{{ID: 1, Addr: "one:1", Key: Hash{1}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var roll, again Roll
		if codec.Decode(data, &roll) != nil {
			return
		}
		if err := codec.Decode(codec.Append(nil, &roll), &again); err != nil || !reflect.DeepEqual(roll, again) {
			t.Errorf("got %+v back for %+v (%v)", again, roll, err)
		}
	})
}
