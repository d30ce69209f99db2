package history

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

const (
	// minShardsProbed is how many shards must take a write at the end, if there are so many.
	minShardsProbed = 256
	// Attestations made before a quorum was lost may still be sealed. They get
	// this many epochs, and this long, to arrive.
	freezeGraceEpochs = 3
	freezeGrace       = 3 * time.Second
	// frozenEpochs is for how many epochs shards without a quorum are watched.
	frozenEpochs    = 3
	maxFrozenProbes = 8
)

// demand records d, and returns the function that releases it.
func (r *Recorder) demand(d Demand, keys []*key) (release func(excused ...uint32)) {
	d.ID = int(r.demandIDs.Add(1))
	for _, k := range keys {
		d.Keys = append(d.Keys, k.bytes)
	}
	r.log.add(Event{Demand: &d})
	return func(excused ...uint32) { r.log.add(Event{Release: &Release{ID: d.ID, Excused: excused}}) }
}

func (r *Recorder) newKeys(shards []client.Placement) (keys []*key) {
	for _, s := range shards {
		keys = append(keys, r.keys.add(s))
	}
	return keys
}

func (r *Recorder) put(ctx context.Context, c *client.Client, k *key) client.Outcome {
	return r.begin(k, client.Write{Key: k.bytes, Value: randomValue()}).send(ctx, c)
}

// DemandWrites requires an acknowledgement from each of at most the given number
// of shards. Call it when all have a quorum.
func (r *Recorder) DemandWrites(ctx context.Context, shards int) {
	keys := r.newKeys(sample(r.layout.Load().Shards, shards))
	defer r.demand(Demand{Kind: MustSeal}, keys)()
	var writing sync.WaitGroup
	for _, k := range keys {
		writing.Go(func() { r.insist(ctx, func() bool { return r.put(ctx, r.patient, k) == client.Sealed }) })
	}
	writing.Wait()
}

// DemandService requires timely roots, outcomes and proofs until release is called. Call it when
// the cluster is whole, and let at most one process be faulty. No disk may have lost an epoch from keptFrom on.
func (r *Recorder) DemandService(keptFrom uint64) (release func()) {
	end := r.demand(Demand{Kind: MustServe, KeptFrom: keptFrom}, nil)
	return func() { end() }
}

// DemandCopies requires two nodes to prove each of the given number of keys from
// their own replicas, and takes those that were acknowledged last. It shows what
// the disks hold if the nodes have restarted and cannot reach each other.
func (r *Recorder) DemandCopies(ctx context.Context, count int) {
	var keys []*key
	r.keys.update(func() {
		keys = slices.Clone(r.keys.all)
		slices.SortFunc(keys, func(a, b *key) int { return cmp.Compare(b.acknowledged, a.acknowledged) })
	})
	keys = keys[:min(count, len(keys))]
	defer r.demand(Demand{Kind: MustHold}, keys)()
	wants, epoch := make([]*want, len(keys)), r.roots.latest()
	for i, k := range keys {
		wants[i] = &want{key: k.bytes, epoch: epoch}
	}
	r.insist(ctx, func() bool {
		wants = r.gather(ctx, wants)
		return len(wants) == 0
	})
}

// DemandFreeze requires that roots keep coming, and that the shards which have
// lost their quorum refuse writes and do not move. Call it when the nodes with the
// given URLs are dead, and the rest of the cluster is well. It returns how many shards were judged: a spare
// node that can reach a last copy soon gives that shard its quorum back.
func (r *Recorder) DemandFreeze(ctx context.Context, dead []string) (judged int) {
	await := func(epoch uint64) { r.insist(ctx, func() bool { return r.roots.latest() >= epoch }) }
	wait.For(ctx, freezeGrace)
	await(r.roots.latest() + freezeGraceEpochs)
	frozen := sample(r.withoutQuorum(ctx, dead), maxShards)
	d := Demand{Kind: MustFreeze}
	for _, s := range frozen {
		d.Shards = append(d.Shards, s.Number)
	}
	keys := r.newKeys(frozen[:min(len(frozen), maxFrozenProbes)])
	release := r.demand(d, keys)
	var writing sync.WaitGroup
	for _, k := range keys {
		writing.Go(func() { r.put(ctx, r.hasty, k) })
	}
	first := r.roots.latest() + 1
	for _, epoch := range []uint64{first, first + frozenEpochs} {
		r.insist(ctx, func() bool { return r.audit(ctx, 0, client.MinEpoch(epoch)) == nil })
	}
	writing.Wait()
	await(r.roots.latest() + 1)
	still := r.withoutQuorum(ctx, dead)
	excused := slices.DeleteFunc(d.Shards, func(shard uint32) bool {
		return slices.ContainsFunc(still, func(s client.Placement) bool { return s.Number == shard })
	})
	release(excused...)
	return len(frozen) - len(excused)
}

func (r *Recorder) withoutQuorum(ctx context.Context, dead []string) []client.Placement {
	r.insist(ctx, func() bool { return r.refreshLayout(ctx) == nil })
	return slices.DeleteFunc(slices.Clone(r.layout.Load().Shards), func(s client.Placement) bool {
		alive := slices.DeleteFunc(slices.Clone(s.Holders), func(url string) bool { return slices.Contains(dead, url) })
		return len(alive) >= copiesPromised
	})
}
