package api

import (
	"net/http"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file describes the cluster: who holds what, and how healthy it is.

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
		reply.Routes[i] = httpwire.RouteJSON{Shard: r.Shard, Lo: r.Lo, Hi: r.Hi, Primary: r.Primary, Members: r.Members, Mirrors: r.Mirrors}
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
	reply := summarize(status, m, x.q.Detail)
	reply.Root, reply.RootAgeMs = root.Root[:], max(0, time.Since(root.Time).Milliseconds())
	return x.sendJSON(http.StatusOK, reply)
}

func summarize(status *wire.Status, m *wire.Map, detail bool) httpwire.Status {
	sum := httpwire.Status{Epoch: status.Epoch, Leader: status.Leader.String(), Shards: len(status.Shards), SpareShards: status.SpareShards}
	down := slices.Sorted(slices.Values(status.Down))
	for _, p := range m.Peers {
		_, isDown := slices.BinarySearch(down, p.ID)
		process := httpwire.Process{Node: httpwire.NodeOf(p), Up: !isDown}
		if p.ID.IsSealer() {
			sum.Sealers = append(sum.Sealers, process)
		} else if !p.Removed() {
			sum.Nodes = append(sum.Nodes, process)
		}
	}
	const quorum, replicas = 2, 3
	for _, shard := range status.Shards {
		if sum.Records += shard.Records; shard.SlotsUsed == 0 {
			sum.ShardsUncounted++
		}
		if shard.Healthy < quorum {
			sum.ShardsWithoutQuorum++
		}
		if shard.Healthy < replicas {
			sum.ShardsUnderReplicated++
		}
		if !shard.Led {
			sum.ShardsWithoutPrimary++
		}
		if detail {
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
	stats.Replicas = s.cfg.Reads.Replicas()
	return x.sendJSON(http.StatusOK, stats)
}

func (s *Server) ready(x *exchange) error {
	if err := s.cfg.Reads.Ready(); err != nil {
		return err
	}
	live(x.w, x.r)
	return nil
}
