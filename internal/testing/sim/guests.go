package sim

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// guestTurn is how often the world waits for its guests.
const guestTurn = 20 * time.Millisecond

// Guests are processes of plain goroutines, such as archives. Their world must be in a synctest bubble, whose
// clock it moves with its own. A seed fixes their faults and their network, but not the order of their goroutines.
type Guests struct {
	world *World
	mu    sync.Mutex
	calls []guestCall
}

type guestCall struct {
	from, to wire.Peer
	request  []byte
	done     func(wire.Message, error)
}

// Host gives guests their turns from now on.
func (w *World) Host() *Guests {
	g := &Guests{world: w}
	w.After(guestTurn, g.turn)
	return g
}

func (g *Guests) turn() {
	time.Sleep(guestTurn)
	synctest.Wait()
	g.mu.Lock()
	calls := g.calls
	g.calls = nil
	g.mu.Unlock()
	slices.SortFunc(calls, func(a, b guestCall) int {
		return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to), bytes.Compare(a.request, b.request))
	})
	for _, c := range calls {
		g.world.call(c.from, c.to, g.world.decode(c.request), c.done)
	}
	g.world.After(guestTurn, g.turn)
}

// Call is machine.Env.Call for a guest. Any goroutine but the world's may call it.
func (g *Guests) Call(ctx context.Context, from, to wire.Peer, request wire.Message) (wire.Message, error) {
	var (
		reply wire.Message
		err   error
	)
	came := make(chan struct{})
	g.mu.Lock()
	if ctx.Err() == nil {
		g.calls = append(g.calls, guestCall{from, to, wire.Append(nil, request), func(m wire.Message, failure error) {
			reply, err = m, failure
			close(came)
		}})
	}
	g.mu.Unlock()
	select {
	case <-came:
		return reply, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
