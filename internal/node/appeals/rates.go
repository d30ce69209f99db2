package appeals

import (
	"maps"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/signing"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// This file keeps appeals from adding to a publisher's rate at a primary, which must order them however many it has
// taken (R21). A backup counts what each primary orders, and takes no appeal while that is ahead of the rate.
// It does not take the primary's word for that, since a censor would call everything rate_limited.

type rateKey struct {
	primary   wire.Peer
	publisher string
}

func (d *Docket) rateClock() time.Time { return time.Unix(0, 0).Add(d.env.Now()) }

// ChargeRates counts a new batch of a primary, given who made each of its writes and then each part.
func (d *Docket) ChargeRates(primary wire.Peer, b *replica.Batch, publishers []*signing.Publisher) {
	for i, p := range publishers {
		if p.WritesPerSecond == 0 {
			continue
		}
		key, now := rateKey{primary, p.Name}, d.rateClock()
		if d.rates[key] == nil {
			d.rates[key] = new(pace.Quota)
		}
		if part := i - len(b.Body.Writes()); part < 0 && b.Body.Date() == 0 {
			d.rates[key].Charge(now, p.WritesPerSecond)
		} else if part < 0 { // Like a part, it may come again.
			d.rates[key].ChargePart(now, p.WritesPerSecond, b.Body.Writes()[i].AsPart())
		} else {
			d.rates[key].ChargePart(now, p.WritesPerSecond, &b.Body.Parts()[part])
		}
	}
}

// overRate returns RateLimited if the primary of s has had all of the rate of a write's or a part's publisher.
// A transaction that is being appealed gets its other parts in.
func (d *Docket) overRate(s *shards.Shard, part *wire.Txn) wire.Reason {
	p := d.publisher(part.Proof.Group.Signer)
	if p == nil || p.WritesPerSecond == 0 || slices.ContainsFunc(d.held, func(a *appeal) bool { return a.part.Fingerprint() == part.Fingerprint() }) {
		return wire.NoReason
	}
	if q := d.rates[rateKey{s.State().Primary, p.Name}]; q != nil && q.Debt(d.rateClock()) > 0 && !q.HasPaid(part) {
		return wire.RateLimited
	}
	return wire.NoReason
}

// ForgetRates drops the counts that have run out.
func (d *Docket) ForgetRates() {
	maps.DeleteFunc(d.rates, func(_ rateKey, q *pace.Quota) bool { return q.Idle(d.rateClock()) })
}
