package daemon

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/line"
	"github.com/shardroot/shardroot/internal/sys/priority"
)

// A reader soon tries another sealer. A replica asks one question at a time and needs
// the answer, so it waits for almost as long as a call may take.
const readerWait, replicaWait = 500 * time.Millisecond, 15 * time.Second

var errNoTurn = &wire.Failure{Code: wire.Unavailable, Detail: "too many nodes are asking this sealer about past epochs"}

// lookups keep a sealer's work on past epochs from delaying its log. However many nodes ask, only a few
// answers are computed at once, on threads that yield to the others. See journal/full-size.md.
type lookups struct {
	readers, replicas *line.Line
	yielding          *priority.Pool
}

// lookupTurns returns how many turns each of the two lines has.
func lookupTurns(cores int) int { return max(1, cores/4) }

func newLookups(cores int) *lookups {
	turns := lookupTurns(cores)
	return &lookups{line.NewWithWait(turns, readerWait), line.NewWithWait(turns, replicaWait), priority.NewPool(2 * turns)}
}

// aside implements sealer.Config.Aside.
func (l *lookups) aside(forReader bool, work func()) error {
	queue := l.replicas
	if forReader {
		queue = l.readers
	}
	var permit line.Permit
	if permit.Enter(queue) != nil {
		return errNoTurn
	}
	defer permit.Leave()
	done := make(chan struct{})
	l.yielding.Go(func() {
		work()
		close(done)
	})
	<-done
	return nil
}
