package proposer

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/codec"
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
	// A round also starts when earlyClaims have come, or in the least of those parts lateClaims, so that little is left for the seal. A cut has three.
	earlyClaims, lateClaims = 3 * 1024, 3 * 256
	// A round has offers for up to offerReports on each core. The seal waits for no more than that, and leaves out those that are still
	// unchecked (R3). Leaving a list out costs far more than checking it, since the partners of its offers must be subtracted.
	offerReports = 8192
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
		p.check(p.pool.unchecked(&p.ledger.State), minBatch, func() { p.seal(o.Due) })
	default:
		if now >= o.BeatAt-interval/planAheadPart {
			p.planAhead()
		}
		late, last := now >= o.NextAt-checkAhead, now >= o.NextAt-gap/leastCheckPart
		if p.stage(); late && now >= p.checkAt || last && p.pool.fresh >= lateClaims || p.pool.fresh >= earlyClaims {
			p.checkAt = now + checkAheadPause
			p.check(p.pool.unchecked(&p.ledger.State), maxBatch, p.pace)
		} else if now >= max(o.NextAt-gap*2/3, p.checkAt) && p.offers.Any() {
			p.checkAt = min(now+checkAheadPause, o.NextAt-checkAhead)
			p.check(nil, maxBatch, p.pace) // Nothing overtakes offers, and a backlog brings far more than the last epoch had.
		}
	}
}

func (p *Proposer) outlook() cadence.Outlook { return p.config.Cadence.Outlook(p.env.Now()) }

// check gives a verdict to some candidates and to the offers that wait for one, and calls then. A core gets at least so many reports.
func (p *Proposer) check(candidates []*candidate, batch int, then func()) {
	most := offerReports * p.env.Cores()
	lists, reports := p.offers.Unchecked(&p.ledger.State, most, p.env.Now())
	if len(candidates)+len(lists) == 0 {
		then()
		return
	}
	// Each item has the reports of one shard number: the lists, the candidates, and the upper halves of those that split.
	halves := slices.DeleteFunc(slices.Clone(candidates), func(c *candidate) bool { return c.Split == nil })
	owners := slices.Concat(candidates, halves)
	var failed []int
	p.work(func(w workers) {
		failed = w.misfits(len(lists)+len(owners), reports+len(owners), batch, func(i int) (uint32, []commitment.Report) {
			if i < len(lists) {
				return lists[i].Shard, lists[i].Reports()
			}
			c := owners[i-len(lists)]
			if i < len(lists)+len(candidates) {
				return c.Shard, []commitment.Report{commitment.Report(c.Commitment)}
			}
			return c.Split.Child, []commitment.Report{commitment.Report(c.Split.Commitment)}
		})
	}, func() {
		for _, l := range lists {
			l.Judge(true)
			p.staged().await(l.Shard)
		}
		for _, c := range candidates {
			c.verdict = good
			p.staged().await(c.Shard)
		}
		for _, i := range failed {
			if i < len(lists) {
				lists[i].Judge(false)
				p.warnOf(lists[i])
				continue
			}
			c := owners[i-len(lists)]
			p.pool.reject(c)
			p.env.Log().Warn("an attestation's terms do not fit its commitment", "node", c.by.Node, "shard", c.Shard, "seq", c.Head.Seq)
		}
		if reports >= most {
			p.checkAt = 0 // More are waiting.
		}
		then()
	})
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
	for _, liar := range p.offers.Adopt(choice) {
		p.warnOf(liar)
	}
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
