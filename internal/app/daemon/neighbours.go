package daemon

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/app/neighbours"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// announce shows the process to the others on its machine until ctx ends. If a node there goes by another name and is in
// another failure domain, the two may share shards. A node without data then waits, and so counts as down.
// One with data runs, since it may have a last copy. The result is false if ctx has ended.
func (p *process) announce(ctx context.Context, hasData bool) bool {
	self, ok := neighbours.Describe(ctx, p.Authority, p.Self)
	if !ok {
		return true
	}
	defer p.heldBack.Store(nil)
	for logged := false; ; logged = true {
		// Of two that start together, at least one sees the other.
		announced, err := self.Announce()
		if err != nil {
			return true
		}
		beside := self.Beside()
		i := slices.IndexFunc(beside, self.Splits)
		if i >= 0 {
			err = fmt.Errorf("%v runs on this machine too, under another host name and in another failure domain, so a shard could have two replicas here: "+
				"remove one of the two, and invite it again without --domain", beside[i].ID)
		}
		if i >= 0 && !logged {
			p.Log.Error(err.Error())
		}
		if i < 0 || hasData {
			context.AfterFunc(ctx, func() { _ = announced.Close() })
			return true
		}
		p.heldBack.Store(&err)
		if _ = announced.Close(); !wait.For(ctx, time.Second/2+rand.N(time.Second)) {
			return false
		}
	}
}
