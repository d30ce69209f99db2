package api

import (
	"time"

	"github.com/shardroot/shardroot/internal/node/reads"
)

// This file makes the readers of a shard that overruns the node take turns.

const (
	// A request goes ahead without a turn after maxTurnWait, so that one which is
	// stuck on a disk or a sealer holds the others up no longer.
	maxTurnWait = 2 * time.Second
	// While a ration is short, each request owes a rest of restFactor times its own
	// time, between minRest and maxRest. Most of a single read's cost is the kernel's,
	// outside its turn. A turn rests once restAfter is owed, since a timer on a busy
	// machine is late by more than one request owes. Longer rests would make the node
	// look silent to its clients.
	restAfter  = 5 * time.Millisecond
	restFactor = 15
	minRest    = 4 * time.Millisecond
	maxRest    = 16 * time.Millisecond
)

// A turn is the right to read keys now. The zero turn is that of a read with no ration.
type turn struct {
	ration *reads.Ration
	began  time.Time
}

func takeTurn(r *reads.Ration) turn {
	if r == nil {
		return turn{}
	}
	r.Requests.Add(1)
	select {
	case r.Turns <- struct{}{}:
	default:
		r.Waits.Add(1)
		select {
		case r.Turns <- struct{}{}:
		case <-time.After(maxTurnWait):
			return turn{}
		}
	}
	return turn{r, time.Now()}
}

// give ends the turn, and does nothing if that has been done.
func (t *turn) give() {
	r := t.ration
	if t.ration = nil; r == nil {
		return
	}
	if r.Short.Load() && r.Owed.Add(int64(min(max(restFactor*time.Since(t.began), minRest), maxRest))) >= int64(restAfter) {
		time.AfterFunc(time.Duration(r.Owed.Swap(0)), func() { <-r.Turns })
	} else {
		<-r.Turns
	}
}
