package main

// This file has the set-up of history and archives, power cuts, and the rounds that test the keepers.

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

func (r *run) prepare() (err error) {
	var out string
	for i := 0; i < 30; i++ {
		if out, err = r.operate("root", "--json"); err == nil && !strings.Contains(out, `"epoch":0`) {
			break
		}
		time.Sleep(time.Second)
	}
	for _, p := range r.archives {
		if out, err = r.operate(append([]string{"invite", p.IP, "--port", fmt.Sprint(*port)}, r.archiveFlags(p)...)...); err != nil {
			return err
		}
		invitation := slices.MaxFunc(strings.Fields(out), func(a, b string) int { return len(a) - len(b) })
		sh("nsenter --net=/run/netns/record-%s %s join --no-serve %s %s", p.Name, *bin, filepath.Dir(p.Dir), invitation)
		r.ownDisk(p)
		r.procs = append(r.procs, p)
		r.start(p)
	}
	for range 3 {
		if _, err = r.operate("keep-history", keptPrefix); err == nil {
			break
		}
	}
	if r.archived = 6; len(r.archives) > 0 {
		r.add(event{Kind: "archived", Epoch: r.archived})
	}
	return err
}

// ownDisk moves a process's machine onto a file system of its own. That lies in memory, since one stall of a shared disk would be a fault of all.
func (r *run) ownDisk(p *proc) {
	if *power {
		sh(`m=%s; i=/run/$(basename $m).img; truncate -s 3G $i; mkfs.ext4 -q -J size=16 -N 20000 $i; mv $m $m.first; mkdir $m
			mount -o loop,discard,commit=60 $i $m; cp -a $m.first/. $m; rmdir $m/lost+found; rm -r $m.first; sync -f $m`, filepath.Dir(p.Dir))
	}
}

// powerCut kills processes, and with -power drops all that they had not synced.
func (r *run) powerCut(ps ...*proc) {
	if kill(ps...); !*power {
		return
	}
	var wg sync.WaitGroup
	for _, p := range ps {
		wg.Go(func() {
			// EXT4_IOC_SHUTDOWN, without flushing the journal.
			sh(`m=%s; i=/run/$(basename $m).img; mountpoint -q $m; python3 -c 'import fcntl,os,sys; fcntl.ioctl(os.open(sys.argv[1],0),0x8004587d,b"\2\0\0\0")' $m
				umount $m || { sleep 2; umount $m; }; mount -o loop,discard,commit=60 $i $m`, filepath.Dir(p.Dir))
		})
	}
	wg.Wait()
}

// rewind gives the sealers old or empty disks. One keeps its own, or gets it back after a while.
func (r *run) rewind(rng *rand.Rand) string {
	if !*disks {
		return ""
	}
	t, keeps, late, nodesToo := r.now(), r.leader(rng), rng.IntN(2) == 0, rng.IntN(2) == 0
	if kill(r.sealers...); nodesToo {
		kill(r.nodes...)
	}
	for _, p := range r.sealers {
		sh("cp -a %s %s/true-%s", p.Data, r.dir, p.Name)
		if p != keeps || late {
			if restore(rng, p); rng.IntN(4) == 0 {
				wipe(p)
			}
		}
	}
	if p := pick(rng, r.nodes); len(r.nodes) >= 6 && nodesToo && r.draining == nil {
		restore(rng, p)
		r.add(event{Kind: "fault", T0: t, Reason: "old-disk", Node: p.Name})
	}
	r.start(r.sealers...)
	r.start(r.nodes...)
	time.Sleep(2 * time.Second)
	before := r.seen.Load()
	// The chosen sealer may have lagged, so the others' true disks follow while no root comes.
	for _, p := range append([]*proc{keeps}, r.others(keeps, r.sealers)...) {
		if (p != keeps || late) && !r.rootAfter(before+1, 9*time.Second) {
			kill(p)
			sh("rm -r %s; cp -a %s/true-%s %[1]s; sync -f %[1]s", p.Data, r.dir, p.Name)
			r.start(p)
		}
		sh("rm -r %s/true-%s", r.dir, p.Name)
	}
	r.add(event{Kind: "fault", T0: t, Reason: "sealers-go-back"})
	return fmt.Sprintf("%s late=%v nodes=%v", keeps.Name, late, nodesToo)
}

func (r *run) rootAfter(epoch uint64, patience time.Duration) bool {
	for end := time.Now().Add(patience); r.seen.Load() <= epoch && time.Now().Before(end); {
		time.Sleep(100 * time.Millisecond)
	}
	return r.seen.Load() > epoch
}

func (r *run) fullStop(rng *rand.Rand, kind string) (did string) {
	t, away := r.now(), r.sealers
	if r.powerCut(r.procs...); kind == "partial" {
		away = []*proc{pick(rng, r.nodes), pick(rng, r.sealers)}
	} else if *disks && rng.IntN(2) == 0 {
		did = r.apply(rng, r.disk(), pick(rng, r.nodes), 0)
	}
	before := r.seen.Load()
	r.start(slices.DeleteFunc(slices.Clone(r.procs), func(p *proc) bool { return slices.Contains(away, p) })...)
	if kind == "dark" {
		time.Sleep(6 * time.Second)
		var wg sync.WaitGroup
		for _, s := range r.layout().Shards {
			wg.Go(func() {
				if _, err := r.read(r.load, 1, inside(s.Shard), 0, ""); err != nil && did == "" && code(err) != "stale" && r.load.Err() == nil {
					r.problem("dark_read", "shard %d: %v", s.Number, err)
				}
			})
		}
		wg.Wait()
	} else if !r.rootAfter(before+4, 40*time.Second) {
		out, _ := r.operate("status")
		r.problem("no_resume", "without %s and %s: %.300s", away[0].Name, away[1].Name, out)
	}
	r.start(away...)
	r.add(event{Kind: "fault", T0: t, Reason: "stop-" + kind})
	return did + ips(away...)
}
