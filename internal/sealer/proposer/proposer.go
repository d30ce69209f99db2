// Package proposer is the leading sealer's work. It gathers the nodes' attestations and offers, checks them in jobs,
// and proposes the seals and the entries between them.
//
// It decides what a seal holds. When one is due is for the Cadence to say, and who leads a shard is for Failover.
package proposer

import (
	"math"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/cadence"
	"github.com/shardroot/shardroot/internal/sealer/clock"
	"github.com/shardroot/shardroot/internal/sealer/failover"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/offers"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// maxPending bounds the registrations that wait for one entry.
const maxPending = 1 << 16

// A Log is the sealers' log, as *consensus.Replica documents it.
type Log interface {
	Leading() uint64
	Propose(entry []byte) bool
	ProposeAhead(entry []byte) bool
}

// A Cadence is a schedule of seals, as *cadence.Cadence documents it. No other code of a sealer knows the schedule.
type Cadence interface {
	Outlook(now time.Duration) cadence.Outlook
	TookOver(now time.Duration)
	Tried(kind cadence.Kind, proposed bool, now time.Duration)
	Sealed(interim, own bool, now time.Duration)
}

// Failover has its say in each seal, as *failover.Arbiter documents it.
type Failover interface {
	Granting(shard *ledger.Shard, now time.Duration) bool
	HandBacks(seal *ledger.Seal, attester failover.Attester, most int, now time.Duration) []ledger.Change
}

// Config is what a Proposer works with.
type Config struct {
	Settings *wire.Settings
	// Shards is how many shard numbers there are, and PoolBytes bounds the attestations that wait.
	Shards    int
	PoolBytes int64
	// OfferBytes is about the most that the transactions of one epoch may take.
	OfferBytes int64
	Checker    *commitment.Checker

	Cadence  Cadence
	Failover Failover
	Planner  Planner // may be nil
	Health   *health.Tracker
	Clock    *clock.Clock
	// Barred reports whether a log that ends with an epoch is known to lack a later one. Nothing is proposed to that.
	Barred func(epoch uint64) bool
	// ReviewHold comes before each regular seal. It returns the former holders that need not wait for the end of a hold.
	ReviewHold func(*ledger.State) map[wire.Peer]bool
	// Complete lets other parts add to a seal that is about to be proposed.
	Complete func(*ledger.Seal)
	// SendToNode gives a message for a node to its home.
	SendToNode func(home wire.Peer, m wire.ForNode)
}

// A Proposer belongs to the sealer's loop. Every sealer has one, since reports may come just before it knows that it leads.
type Proposer struct {
	env    machine.Env
	config Config
	log    Log
	ledger *ledger.Ledger // nil until Follow is called

	term     uint64        // numbers this stretch of leadership, or is zero
	ledSince time.Duration // since when it has heard the homes
	ledUntil time.Duration
	proposed uint64       // the epoch that is on its way through the log
	pending  ledger.Entry // what the next tick proposes

	pool    pool
	staging staging
	offers  offers.Book
	// working says that a job is under way, and choosing that it is the choice for a seal.
	working, choosing bool
	checkAt           time.Duration
	// How long the checks took for the coming seal, and for the last.
	checkTime, lastCheckTime time.Duration

	draft   draftPlan
	overrun bool // a shard without caches has been reported so
}

// New returns a Proposer. Only Follow and Applied may be called before Attach.
func New(env machine.Env, config Config) *Proposer {
	return &Proposer{env: env, config: config, pool: newPool(config.Shards, config.PoolBytes)}
}

// Attach names the log, which replays its entries while it is being opened.
func (p *Proposer) Attach(log Log) { p.log = log }

// Follow is given the ledger whenever that has been restored, or has applied an entry.
func (p *Proposer) Follow(l *ledger.Ledger) {
	p.ledger = l
	p.pool.ledgerChanged()
}

// Applied is told of a seal in the log, and whether the ledger took it. It does not if a reseating came first.
func (p *Proposer) Applied(seal *ledger.Seal, taken bool) {
	if taken {
		p.offers.Sealed(seal.Epoch)
		p.config.Cadence.Sealed(seal.Interim, seal.Epoch == p.proposed, p.env.Now())
	} else if seal.Epoch == p.proposed {
		p.proposed = 0
	}
}

// HearHello registers a node's new boot with the next entry.
func (p *Proposer) HearHello(from *ledger.Node, h *wire.Hello) {
	if h.Replaces == from.Boot && len(p.pending.Registrations) < maxPending {
		p.pending.Registrations = append(p.pending.Registrations, ledger.Registration{Node: from.ID, Hello: *h})
		p.offers.HearHello(from, h)
	}
}

// HearReport takes a report of a node's current boot. It returns the shards whose primaries have now missed too many offers.
func (p *Proposer) HearReport(from *ledger.Node, r *wire.Report) (missed []uint32) {
	state, now, lag := &p.ledger.State, p.env.Now(), p.config.Settings.JudgedLag()
	for i := range r.Attestations {
		p.pool.add(state, from.CurrentBoot(), &r.Attestations[i], state.EpochsIn(lag))
		p.offers.Hear(state, from.CurrentBoot(), &r.Attestations[i], now)
	}
	p.offers.HearBacklog(state, from.ID, r.Backlog, now)
	if receipts := p.offers.Receipts(state, from.ID, r.Watch); receipts != nil {
		p.config.SendToNode(r.Watch.Home, receipts)
	}
	p.hearHeat(r.Heat)
	for _, m := range r.Misses {
		// A backup holds a part for twice the lag, in which the next primary is to offer it.
		if p.offers.HearMiss(state, from.ID, m, int(state.EpochsIn(lag)*3/4)) {
			missed = append(missed, m.Shard)
		}
	}
	return missed
}

// Queue has the next tick propose what failover has decided.
func (p *Proposer) Queue(w failover.Work) {
	p.pending.Grants, p.pending.Bans = append(p.pending.Grants, w.Grants...), append(p.pending.Bans, w.Bans...)
}

// Amend dates a change and proposes it. One that comes too early is offered again.
func (p *Proposer) Amend(a wire.Amendment) {
	if now, ok := p.config.Clock.Now(); ok && p.log.Leading() != 0 && !p.barred() {
		if a.UnixMilli = now.UnixMilli(); a.AllowMerges {
			a.IDSeals = p.config.Settings.NoticedSeals()
		}
		p.log.Propose(codec.Append(nil, &ledger.Entry{Amendment: a}))
	}
}

// Flush begins a tick by proposing what waits. It reports whether this sealer leads and may propose
// more, and then Pace is to follow.
func (p *Proposer) Flush() bool {
	now, term, pending := p.env.Now(), p.log.Leading(), p.pending
	p.pending = ledger.Entry{}
	if term == 0 {
		// Over long links the complaints come well before a new leader's first entry is kept.
		// The ledger tests each grant when it is applied, so they need not wait for that.
		if p.term = 0; len(pending.Grants) > 0 && !p.barred() {
			p.log.ProposeAhead(codec.Append(nil, &ledger.Entry{Grants: pending.Grants, Bans: pending.Bans}))
		}
		return false
	}
	if term != p.term {
		p.term, p.proposed = term, 0
		p.config.Cadence.TookOver(now)
		if p.ledUntil == 0 || now-p.ledUntil > p.config.Settings.EpochInterval {
			p.ledSince = now
		}
	}
	p.ledUntil = now
	if p.barred() {
		p.pending.Registrations = pending.Registrations
		return false
	}
	if p.choosing {
		p.pending = pending // Ahead of the seal, they could cost it all its transactions (T6).
	} else if len(pending.Registrations)+len(pending.Grants)+len(pending.Bans) > 0 {
		p.log.Propose(codec.Append(nil, &pending))
	}
	return true
}

// Pace ends a leader's tick. It starts whichever plan, check or seal is due.
func (p *Proposer) Pace() {
	p.relieve()
	p.pace()
}

// TickDue returns when a seal may next be due, or zero if the last tick's leadership has changed.
func (p *Proposer) TickDue() time.Duration {
	switch {
	case p.log.Leading() != p.term:
		return 0
	case p.term == 0:
		return math.MaxInt64
	}
	return p.outlook().NextAt
}

// Leading reports whether this sealer led at the last tick.
func (p *Proposer) Leading() bool { return p.term != 0 }

// Informed reports whether it has led for long enough to have heard every node.
func (p *Proposer) Informed() bool {
	return p.Leading() && p.env.Now()-p.ledSince > p.config.Settings.EpochInterval
}

func (p *Proposer) barred() bool { return p.config.Barred(p.ledger.Epoch) }
