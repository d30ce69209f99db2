package admin

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
)

func TestAPinNeedsACopyOfEveryShard(t *testing.T) {
	const epoch, refusal = 10, "no node that is up has shard 0 as of epoch 10"
	lacks := func() *wire.Report { return &wire.Report{Gaps: []wire.Gap{{First: epoch, Last: epoch}}} }
	for name, c := range map[string]struct {
		third     func(now uint64) *wire.Report // The other two lack the epoch.
		like      wire.Peer                     // unless zero, says what the third does
		madeLater bool
		refusal   string
	}{
		"all lack it":              {third: func(uint64) *wire.Report { return lacks() }, refusal: refusal},
		"the shard was made later": {third: func(uint64) *wire.Report { return lacks() }, madeLater: true},
		"one has it":               {third: func(uint64) *wire.Report { return new(wire.Report) }},
		"one is down":              {third: func(uint64) *wire.Report { return nil }, refusal: refusal},
		"one is unsure": {third: func(uint64) *wire.Report {
			return &wire.Report{Gaps: []wire.Gap{{First: epoch, Last: epoch, Unsure: true}}}
		}, refusal: refusal},
		"two are down": {third: func(uint64) *wire.Report { return nil }, like: 2},
		"one is about to have it": {third: func(now uint64) *wire.Report {
			return map[bool]*wire.Report{true: lacks(), false: {}}[now == epoch]
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newStandIn()
				if s.desk.Log = slog.New(slog.DiscardHandler); !c.madeLater {
					s.shardsThen = make([]wire.SealedShard, 1)
				}
				s.report = func(p wire.Peer, now uint64) *wire.Report {
					if p == 3 || p == c.like {
						return c.third(now)
					}
					return lacks()
				}
				_, err := s.desk.amend(t.Context(), s.State(), pki.Identity{}, &wire.Amendment{Pin: []uint64{epoch}}, wire.Grantor{})
				if wantRefusal(t, err, c.refusal); (len(s.amended) > 0) != (c.refusal == "") {
					t.Errorf("committed %+v", s.amended)
				}
			})
		})
	}
}
