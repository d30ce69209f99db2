package main

// This file has the rounds in which disks are replaced as fast as `ready` allows, and machines as fast as `remove` does.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/verify"
)

func (r *run) ready(p *proc) bool {
	t := r.now()
	out, err := exec.Command("nsenter", "--net=/run/netns/record-"+p.space, *bin, "ready", "--timeout", "200s", filepath.Dir(p.Dir)).CombinedOutput()
	if err != nil {
		r.problem("no_progress", "ready %s: %v %s", p.Name, err, out)
	}
	if r.now()-t > 40 {
		fmt.Printf("    ready %s took %.0f s\n", p.Name, r.now()-t)
	}
	return err == nil
}

// pastIsWhole requires a proof of each shard at the pins, and at some epochs of the window from first on.
func (r *run) pastIsWhole(rng *rand.Rand, first uint64, after string) {
	seen := r.seen.Load()
	epochs := slices.Clone(r.pins)
	for e := max(first, seen-min(seen-1, uint64(max(r.window-6, r.windowEpochs()-10)))) + uint64(rng.IntN(2)); e <= seen; e += 2 {
		epochs = append(epochs, e)
	}
	var wg sync.WaitGroup
	var mu sync.Mutex
	var lost []string
	room := make(chan struct{}, 4)
	for _, epoch := range epochs {
		room <- struct{}{}
		wg.Go(func() {
			defer func() { <-room }()
			var err error
			for i := 0; i < 3; i++ {
				err = r.scan(r.load, 3, verify.Question{KeysOnly: true}, epoch)
				if err == nil || r.load.Err() != nil || !slices.Contains(r.pins, epoch) && epoch+uint64(r.window) < r.seen.Load()+2 && epoch < r.windowStart.Load()+2 {
					r.add(event{Kind: "op", Reason: "past_listing"})
					return
				}
				time.Sleep(time.Second)
			}
			mu.Lock()
			lost = append(lost, fmt.Sprintf("epoch %d (latest %d): %.250v", epoch, r.seen.Load(), err))
			mu.Unlock()
		})
	}
	if wg.Wait(); len(lost) > 0 {
		r.problem("past_gone", "after %s, %d: %s", after, len(lost), strings.Join(lost[:min(4, len(lost))], "; "))
	}
}

// rebuild gives machines empty or old disks, each as soon as `ready` has passed on the one before.
func (r *run) rebuild(rng *rand.Rand) (did string) {
	if !r.ready(pick(rng, r.nodes)) {
		return "not ready"
	}
	var last *proc
	for range 4 {
		p, t := pick(rng, r.others(last, r.nodes)), r.now()
		if rng.IntN(3) == 0 && (len(r.archives) != 1 || !slices.Contains(r.procs, r.archives[0])) {
			p = pick(rng, r.others(last, r.procs))
		}
		how := pick(rng, []string{"wipe", "wipe", "wipe", "old-disk", "away"})
		switch kill(p); {
		case how == "old-disk" && len(p.copies) > 0:
			restore(rng, p)
		case how == "away":
			time.Sleep(between(rng, 3, 20))
		default:
			wipe(p)
		}
		time.Sleep(between(rng, 0, 6))
		r.start(p)
		r.add(event{Kind: "fault", T0: t, Reason: how, Node: p.Name})
		if rng.IntN(2) == 0 {
			var notes []string
			r.reshape(rng, &notes)
			did += strings.Join(notes, " ") + " "
		}
		did += fmt.Sprintf("%s(%s %.0f e%d", how, p.Name, t, r.seen.Load())
		if !r.ready(p) {
			break
		}
		did += fmt.Sprintf(" ready %.0f) ", r.now())
		last = p
	}
	r.pastIsWhole(rng, 1, did)
	return did
}

// held keeps every archive down while disks are replaced as `ready` allows. They must then get every epoch.
func (r *run) held(rng *rand.Rand) string {
	t := r.now()
	kill(r.archives...)
	sleep(r.load, between(rng, 5, float64(2*r.window)))
	all := r.procs
	r.procs = slices.DeleteFunc(slices.Clone(all), func(p *proc) bool { return p.Role == "archive" })
	archives := r.archives
	did := r.rebuild(rng) + r.rebuild(rng)
	r.procs = all
	r.start(archives...)
	r.add(event{Kind: "fault", T0: t, Reason: "archives-down"})
	last := r.seen.Load()
	for end := time.Now().Add(150 * time.Second); ; time.Sleep(time.Second) {
		s, err := r.clients[0].Status(r.load)
		if err == nil && !slices.ContainsFunc(s.Archives, func(a client.Archive) bool {
			return len(a.Gaps) > 0 || len(a.Epochs) == 0 || a.Epochs[len(a.Epochs)-1].Last < last
		}) {
			return did
		} else if time.Now().After(end) {
			out, _ := r.operate("archives")
			r.problem("archive_gap", "after %s: %s", did, out)
			return did
		}
	}
}

// insist repeats an operator's command until it is accepted.
func (r *run) insist(limit time.Duration, args ...string) (out string, ok bool) {
	for end := time.Now().Add(limit); time.Now().Before(end) && r.load.Err() == nil; time.Sleep(500 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(r.load, 150*time.Second)
		text, err := exec.CommandContext(ctx, *bin, append([]string{"--config", filepath.Join(r.dir, "reg/client.json")}, args...)...).CombinedOutput()
		if cancel(); err == nil {
			return string(text), true
		} else if len(text) > 0 {
			out = string(text)
		}
	}
	fmt.Printf("    %v was not accepted: %.300s\n", args, out)
	return out, false
}

// rejoin empties a machine, and has it join as a new process.
func (r *run) rejoin(p *proc, flags ...string) bool {
	machine := filepath.Dir(p.Dir)
	sh("rm -rf %s/*", machine)
	var out []byte
	text, ok := r.insist(time.Minute, append([]string{"invite", p.IP, "--port", fmt.Sprint(*port)}, flags...)...)
	if !ok {
		return false
	}
	invitation := slices.MaxFunc(strings.Fields(text), func(a, b string) int { return len(a) - len(b) })
	for range 30 {
		var err error
		if out, err = exec.Command("nsenter", "--net=/run/netns/record-"+p.space, *bin, "join", "--no-serve", machine, invitation).CombinedOutput(); err == nil {
			names, _ := filepath.Glob(machine + "/" + p.Role + "-*")
			p.Dir, p.Name, p.Data, p.copies = names[0], filepath.Base(names[0]), names[0]+"/data", nil
			r.start(p)
			return true
		}
		time.Sleep(time.Second)
	}
	r.problem("no_progress", "%s cannot join: %s", p.Name, out)
	return false
}

// replace gives up machines one after the other, as soon as `remove` and `join` allow, beside faults that spare disks.
func (r *run) replace(rng *rand.Rand) (did string) {
	for range 4 {
		p, t := pick(rng, r.procs), r.now()
		if rng.IntN(3) == 0 {
			p = pick(rng, r.nodes)
		}
		var wg sync.WaitGroup
		own, other := rand.New(rand.NewPCG(rng.Uint64(), 0)), ""
		if rng.IntN(2) == 0 {
			wg.Go(func() {
				time.Sleep(between(own, 0, 6))
				other = r.apply(own, append(r.plain(), r.odd()...), pick(own, r.others(p, r.procs)), between(own, 1, 10))
			})
		}
		name, ok := p.Name, false
		switch p.Role {
		case "node":
			kill(p)
			if _, ok = r.insist(50*time.Second, "remove", "--force", p.Name); ok {
				if r.draining == p {
					r.draining = nil
				}
				r.rejoin(p)
			}
		case "archive":
			if len(r.archives) < 2 {
				break
			}
			if _, ok = r.insist(50*time.Second, "remove", p.Name); ok {
				kill(p)
				r.rejoin(p, r.archiveFlags(p)...)
			}
		case "sealer":
			if wg.Wait(); r.whole("before a sealer is replaced") {
				kill(p)
				ok = r.rejoin(p, "--replace", p.Name)
			}
		}
		r.start(p)
		if wg.Wait(); ok {
			r.add(event{Kind: "fault", T0: t, Reason: "wipe", Node: name})
			r.add(event{Kind: "op", Reason: "replace_" + p.Role})
		}
		did += fmt.Sprintf("replace(%s>%s %v %.0f-%.0f e%d) %s ", name, p.Name, ok, t, r.now(), r.seen.Load(), other)
	}
	r.whole(did)
	r.pastIsWhole(rng, 1, did)
	return did
}
