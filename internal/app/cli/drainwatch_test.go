package cli

import (
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestADrainNamesWhatHoldsItUp(t *testing.T) {
	old, later := wire.Pin{Epoch: 7, Until: wire.NoEpoch}, wire.Pin{Epoch: 90, Until: wire.NoEpoch}
	w := &drainWatch{obstacle: "no_room"}
	for _, step := range []struct {
		member wire.Member
		pins   []wire.Pin
		want   string
	}{
		{wire.Member{Follows: 2}, []wire.Pin{old}, "lack the disk or memory"},
		{wire.Member{Leaving: 2}, []wire.Pin{old, later}, "unpin 7"},
		{wire.Member{Leaving: 2}, []wire.Pin{later}, "proof window"},
	} {
		if w.shown = w.describe(step.member, step.pins); !strings.Contains(w.shown, step.want) {
			t.Errorf("got %q, want it to say %q", w.shown, step.want)
		}
	}
}
