package proposer

import (
	"math/rand/v2"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/cadence"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/offers"
	"github.com/shardroot/shardroot/internal/sys/assert"
)

// This file checks the attestations ahead of each seal, and proposes the seal when the Cadence says so.

const (
	// A beat is planned in the last 1/planAheadPart of the time since the last, when the nodes have reported on the offbeat.
	planAheadPart = 6
	// Claims are checked in rounds at least checkAheadPause apart, and as late as can
	// be, since earlier ones are often overtaken: for twice as long as the last epoch's
	// checks took, but between these parts of the gap between two seals.
	leastCheckPart, mostCheckPart = 5, 2
	checkAheadPause               = 80 * time.Millisecond
	// A round also starts when earlyClaims have come, or in those parts lateClaims, so that little is left for the seal. A cut has three.
	earlyClaims, lateClaims = 3 * 1024, 3 * 256
	// usualCutBytes is at least what a cut takes in an entry, with three top levels. Its second outcome takes less.
	usualCutBytes = 368
)

// pace starts a check or a seal if it is time for one.
func (p *Proposer) pace() {
	now, interval, o := p.env.Now(), p.config.Settings.EpochInterval, p.outlook()
	gap := p.config.Settings.SealGap()
	checkAhead := min(max(2*p.lastCheckTime, gap/leastCheckPart), gap/mostCheckPart)
	switch {
	case p.working || p.term == 0 || p.proposed > p.ledger.Epoch || p.ledger.Reseating != nil:
	case o.Due != cadence.None:
		p.check(func() { p.seal(o.Due) })
	default:
		if now >= o.BeatAt-interval/planAheadPart {
			p.planAhead()
		}
		late := now >= o.NextAt-checkAhead
		if p.stage(); late && (now >= p.checkAt || p.pool.fresh >= lateClaims) || p.pool.fresh >= earlyClaims {
			p.checkAt = now + checkAheadPause
			p.check(p.pace)
		} else if now >= max(o.NextAt-gap*2/3, p.checkAt) && p.offers.Any() {
			p.checkAt = min(now+checkAheadPause, o.NextAt-checkAhead)
			p.checkOffers(p.pace) // Nothing overtakes those, and a backlog brings far more than the last epoch had.
		}
	}
}

func (p *Proposer) outlook() cadence.Outlook { return p.config.Cadence.Outlook(p.env.Now()) }

// check gives a verdict to each shard's best candidate, next to offers, and calls then.
func (p *Proposer) check(then func()) {
	done := func() { p.checkOffers(then) }
	candidates := p.pool.unchecked(&p.ledger.State)
	if len(candidates) == 0 {
		done()
		return
	}
	var failed []*candidate
	p.work(func(w workers) {
		failed = spread(w, len(candidates), len(candidates), func(from, to int, random *rand.ChaCha8) []*candidate {
			return p.misfits(candidates[from:to], random)
		})
	}, func() {
		for _, c := range candidates {
			c.verdict = good
			p.staged().await(c.Shard)
		}
		for _, c := range failed {
			p.pool.reject(c)
			p.env.Log().Warn("an attestation's terms do not fit its commitment", "node", c.by.Node, "shard", c.Shard, "seq", c.Head.Seq)
		}
		done()
	})
}

// misfits returns the candidates that fail condition 8, for either half of a split.
func (p *Proposer) misfits(candidates []*candidate, random *rand.ChaCha8) (failed []*candidate) {
	var owners []*candidate
	var shards []uint32
	var reports []commitment.Report
	add := func(c *candidate, shard uint32, m wire.Commitment) {
		owners, shards, reports = append(owners, c), append(shards, shard), append(reports, commitment.Report(m))
	}
	for _, c := range candidates {
		if add(c, c.Shard, c.Commitment); c.Split != nil {
			add(c, c.Split.Child, c.Split.Commitment)
		}
	}
	for _, i := range p.config.Checker.CheckReports(shards, reports, random) {
		failed = append(failed, owners[i])
	}
	return failed
}

// cuts returns what the next seal can have.
func (p *Proposer) cuts() []ledger.Cut {
	return p.pool.cuts(&p.ledger.State, p.ledger.JudgedFrom(p.config.Settings.JudgedLag()))
}

// seal proposes the next epoch with whatever is checked, and tells the Cadence whether it did. It waits for no shard (R3).
func (p *Proposer) seal(kind cadence.Kind) {
	tried := func(proposed bool) { p.config.Cadence.Tried(kind, proposed, p.env.Now()) }
	o, seal := p.outlook(), &ledger.Seal{Cuts: p.cuts(), Interim: true}
	if kind == cadence.Beat {
		seal = p.plan(seal.Cuts)
	} else if o.Due != kind || len(seal.Cuts) == 0 && !p.pool.awaitsDate(&p.ledger.State) && !p.offers.AwaitsOffbeat() {
		tried(false)
		return
	}
	term := p.term
	now, dated := p.config.Clock.Now()
	if p.log.Leading() != term || p.barred() || !dated {
		tried(false)
		return
	}
	seal.Epoch, seal.JudgedLag, seal.IDSeals = p.ledger.Epoch+1, p.config.Settings.JudgedLag(), p.config.Settings.IDSeals()
	p.config.Clock.Date(seal, &p.ledger.State, now, o.Backdate)
	p.config.Complete(seal)
	p.choose(seal, func(choice *offers.Choice) {
		// Within one term, no other seal can have been applied meanwhile.
		tried(p.log.Leading() == term && !p.barred() && p.propose(seal, choice, o.NextAt))
	})
}

// propose makes a seal that was due at dueAt the next epoch, and reports whether it is in the log.
func (p *Proposer) propose(seal *ledger.Seal, choice *offers.Choice, dueAt time.Duration) bool {
	p.warnOf(p.offers.Adopt(choice))
	short := p.staged().abridge(seal)
	if !p.log.Propose(codec.Append(make([]byte, 0, entryBytes(short.Cuts)), &ledger.Entry{Seal: short})) {
		return false
	}
	assert.That(p.proposed < seal.Epoch, "a leader proposes each epoch once in its term")
	p.proposed, p.checkTime, p.lastCheckTime = seal.Epoch, 0, p.checkTime
	p.callTurns(seal, dueAt)
	return true
}

// entryBytes returns about the size of an entry with some cuts.
func entryBytes[C ledger.Cut | ledger.StagedCut](cuts []C) int {
	n := usualCutBytes
	for i := range cuts {
		if n += usualCutBytes; ledger.Cut(cuts[i]).Second != nil {
			n += usualCutBytes
		}
	}
	return n
}
