package daemon

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node"
)

const (
	// A request that can wait does so for up to repairYield while the cores have computing to do. That comes
	// in bursts, which strain the disk too. However busy the node is, a copy still gets 40 MB a second from each turn.
	repairYield = 20 * time.Millisecond
	repairPoll  = 5 * time.Millisecond
	// A node that is pressed for time makes it pause too, unless it has waited for maxRepairWait. Its call must not time out.
	maxRepairWait = 8 * time.Second
)

// repairTurns bound the requests of repairs that a node answers at once. Each takes
// megabytes, and a node that has lost a peer is short of both memory and cores.
type repairTurns struct {
	urgent, patient chan struct{}
	busy            func() bool
	pause           func(wanted time.Duration) time.Duration
}

func newRepairTurns(cores int, busy func() bool, pause func(wanted time.Duration) time.Duration) repairTurns {
	return repairTurns{make(chan struct{}, max(2, cores/2)), make(chan struct{}, max(1, cores/4)), busy, pause}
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
	came := time.Now()
	turns <- struct{}{}
	for began := time.Now(); r.Patient && t.yields(r, time.Since(came), time.Since(began)); {
		time.Sleep(repairPoll)
	}
	return func() { <-turns }
}

// yields reports whether a patient request waits on, given its wait so far and the part of that in its turn.
func (t *repairTurns) yields(r *wire.RepairRequest, waited, inTurn time.Duration) bool {
	return inTurn < repairYield && t.busy() || waited < maxRepairWait && inTurn < t.pause(r.Pause)
}

func (e *env) copyPause(wanted time.Duration) time.Duration {
	if n, ok := (*e.hosted.Load()).(*node.Node); ok {
		return n.CopyPause(wanted)
	}
	return 0
}
