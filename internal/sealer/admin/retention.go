package admin

import (
	"context"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/wait"
	"github.com/shardroot/shardroot/verify"
)

// This file makes sure that no archive goes on serving by an earlier retention. wire.Lessors has the argument.

const (
	statementPoll = 100 * time.Millisecond
	// servingSlack allows for an archive's timer that runs slow.
	servingSlack = wire.ServingTime / 100
)

// awaitRetention follows a change of the retention, which has left state. It returns how long it
// is until no archive can serve without knowing of it. That is zero if each has said that it knows.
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
			got := news{p, d.hasStatement(p, state.Epoch+1)}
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
		var unaware, missing, unleased []wire.Peer
		for _, a := range d.Sealer.State().Archives {
			if has[a.ID] {
				continue
			}
			unaware = append(unaware, a.ID)
			if ask(a.ID); len(a.Lessors.Peers) == 0 {
				unleased = append(unleased, a.ID)
			}
			lacking := a.Lessors.Without(func(p wire.Peer) bool { return has[p] })
			if !a.Lessors.Spread(func(p wire.Peer) bool { return has[p] }) {
				missing = append(missing, lacking...)
			}
			for _, p := range lacking {
				ask(p)
			}
		}
		spread := len(missing) == 0 && len(unleased) == 0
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
		} else if ctx.Err() != nil && len(unleased) > 0 {
			return 0, wire.Failf(wire.Unavailable, "the change is committed, but %v may still run an earlier release, which would go on "+
				"serving by the earlier retention: start it with this release, or stop it for good and remove it", wire.Names(unleased))
		} else if ctx.Err() != nil {
			return 0, wire.Failf(wire.Unavailable, "the change is committed, but %v may go on serving by the earlier retention, "+
				"since %v have not heard of it either: start them, or stop the archive for good and remove it",
				wire.Names(unaware), wire.Names(slices.Compact(slices.Sorted(slices.Values(missing)))))
		}
		select {
		case got := <-answers:
			has[got.from], asked[got.from] = got.has, false
		case <-time.After(statementPoll):
		case <-ctx.Done():
		}
	}
}

// hasStatement reports whether p gives the statement of an epoch or of a later one. No signature is checked,
// since a peer that shows a true one may keep it from the archive all the same.
func (d *Desk) hasStatement(p wire.Peer, epoch uint64) bool {
	reply, err := wire.As[*wire.Stated](d.Sealer.Ask(p, new(wire.StatementRequest)))
	if err != nil {
		return false
	}
	statement, err := verify.ParseStatement(reply.Statement)
	return err == nil && statement.Epoch >= epoch
}
