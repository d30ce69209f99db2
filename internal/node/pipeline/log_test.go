package pipeline

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/node/nodetest"
)

func TestOnlyANodesOwnBatchesWaitForTheRestOfItsRound(t *testing.T) {
	n := nodetest.New(t)
	led, followed := n.Serve(nodetest.State(0, nodetest.Self)), n.Serve(nodetest.State(1, 2))
	batch := n.Close(led, "k")
	for name, more := range map[string]func(*Log){
		"another's batch": func(l *Log) { l.AddBatch(followed, batch) },
		"another record":  func(l *Log) { l.AddDropped([]uint32{2}) },
	} {
		l := NewLog(n.Env, n.Session, n.Shards, n.Store, nil)
		l.AddBatch(led, batch)
		if n.Time += time.Second; !l.PutOff() || l.next.since != n.Time {
			t.Errorf("its own batch is not put off, or the wait since %v is held against the disk", l.next.since)
		}
		if more(l); l.PutOff() {
			t.Errorf("%s is put off", name)
		}
	}
}
