package diskfault

import (
	"errors"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/node/nodetest"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/wal"
)

func TestASpellOfFailuresOutlastsAFewGoodReads(t *testing.T) {
	const began = time.Hour
	f := failures{spellAt: began, failedAt: began + 10*time.Second}
	for _, test := range []struct{ now, want time.Duration }{
		{f.failedAt + calmTime, 10 * time.Second},
		{f.failedAt + calmTime + time.Second, 0},
	} {
		if got := f.lastedFor(test.now); got != test.want {
			t.Errorf("%v after the last failure it has lasted for %v, want %v", test.now-f.failedAt, got, test.want)
		}
	}
}

func TestASoundDiskCostsNoJobAndDamageIsCountedOnce(t *testing.T) {
	n, noticed, counts := nodetest.New(t), new(Noticed), new(recovery.Counts)
	log, err := wal.Open(n.FS, "wal", 1, nil)
	if err != nil {
		t.Fatal(err)
	}
	w := New(Config{Env: n.Env, Recovery: n.Recovery, Store: n.Store, WAL: log, Noticed: noticed, Counts: counts})
	noticed.Add(errors.New("a step is lost"))
	w.Tick()
	if w.Tick(); counts.Damaged != 1 || len(n.Classes) > 0 || w.FailingFor() != 0 || w.FoldersAside() != 0 {
		t.Errorf("counted %d damages and started %d jobs, want 1 and none", counts.Damaged, len(n.Classes))
	}
}
