package main

// This file has the rounds that take a quorum away, and what must go on meanwhile.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/shardroot/shardroot/client"
)

// twoDown stops two members of a shard, which must then keep its commitment and refuse writes while roots go on.
func (r *run) twoDown(rng *rand.Rand) string {
	shard := pick(rng, slices.DeleteFunc(slices.Clone(r.layout().Shards), func(s client.Placement) bool { return strings.HasPrefix(string(s.Lo), keptPrefix) }))
	out := rng.IntN(3)
	ps := slices.Delete(r.holders(shard)[:3], out, out+1)
	t := r.now()
	defer func() { r.add(event{Kind: "fault", T0: t, Reason: "two-down", Node: ps[0].Name + " " + ps[1].Name}) }()
	if rng.IntN(2) == 0 {
		kill(ps...)
		defer r.start(ps...)
	} else {
		send(syscall.SIGSTOP, ps...)
		defer send(syscall.SIGCONT, ps...)
	}
	did := fmt.Sprint(ps[0].Name, " ", ps[1].Name, " shard ", shard.Number)
	time.Sleep(4500 * time.Millisecond)
	before, first, err := r.audit(r.load, false)
	ctx, cancel := context.WithTimeout(r.load, 4500*time.Millisecond)
	defer cancel()
	sealed := make(chan bool, 1)
	go func() { sealed <- r.write(ctx, 1, client.Write{Key: inside(shard.Shard)}, 0, 0).Epoch != 0 }()
	_, unproven := r.read(ctx, 3, inside(shard.Shard), 0, "")
	third := r.holders(shard)[out]
	answer := r.putOnce(third, inside(shard.Shard))
	<-ctx.Done()
	after, second, err2 := r.audit(r.load, false)
	find := func(all []client.Commitment) string {
		return fmt.Sprintf("%x", all[slices.IndexFunc(all, func(c client.Commitment) bool { return c.Number == shard.Number })].Data)
	}
	// A move that was under way may have given the shard a quorum again.
	now := slices.DeleteFunc(slices.Clone(r.layout().Shards), func(s client.Placement) bool { return s.Number != shard.Number })
	if err != nil || err2 != nil || len(now) == 0 || len(now[0].Holders) != 3 || !slices.Contains(now[0].Holders, ps[0].URL) || !slices.Contains(now[0].Holders, ps[1].URL) {
		return fmt.Sprint(did, " not judged ", err, err2)
	}
	r.add(event{Kind: "frozen", Root: find(before), Want: find(after), Note: fmt.Sprintf("it moved between epochs %d and %d without %s", first, second, did)})
	if second <= first {
		r.problem("no_progress", "no root after epoch %d while %s were down", first, did)
	}
	if len(sealed) > 0 && <-sealed {
		r.problem("guessed", "a write was taken without %s", did)
	}
	if answer != "no_quorum" && slices.Contains(now[0].Holders, third.URL) {
		r.problem("not_no_quorum", "without %s, %s answered a write with %q", did, third.Name, answer)
	}
	if unproven != nil {
		r.problem("third_serves_nothing", "without %s: %v", did, unproven)
	}
	return did
}

// headless takes most sealers away, and reads through new clients meanwhile.
func (r *run) headless(rng *rand.Rand) string {
	var ps []*proc
	for _, i := range rng.Perm(len(r.sealers))[:len(r.sealers)/2+1] {
		ps = append(ps, r.sealers[i])
	}
	how, t := pick(rng, []string{"kill", "pause", "cut"}), r.now()
	switch how {
	case "kill":
		kill(ps...)
		defer r.start(ps...)
	case "pause":
		send(syscall.SIGSTOP, ps...)
		defer send(syscall.SIGCONT, ps...)
	case "cut":
		defer block(both(ips(ps...), ips(r.procs...), "drop")...)()
	}
	var wg sync.WaitGroup
	for range 12 {
		key, options := inside(pick(rng, r.layout().Shards).Shard), []client.ReadOption{}
		asked := r.seen.Load() - min(r.seen.Load()-1, uint64(rng.IntN(r.window/2)))
		if *disks || rng.IntN(2) == 0 {
			asked = 0
		} else {
			options = append(options, client.AtEpoch(asked))
		}
		wg.Go(func() {
			c, err := client.New(r.config, client.Options{})
			must(err)
			defer c.Close()
			e := event{Client: 8, Key: keyName(key), Asked: asked, T0: r.now()}
			if _, err := c.Get(r.load, key, options...); err != nil {
				r.failed(r.load, "new client's get", e, err)
			}
		})
		time.Sleep(time.Second)
	}
	wg.Wait()
	r.add(event{Kind: "fault", T0: t, Reason: "most-sealers-" + how, Node: ips(ps...)})
	return how + ips(ps...)
}

// majoritySide requires a write of each shard that has two members on the side with most sealers.
func (r *run) majoritySide(side, other []*proc) {
	count := func(ps []*proc) int {
		return len(slices.DeleteFunc(slices.Clone(ps), func(p *proc) bool { return !slices.Contains(side, p) }))
	}
	if count(r.sealers) <= len(r.sealers)/2 {
		side = other
	}
	if count(r.nodes) <= len(r.nodes)/2 {
		return // It may lack keepers.
	}
	served := func(s client.Placement) bool { return len(s.Holders) == 3 && count(r.holders(s)) >= 2 }
	var wg sync.WaitGroup
	for _, s := range r.layout().Shards {
		if !served(s) || strings.HasPrefix(string(s.Lo), queuePrefix) || strings.HasPrefix(string(s.Lo), keptPrefix) {
			continue
		}
		wg.Go(func() {
			ctx, cancel := context.WithTimeout(r.load, 15*time.Second)
			defer cancel()
			res := r.write(ctx, 1, client.Write{Key: inside(s.Shard)}, 0, -1)
			same := slices.ContainsFunc(r.layout().Shards, func(now client.Placement) bool { return now.Number == s.Number && served(now) })
			if r.add(event{Kind: "op", Reason: "majority_side_write"}); res.Epoch == 0 && same && r.load.Err() == nil {
				r.problem("side_stopped", "shard %d on %v, with most sealers in %s: %+v", s.Number, s.Holders, ips(side...), res)
			}
		})
	}
	wg.Wait()
}
