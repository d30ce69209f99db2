package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// obstacleInterval is how often a drain asks for the status, which is dear in a large registry.
const obstacleInterval = 3 * time.Second

var obstacleAdvice = map[string]string{
	"no_node": "no node that is up is in a failure domain and site that they allow; add one",
	"no_room": "the other nodes lack the disk or memory for them; add a node, or make room",
}

// A drainWatch says what a draining node still holds, and what keeps it from ever being empty.
type drainWatch struct {
	app    *app
	client *client.Client

	shown, obstacle string
	askedAt         time.Time
	pinned          []uint64 // the epochs that were pinned before it left its last shard, or the wait began
}

func (w *drainWatch) show(ctx context.Context, m wire.Member, pins []wire.Pin) {
	if m.Follows > 0 && time.Since(w.askedAt) > obstacleInterval {
		// Without an answer the last one stands.
		if status, err := w.client.Status(ctx); err == nil {
			if i := slices.IndexFunc(status.Nodes, func(p client.Process) bool { return p.Name == m.ID.String() }); i >= 0 {
				w.obstacle = status.Nodes[i].Obstacle
			}
		}
		w.askedAt = time.Now()
	}
	if line := w.describe(m, pins); line != w.shown {
		w.shown = line
		w.app.warn("%v still has %s", m.ID, line)
	}
}

func (w *drainWatch) describe(m wire.Member, pins []wire.Pin) string {
	var pinned []uint64
	for _, p := range pins {
		if p.Until == wire.NoEpoch && (m.Follows > 0 || w.shown == "" || slices.Contains(w.pinned, p.Epoch)) {
			pinned = append(pinned, p.Epoch)
		}
	}
	line := describeHoldings(m)
	if advice := obstacleAdvice[w.obstacle]; advice != "" && m.Follows > 0 {
		line += "; some cannot move, since " + advice
	}
	if w.pinned = pinned; len(pinned) > 0 {
		line += fmt.Sprintf("; it keeps what it held at the pinned epoch %d until the members have copied that, or until 'shardroot unpin %[1]d'", slices.Min(pinned))
	}
	if m.Follows == 0 {
		line += "; their old epochs must leave the proof window, which takes five minutes by default"
	}
	return line
}
