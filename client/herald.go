package client

import (
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// This file shows a hand-over to the nodes of the old cluster, which then stop for good (B12).

const (
	// A client tells a node once in tellGap, and at most mostTold nodes in that time.
	tellGap, mostTold = time.Minute, 16
	// tellPatience is how long Close waits for that.
	tellPatience = time.Second
)

// A herald knows which nodes have lately been told.
type herald struct {
	mu   sync.Mutex
	told map[string]telling // by URL
}

type telling struct {
	at   time.Duration
	done chan struct{}
}

// noteFailure tells a node whose failure shows it to be in a root log that has ended.
func (c *Client) noteFailure(n *remote.Node, err error) {
	if epoch := remote.EpochOf(err); errors.Is(err, ErrLost) || epoch > 0 && c.checkCluster(epoch) != nil {
		c.tellOfHandover(n)
	}
}

// tellOfHandover returns at once. A node of the present log refuses the request, so a wrong guess does no harm.
func (c *Client) tellOfHandover(n *remote.Node) {
	h, now := &c.herald, remote.Now()
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.told, func(_ string, t telling) bool { return now-t.at >= tellGap })
	if _, told := h.told[n.URL]; told || len(h.told) >= mostTold {
		return
	} else if h.told == nil {
		h.told = map[string]telling{}
	}
	done := make(chan struct{})
	h.told[n.URL] = telling{now, done}
	go func() {
		defer close(done)
		_, _ = n.Fetch(c.lifetime, httpwire.PathHandover, &httpwire.Query{}, c.Key().Bytes()) // No reply changes what the client does.
	}()
}

// await gives the requests that are under way a moment to arrive, since a command ends right after it has met a node.
func (h *herald) await() {
	h.mu.Lock()
	told := maps.Clone(h.told)
	h.mu.Unlock()
	for _, t := range told {
		select {
		case <-t.done:
		case <-time.After(t.at + tellPatience - remote.Now()):
		}
	}
}
