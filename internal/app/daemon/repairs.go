package daemon

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

const (
	// A request that can wait does so for up to repairYield while the cores have computing to do. That comes
	// in bursts, which strain the disk too. However busy the node is, a copy still gets 40 MB a second from each turn.
	repairYield = 20 * time.Millisecond
	repairPoll  = 5 * time.Millisecond
)

// repairTurns bound the requests of repairs that a node answers at once. Each takes
// megabytes, and a node that has lost a peer is short of both memory and cores.
type repairTurns struct {
	urgent, patient chan struct{}
	busy            func() bool
}

func newRepairTurns(cores int, busy func() bool) repairTurns {
	return repairTurns{make(chan struct{}, max(2, cores/2)), make(chan struct{}, max(1, cores/4)), busy}
}

// take waits for a request's turn, and returns the function that ends it.
func (t *repairTurns) take(r *wire.RepairRequest) (end func()) {
	// One that is passed on waits for another node, which may be waiting for this one.
	if r.From != 0 {
		return func() {}
	}
	turns := t.urgent
	if r.Patient {
		turns = t.patient
	}
	turns <- struct{}{}
	for until := time.Now().Add(repairYield); r.Patient && t.busy() && time.Now().Before(until); {
		time.Sleep(repairPoll)
	}
	return func() { <-turns }
}
