package admin

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
)

func TestAPinNeedsACopyOfEveryShard(t *testing.T) {
	const epoch, refused, unconfirmed = 10, "no node that is up has shard 0 as of epoch 10", "epoch 10 is pinned, but"
	// A node says this of an epoch. The request comes in epoch 10, whose notice has no pin.
	type node func(now uint64) *wire.Report
	missing := func(unsure bool) node {
		return func(now uint64) *wire.Report {
			r := &wire.Report{Gaps: []wire.Gap{{First: epoch, Last: epoch, Unsure: unsure}}}
			if now > epoch {
				r.Gaps = append(r.Gaps, wire.Gap{First: epoch, Last: epoch, Unsure: unsure, Pinned: true})
			}
			return r
		}
	}
	lacks, unsure := missing(false), missing(true)
	has := func(uint64) *wire.Report { return new(wire.Report) }
	down := func(uint64) *wire.Report { return nil }
	copies := func(now uint64) *wire.Report {
		r := lacks(now)
		if now > epoch+1 {
			r.Gaps = r.Gaps[:1]
		}
		return r
	}
	late := func(first, then node) node {
		return func(now uint64) *wire.Report { return map[bool]node{true: first, false: then}[now == epoch](now) }
	}
	for name, c := range map[string]struct {
		nodes     [3]node
		madeLater bool
		want      string
	}{
		"all lack it":                          {nodes: [3]node{lacks, lacks, lacks}, want: refused},
		"the shard was made later":             {nodes: [3]node{lacks, lacks, lacks}, madeLater: true},
		"one is down":                          {nodes: [3]node{lacks, lacks, down}, want: refused},
		"one is unsure":                        {nodes: [3]node{lacks, lacks, unsure}, want: refused},
		"two are down":                         {nodes: [3]node{lacks, down, down}, want: refused},
		"two are unsure":                       {nodes: [3]node{lacks, unsure, unsure}, want: refused},
		"a new leader hears that all lack it":  {nodes: [3]node{late(down, lacks), late(down, lacks), late(down, lacks)}, want: refused},
		"a new leader hears that all have it":  {nodes: [3]node{late(down, has), late(down, has), late(down, has)}},
		"two have it":                          {nodes: [3]node{down, has, has}},
		"two are about to have it":             {nodes: [3]node{lacks, late(lacks, has), late(lacks, has)}},
		"one has it, and another copies it":    {nodes: [3]node{lacks, copies, has}},
		"one has it, and no other copies it":   {nodes: [3]node{lacks, lacks, has}, want: unconfirmed},
		"one has it, and the others are down":  {nodes: [3]node{down, down, has}, want: unconfirmed},
		"the two others died before that seal": {nodes: [3]node{nil, nil, has}, want: unconfirmed},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newStandIn()
				if s.desk.Log = slog.New(slog.DiscardHandler); !c.madeLater {
					s.shardsThen = make([]wire.SealedShard, 1)
				}
				for i, n := range c.nodes {
					if n == nil {
						s.tracker.Hear(s.State().Nodes[i+1].CurrentBoot(), &wire.Report{Epoch: epoch - 1, HasHealth: true})
						c.nodes[i] = down
					}
				}
				s.report = func(p wire.Peer, now uint64) *wire.Report { return c.nodes[p.Number()-1](now) }
				_, err := s.desk.amend(t.Context(), s.State(), pki.Identity{}, &wire.Amendment{Pin: []uint64{epoch}}, wire.Grantor{})
				if c.want != unconfirmed {
					wantRefusal(t, err, c.want)
				} else if failure, ok := errors.AsType[*wire.Failure](err); !ok || failure.Code != wire.Unavailable || !strings.Contains(failure.Detail, c.want) {
					t.Errorf("got %v, want %q", err, c.want)
				}
				if (len(s.amended) > 0) != (c.want != refused) {
					t.Errorf("committed %+v", s.amended)
				}
			})
		})
	}
}
