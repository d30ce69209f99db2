package api

import (
	"slices"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/placement"
)

// headerMachine makes a probe ask about the node's whole machine. An earlier release ignores it, where it would refuse a parameter.
const headerMachine = "Shardroot-Whole-Machine"

func (s *Server) ready(x *exchange) error {
	s.keepFresh()
	if err := s.cfg.Reads.Serving(); err != nil {
		return err
	}
	if x.r.Header.Get(headerMachine) != "" {
		if fault := s.lastMachineFault(); fault != "" {
			return httpwire.Errorf(httpwire.Recovering, "%s, so no other machine should go", fault)
		}
	}
	live(x.w, x.r)
	return nil
}

// lastMachineFault asks the sealers anew, but does not wait for them: a probe must pass while they are silent.
func (s *Server) lastMachineFault() string {
	last, _ := s.machine.fault.Load().(string)
	if s.machine.asking.CompareAndSwap(false, true) {
		go func() {
			defer s.machine.asking.Store(false)
			s.machine.fault.Store(s.askMachineFault())
		}()
	}
	return last
}

func (s *Server) askMachineFault() string {
	status, peers, err := s.cfg.Reads.SampleStatus()
	if err != nil {
		return ""
	}
	return machineFault(s.cfg.Self, s.cfg.Stuck != nil && s.cfg.Stuck(), status, peers)
}

type machineWatch struct {
	asking atomic.Bool
	fault  atomic.Value // a string
}

// machineFault names a duty that the machine of a serving node does not do, or is empty. Reads go only to machines that pass, so
// some always must: the leading sealer is up, and if no shard takes writes, a full disk is held against nobody.
func machineFault(self wire.Peer, stuck bool, status *wire.Status, peers []wire.PeerInfo) string {
	if stuck && slices.ContainsFunc(status.Shards, func(s wire.ShardStatus) bool { return s.Healthy >= quorum }) {
		return "this node takes no part in writes"
	}
	hosts := map[wire.Peer]string{}
	for _, p := range peers {
		hosts[p.ID] = placement.LocationOf(p).Host
	}
	for _, p := range status.Down {
		if p.IsSealer() && placement.SameHost(hosts[p], hosts[self]) {
			return p.String() + " is down"
		}
	}
	return ""
}
