// Package lagging tells the sealers which of a node's replicas lack the sealed cut, and for how long they have. It also
// notices a node that cannot keep its replicas current, whatever the cause. Behind a thin link its processor and disk
// are idle, so nothing else shows that.
package lagging

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/session"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

const (
	// An epoch counts against the node if it has lost over one in laggingPart of its shards.
	laggingPart = 8
	// It is lagging once those epochs come to laggingTime. The others take half their length off.
	laggingTime = 30 * time.Second
)

// A Meter belongs to the node's loop.
type Meter struct {
	env         machine.Env
	session     *session.Session
	shards      *shards.Table
	peers       *peers.Set
	pinTooLarge func(*recovery.Copy) bool

	reportedAt, measuredAt time.Duration
	sum                    time.Duration // of the epochs that count against the node
	lagging                bool
}

// A state is what a Meter knows of one shard.
type state struct {
	lag    wire.Lag // as last reported
	hadCut bool     // the sealed one, as a member in this boot
}

var stateOf = shards.NewLocal[state]()

// NewMeter returns the Meter of a node that has just started. PinTooLarge reports whether a copy lacks a pin that does not fit the node.
func NewMeter(env machine.Env, session *session.Session, table *shards.Table, peers *peers.Set, pinTooLarge func(*recovery.Copy) bool) *Meter {
	return &Meter{env: env, session: session, shards: table, peers: peers, pinTooLarge: pinTooLarge}
}

// Report follows each notice, and sets Unready, Stalled and Lags in the next report.
func (m *Meter) Report() {
	r, elapsed := m.session.Report(), min(m.env.Now()-m.reportedAt, m.session.Interval())
	r.Unready, r.Stalled, r.Lags, m.reportedAt = nil, nil, nil, m.env.Now()
	for _, s := range m.shards.All() {
		switch lag := &stateOf(s).lag; {
		case !s.Listed() || !s.Follows():
			*lag = wire.Lag{}
		case s.Whole() && s.Linked():
			if *lag = (wire.Lag{}); s.Member() && m.pinTooLarge(s.Copy) {
				r.Stalled = append(r.Stalled, s.Shard())
			}
		default:
			if lag.Attests = s.Ready() && s.Linked(); !lag.Attests && m.peers.CopyStalled(s) {
				r.Stalled, lag.Stalled = append(r.Stalled, s.Shard()), lag.Stalled+elapsed
			}
			lag.Shard, lag.For, lag.Unchecked = s.Shard(), lag.For+elapsed, s.Unchecked()
			r.Unready, r.Lags = append(r.Unready, s.Shard()), append(r.Lags, *lag)
		}
	}
}

// Measure follows each regular seal, and returns wire.Pace.Lagging.
// Shards that it has yet to get after a start do not count,
// nor those that it cannot copy at all, since the sealers wait for each of these in its own way.
func (m *Meter) Measure() (lagging bool) {
	members, lost := 0, 0
	for _, s := range m.shards.All() {
		member, holds := s.Listed() && s.Member(), s.Ready() && s.Linked()
		if stateOf(s).hadCut = member && (stateOf(s).hadCut || holds); member {
			members++
		}
		if stateOf(s).hadCut && !holds && !m.peers.CopyStalled(s) {
			lost++
		}
	}
	elapsed := min(m.env.Now()-m.measuredAt, m.session.Interval())
	if m.measuredAt = m.env.Now(); lost*laggingPart > members {
		m.sum = min(m.sum+elapsed, laggingTime)
	} else {
		m.sum = max(m.sum-elapsed/2, 0)
	}
	m.lagging = m.sum == laggingTime || m.lagging && m.sum > laggingTime/2
	return m.lagging
}
