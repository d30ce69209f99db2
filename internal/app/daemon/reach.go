package daemon

import (
	"context"
	"crypto/tls"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file has the leading sealer try the ports that clients use. A node dials its
// peers itself, so it looks well to them even when nobody can reach it.

const (
	// A pass over the nodes begins every reachEpochs, unless the last is still under
	// way. It tries a node every reachGap.
	reachEpochs  = 3
	reachGap     = 10 * time.Millisecond
	reachTimeout = 3 * time.Second
)

func (p *process) watchReach(ctx context.Context, s *sealer.Sealer) {
	for wait.For(ctx, reachEpochs*p.Settings.EpochInterval) {
		state := s.State()
		if state == nil || !s.Leading() {
			continue
		}
		var nodes []wire.PeerInfo
		for _, n := range state.Nodes {
			if n != nil && n.Standing != ledger.Gone {
				nodes = append(nodes, n.PeerInfo)
			}
		}
		for i, reached := range reach(ctx, nodes) {
			s.Probed(nodes[i].ID, reached)
		}
	}
}

// reach reports for each node whether it answers on both ports. A port on which most
// nodes fail does not count, since a firewall may keep it from sealers alone.
func reach(ctx context.Context, nodes []wire.PeerInfo) []bool {
	dialer := &net.Dialer{Timeout: reachTimeout}
	connected := func(c net.Conn, err error) bool {
		if err == nil {
			c.Close()
		}
		return err == nil
	}
	reads, writes := make([]bool, len(nodes)), make([]bool, len(nodes))
	var trying sync.WaitGroup
	for i, n := range nodes {
		trying.Go(func() {
			reads[i] = connected(dialer.DialContext(ctx, "tcp", strings.TrimPrefix(n.URL, "http://")))
			// The key shows that the address has not passed to another machine.
			secure := &tls.Dialer{NetDialer: dialer, Config: pki.KnownServer(nil, n.Key)}
			writes[i] = connected(secure.DialContext(ctx, "tcp", strings.TrimPrefix(n.WriteURL, "https://")))
		})
		wait.For(ctx, reachGap)
	}
	trying.Wait()
	readsCount, writesCount := mostly(reads), mostly(writes)
	for i := range reads {
		reads[i] = (reads[i] || !readsCount) && (writes[i] || !writesCount)
	}
	return reads
}

func mostly(all []bool) bool {
	n := 0
	for _, b := range all {
		if b {
			n++
		}
	}
	return 2*n > len(all)
}
