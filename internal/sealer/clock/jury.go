package clock

import (
	"maps"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// maxJurors bounds the nodes whose clocks a sealer reads.
const maxJurors = 15

// A jury is some nodes, each of another failure domain, whose clocks choose among the
// sealers' when those leave the time in doubt. It can choose no time that no sealer has.
type jury struct {
	jurors   []wire.Peer
	pickedAt time.Duration
	answers  map[wire.Peer]checkIn
}

// summon asks the jurors for their clocks. It picks them anew now and then, as nodes come and go.
func (j *jury) summon(env Env, nodes []*ledger.Node) {
	now := env.Now()
	if j.jurors == nil || now-j.pickedAt > checkInLife {
		picked := pickJurors(nodes)
		env.Learn(picked)
		j.jurors, j.pickedAt = nil, now
		for _, p := range picked {
			j.jurors = append(j.jurors, p.ID)
		}
		maps.DeleteFunc(j.answers, func(p wire.Peer, _ checkIn) bool { return !slices.Contains(j.jurors, p) })
	}
	for _, p := range j.jurors {
		env.Send(p, &wire.CheckInRequest{Asked: now})
	}
}

// pickJurors spreads them evenly over the domains, whose nodes may share a clock.
func pickJurors(nodes []*ledger.Node) (picked []wire.PeerInfo) {
	var firsts []*ledger.Node
	seen := map[string]bool{}
	for _, n := range nodes {
		if n != nil && n.Standing != ledger.Gone && !seen[n.Domain] {
			firsts, seen[n.Domain] = append(firsts, n), true
		}
	}
	count := min(len(firsts), maxJurors)
	for i := range count {
		picked = append(picked, firsts[i*len(firsts)/count].PeerInfo)
	}
	return picked
}

func (j *jury) hear(from wire.Peer, m *wire.CheckIn, now time.Duration) {
	if j.answers == nil {
		j.answers = map[wire.Peer]checkIn{}
	}
	if slices.Contains(j.jurors, from) && m.Asked <= now && m.Asked >= j.answers[from].Asked {
		j.answers[from] = checkIn{*m, now}
	}
}

// choose returns the candidate that more jurors agree with than could agree with another, were
// the silent to speak. If most have spoken and none agrees with any, then most of the sealers' clocks are
// wrong, waiting protects nothing, and it returns fallback.
func (j *jury) choose(now time.Duration, candidates []int64, fallback int64) (int64, bool) {
	var votes []int64
	silent := 0
	for _, p := range j.jurors {
		c, heard := j.answers[p]
		if !heard || !c.fresh(now) {
			silent++
			continue
		}
		vote := nearest(candidates, c.reading(c.UnixMilli, now, 0))
		if apart(vote, c.reading(c.UnixMilli, now, vote)) <= maxClockSpread {
			votes = append(votes, vote)
		}
	}
	if len(votes) == 0 {
		return fallback, 2*silent < len(j.jurors)
	}
	slices.Sort(votes)
	best, lead := votes[len(votes)/2], -silent
	for _, vote := range votes {
		if lead++; apart(vote, best) > maxClockSpread {
			lead -= 2
		}
	}
	return best, lead > 0
}
