package remote

import (
	"context"
	"errors"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// This file has reads wait for a node that has no time for them. The client fails none for its backlog,
// since it cannot tell a job that will end from readers who will outrun the nodes for ever (journal/refusing-reads.md).

const (
	// A node may ask for a pause of under maxPause. A request sits out one, and while the node answers others, maxPauses in all.
	maxPause, maxPauses = 100 * time.Millisecond, 400 * time.Millisecond
	// A node counts as full for fullMemory after it has refused a read for its load.
	fullMemory = time.Second
)

func within(then int64, d, at time.Duration) bool { return then != 0 && at-time.Duration(then) < d }

// Full reports whether n has lately refused a read for its load.
func (n *Node) Full(at time.Duration) bool { return within(n.fullAt.Load(), fullMemory, at) }

func (n *Node) noteFull(at time.Duration) { n.fullAt.Store(int64(at)) }

// fetchInTurn has fetch sit out the short pauses that n asks for, so that reads keep their order and their node.
func (n *Node) fetchInTurn(ctx context.Context, fetch func() ([]byte, error)) ([]byte, error) {
	for began, first := Now(), true; ; first = false {
		if pause := time.Duration(n.pausedUntil.Load()) - Now(); pause > 0 {
			select {
			case <-time.After(pause):
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		body, err := fetch()
		refusal, _ := errors.AsType[*Refusal](err)
		if refusal == nil || refusal.Code != string(httpwire.Overloaded) {
			return body, err
		}
		at := Now()
		if n.noteFull(at); refusal.wait <= 0 || refusal.wait >= maxPause || !first && !within(n.heardAt.Load(), maxPauses, at) {
			return nil, err
		}
		if n.pausedUntil.Store(int64(at + refusal.wait)); at-began >= maxPauses {
			return nil, err
		}
	}
}
