package daemon

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/dial"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/transport"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file has the leading sealer try the nodes' ports. A node dials its peers itself, so it
// looks well to them even when nobody can reach it (journal/volunteers.md).

const (
	// A node that has failed is tried again after reachEpochs, by when it counts as down if it has died. One that
	// has answered is tried after wellEpochs, since the handshakes cost a small node as much as twenty reads.
	reachEpochs, wellEpochs = 3, 30
	// The leader tries a node every reachGap. Of those that only repeat what is known, it tries one in routineGaps.
	reachGap     = 10 * time.Millisecond
	routineGaps  = 5
	reachTimeout = 3 * time.Second
	// A port that answers in openDomains is open to the sealers, and not just on the leader's own machine.
	openDomains = 2
	// Ports that take connections and then fail are passed over for slowTrials, since an overloaded node's do that.
	slowTrials = 5
)

// A trial is what the last try of a node found.
type trial struct {
	*ledger.Node
	dueAt time.Time
	// closed has the ports that did not answer. slow has those of them that took the connection, and may only be busy.
	closed, slow wire.Ports
	failures     int // in a row
}

func (p *process) watchReach(ctx context.Context, s *sealer.Sealer) {
	trials := map[wire.Peer]*trial{}
	for wait.For(ctx, p.Settings.EpochInterval) {
		state := s.State()
		if state == nil || !s.Leading() {
			clear(trials)
			continue
		}
		tried := dueTrials(trials, state.Nodes, s.Answers, time.Now(), int(max(p.Settings.EpochInterval, time.Second)/reachGap))
		var trying sync.WaitGroup
		for _, t := range tried {
			trying.Go(func() { t.run(ctx, p.credential) })
			wait.For(ctx, reachGap)
		}
		if trying.Wait(); len(tried) == 0 {
			continue
		}
		for _, t := range tried {
			trials[t.ID], t.dueAt = t, time.Now().Add(wellEpochs*p.Settings.EpochInterval)
			if t.closed != 0 {
				t.dueAt = time.Now().Add(reachEpochs * p.Settings.EpochInterval)
			}
		}
		counts := judge(trials)
		for _, t := range tried {
			if t.closed == 0 || t.closed != t.slow || t.failures >= slowTrials {
				s.Probed(&wire.Reach{Node: t.ID, Closed: t.closed, Counts: counts(t)})
			}
		}
	}
}

// dueTrials returns at most so many trials to run now. First come the nodes that are new, have restarted or have moved, and
// then those that have failed once. So no number of unreachable nodes keeps a newcomer waiting.
func dueTrials(last map[wire.Peer]*trial, nodes []*ledger.Node, up func(wire.Peer) bool, now time.Time, most int) []*trial {
	var doubted, fresh, routine []*trial
	for _, n := range nodes {
		if n == nil {
			continue
		} else if n.Standing == ledger.Gone {
			delete(last, n.ID)
			continue
		}
		t := last[n.ID]
		isNew := t == nil || t.Boot != n.Boot || t.Addr != n.Addr
		switch {
		case isNew && len(fresh) == most, !isNew && now.Before(t.dueAt), !up(n.ID):
		case isNew:
			fresh = append(fresh, &trial{Node: n})
		case t.failures == 1:
			doubted = append(doubted, t)
		default:
			routine = append(routine, t)
		}
	}
	slices.SortFunc(routine, func(a, b *trial) int { return cmp.Or(a.dueAt.Compare(b.dueAt), cmp.Compare(a.ID, b.ID)) })
	due := slices.Concat(fresh[:min(len(fresh), max(most/2, most-len(doubted)))], doubted, routine[:min(len(routine), most/routineGaps)])
	return due[:min(len(due), most)]
}

func (t *trial) run(ctx context.Context, credential *pki.Credential) {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	var (
		mu     sync.Mutex
		trying sync.WaitGroup
	)
	t.closed, t.slow = 0, 0
	// The key shows that the address has not passed to another machine.
	for port, addr := range map[wire.Ports]string{
		wire.ReadPort: strings.TrimPrefix(t.URL, "http://"), wire.WritePort: strings.TrimPrefix(t.WriteURL, "https://"), wire.PeerPort: t.Addr,
	} {
		trying.Go(func() {
			connected, err := tryPort(ctx, port, addr, t.Key, credential)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				t.closed |= port
			}
			if mayBeBusy(connected, err) {
				t.slow |= port
			}
		})
	}
	if trying.Wait(); t.closed == 0 {
		t.failures = 0
	} else {
		t.failures++
	}
}

// mayBeBusy reports whether tryPort has failed as it does with an overloaded node.
func mayBeBusy(connected bool, err error) bool {
	_, broke := errors.AsType[net.Error](err)
	return connected && (broke || errors.Is(err, io.EOF))
}

// tryPort returns nil if a port answers, with the given key unless it is the one for reads.
func tryPort(ctx context.Context, port wire.Ports, addr string, key wire.Hash, credential *pki.Credential) (connected bool, _ error) {
	socket, err := (&dial.Dialer{Timeout: reachTimeout}).DialContext(ctx, "tcp", addr)
	if err != nil {
		return false, err
	}
	defer socket.Close()
	switch port {
	case wire.WritePort:
		err = tls.Client(socket, pki.KnownServer(nil, key)).HandshakeContext(ctx)
	case wire.PeerPort:
		err = transport.Knock(ctx, socket, pki.KnownServer(credential, key))
	}
	return true, err
}

// judge returns whether a trial's closed ports count against its node. A firewall may keep the clients' ports of a site from the
// sealers alone, and a leader may be unable to dial anyone. So a port counts only if it answers at most nodes, or in openDomains:
// of the node's own site if it is for clients. One that was slow counts only in the first case, since all may be overloaded.
func judge(trials map[wire.Peer]*trial) func(*trial) bool {
	type place struct {
		port wire.Ports
		site string
	}
	placeOf := func(port wire.Ports, t *trial) place {
		if port == wire.PeerPort {
			return place{port: port}
		}
		return place{port, t.Site}
	}
	ports, answers, domains := []wire.Ports{wire.ReadPort, wire.WritePort, wire.PeerPort}, map[wire.Ports]int{}, map[place][]string{}
	for _, t := range trials {
		for _, port := range ports {
			if t.closed&port != 0 {
				continue
			}
			at, domain := placeOf(port, t), cmp.Or(t.Domain, t.ID.String())
			if answers[port]++; len(domains[at]) < openDomains && !slices.Contains(domains[at], domain) {
				domains[at] = append(domains[at], domain)
			}
		}
	}
	return func(t *trial) bool {
		return slices.ContainsFunc(ports, func(port wire.Ports) bool {
			return t.closed&port != 0 && (2*answers[port] > len(trials) || t.slow&port == 0 && len(domains[placeOf(port, t)]) == openDomains)
		})
	}
}

// hearReach takes the leader's word on this node's ports.
func (e *env) hearReach(r *wire.Reach) {
	switch was := e.reach.Swap(r); {
	case r.Counts && (was == nil || *was != *r):
		e.log.Error("the leading sealer cannot dial this node, so it gets no shard: open or forward these ports", "ports", r.Closed.String(), "url", e.gate.current().Self.URL)
	case !r.Counts && was != nil && was.Counts:
		e.log.Info("the leading sealer can dial this node again")
	}
}
