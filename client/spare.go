package client

import (
	"slices"

	"github.com/shardroot/shardroot/internal/client/routing"
)

// This file lets large transactions pass those that may wait in vain. A node holds each part in memory until it is
// answered, so a few that wait for a dead shard can have all the credit of their lane. Others then take a spare lane,
// with which the node divides that credit. Those that would wait for the same shard must not, or they would fill it too.

// mostSuspects is how many of a lane's oldest parts are looked at.
const mostSuspects = 64

// suspects returns the shards that the parts in l, which may be nil, are most likely waiting for. Those are their
// transactions' other shards that have failed. If none has yet, they are the ones that most of them have in common.
func (l *lane) suspects(routes *routing.Table) (suspects []*routing.History) {
	counts, most := map[*routing.History]int{}, 0
	for _, p := range l.oldest(mostSuspects) {
		own := p.routeIn(routes).History
		for _, key := range p.part.of.keys {
			if h := routes.Find(key).History; h != own {
				counts[h]++
				most = max(most, counts[h])
			}
		}
	}
	var failing []*routing.History
	for h, count := range counts {
		if h.Failing() {
			failing = append(failing, h)
		} else if 2*count > most {
			suspects = append(suspects, h)
		}
	}
	if len(failing) > 0 {
		return failing
	}
	return suspects
}

// oldest returns up to so many of the writes that l has sent and not heard of, or has yet to send.
func (l *lane) oldest(most int) (oldest []*pending) {
	add := func(writes []*pending) {
		for i := 0; i < len(writes) && len(oldest) < most; i++ {
			if writes[i] != nil {
				oldest = append(oldest, writes[i])
			}
		}
	}
	if l == nil {
		return nil
	}
	if l.stream != nil {
		for _, f := range l.stream.flights {
			add(f.writes)
		}
	}
	add(l.again)
	return oldest
}

// chooseLanes has t take the spare lanes if one of its large parts would wait for credit, and may pass.
func (r *release) chooseLanes(t unsentTxn) {
	t.parts[0].part.of.passes = slices.ContainsFunc(t.parts[0].part.of.large, func(key []byte) bool {
		lane := r.routes.Find(key).WriteURL + largePartsLane
		return r.added[lane] >= r.lanes[lane].freeCredit() && r.mayPass(t, lane)
	})
}

// freeCredit is partRoom without the parts that may wait.
func (l *lane) freeCredit() int64 {
	if l == nil || l.stream == nil || !l.stream.open() {
		return l.partRoom()
	}
	return l.stream.credit - l.stream.unansweredBytes - l.partBytes
}

// mayPass reports whether the parts in a full lane may be waiting for some shard, and t needs no such one.
func (r *release) mayPass(t unsentTxn, lane string) bool {
	suspects, known := r.suspects[lane]
	if !known {
		suspects = r.lanes[lane].suspects(r.routes)
		r.suspects[lane] = suspects
	}
	return len(suspects) > 0 && !slices.ContainsFunc(t.parts, func(p *pending) bool {
		h := p.routeIn(r.routes).History
		return h.Failing() || slices.Contains(suspects, h)
	})
}
