package archivist

import (
	"errors"
	"testing"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/sys/line"
)

func TestAReadNeedsATurnToFindItsShard(t *testing.T) {
	t.Parallel()
	w := newWorld(t, readstest.Options{})
	m := w.join(wire.KeyRange{}).start()
	w.sealRandom(1)
	m.keeps(0, 1)
	var taken [2]line.Permit
	for i := range taken {
		w.must(taken[i].Enter(m.finding))
	}
	m.refuses(1, httpwire.Overloaded)
	taken[0].Leave()
	m.proves(0, 1)
}

func TestOnlyANewArchiveStopsForASmallBudget(t *testing.T) {
	t.Parallel()
	w := newWorld(t, readstest.Options{})
	m := w.join(wire.KeyRange{}).open()
	w.sealRandom(1)
	w.must(m.askDirectory(&wire.ArchivesRequest{}))
	errSmall := errors.New("the shards do not fit")
	for i, step := range []struct {
		epoch      uint64
		fits, want error
	}{{0, errSmall, errSmall}, {0, nil, nil}, {1, errSmall, nil}} {
		var failure error
		m.cfg.Fits, m.cfg.Fail = func(int) error { return step.fits }, func(err error) { failure = err }
		p := m.newPuller(step.epoch)
		if err := p.pull(t.Context()); !errors.Is(err, step.want) || !errors.Is(failure, step.want) {
			t.Errorf("step %d: got %v and the failure %v, want %v", i, err, failure, step.want)
		}
		p.close()
	}
}
