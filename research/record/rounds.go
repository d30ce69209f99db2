package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/shardroot/shardroot/client"
)

// A round is several faults at once, after which the cluster must become whole. In each, at most one node and one sealer lose a disk.
//
//	calm:  nothing.
//	one:   one node, or one sealer, or one of each, fails in a way that the manual says is ridden out. Service must go on.
//	odd:   one process is slow, or has a partial failure of its network. Service is judged, under names that end in _odd.
//	crowd: anonymous readers flood one shard. Likewise.
//	split: the network splits in two.
//	headless: most sealers are down. Reads must go on, also for new clients.
//	amnesia: of a shard's members or the sealers, one lags, then one loses its disk and the third hides.
//	storm: up to four lanes of faults overlap, on any number of processes. Only safety and the recovery are judged.
//	two:   two members of a shard stop. It must keep its commitment and refuse writes, while roots and its proofs go on.
//	roll:  every process is restarted in turn, each after the one before is ready. Service must go on.
//	rewind: most or all sealers return from old or empty disks, and then one true disk comes back.
//	dark:  everything stops, and the nodes return long before the sealers.
//	partial: everything stops, and one node and one sealer stay away. Roots must resume.
//	all:   everything is killed, up to three times.
//
// features.go, slow.go and replace.go have the other kinds.
func (r *run) round(rng *rand.Rand, kind string) bool {
	began := r.now()
	var mu sync.Mutex
	var did []string
	var wg sync.WaitGroup
	lane := func(f func(rng *rand.Rand) string) {
		own := rand.New(rand.NewPCG(rng.Uint64(), 0))
		wg.Go(func() { s := f(own); mu.Lock(); did = append(did, s); mu.Unlock() })
	}
	if kind != "calm" && kind != "asleep" && kind != "lost" {
		r.reshape(rng, &did)
	}
	if len(r.archives) > 0 && !slices.Contains([]string{"calm", "all", "roll", "dark", "partial", "lost", "asleep", "budget", "rebuild", "held", "replace"}, kind) {
		lane(func(rng *rand.Rand) string {
			time.Sleep(between(rng, 0, 5))
			if *disks && rng.IntN(4) == 0 {
				return r.apply(rng, r.halfAnArchive(), pick(rng, r.archives), between(rng, 1, 6))
			} else if *disks && len(r.archives) > 1 && rng.IntN(3) == 0 {
				return r.apply(rng, r.disk(), r.archives[1], between(rng, 1, 12)) // The first always keeps its disk.
			}
			return r.apply(rng, append(r.plain(), r.odd()...), pick(rng, r.archives), between(rng, 1, 12))
		})
	}
	if r.bucket != nil && !slices.Contains([]string{"calm", "lost", "budget"}, kind) {
		lane(func(rng *rand.Rand) string {
			return r.apply(rng, r.bucket.faults(), &proc{Name: "bucket"}, between(rng, 1, 12))
		})
	}
	switch kind {
	case "asleep":
		did = append(did, r.asleep(rng))
	case "hot":
		did = append(did, r.hot(rng))
	case "late":
		did = append(did, r.late(rng))
	case "lost":
		did = append(did, r.loseShard(rng))
	case "damaged":
		did = append(did, r.damagedStart(rng))
	case "budget":
		did = append(did, r.budget())
	case "rebuild":
		did = append(did, r.rebuild(rng))
	case "held":
		did = append(did, r.held(rng))
	case "replace":
		did = append(did, r.replace(rng))
	case "strides":
		did = append(did, r.strides(rng))
	case "lagging":
		did = append(did, r.lagging(rng))
	case "rewind":
		did = append(did, r.rewind(rng))
	case "dark", "partial":
		did = append(did, r.fullStop(rng, kind))
	case "calm":
		sleep(r.load, 15*time.Second)
	case "one", "odd":
		which := rng.IntN(4)
		for i, p := range []*proc{pick(rng, r.nodes), r.leader(rng)} {
			from := r.plain()
			if kind == "odd" {
				from, which = r.odd(), which%2
			} else if *disks && rng.IntN(3) == 0 {
				from = r.disk()
			}
			if which == i || which > 1 {
				lane(func(rng *rand.Rand) string {
					time.Sleep(between(rng, 0, 2))
					return r.apply(rng, from, p, between(rng, *longest/4, *longest))
				})
			}
		}
	case "storm":
		var busy sync.Map
		for i := range 2 + rng.IntN(3) {
			lane(func(rng *rand.Rand) (s string) {
				lost := !*disks || i > 1
				for end := time.Now().Add(between(rng, 6, 18)); time.Now().Before(end); time.Sleep(between(rng, 0, 2)) {
					p, from := pick(rng, r.nodes), append(r.plain(), r.odd()...)
					if i == 1 {
						p = r.leader(rng)
					}
					if _, taken := busy.LoadOrStore(p, true); !taken {
						if !lost && rng.IntN(2) == 0 {
							lost, from = true, r.disk()
						}
						s += r.apply(rng, from, p, between(rng, 0.3, 6)) + " "
						busy.Delete(p)
					}
				}
				return s
			})
		}
	case "split":
		// Two sides. The clients reach both.
		order := rng.Perm(len(r.procs))
		var a, b []*proc
		for i, j := range order {
			if i < 2+order[0]%3 {
				a = append(a, r.procs[j])
			} else {
				b = append(b, r.procs[j])
			}
		}
		heal := block(both(ips(a...), ips(b...), "drop")...)
		time.Sleep(between(rng, 1, *longest/2))
		r.majoritySide(a, b)
		heal()
		r.add(event{Kind: "fault", T0: began, Reason: "partition", Node: ips(a...)})
		did = append(did, ips(a...))
	case "crowd":
		did = append(did, r.crowd(time.Duration(*longest*1e9)))
		r.add(event{Kind: "fault", T0: began, Reason: "crowd"})
	case "headless":
		did = append(did, r.headless(rng))
	case "amnesia":
		// The newest state is on two members. One loses it, and the other hides for a while.
		ps := r.sealers[:3]
		if rng.IntN(4) > 0 || len(r.sealers) > 3 {
			ps = r.holders(pick(rng, r.layout().Shards))
		}
		order := rng.Perm(3)
		lags, forgets, hides := ps[order[0]], ps[order[1]], ps[order[2]]
		lane(func(rng *rand.Rand) string { return r.apply(rng, r.plain(), lags, 6*time.Second) })
		time.Sleep(between(rng, 3, 5.5))
		lane(func(rng *rand.Rand) string { return r.apply(rng, r.plain(), hides, between(rng, 4, 12)) })
		if *disks {
			lane(func(rng *rand.Rand) string { return r.apply(rng, r.disk(), forgets, 0) })
		} else {
			lane(func(rng *rand.Rand) string { return r.apply(rng, r.plain(), forgets, time.Second) })
		}
	case "two":
		did = append(did, r.twoDown(rng))
	case "roll":
		for _, i := range rng.Perm(len(r.procs)) {
			p, t := r.procs[i], r.now()
			end(syscall.SIGTERM, p)
			r.start(p)
			if out, err := exec.Command("nsenter", "--net=/run/netns/record-"+p.space, *bin, "ready", filepath.Dir(p.Dir)).CombinedOutput(); err != nil {
				r.problem("no_progress", "ready %s: %v %s", p.Name, err, out)
			}
			r.add(event{Kind: "fault", T0: t, Reason: "restart", Node: p.Name})
		}
	case "all":
		for i := range 1 + rng.IntN(3) {
			time.Sleep(time.Duration(i) * between(rng, 0, 3))
			t := r.now()
			if r.powerCut(r.procs...); i == 0 && *disks {
				did = append(did, r.apply(rng, r.disk(), pick(rng, r.nodes), 0), r.apply(rng, r.disk(), pick(rng, r.sealers), 0))
			}
			for _, i := range rng.Perm(len(r.procs)) {
				r.start(r.procs[i])
				time.Sleep(between(rng, 0, 0.3))
			}
			r.add(event{Kind: "fault", T0: t, Reason: "kill-all"})
		}
	}
	wg.Wait()
	ended := r.now()
	writable := r.writable(*patience)
	if writable < 0 && r.load.Err() == nil {
		r.problem("no_progress", "some shard took no write for %v after %s %s: %s", *patience, kind, did, r.unready())
	}
	ok := r.whole(fmt.Sprint(kind, did))
	whole := r.now() - ended
	r.add(event{Kind: "round", T0: began, Reason: kind, Note: strings.Join(did, " "), Millis: int64(writable * 1000)})
	if kind == "lost" && ok {
		r.pinsReturn()
	}
	refused := r.sweep(rng)
	fmt.Printf("%s %4.0f s %-5s writable=%.1f whole=%.1f shards=%d epoch=%d unproven=%d  %s\n", r.history.start.Add(time.Duration(began*1e9)).Format("15:04:05"), began, kind, writable, whole, len(r.layout().Shards), r.seen.Load(), refused, strings.Join(did, " "))
	if *disks && ok {
		t := r.now()
		r.keepCopy(pick(rng, r.procs))
		r.add(event{Kind: "round", T0: t, Reason: "copy"})
	}
	return ok && writable >= 0
}

func (r *run) leader(rng *rand.Rand) *proc {
	ctx, cancel := context.WithTimeout(r.load, 300*time.Millisecond)
	defer cancel()
	if s, err := r.clients[0].Status(ctx); err == nil && rng.IntN(4) > 0 {
		if i := slices.IndexFunc(r.sealers, func(p *proc) bool { return p.Name == s.Leader }); i >= 0 {
			return r.sealers[i]
		}
	}
	return pick(rng, r.sealers)
}

// reshape starts or ends a drain, fills a shard so that it splits, or pins an epoch.
func (r *run) reshape(rng *rand.Rand, did *[]string) {
	if !*reshaping {
		return
	}
	note := func(what, node string) {
		*did = append(*did, what+"("+node+")")
		r.add(event{Kind: "op", Reason: what, Node: node})
	}
	if rng.IntN(2) == 0 {
		if r.draining == nil {
			r.draining = pick(rng, r.nodes)
			_, _ = r.operate("drain", r.draining.Name, "--no-wait")
			note("drain", r.draining.Name)
		} else if _, err := r.operate("drain", r.draining.Name, "--undo"); err == nil {
			note("undrain", r.draining.Name)
			r.draining = nil
		}
	}
	if rng.IntN(4) == 0 {
		prefix := fmt.Sprintf("%s/burst/%08d", pick(rng, []string{"a", "hot", "log", "pkg", "z"}), r.serial.Load())
		for i := range 100 {
			r.loaders.Go(func() { r.write(r.load, i%2, client.Write{Key: fmt.Appendf(nil, "%s/%03d", prefix, i)}, 20, 0) })
		}
		note("burst", "")
	}
	if *tide > 0 && len(r.pins) > 0 && rng.IntN(4) == 0 {
		_, _ = r.operate("unpin", fmt.Sprint(r.pins[0]))
		note("unpin", fmt.Sprint(r.pins[0]))
		r.pins = r.pins[1:]
	}
	if epoch := r.seen.Load() - uint64(rng.IntN(3)); rng.IntN(5) == 0 && len(r.pins) < 4 {
		if _, err := r.operate("pin", fmt.Sprint(epoch)); err == nil {
			r.pins = append(r.pins, epoch)
			note("pin", fmt.Sprint(epoch))
		}
	}
}
