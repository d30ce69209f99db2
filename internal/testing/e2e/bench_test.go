package e2e

import (
	"path/filepath"
	"testing"
)

func TestBenchRunsARoundOnlyOnceAndOnAWholePreload(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDev(t, dir, "--port=0", "--shards=4", "--slots=16", "--nodes=3", "--epoch-interval="+EpochInterval.String())
	bench := func(flags ...string) []string {
		return append([]string{"bench", "--config", filepath.Join(dir, "client.json"), "--seed=1", "--records=200", "--rate=50", "--sorted"}, flags...)
	}
	round := bench("--round=1", "--duration=1s", "--publishers=5")
	wantFailure(t, 1, "preload is missing", round...)
	for _, args := range [][]string{bench("--duration=0"), round} {
		if out := Run(t, "", args...); out.Code != 0 {
			t.Fatalf("%q: got %+v, want success", args, out)
		}
	}
	wantFailure(t, 1, "already run", round...)

	out := Run(t, "", bench("--round=2", "--duration=1s", "--load=transactions", "--txn-keys=5", "--json")...)
	if out.Code != 0 {
		t.Fatalf("transactions: got %+v, want success", out)
	}
	objectsIn(t, out.Stdout)[0].want(t, "transactions", 10, "sealed", 50, "wrong_answers", 0)
}

func TestBenchVerifiesRangesWhereHistoryIsKept(t *testing.T) {
	t.Parallel()
	sh := shell{config: Start(t).ConfigPath()}
	sh.last(t, 0, "keep-history", "keys/")
	sh.last(t, 0, "bench", "--seed=1", "--records=3000", "--rate=10", "--read-rate=500", "--duration=2s", "--verify=1").want(t, "wrong_answers", 0)
}
