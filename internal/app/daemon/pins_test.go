package daemon

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestOnlyPinsWithoutACopyAreCounted(t *testing.T) {
	values := map[string]float64{}
	for _, m := range clusterMetrics(&wire.Status{Pins: []wire.PinStatus{{Epoch: 1}, {Epoch: 2, Short: 3}, {Epoch: 3, Short: 2, Lost: 2}}}, 0) {
		values[m.Name] = m.Value
	}
	if got := values["cluster_pins_without_copy"]; got != 1 {
		t.Errorf("got %v pins without a copy, want 1", got)
	}
}
