package admin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestAFormatNeedsEveryProcessThatMayBeUp(t *testing.T) {
	upgraded := wire.Running{Peer: wire.Sealer(1), Program: release.Program{Release: "new", Oldest: 4, Newest: 5}}
	old := wire.Running{Peer: wire.Archive(1), Program: release.Program{Release: "old", Oldest: 4, Newest: 4}}
	unheard := wire.Running{Peer: wire.Node(2)}
	for _, c := range []struct {
		other wire.Running
		down  []wire.Peer
		want  string
	}{
		{upgraded, nil, "<nil>"},
		{old, nil, "archive-1, which runs old (format 4)"},
		{old, []wire.Peer{old.Peer}, "archive-1, which runs old (format 4)"},
		{unheard, nil, "node-2 may be up"},
		{unheard, []wire.Peer{wire.Sealer(2), unheard.Peer}, "<nil>"},
	} {
		if got := fmt.Sprint(allCanUse(5, []wire.Running{upgraded, c.other}, c.down)); !strings.Contains(got, c.want) {
			t.Errorf("with %v, and %v down: got %s, want %s", c.other, c.down, got, c.want)
		}
	}
}
