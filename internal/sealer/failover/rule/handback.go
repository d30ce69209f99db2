package rule

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// A node gets back one in returnPart of the shards that it holds with each seal, which is a quarter of
// those that it leads. Taking all at once would make it late again. The longer its delay, the fewer it gets.
const returnPart = 12

// A HandBack would return a shard to its preferred member.
type HandBack struct {
	Shard uint32
	Epoch uint64
	To    wire.Peer
	// Holds is how many shards To holds, and Delay is its delay, which is over 1 if it is behind.
	Holds int
	Delay float64
	// Pressing says that the primary must go. Only the ration then holds the change back.
	Pressing bool
}

// returns counts the shards that each node gets back after one epoch.
type returns struct {
	epoch uint64
	to    map[wire.Peer]int
}

// AllowHandBack reports whether h may be made now, and if so takes it as made.
func (r *Rule) AllowHandBack(h HandBack, now time.Duration) bool {
	if !h.Pressing && (h.Delay > 1 || !r.recall(h.Shard).rested(now) || r.budget.left(0, now) < 0 || r.trials.crowded()) {
		return false
	}
	if r.returns.epoch != h.Epoch || r.returns.to == nil {
		r.returns = returns{h.Epoch, map[wire.Peer]int{}}
	}
	r.returns.to[h.To]++
	ration := h.Holds / returnPart
	if !h.Pressing {
		ration = int(float64(ration) * min(1, 2*(1-h.Delay)))
	}
	return r.returns.to[h.To] <= ration+1
}
