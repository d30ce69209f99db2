package archivist

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/testing/known"
)

// The lost epoch's write is never replaced, so the next volume's first copy has it.
func TestAWriteThatIsLostTwiceComesBackFromTheNextCopy(t *testing.T) {
	t.Parallel()
	const lost = 4
	w := newWorld(t, readstest.Options{PageRecords: 4})
	m := w.joinKillable()
	w.seal(readstest.Put("zz", "kept"))
	last := m.losesForGood(lost)
	m.start().copies(last, "z")
	m.sealUntil("has copied all anew", func(r *wire.ArchiveInfo) bool { return r.Complete().Has(last + 1) })
	m.sealsFor(2 * maxFailures)
	known.Bug(t, "twice-lost-write-costs-its-shard", m.prove(last))
}
