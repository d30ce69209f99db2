package ledger

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestRemovalIsRefusedIfItsEvidenceWasOvertaken(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*testing.T, *Ledger)
		refusal   string
	}{
		"by nothing":     {func(t *testing.T, l *Ledger) { seal(t, l, nil) }, ""},
		"by a later cut": {func(t *testing.T, l *Ledger) { seal(t, l, []Cut{nextCut(l)}) }, "shard 0 has changed"},
		"by a restart": {func(t *testing.T, l *Ledger) {
			apply(t, l, &Entry{Registrations: []Registration{{2, wire.Hello{Boot: 9, Replaces: l.Node(2).Boot}}}})
		}, "shard 0 has changed"},
	} {
		t.Run(name, func(t *testing.T) {
			l := started(t)
			seal(t, l, []Cut{nextCut(l)})
			removal := wire.Amendment{Remove: 3, Force: true, Unchecked: l.Epoch + 1}
			c.meanwhile(t, l)
			amend(t, l, removal, c.refusal)
		})
	}
}
