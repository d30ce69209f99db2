// Package failover decides, on the leading sealer, which shards get another primary (R8). It gathers the members'
// complaints, puts them to package rule, and returns grants and bans for the log, and hand-backs for the next seal.
// It does no I/O, and its times are those of machine.Env.Now. See docs/failover.md.
package failover

import (
	"log/slog"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/failover/rule"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// An Arbiter belongs to the sealer's loop. All that it remembers may be lost with a change of leader.
type Arbiter struct {
	interval time.Duration
	health   *health.Tracker
	log      *slog.Logger
	state    *ledger.State // nil until Follow is called

	rule              *rule.Rule
	complaintsByShard map[uint32]*complaints
	handbacks         map[uint32]handback
}

// Work is what is to be proposed. The ledger tests each grant again when it is applied.
type Work struct {
	Grants []ledger.Grant
	Bans   []ledger.Ban
}

// New returns an Arbiter that has heard no complaint.
func New(settings *wire.Settings, health *health.Tracker, log *slog.Logger) *Arbiter {
	return &Arbiter{
		interval: settings.EpochInterval, health: health, log: log,
		rule: rule.New(settings.BatchLife()), complaintsByShard: map[uint32]*complaints{}, handbacks: map[uint32]handback{},
	}
}

// Follow names the state that the log's entries are applied to.
func (a *Arbiter) Follow(state *ledger.State) { a.state = state }

// Hear takes the complaints in a report of a node's current boot, and the shards whose primaries
// that report has shown to keep missing their offers.
func (a *Arbiter) Hear(from *ledger.Node, complaints []wire.Complaint, missed []uint32, now time.Duration) (w Work) {
	a.rule.Hear(from.ID, from.Boot)
	if len(complaints)+len(missed) > 0 {
		a.review(now)
	}
	for _, c := range complaints {
		a.hearComplaint(&w, from, c, now)
	}
	for _, shard := range missed {
		a.hearMissed(&w, a.state.Shard(shard), now)
	}
	return w
}

// review shows the rule which of its generations have sealed a cut.
func (a *Arbiter) review(now time.Duration) {
	shards := func() (count int) {
		for _, shard := range a.state.Shards {
			if shard != nil {
				count++
			}
		}
		return count
	}
	a.rule.Review(shards, func(number uint32) uint64 {
		if shard := a.state.Shard(number); shard != nil {
			return shard.Cut.Seq
		}
		return 0
	}, now)
}

// Granting reports whether a grant that ends the shard's generation may be in the log.
func (a *Arbiter) Granting(shard *ledger.Shard, now time.Duration) bool {
	g := a.complaintsByShard[shard.Shard]
	return g != nil && g.generation == shard.Generation && g.notBefore != 0 && now < g.notBefore+complaintLife
}

// Applying takes the grants of an entry that is about to be applied. It returns the primary that each
// unseats, and how many of them only end batches which grew too old. That is overload, and not a fault.
func (a *Arbiter) Applying(grants []ledger.Grant) (unseated []wire.Peer, onlyLate int) {
	for _, g := range grants {
		if shard := a.state.Shard(g.Shard); shard != nil && shard.Generation == g.Generation && shard.Primary != 0 {
			unseated = append(unseated, shard.Primary)
			// The planner takes a node that is unsettled again and again to be down. One that has since restarted has not failed.
			if c := a.complaintsByShard[g.Shard]; c != nil && c.generation == g.Generation && c.late {
				onlyLate++
			} else if a.state.Node(shard.Primary).Boot == shard.PrimaryBoot {
				a.health.Unsettle(shard.Primary)
			}
		}
	}
	return unseated, onlyLate
}
