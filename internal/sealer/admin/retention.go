package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file makes sure that no archive goes on serving by an earlier retention. wire.Lessors has the argument.

const (
	statementPoll = 100 * time.Millisecond
	// servingSlack allows for an archive's timer that runs slow.
	servingSlack = wire.ServingTime / 100
)

// awaitRetention follows a change of the retention, which has left state. It returns how long it
// is until no archive can serve without knowing of it. That is zero if each has said that it knows.
// The lessors must know even then, since an archive's disk may later be restored from a backup.
func (d *Desk) awaitRetention(ctx context.Context, state *ledger.State) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, maxNodesWait)
	defer cancel()
	type news struct {
		from wire.Peer
		has  bool
	}
	answers := make(chan news)
	has, asked := map[wire.Peer]bool{}, map[wire.Peer]bool{}
	ask := func(p wire.Peer) {
		if has[p] || asked[p] {
			return
		}
		asked[p] = true
		go func() {
			got := news{p, wire.ShownEpoch(d.Sealer.Ask(p, new(wire.StatementRequest))) > state.Epoch}
			if got.has || wait.For(ctx, statementPoll) {
				select {
				case answers <- got:
				case <-ctx.Done():
				}
			}
		}()
	}
	var spreadAt time.Time // since when every archive knows, or must learn it to renew its lease
	for {
		now := d.Sealer.State()
		if len(now.Archives) == 0 {
			return 0, nil
		}
		var unaware, unleased []wire.Peer
		for _, a := range now.Archives {
			if !has[a.ID] {
				if unaware = append(unaware, a.ID); a.StoredStatement == 0 {
					unleased = append(unleased, a.ID)
				}
			}
		}
		lacking, needed, missing := lessorsLacking(now, has)
		for _, p := range lacking {
			ask(p)
		}
		// An archive's word counts only from when a restored disk could get no lease without the news.
		// The first statement to name any lessors may be yet to come.
		guarded := len(now.Terms) > 0 && len(needed) == 0
		for i := 0; guarded && i < len(unaware); i++ {
			ask(unaware[i])
		}
		spread := guarded && len(missing) == 0 && len(unleased) == 0
		if !spread {
			spreadAt = time.Time{}
		} else if spreadAt.IsZero() {
			spreadAt = time.Now()
		}
		// An archive that is up learns within an epoch, which spares the operator the wait.
		if len(unaware) == 0 {
			return 0, nil
		} else if spread && (ctx.Err() != nil || time.Since(spreadAt) >= d.Welcome.Settings.EpochInterval+time.Second) {
			return max(0, wire.ServingTime+servingSlack-time.Since(spreadAt)), nil
		} else if ctx.Err() != nil && !guarded {
			return 0, wire.Failf(wire.Unavailable, "the change is committed, but an archive that is cut off or restored from a backup could serve by "+
				"the earlier retention, since %v have not heard of it: start them, or remove those that are gone for good",
				cmp.Or(wire.Names(needed), "the keepers"))
		} else if ctx.Err() != nil && len(unleased) > 0 {
			return 0, wire.Failf(wire.Unavailable, "the change is committed, but %v may still run an earlier release, which would go on "+
				"serving by the earlier retention: start it with this release, or stop it for good and remove it", wire.Names(unleased))
		} else if ctx.Err() != nil {
			return 0, wire.Failf(wire.Unavailable, "the change is committed, but %v may go on serving by the earlier retention, "+
				"since %v have not heard of it either: start them, or stop the archive for good and remove it",
				wire.Names(unaware), wire.Names(missing))
		}
		select {
		case got := <-answers:
			has[got.from], asked[got.from] = got.has, false
		case <-time.After(statementPoll):
		case <-ctx.Done():
		}
	}
}

// lessorsLacking returns all the lessors that lack the news, given who has it. Of those, needed are in terms under which a restored
// archive could get a lease. missing are in terms under which an archive without the news could get one as it is, and may have been removed.
func lessorsLacking(s *ledger.State, has map[wire.Peer]bool) (all, needed, missing []wire.Peer) {
	told := func(p wire.Peer) bool { return has[p] }
	for _, t := range s.Terms {
		lacking := slices.DeleteFunc(s.Untold(&t), told)
		if all = append(all, lacking...); !s.Covers(&t, told, false) {
			needed = append(needed, lacking...)
		}
		held := slices.ContainsFunc(s.Archives, func(a ledger.Archive) bool { return !has[a.ID] && t.MayHold(&a) })
		if held && !s.Covers(&t, told, true) {
			missing = append(missing, t.Without(func(p wire.Peer) bool { return has[p] || slices.Contains(t.Onward, p) })...)
		}
	}
	slices.Sort(needed)
	slices.Sort(missing)
	return all, slices.Compact(needed), slices.Compact(missing)
}
