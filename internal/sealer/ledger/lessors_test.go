package ledger

import (
	"maps"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestATermIsKeptUntilItsLessorsLeadArchivesOnward(t *testing.T) {
	for name, test := range map[string]struct {
		// shown have stored the statement that ends the term, and stale only the one before it.
		shown, stale, removed []wire.Peer
		holds, kept           bool
	}{
		"one of three has heard":                   {shown: []wire.Peer{1}, kept: true},
		"the others show an earlier statement":     {shown: []wire.Peer{1}, stale: []wire.Peer{2, 3}, kept: true},
		"one says it twice":                        {shown: []wire.Peer{1, 1, 4, 5}, kept: true},
		"most have heard":                          {shown: []wire.Peer{1, 2}},
		"most were removed":                        {removed: []wire.Peer{1, 2}},
		"an archive holds it, and one may lie":     {shown: []wire.Peer{1, 2}, holds: true, kept: true},
		"an archive holds it, and all have heard":  {shown: []wire.Peer{1, 2, 3}, holds: true},
		"an archive holds it, and one was removed": {shown: []wire.Peer{1, 2}, removed: []wire.Peer{3}, holds: true},
		"it may be cut off with removed ones":      {shown: []wire.Peer{1}, removed: []wire.Peer{2, 3}, holds: true, kept: true},
	} {
		t.Run(name, func(t *testing.T) {
			l := started(t)
			l.Sealers = []wire.PeerInfo{{ID: wire.Sealer(1)}}
			sealNaming := func(keepers ...wire.Peer) (roll wire.Roll) {
				t.Helper()
				l.Committee.Keepers = keepers
				named := annexOf(t, state(t, l, Seal{})).Lessors
				restored, err := Restore(params, codec.Append(nil, &l.State))
				if l = restored; err != nil || len(named) > 0 && codec.Decode(named, &roll) != nil {
					t.Fatalf("the state or the lessors cannot be read (%v)", err)
				}
				return roll
			}
			if roll := sealNaming(1, 2, 3); len(roll.Peers)+len(l.Terms) > 0 {
				t.Fatalf("a registry without archives names %+v", roll)
			}
			archive := joinArchive(t, l, wire.KeyRange{})
			if first, second := sealNaming(1, 2, 3), sealNaming(1, 2, 3); first.Since != second.Since || len(l.Lingering()) > 0 {
				t.Fatalf("the same lessors got a new term: %+v", l.Terms)
			}
			if roll := sealNaming(4, 5); roll.Since != l.Epoch || len(roll.Keepers) != 2 || roll.Keepers[1].Addr != l.Node(5).Addr {
				t.Fatalf("got %+v after the change", roll)
			}
			shown := slices.Clone(test.shown)
			for _, seat := range l.Sealers {
				shown = append(shown, seat.ID)
			}
			for _, p := range shown {
				amend(t, l, aboutArchives(wire.ArchiveChange{From: p, Shown: l.Epoch}), "")
			}
			for _, p := range test.stale {
				amend(t, l, aboutArchives(wire.ArchiveChange{From: p, Shown: l.Epoch - 1}), "")
			}
			for _, p := range test.removed {
				l.Node(p).Standing = Gone
			}
			if !test.holds {
				amend(t, l, aboutArchives(wire.ArchiveChange{From: archive, Report: &wire.ArchiveReport{Seen: l.Epoch, StoredStatement: l.Epoch}}), "")
			}
			sealNaming(4, 5)
			var want []wire.Peer
			for p := wire.Peer(1); p <= 3 && test.kept; p++ {
				if !slices.Contains(test.shown, p) && !slices.Contains(test.removed, p) {
					want = append(want, p)
				}
			}
			if got := slices.Sorted(maps.Keys(l.Lingering())); (len(l.Terms) == 2) != test.kept || !slices.Equal(got, want) {
				t.Errorf("got the terms %+v, which wait for %v, want %v", l.Terms, got, want)
			}
		})
	}
}
