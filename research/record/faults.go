package main

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"slices"
	"syscall"
	"time"
)

// A fault befalls one process for a while.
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
