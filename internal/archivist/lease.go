package archivist

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file keeps the lease on which an archive serves reads. wire.Lessors has the argument for it.

// maxRenewalPause leaves time for a round in which all sealers are silent, and for one more.
const maxRenewalPause = time.Second

// A lease is safe for concurrent use.
type lease struct {
	// named are the lessors in the annex whose bytes for them are roll. Only the rounds use those two.
	named wire.Lessors
	roll  []byte
	// until is the uptime at which it runs out, and silent has those that did not answer in the last round that failed.
	until  atomic.Int64
	silent atomic.Pointer[[]wire.Peer]
	// tried ends with the first round.
	tried    context.Context
	endTrial func()
}

func (a *Archive) openLease() {
	a.lease.silent.Store(new([]wire.Peer))
	a.lease.tried, a.lease.endTrial = context.WithCancel(context.Background())
}

// lessors returns those that the newest statement names, and learns where they are. Until one names any, they are the sealers.
func (a *Archive) lessors() *wire.Lessors {
	if held := a.statements.Annexed(); held != nil && !bytes.Equal(held.Lists.Lessors, a.lease.roll) {
		var roll wire.Roll
		if codec.Decode(held.Lists.Lessors, &roll) != nil {
			roll = wire.Roll{}
		}
		a.cfg.Learn(roll.Keepers)
		a.lease.named, a.lease.roll = roll.Lessors, held.Lists.Lessors
	}
	lessors := a.lease.named
	if len(lessors.Peers) == 0 {
		for _, seat := range a.cfg.Sealers() {
			lessors.Peers = append(lessors.Peers, seat.ID)
		}
	}
	return &lessors
}

// keepLease renews the lease until ctx ends. It also brings each new statement, since an archive gets no notices (S5).
func (a *Archive) keepLease(ctx context.Context) {
	warnings := newWarnings()
	for going := true; going; going = wait.For(ctx, min(a.cfg.Settings.EpochInterval/2, maxRenewalPause)) {
		a.renewLease(ctx)
		a.lease.endTrial()
		if err := a.leaseRefusal(); err != nil && ctx.Err() == nil {
			warnings.Do(func() { a.cfg.Log.Warn("refusing reads", "err", err) })
		}
	}
}

// renewLease makes one round. It asks the keepers only if the sealers are not enough, and nobody twice.
// Any answer may name later lessors, and then only those count.
func (a *Archive) renewLease(ctx context.Context) {
	began, asked, answered := a.cfg.Uptime(), map[wire.Peer]bool{}, map[wire.Peer]bool{}
	has := func(p wire.Peer) bool { return answered[p] }
	enough := func() bool { return a.lessors().Grant(has) }
	for !enough() {
		group := a.lessors().Without(func(p wire.Peer) bool { return asked[p] })
		if len(group) == 0 {
			break
		} else if slices.ContainsFunc(group, wire.Peer.IsSealer) {
			group = slices.DeleteFunc(group, func(p wire.Peer) bool { return !p.IsSealer() })
		}
		for _, p := range group {
			asked[p] = true
		}
		a.askForStatements(ctx, group, answered, enough)
	}
	// The operator's word counts last, so that those who are left have had their say.
	if lessors := a.lessors(); lessors.Grant(func(p wire.Peer) bool { return answered[p] || slices.Contains(a.cfg.Lost, p) }) {
		a.lease.until.Store(int64(began + wire.ServingTime))
	} else {
		a.lease.silent.Store(new(lessors.Without(has)))
	}
}

// askForStatements asks some peers at once, and notes those whose statement the archive then has, or a later one.
// A stale statement is taken, but not noted. It returns once that is enough, or nobody else is likely to answer.
func (a *Archive) askForStatements(ctx context.Context, peers []wire.Peer, answered map[wire.Peer]bool, enough func() bool) {
	type answer struct {
		from  wire.Peer
		reply *wire.Stated
		err   error
	}
	answers, request := make(chan answer, len(peers)), a.statements.Request()
	for _, p := range peers {
		go func() {
			reply, err := wire.As[*wire.Stated](a.cfg.Call(p, request))
			answers <- answer{p, reply, err}
		}()
	}
	ctx, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	for left := len(peers); left > 0 && !enough(); left-- {
		select {
		case got := <-answers:
			answered[got.from] = got.err == nil && a.takeStated(got.reply) == nil && !got.reply.Stale
		case <-ctx.Done():
			return
		}
	}
}

// leaseRefusal returns nil while the archive may serve reads.
func (a *Archive) leaseRefusal() error {
	if a.cfg.Uptime() < time.Duration(a.lease.until.Load()) {
		return nil
	}
	return fmt.Errorf("this archive cannot tell what has expired, since it reaches neither most sealers "+
		"nor most keepers that have heard from one since they started; it waits for %s, and if those are gone for good, start it with --lost and their names", cmp.Or(wire.Names(*a.lease.silent.Load()), "their answers"))
}
