package archivist

import (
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

// lessorsFile lies beside the volumes. It is one frame.
const lessorsFile = "lessors"

// maxRenewalPause leaves time for a round in which all sealers are silent, and for one more.
const maxRenewalPause = time.Second

// A roll says whom an archive asks. It is replaced and never changed.
type roll struct {
	// agreed is the list that the ledger was last seen to have, and proposed the one that the reports name. Until
	// those are the same, the ledger may have either, so a round must satisfy both.
	agreed, proposed wire.Lessors
	keepers          []wire.PeerInfo
}

func (r *roll) Walk(c *codec.C) {
	c.Version(1)
	r.agreed.Walk(c)
	r.proposed.Walk(c)
	codec.List(c, &r.keepers)
}

// following returns the roll that follows r, given the sealers' last word.
func (r roll) following(d *wire.Archives, self wire.Peer) *roll {
	if listed := d.Find(self).Lessors; listed.Epoch >= r.proposed.Epoch {
		r.agreed, r.proposed = listed, listed
	}
	if r.agreed.Epoch == r.proposed.Epoch && d.Epoch > r.agreed.Epoch && !slices.Equal(r.agreed.Peers, d.Lessors().Peers) {
		r.proposed = d.Lessors()
	}
	r.keepers = slices.Concat(d.Keepers, slices.DeleteFunc(slices.Clone(r.keepers), func(old wire.PeerInfo) bool {
		return !slices.Contains(r.peers(), old.ID) || slices.ContainsFunc(d.Keepers, func(p wire.PeerInfo) bool { return p.ID == old.ID })
	}))
	return &r
}

func (r *roll) peers() []wire.Peer {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.agreed.Peers, r.proposed.Peers))))
}

func (r *roll) grants(answered func(wire.Peer) bool) bool {
	return r.agreed.Grant(answered) && r.proposed.Grant(answered)
}

// A lease is safe for concurrent use.
type lease struct {
	roll atomic.Pointer[roll]
	// until is the uptime at which it runs out, and silent has those that did not answer in the last round that failed.
	until  atomic.Int64
	silent atomic.Pointer[[]wire.Peer]
	// tried ends with the first round.
	tried    context.Context
	endTrial func()
}

func (a *Archive) openLease() {
	saved := new(roll)
	if !a.load(lessorsFile, saved) {
		saved = new(roll)
	}
	a.lease.roll.Store(saved)
	a.lease.silent.Store(new([]wire.Peer))
	a.lease.tried, a.lease.endTrial = context.WithCancel(context.Background())
}

// followLessors takes up the sealers' last word. A list is on the disk before a report names it, so
// that a restart asks whomever the ledger has. If it cannot be written, the old one stays.
func (a *Archive) followLessors() {
	old := a.lease.roll.Load()
	next := old.following(a.directory.Load(), a.cfg.Self)
	if !slices.Equal(codec.Append(nil, old), codec.Append(nil, next)) && a.save(lessorsFile, next) {
		a.cfg.Learn(next.keepers)
		a.lease.roll.Store(next)
	}
}

// keepLease renews the lease until ctx ends. It also brings each new statement, since an archive gets no notices (S5).
func (a *Archive) keepLease(ctx context.Context) {
	a.cfg.Learn(a.lease.roll.Load().keepers)
	warnings := newWarnings()
	for going := true; going; going = wait.For(ctx, min(a.cfg.Settings.EpochInterval/2, maxRenewalPause)) {
		a.renewLease(ctx)
		a.lease.endTrial()
		if err := a.leaseRefusal(); err != nil && ctx.Err() == nil {
			warnings.Do(func() { a.cfg.Log.Warn("refusing reads", "err", err) })
		}
	}
}

// renewLease makes one round. It asks the keepers only if the sealers are not enough.
func (a *Archive) renewLease(ctx context.Context) {
	began, r := a.cfg.Uptime(), *a.lease.roll.Load()
	if len(r.proposed.Peers) == 0 { // It has not had a list of archives in this format.
		for _, seat := range a.cfg.Sealers() {
			r.proposed.Peers = append(r.proposed.Peers, seat.ID)
		}
	}
	if len(r.agreed.Peers) == 0 { // While the ledger has no list, a change of the retention waits for the archive itself.
		r.agreed = r.proposed
	}
	answered := map[wire.Peer]bool{}
	has := func(p wire.Peer) bool { return answered[p] }
	for _, sealers := range []bool{true, false} {
		group := slices.DeleteFunc(r.peers(), func(p wire.Peer) bool { return p.IsSealer() != sealers })
		a.askForStatements(ctx, group, answered, func() bool { return r.grants(has) })
	}
	// The operator's word counts last, so that those who are left have had their say.
	if r.grants(func(p wire.Peer) bool { return answered[p] || slices.Contains(a.cfg.Lost, p) }) {
		a.lease.until.Store(int64(began + wire.ServingTime))
	} else {
		a.lease.silent.Store(new(slices.DeleteFunc(r.peers(), has)))
	}
}

// askForStatements asks some peers at once, and notes those whose statement the archive then has, or a later one.
// It returns once that is enough, or nobody else is likely to answer.
func (a *Archive) askForStatements(ctx context.Context, peers []wire.Peer, answered map[wire.Peer]bool, enough func() bool) {
	if enough() {
		return
	}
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
			answered[got.from] = got.err == nil && a.takeStated(got.reply) == nil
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
	return fmt.Errorf("this archive cannot tell what has expired, since it reaches neither most sealers nor most keepers; "+
		"it waits for %s, and if those are gone for good, start it with --lost and their names", cmp.Or(wire.Names(*a.lease.silent.Load()), "their answers"))
}
