package ledger

import (
	"testing"
	"time"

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

func TestALateChangeUndoesNoLaterOne(t *testing.T) {
	retain := func(d time.Duration) wire.Amendment {
		return aboutArchives(wire.ArchiveChange{Retain: &wire.Retention{For: d}})
	}
	for name, c := range map[string]struct {
		late, later wire.Amendment
		between     int
		refusal     string
	}{
		"an unpin":          {wire.Amendment{Unpin: []uint64{0}}, wire.Amendment{Pin: []uint64{0}}, 0, "came first"},
		"a much later one":  {wire.Amendment{Unpin: []uint64{0}}, wire.Amendment{Pin: []uint64{0}}, maxRecent, "came first"},
		"another's unpin":   {wire.Amendment{Unpin: []uint64{1}}, wire.Amendment{Pin: []uint64{0}}, 0, ""},
		"a drain":           {wire.Amendment{Drain: 5}, wire.Amendment{Undrain: 5}, 0, "came first"},
		"a short retention": {retain(time.Hour), retain(wire.Forever), 0, "came first"},
	} {
		t.Run(name, func(t *testing.T) {
			l := started(t)
			amend(t, l, *c.late.Mark(1 << 40), "")
			amend(t, l, *c.later.Mark(2 << 40), "")
			amend(t, l, c.later, "")
			for i := range c.between {
				l.Apply(&Entry{Amendment: wire.Amendment{ID: uint64(2*i + 1)}})
			}
			amend(t, l, c.late, c.refusal)
		})
	}
}
