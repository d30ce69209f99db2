package cache

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestFewHomesChangeWhenACacheGoes(t *testing.T) {
	var all []wire.Peer
	for i := range 128 {
		all = append(all, wire.Node(i+1))
		if homes := homesOf(&wire.Route{Caches: all}); len(homes) != min(len(all), maxHomes) || slices.Contains(homes, 0) {
			t.Fatalf("%d caches have the homes %v", len(all), homes)
		}
	}
	all = all[:100]
	before, changed := homesOf(&wire.Route{Caches: all}), 0
	for gone := range all {
		for h, home := range homesOf(&wire.Route{Caches: slices.Delete(slices.Clone(all), gone, gone+1)}) {
			if home != before[h] {
				changed++
			}
		}
	}
	if changed > 2*len(all) {
		t.Errorf("%.1f of %d homes change on average, want at most 2", float64(changed)/float64(len(all)), maxHomes)
	}
}
