package main

import (
	"bufio"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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
// features.go and replace.go have the other kinds.
type fault struct {
	name string
	do   func(rng *rand.Rand, p *proc, d time.Duration)
}

func between(rng *rand.Rand, lo, hi float64) time.Duration {
	return time.Duration((lo + rng.Float64()*(hi-lo)) * 1e9)
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

func (r *run) others(p *proc, from []*proc) []*proc {
	return slices.DeleteFunc(slices.Clone(from), func(q *proc) bool { return q == p })
}

func hold(d time.Duration, rules ...string) { heal := block(rules...); time.Sleep(d); heal() }

func both(a, b string, verdict string) []string {
	return []string{"forward ip saddr " + a + " ip daddr " + b + " " + verdict, "forward ip saddr " + b + " ip daddr " + a + " " + verdict}
}

// plain are the faults that leave disks alone and that the manual names.
func (r *run) plain() []fault {
	return []fault{
		{"kill", func(_ *rand.Rand, p *proc, d time.Duration) { kill(p); time.Sleep(d); r.start(p) }},
		{"power", func(_ *rand.Rand, p *proc, d time.Duration) { r.powerCut(p); time.Sleep(d / 3); r.start(p) }},
		{"bounce", func(_ *rand.Rand, p *proc, _ time.Duration) { kill(p); r.start(p) }},
		{"term", func(_ *rand.Rand, p *proc, d time.Duration) { end(syscall.SIGTERM, p); time.Sleep(d / 2); r.start(p) }},
		{"pause", func(_ *rand.Rand, p *proc, d time.Duration) {
			send(syscall.SIGSTOP, p)
			time.Sleep(d)
			send(syscall.SIGCONT, p)
		}},
		{"cut-all", func(_ *rand.Rand, p *proc, d time.Duration) {
			hold(d, append(both(p.IP, ips(r.procs...), "drop"), "input ip saddr "+p.IP+" drop", "output ip daddr "+p.IP+" drop")...)
		}},
		{"cut-peers", func(_ *rand.Rand, p *proc, d time.Duration) { hold(d, both(p.IP, ips(r.procs...), "drop")...) }},
		{"hung-disk", func(_ *rand.Rand, p *proc, d time.Duration) { delaySyncs(p, d, d) }},
		{"cut-in", func(_ *rand.Rand, p *proc, d time.Duration) { hold(d, "forward ip daddr "+p.IP+" drop") }},
		{"cut-out", func(_ *rand.Rand, p *proc, d time.Duration) { hold(d, "forward ip saddr "+p.IP+" drop") }},
	}
}

// delaySyncs makes each fsync of a process take longer, for a while.
func delaySyncs(p *proc, each, d time.Duration) {
	p.mu.Lock()
	cmd := p.cmd
	p.mu.Unlock()
	if cmd == nil {
		return
	}
	trace := exec.Command("strace", "-f", "-qq", "-o", "/dev/null", "-p", fmt.Sprint(cmd.Process.Pid), "-e", "trace=fsync,fdatasync", "-e", fmt.Sprint("inject=fsync,fdatasync:delay_enter=", each.Microseconds()))
	must(trace.Start())
	time.Sleep(d)
	_ = trace.Process.Kill()
	_ = trace.Wait()
}

// crowd reads one shard's keys anonymously, as fast as some connections can, until the time is up.
func (r *run) crowd(d time.Duration) string {
	key := func(rng *rand.Rand) []byte {
		if *bulk > 0 {
			return bulkKey(rng)
		}
		return fmt.Append(nil, "hot/", rng.IntN(4))
	}
	var wg sync.WaitGroup
	var answered atomic.Int64
	end, holders := time.Now().Add(d), []string(nil)
	for _, s := range r.layout().Shards {
		if string(s.Lo) <= string(key(rand.New(rand.NewPCG(0, 0)))) {
			holders = s.Holders
		}
	}
	for i := range *crowdSize {
		wg.Go(func() {
			conn, err := net.Dial("tcp", strings.TrimPrefix(holders[i%len(holders)], "http://"))
			if err != nil {
				return
			}
			defer conn.Close()
			_ = conn.SetDeadline(end)
			for rng, in := rand.New(rand.NewPCG(uint64(i), 0)), bufio.NewReader(conn); ; {
				fmt.Fprintf(conn, "GET /v1/key?key_hex=%x&local=1&format=bin HTTP/1.1\r\nHost: node\r\n\r\n", key(rng))
				resp, err := http.ReadResponse(in, nil)
				if err != nil {
					return
				}
				if discard(resp) == nil && resp.StatusCode == http.StatusOK {
					answered.Add(1)
				}
			}
		})
	}
	wg.Wait()
	return fmt.Sprintf("%.0f reads a second", float64(answered.Load())/d.Seconds())
}

// odd are partial failures of one process.
func (r *run) odd() []fault {
	return []fault{
		{"cut-sealers", func(_ *rand.Rand, p *proc, d time.Duration) { hold(d, both(p.IP, ips(r.sealers...), "drop")...) }},
		{"cut-nodes", func(_ *rand.Rand, p *proc, d time.Duration) { hold(d, both(p.IP, ips(r.nodes...), "drop")...) }},
		{"cut-link", func(rng *rand.Rand, p *proc, d time.Duration) {
			q := pick(rng, r.others(p, r.procs))
			fmt.Println("    link", p.Name, q.Name)
			hold(d, both(p.IP, q.IP, "drop")...)
		}},
		{"no-dial-in", func(_ *rand.Rand, p *proc, d time.Duration) {
			hold(d, fmt.Sprintf("forward ip daddr %s tcp dport %d-%d reject with tcp reset", p.IP, *port, *port+2))
		}},
		{"no-dial-out", func(_ *rand.Rand, p *proc, d time.Duration) {
			hold(d, fmt.Sprintf("forward ip saddr %s tcp dport %d-%d drop", p.IP, *port, *port+2))
		}},
		{"resets", func(_ *rand.Rand, p *proc, d time.Duration) {
			const v = "meta l4proto tcp numgen random mod 100 lt 3 reject with tcp reset"
			hold(d, append(both(p.IP, ips(r.procs...), v), "input ip saddr "+p.IP+" "+v)...)
		}},
		{"lossy", func(_ *rand.Rand, p *proc, d time.Duration) {
			hold(d, both(p.IP, ips(r.procs...), "numgen random mod 100 lt 20 drop")...)
		}},
		{"no-answers", func(_ *rand.Rand, p *proc, d time.Duration) { hold(d, "input ip saddr "+p.IP+" drop") }},
		{"slow-disk", func(rng *rand.Rand, p *proc, d time.Duration) { delaySyncs(p, between(rng, 0.1, 1.5), d) }},
		{"slow-machine", func(_ *rand.Rand, p *proc, d time.Duration) {
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
				send(syscall.SIGSTOP, p)
				time.Sleep(90 * time.Millisecond)
				send(syscall.SIGCONT, p)
			}
		}},
		{"stutter", func(rng *rand.Rand, p *proc, d time.Duration) {
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(between(rng, 0.05, 1)) {
				send(syscall.SIGSTOP, p)
				time.Sleep(between(rng, 0.2, 1.5))
				send(syscall.SIGCONT, p)
			}
		}},
	}
}

func (r *run) disk() []fault {
	return []fault{
		{"wipe", func(_ *rand.Rand, p *proc, d time.Duration) { kill(p); wipe(p); time.Sleep(d / 3); r.start(p) }},
		{"old-disk", func(rng *rand.Rand, p *proc, d time.Duration) {
			kill(p)
			restore(rng, p)
			time.Sleep(d / 3)
			r.start(p)
		}},
	}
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

func (r *run) operate(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	out, err := exec.CommandContext(ctx, *bin, append([]string{"--config", filepath.Join(r.dir, "reg/client.json")}, args...)...).CombinedOutput()
	if err != nil {
		fmt.Printf("    %v: %v %.200s\n", args, err, out)
	}
	return string(out), err
}

func (r *run) apply(rng *rand.Rand, from []fault, p *proc, d time.Duration) string {
	pattern := regexp.MustCompile(*only)
	if from = slices.DeleteFunc(from, func(f fault) bool { return !pattern.MatchString(f.name) }); len(from) == 0 {
		return ""
	}
	f, began := pick(rng, from), r.now()
	f.do(rng, p, d)
	r.add(event{Kind: "fault", T0: began, Reason: f.name, Node: p.Name})
	return fmt.Sprintf("%s(%s %.0f-%.0f)", f.name, p.Name, began, r.now())
}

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
	refused := r.sweep(rng)
	fmt.Printf("%s %4.0f s %-5s writable=%.1f whole=%.1f shards=%d epoch=%d unproven=%d  %s\n", r.history.start.Add(time.Duration(began*1e9)).Format("15:04:05"), began, kind, writable, whole, len(r.layout().Shards), r.seen.Load(), refused, strings.Join(did, " "))
	if *disks && ok {
		t := r.now()
		r.keepCopy(pick(rng, r.procs))
		r.add(event{Kind: "round", T0: t, Reason: "copy"})
	}
	return ok && writable >= 0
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

// sweep asks a whole cluster for every shard at some epochs of the window, and at the pins.
func (r *run) sweep(rng *rand.Rand) (refused int) {
	seen := r.seen.Load()
	epochs := slices.Clone(r.pins)
	for _, back := range []int{rng.IntN(5), rng.IntN(12), rng.IntN(12), rng.IntN(max(1, r.window-4)), max(0, r.window-4), max(0, r.windowEpochs()-8)} {
		if seen > uint64(back) {
			epochs = append(epochs, seen-uint64(back))
		}
	}
	var wg sync.WaitGroup
	var mu sync.Mutex
	for _, s := range r.layout().Shards {
		for _, epoch := range epochs {
			pinned := slices.Contains(r.pins, epoch)
			wg.Go(func() {
				t0, why, copies := r.now(), "", 0
				for _, p := range r.nodes {
					ctx, cancel := context.WithTimeout(r.load, 3*time.Second)
					defer cancel()
					_, err := r.read(ctx, 0, inside(s.Shard), epoch, p.URL)
					// A busy node says this of the older epochs that it has, so only one that goes on saying it lacks them.
					for i := 0; i < 4 && code(err) == "unavailable" && sleep(r.load, time.Second); i++ {
						_, err = r.read(r.load, 0, inside(s.Shard), epoch, p.URL)
					}
					if err == nil {
						if copies++; rand.IntN(8) == 0 {
							r.findable(inside(s.Shard), epoch, pinned, p)
						}
					}
					if copies == 2 || ctx.Err() != nil && code(err) == "failed" || code(err) == "overloaded" {
						return
					}
					if why += fmt.Sprintf(" %s:%s", p.Name, code(err)); code(err) == "unavailable" {
						why += fmt.Sprintf(" (%.150v)", err)
					}
				}
				mu.Lock()
				refused += 1 - copies
				mu.Unlock()
				e := event{Kind: "refusal", Reason: "sweep", Count: copies, T0: t0, Key: keyName(inside(s.Shard)), Asked: epoch, Seen: r.seen.Load(), Note: fmt.Sprint("shard ", s.Number, why)}
				if pinned {
					e.Reason = "pin"
				}
				if copies == 0 && len(r.archives) > 0 && r.get(r.load, 3, inside(s.Shard), epoch, "") != nil {
					e.Outcome = "archived"
				}
				r.add(e)
			})
		}
	}
	wg.Wait()
	return refused
}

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

func (r *run) holders(s client.Placement) (ps []*proc) {
	for _, url := range s.Holders {
		ps = append(ps, r.nodes[slices.IndexFunc(r.nodes, func(p *proc) bool { return p.URL == url })])
	}
	return ps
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
