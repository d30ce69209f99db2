package wire

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

const fewEpochs = 24

func drawEpochs(t *rapid.T) Epochs {
	return Epochs{rapid.Uint64Range(0, fewEpochs).Draw(t, "first"), rapid.Uint64Range(0, fewEpochs).Draw(t, "end")}
}

func drawSet(t *rapid.T) EpochSet {
	return SetOf(rapid.SliceOf(rapid.Custom(drawEpochs)).Draw(t, "parts")...)
}

func TestEpochSetsAreSets(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		parts, want := rapid.SliceOf(rapid.Custom(drawEpochs)).Draw(t, "parts"), drawEpochs(t)
		set := SetOf(parts...)
		lacked, within := set.Lacks(want), set.Within(want)
		for epoch := range uint64(fewEpochs + 1) {
			has := EpochSet(parts).Has(epoch)
			if set.Has(epoch) != has || lacked.Has(epoch) != (want.Has(epoch) && !has) || within.Has(epoch) != (want.Has(epoch) && has) {
				t.Fatalf("epoch %d is wrong in %v, %v or %v", epoch, set, lacked, within)
			}
		}
		if !slices.Equal(lacked, SetOf(lacked...)) || !slices.Equal(within, SetOf(within...)) {
			t.Fatalf("%v or %v has a second form", lacked, within)
		}
	})
}

func TestAnEpochIsWholeIfEveryKeyHasAnArchive(t *testing.T) {
	bounds := []string{"", "b", "c", "d"}
	drawKeys := func(t *rapid.T) KeyRange {
		lo := rapid.IntRange(0, len(bounds)-1).Draw(t, "lo")
		return KeyRange{[]byte(bounds[lo]), []byte(bounds[rapid.IntRange(lo+1, len(bounds)).Draw(t, "hi")%len(bounds)])}
	}
	rapid.Check(t, func(t *rapid.T) {
		var d Archives
		for i := range rapid.IntRange(0, 5).Draw(t, "archives") {
			d.All = append(d.All, ArchiveInfo{PeerInfo: PeerInfo{ID: Archive(i + 1)}, Keys: drawKeys(t), ArchiveReport: ArchiveReport{Kept: drawSet(t)}})
		}
		keys := drawKeys(t)
		whole := d.Whole(keys, Archive(2))
		for epoch := range uint64(fewEpochs + 1) {
			bare := slices.ContainsFunc(bounds, func(key string) bool {
				return keys.Has([]byte(key)) && !slices.ContainsFunc(d.Keeping([]byte(key), epoch), func(p PeerInfo) bool { return p.ID != Archive(2) })
			})
			if whole.Has(epoch) == bare {
				t.Fatalf("epoch %d is wrong in %v", epoch, whole)
			}
		}
	})
}

func TestAGapIsInheritedOnlyIfNobodyCanFillIt(t *testing.T) {
	d := &Archives{Epoch: 99, WindowStart: 95, All: []ArchiveInfo{
		{PeerInfo: PeerInfo{ID: Archive(1)}, ArchiveReport: ArchiveReport{Next: 100, Kept: EpochSet{{5, 30}, {40, 100}}}},
		{PeerInfo: PeerInfo{ID: Archive(2)}, Joined: 80, ArchiveReport: ArchiveReport{Next: 100, Kept: EpochSet{{10, 20}, {80, 100}}}},
	}}
	if got := d.Gaps(&d.All[1]); !slices.Equal(got, EpochSet{{30, 40}}) {
		t.Errorf("got %v, want epochs 30 to 39", got)
	}
}

func TestEachKindOfPeerHasItsOwnNames(t *testing.T) {
	for name, want := range map[string]Peer{"node-7": Node(7), "sealer-7": Sealer(7), "archive-7": Archive(7), "archive-0": 0, "node-1073741831": 0} {
		if got, _ := ParsePeer(name); got != want || got.IsArchive() != (name == "archive-7") {
			t.Errorf("%s: got %v, want %v", name, got, want)
		}
	}
}
