package daemon

import (
	"context"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/dial"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file has the leading sealer try the ports that clients use. A node dials its
// peers itself, so it looks well to them even when nobody can reach it.

const (
	// A pass over the nodes begins every reachEpochs, unless the last is still under
	// way. It tries a node every reachGap. A boot that has answered is tried again only after
	// wellPasses, since the handshake costs a small node as much as ten reads.
	reachEpochs  = 3
	wellPasses   = 10
	reachGap     = 10 * time.Millisecond
	reachTimeout = 3 * time.Second
)

// A trial is what the last try of a node found.
type trial struct {
	boot          wire.Boot
	url           string
	pass          int
	reads, writes bool // the ports that answered
}

func (p *process) watchReach(ctx context.Context, s *sealer.Sealer) {
	trials := map[wire.Peer]*trial{}
	for pass := 0; wait.For(ctx, reachEpochs*p.Settings.EpochInterval); pass++ {
		state := s.State()
		if state == nil || !s.Leading() {
			continue
		}
		var all []*trial
		tried := map[wire.Peer]*trial{}
		var trying sync.WaitGroup
		for _, n := range state.Nodes {
			if n == nil || n.Standing == ledger.Gone {
				continue
			}
			t := trials[n.ID]
			if t == nil || !t.reads || !t.writes || t.boot != n.Boot || t.url != n.URL || pass >= t.pass+wellPasses {
				t = &trial{boot: n.Boot, url: n.URL, pass: pass}
				trials[n.ID], tried[n.ID] = t, t
				trying.Go(func() { t.run(ctx, &n.PeerInfo) })
				wait.For(ctx, reachGap)
			}
			all = append(all, t)
		}
		trying.Wait()
		// A port on which most nodes fail does not count, since a firewall may keep it from sealers alone.
		readsCount, writesCount := mostly(all, func(t *trial) bool { return t.reads }), mostly(all, func(t *trial) bool { return t.writes })
		for id, t := range tried {
			s.Probed(id, (t.reads || !readsCount) && (t.writes || !writesCount))
		}
	}
}

func (t *trial) run(ctx context.Context, n *wire.PeerInfo) {
	dialer := &dial.Dialer{Timeout: reachTimeout}
	connected := func(c net.Conn, err error) bool {
		if err == nil {
			c.Close()
		}
		return err == nil
	}
	t.reads = connected(dialer.DialContext(ctx, "tcp", strings.TrimPrefix(n.URL, "http://")))
	// The key shows that the address has not passed to another machine.
	t.writes = connected(dialer.DialTLS(ctx, strings.TrimPrefix(n.WriteURL, "https://"), pki.KnownServer(nil, n.Key)))
}

func mostly(all []*trial, answered func(*trial) bool) bool {
	n := 0
	for _, t := range all {
		if answered(t) {
			n++
		}
	}
	return 2*n > len(all)
}
