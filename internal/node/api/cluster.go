package api

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"net/http"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
)

// This file describes the cluster: who holds what, and how healthy it is.

const quorum, replicas = 2, 3

func (s *Server) shardMap(x *exchange) error {
	m, err := s.cfg.Reads.Map(x.q.Since)
	if err != nil {
		return err
	}
	if x.q.Binary {
		return x.sendBinary(&httpwire.Map{Map: *m})
	}
	reply := httpwire.MapJSON{Version: m.Version, Routes: make([]httpwire.RouteJSON, len(m.Routes)), Nodes: []httpwire.Node{}, Sealers: []httpwire.Node{}}
	for i, r := range m.Routes {
		reply.Routes[i] = httpwire.RouteJSON{Shard: r.Shard, Lo: r.Lo, Hi: r.Hi, Primary: r.Primary, Members: r.Members, Caches: r.Caches}
	}
	for _, p := range m.Peers {
		if p.ID.IsSealer() {
			reply.Sealers = append(reply.Sealers, httpwire.NodeOf(p))
		} else if !p.Removed() {
			reply.Nodes = append(reply.Nodes, httpwire.NodeOf(p))
		}
	}
	return x.sendJSON(http.StatusOK, reply)
}

func (s *Server) strips(x *exchange) error {
	if len(x.q.Key) == 0 {
		return errNoKey
	}
	starts, err := s.cfg.Reads.Strips(x.q.Key)
	if err != nil {
		return err
	} else if x.q.Binary {
		return x.sendBinary(&httpwire.Strips{Starts: starts})
	}
	reply := httpwire.StripsJSON{Starts: make([]httpwire.Hex, len(starts))}
	for i := range starts {
		reply.Starts[i] = starts[i]
	}
	return x.sendJSON(http.StatusOK, reply)
}

func (s *Server) status(x *exchange) error {
	status, err := s.cfg.Reads.Status()
	if err != nil {
		return err
	}
	m, err := s.cfg.Reads.Map(0)
	if err != nil {
		return err
	}
	root, err := s.cfg.Reads.Root(status.Epoch)
	if err != nil {
		return err
	}
	archives, err := s.cfg.Reads.Archives()
	if err != nil {
		return err
	}
	reply := summarize(status, m, x.q.Detail)
	reply.Archiving = DescribeArchives(archives, s.cfg.Reads.WindowEpochs())
	now := s.cfg.Reads.RegistryTime()
	if now.IsZero() {
		now = time.Now()
	}
	reply.Root, reply.RootAgeMs = root.Root[:], max(0, now.Sub(root.Time).Milliseconds())
	return x.sendJSON(http.StatusOK, reply)
}

// CountShards returns the figures of a Status that follow from its shards.
func CountShards(status *wire.Status) httpwire.Status {
	sum := httpwire.Status{
		Shards: len(status.Shards), SpareShards: status.SpareShards, AbsorbedShards: uint32(len(status.Absorbed)), Merges: status.Merges,
	}
	for _, shard := range status.Shards {
		if sum.Records += shard.Records; shard.SlotsUsed == 0 {
			sum.ShardsUncounted++
		}
		if shard.Healthy < quorum {
			sum.ShardsWithoutQuorum++
		}
		if shard.Healthy < replicas || shard.CopiesPin {
			sum.ShardsUnderReplicated++
		}
		if !shard.Led {
			sum.ShardsWithoutPrimary++
		}
	}
	return sum
}

// downShards returns the first shards, in key order, that cannot take writes.
func downShards(status *wire.Status, m *wire.Map) []httpwire.DownShard {
	healthy := map[uint32]int{}
	for _, shard := range status.Shards {
		if shard.Healthy < quorum || !shard.Led {
			healthy[shard.Shard] = int(shard.Healthy)
		}
	}
	down := []httpwire.DownShard{}
	for _, r := range m.Routes {
		if n, isDown := healthy[r.Shard]; isDown {
			shard := httpwire.DownShard{Shard: r.Shard, Lo: r.Lo, Hi: r.Hi, Healthy: n}
			for _, p := range r.Members {
				shard.Members = append(shard.Members, p.String())
			}
			down = append(down, shard)
		}
	}
	slices.SortFunc(down, func(a, b httpwire.DownShard) int { return bytes.Compare(a.Lo, b.Lo) })
	return down[:min(len(down), httpwire.MaxDownShards)]
}

func faultyNodes(status *wire.Status) []httpwire.FaultyNode {
	all := []httpwire.FaultyNode{}
	for _, f := range status.Faulty {
		accusers := []string{f.Accusers[0].String(), f.Accusers[1].String()}
		all = append(all, httpwire.FaultyNode{Name: f.Node.String(), Shard: f.Shard, Epoch: f.Epoch, Accusers: accusers})
	}
	return all
}

func unsignedPublishers(status *wire.Status) []httpwire.UnsignedPublisher {
	all := []httpwire.UnsignedPublisher{}
	for _, der := range status.Unsigned {
		cert, err := x509.ParseCertificate(der)
		if err != nil {
			continue
		}
		if id, err := pki.IdentityOf(cert); err == nil && id.Role == pki.Publisher {
			u := httpwire.UnsignedPublisher{Name: id.Name, Prefixes: []httpwire.Hex{}, CreateOnly: id.CreateOnly}
			for _, prefix := range id.Prefixes {
				u.Prefixes = append(u.Prefixes, prefix)
			}
			all = append(all, u)
		}
	}
	return all
}

func nodeLoads(status *wire.Status, m *wire.Map) map[wire.Peer]httpwire.NodeLoad {
	loads := make(map[wire.Peer]httpwire.NodeLoad, len(status.Nodes))
	for _, n := range status.Nodes {
		loads[n.Node] = httpwire.NodeLoad{
			BusyPercent: int(n.BusyPercent), StalledPercent: int(n.StalledPercent), DiskWaitMs: n.LogWait.Milliseconds(), Trouble: n.Trouble(),
			Obstacle: n.ObstacleName(), ClosedPorts: n.Closed.Names(),
		}
	}
	for _, r := range m.Routes {
		i, found := slices.BinarySearchFunc(status.Shards, r.Shard, func(s wire.ShardStatus, number uint32) int { return cmp.Compare(s.Shard, number) })
		if !found {
			continue
		}
		for _, p := range r.Members {
			load, shard := loads[p], &status.Shards[i]
			if load.Records += shard.Records; p == r.Primary && shard.Led {
				load.Primaries, load.Writes = load.Primaries+1, load.Writes+shard.Writes
			}
			loads[p] = load
		}
	}
	return loads
}

func keptPrefixes(histories wire.Histories) []httpwire.PrefixStatus {
	all := make([]httpwire.PrefixStatus, len(histories))
	for i, h := range histories {
		if all[i] = (httpwire.PrefixStatus{Prefix: h.Prefix.Prefix, Era: h.Era, Closed: !h.IsKept()}); h.IsKept() {
			all[i].From = h.From
		}
	}
	return all
}

func summarize(status *wire.Status, m *wire.Map, detail bool) httpwire.Status {
	sum := CountShards(status)
	sum.Epoch, sum.Leader, sum.Down = status.Epoch, status.Leader.String(), downShards(status, m)
	sum.AtRisk = shardsAtRisk(status)
	sum.Faulty, sum.Unsigned = faultyNodes(status), unsignedPublishers(status)
	sum.History = keptPrefixes(status.Histories)
	sum.Pins = []httpwire.PinStatus{}
	for _, pin := range status.Pins {
		sum.Pins = append(sum.Pins, httpwire.PinStatus{Epoch: pin.Epoch, ShardsUnderReplicated: int(pin.Short), ShardsWithoutCopy: int(pin.Lost)})
	}
	sum.Awaited = []httpwire.AwaitedEpoch{}
	for _, e := range status.Awaited {
		sum.Awaited = append(sum.Awaited, httpwire.AwaitedEpoch{Name: e.Node.String(), Shard: e.Shard, Epoch: e.Epoch, Pinned: e.Pinned})
	}
	down, loads := slices.Sorted(slices.Values(status.Down)), nodeLoads(status, m)
	for _, p := range m.Peers {
		_, isDown := slices.BinarySearch(down, p.ID)
		process := httpwire.Process{Node: httpwire.NodeOf(p), Up: !isDown, NodeLoad: loads[p.ID]}
		if p.ID.IsSealer() {
			sum.Sealers = append(sum.Sealers, process)
		} else if !p.Removed() {
			sum.Nodes = append(sum.Nodes, process)
		}
	}
	if detail {
		for _, shard := range status.Shards {
			sum.Detail = append(sum.Detail, httpwire.ShardStatus{
				Shard: shard.Shard, Healthy: int(shard.Healthy), Led: shard.Led, SlotsUsed: shard.SlotsUsed,
				Records: shard.Records, Bytes: shard.Bytes, Writes: shard.Writes, Reads: shard.Reads,
			})
		}
	}
	return sum
}

func (s *Server) stats(x *exchange) error {
	stats := processStats(s.cfg.Self, s.cfg.Reads.Newest().Epoch)
	stats.Replicas, stats.DiskStuck = s.cfg.Reads.Replicas(), s.cfg.Stuck != nil && s.cfg.Stuck()
	if s.cfg.Reach != nil {
		reach := s.cfg.Reach()
		if stats.PortsUntried = reach == nil; reach != nil && reach.Counts {
			stats.ClosedPorts = reach.Closed.Names()
		}
	}
	return x.sendJSON(http.StatusOK, stats)
}
