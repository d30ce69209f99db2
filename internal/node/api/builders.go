package api

import (
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// This file bounds the memory of replies that are being built. Their size is known
// only afterwards, too late to refuse a thousand that each take megabytes.

const (
	// builderBytes is about the most that one reply takes while it is built. A bulky one always needs a turn.
	builderBytes = 4 << 20
	// After any other reply of over pieceBytes, every read needs a turn for largeMemory.
	largeMemory = time.Second
	maxTurnWait = 2 * time.Second
)

var errNoBuilder = httpwire.Errorf(httpwire.Overloaded, "too many large replies are being built; try again soon")

// builders gives turns to the requests whose replies may be large.
type builders struct {
	turns   chan struct{}
	largeAt atomic.Pointer[time.Time] // of the last large reply, unless that was long ago
}

func newBuilders(heldBytes int64) *builders {
	return &builders{turns: make(chan struct{}, max(2, heldBytes/builderBytes))}
}

func (b *builders) sawLarge() { b.largeAt.Store(new(time.Now())) }

func (b *builders) largeLately() bool {
	at := b.largeAt.Load()
	if at != nil && time.Since(*at) > largeMemory {
		b.largeAt.CompareAndSwap(at, nil)
	}
	return at != nil
}

// awaitTurn comes before a reply is built. The turn lasts until the reply is sent.
func (x *exchange) awaitTurn() error {
	b := x.limits.builders
	if x.building || !x.bulky && !b.largeLately() {
		return nil
	}
	select {
	case b.turns <- struct{}{}:
		x.building = true
		return nil
	case <-time.After(maxTurnWait):
		return errNoBuilder
	}
}

// inTurn gives a turn to a handler that waits for no epoch.
func inTurn(h handler) handler {
	return func(x *exchange) error {
		if err := x.awaitTurn(); err != nil {
			return err
		}
		return h(x)
	}
}

func (x *exchange) endTurn() {
	if x.building {
		x.building = false
		<-x.limits.builders.turns
	}
}
