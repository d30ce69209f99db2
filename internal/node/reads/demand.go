package reads

import (
	"maps"
	"math"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// This file adds up what waiting readers say that they want. Anyone may say anything, so the sum
// only sizes the relief of a shard that is really overrun.

// maxDemands bounds their memory.
const maxDemands = 1024

type demands struct {
	mu  sync.Mutex
	all map[demander]demand
}

type demander struct{ shard, reader uint32 }

type demand struct {
	readsPerSecond uint32
	until          time.Time
}

// NoteDemand takes a reader's word, in place of its last.
func (s *Service) NoteDemand(d httpwire.Demand) { s.demands.note(d, s.cfg.Now()) }

// Demands returns the reads a second that readers have lately asked for, by shard.
func (s *Service) Demands() map[uint32]uint32 { return s.demands.sums(s.cfg.Now()) }

func (m *demands) note(d httpwire.Demand, now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.all == nil {
		m.all = map[demander]demand{}
	}
	who := demander{d.Shard, d.Reader}
	if delete(m.all, who); len(m.all) < maxDemands {
		m.all[who] = demand{d.ReadsPerSecond, now.Add(httpwire.DemandLife)}
	}
}

func (m *demands) sums(now time.Time) map[uint32]uint32 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if maps.DeleteFunc(m.all, func(_ demander, d demand) bool { return now.After(d.until) }); len(m.all) == 0 {
		return nil
	}
	sums := map[uint32]uint32{}
	for who, d := range m.all {
		sums[who.shard] += min(d.readsPerSecond, math.MaxUint32-sums[who.shard])
	}
	return sums
}
