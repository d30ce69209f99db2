package timeline

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/node/nodetest"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

type loggedEnv struct {
	machine.Env
	log *slog.Logger
}

func (e loggedEnv) Log() *slog.Logger { return e.log }

func TestAnEpochsLineHasTheStagesOfItsBatchesAndCountsThoseThatMissedIt(t *testing.T) {
	n := nodetest.New(t)
	var log strings.Builder
	r := New(loggedEnv{n.Env, slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelDebug}))}, n.Shards, func() time.Duration { return time.Second })
	timely, late := n.Serve(nodetest.State(0, nodetest.Self)), n.Serve(nodetest.State(1, nodetest.Self))
	after := func(ms time.Duration) {
		n.Time += ms * time.Millisecond
		r.Observe(timely)
		r.Observe(late)
	}

	b := n.Close(timely, "a", "b")
	n.Close(late, "c")
	after(0)
	b.Durable = true
	after(10)
	b.Version = timely.Base().Version
	after(30)
	after(260)
	timely.State().Cut = b.Position
	r.Sealed(2, 100*time.Millisecond)
	after(20)
	r.Readable()
	r.Readable()

	want := "epoch=2 batches=1 writes=2 missed=1 unready=1 again=0 delay=1000 first_closed=-300 closed=-300 durable=-290 computed=-260 sealed=-100 readable=20\n"
	if !strings.HasSuffix(log.String(), want) || strings.Count(log.String(), "\n") != 1 {
		t.Errorf("the log has %q, want one line that ends in %q", log.String(), want)
	}
}
