package main

// This file has rounds that each aim at one mechanism.
//
//	asleep:  no write comes until the shards sleep, and then one node fails. Service must go on.
//	hot:     a shard is read until it has caches, which are then asked directly while a cache or a member fails.
//	late:    the members of the shards with kept history are slow, so that dated batches miss and are rolled back.
//	lost:    a shard loses all three disks, and must return from an archive.
//	damaged: all nodes restart, one with damage that only its check of the pages can find, while another is away.
//	budget:  a client behind a front that fails must keep to its budget of retries.

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/verify"
)

func (r *run) outwaitLull() {
	for r.lulled.Load() && r.load.Err() == nil {
		sleep(r.load, 100*time.Millisecond)
	}
}

func (r *run) unlessLulled(n int) int {
	if r.lulled.Load() {
		return 0
	}
	return n
}

// lull stops the load's writes, and returns an epoch whose root is that of so many before it, or 0.
func (r *run) lull(epochs int) uint64 {
	r.lulled.Store(true)
	var last *verify.SignedRoot
	for same, end := 0, time.Now().Add(40*time.Second); time.Now().Before(end) && r.load.Err() == nil; {
		s := r.root(r.load, 3, client.MinEpoch(r.seen.Load()+1))
		if s == nil {
			sleep(r.load, 100*time.Millisecond)
			continue
		}
		if same++; last == nil || last.Root != s.Root {
			same = 0
		}
		if last = s; same >= epochs {
			return s.Epoch
		}
	}
	return 0
}

func (r *run) asleep(rng *rand.Rand) string {
	quiet := r.lull(4)
	time.AfterFunc(between(rng, 0, 2), func() { r.lulled.Store(false) })
	return fmt.Sprint("quiet at ", quiet, " ", r.apply(rng, r.plain(), pick(rng, r.nodes), between(rng, 4, 8)))
}

func (r *run) hot(rng *rand.Rand) (did string) {
	prefix := pick(rng, []string{"hot/", "pkg/000", keptPrefix})
	ctx, cancel := context.WithCancel(r.load)
	var wg sync.WaitGroup
	var fromCaches atomic.Int64
	caches := func() []string {
		m := r.lastLayout.Load()
		return m.caches[m.shardOf([]byte(prefix+"0")).Number]
	}
	wg.Go(func() {
		for ; ctx.Err() == nil; sleep(ctx, 100*time.Millisecond) {
			// The flood itself is not verified, which would take all the cores.
			for _, node := range slices.Concat(r.lastLayout.Load().shardOf([]byte(prefix+"0")).Holders, caches()) {
				wg.Go(func() {
					for i := range 50 {
						if resp, err := impatient.Get(fmt.Sprintf("%s/v1/key?key=%s%d&local=1&format=bin", node, prefix, i%4)); err != nil || discard(resp) != nil {
							return
						}
					}
				})
			}
		}
	})
	for i := range 4 {
		wg.Go(func() {
			for rng := rand.New(rand.NewPCG(*seed, uint64(i))); sleep(ctx, 30*time.Millisecond); {
				key, node := fmt.Append(nil, prefix, rng.IntN(6)), ""
				asked := pick(rng, []uint64{0, r.seen.Load(), r.seen.Load() - min(r.seen.Load()-1, uint64(rng.IntN(r.window/2)))})
				if all := caches(); len(all) > 0 && i > 0 {
					node = pick(rng, all)
				}
				if i == 3 && node != "" {
					_ = r.scan(ctx, 3, verify.Question{Start: key, End: []byte(prefix + "4~"), Limit: 50}, max(asked, 1), client.FromNode(node))
				} else if a := r.get(ctx, i, key, asked, node); a != nil && slices.Contains(caches(), a.Node) {
					fromCaches.Add(1)
					r.add(event{Kind: "op", Reason: "cache_answer"})
				}
			}
		})
	}
	for range 2 {
		time.Sleep(5 * time.Second)
		did += r.apply(rng, r.plain(), pick(rng, r.nodes), between(rng, 1, 4)) + " "
	}
	cancel()
	wg.Wait()
	return fmt.Sprint(did, prefix, " answers of caches: ", fromCaches.Load())
}

func (r *run) late(rng *rand.Rand) string {
	var wg sync.WaitGroup
	did := make([]string, 3)
	slow := slices.DeleteFunc(r.odd(), func(f fault) bool { return f.name != "slow-disk" && f.name != "stutter" })
	members := r.holders(r.layout().shardOf(keptKey(rng)))
	for i, j := range rng.Perm(len(members))[:2] {
		own := rand.New(rand.NewPCG(rng.Uint64(), 0))
		wg.Go(func() { did[i] = r.apply(own, slow, members[j], 12*time.Second) })
	}
	time.Sleep(between(rng, 4, 12))
	did[2] = r.apply(rng, r.plain()[:3], pick(rng, r.nodes), time.Second)
	wg.Wait()
	return strings.Join(did, " ")
}

// loseShard waits until an archive has the last cuts, as docs/backups.md requires, and empties all members of a shard.
func (r *run) loseShard(rng *rand.Rand) string {
	defer r.lulled.Store(false)
	if !*disks || len(r.archives) == 0 {
		return ""
	}
	if epoch := r.seen.Load(); len(r.pins) < 4 {
		if _, err := r.operate("pin", fmt.Sprint(epoch)); err == nil {
			r.pins = append(r.pins, epoch)
		}
	}
	r.lull(2)
	t, shard := r.now(), pick(rng, r.layout().Shards)
	members := r.holders(shard)
	kill(members...)
	// A retry may have been attested just before, so the archive must have the next few epochs too.
	needed, backed := r.seen.Load()+3, false
	for end := time.Now().Add(12 * time.Second); !backed && time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		s, err := r.clients[0].Status(r.load)
		backed = err == nil && slices.ContainsFunc(s.Archives, func(a client.Archive) bool {
			return a.LoHex == "" && a.HiHex == "" && len(a.Epochs) > 0 && a.Epochs[len(a.Epochs)-1].Last >= needed
		})
	}
	if !backed {
		r.start(members...)
		r.add(event{Kind: "fault", T0: t, Reason: "three-down", Node: ips(members...)})
		return "disks kept, since no archive had the last cuts"
	}
	for _, p := range members {
		wipe(p)
	}
	r.lulled.Store(false)
	for _, p := range members {
		time.Sleep(between(rng, 0, 2))
		r.start(p)
	}
	r.add(event{Kind: "fault", T0: t, Reason: "lost-shard", Node: ips(members...)})
	return fmt.Sprint("shard ", shard.Number, " ", ips(members...))
}

// pinsReturn requires that after such a loss some node proves each shard at each pin again.
func (r *run) pinsReturn() {
	end := time.Now().Add(*patience)
	for _, epoch := range r.pins {
		for _, s := range r.layout().Shards {
			proves := func(p *proc) bool { return r.get(r.load, 3, inside(s.Shard), epoch, p.URL) != nil }
			for !slices.ContainsFunc(r.nodes, proves) && sleep(r.load, time.Second) {
				if time.Now().After(end) {
					r.problem("pin_not_back", "no node proves shard %d at epoch %d", s.Number, epoch)
					return
				}
			}
			r.add(event{Kind: "op", Reason: "pin_back"})
		}
	}
}

func (r *run) damagedStart(rng *rand.Rand) string {
	if !*disks {
		return ""
	}
	t, order := r.now(), rng.Perm(len(r.nodes))
	victim, away := r.nodes[order[0]], r.nodes[order[1]]
	r.powerCut(r.nodes...)
	tables, _ := filepath.Glob(victim.Data + "/pages/*.table")
	rows, _ := filepath.Glob(victim.Data + "/pages/*.rows")
	hints, _ := filepath.Glob(victim.Data + "/pages/*.hint")
	spoiled := 0
	spoil := func(paths []string, chosen func() bool) {
		for _, path := range paths {
			if info, err := os.Stat(path); err == nil && info.Size() > 0 && chosen() {
				f, err := os.OpenFile(path, os.O_WRONLY, 0)
				must(err)
				must(second(f.WriteAt([]byte("spoiled!"), rng.Int64N(max(1, info.Size()-8)))))
				must(f.Close())
				spoiled++
				r.add(event{Kind: "op", Reason: "spoiled_" + filepath.Base(filepath.Dir(path))})
			}
		}
	}
	if spoil(slices.Concat(tables, rows, hints), func() bool { return rng.IntN(2) == 0 }); spoiled == 0 {
		// A young store has few files, or none, and its records are in the write-ahead log.
		logs, _ := filepath.Glob(victim.Data + "/wal/*")
		spoil(slices.Concat(tables, rows, hints, logs), func() bool { return true })
	}
	r.start(r.others(away, r.nodes)...)
	time.Sleep(between(rng, 2, 8))
	r.start(away)
	r.add(event{Kind: "fault", T0: t, Reason: "damage", Node: victim.Name})
	return fmt.Sprintf("%d files of %s, without %s", spoiled, victim.Name, away.Name)
}

// halfAnArchive are the losses of an archive's index, which it makes again from its objects, and of some objects.
// Only the first archive loses objects and only the others their index, since the loss of both may cost epochs.
func (r *run) halfAnArchive() []fault {
	return []fault{{"half-archive", func(rng *rand.Rand, p *proc, d time.Duration) {
		kill(p)
		pattern := "/volumes/*-*"
		if p == r.archives[0] {
			pattern = "/objects/*/0/*/*/segments/*"
		}
		paths, _ := filepath.Glob(p.Data + pattern)
		if p == r.archives[0] && r.bucket != nil {
			r.bucket.loseSegment(rng, p.Name)
		} else if len(paths) > 0 {
			must(os.RemoveAll(pick(rng, paths)))
		}
		time.Sleep(d)
		r.start(p)
	}}}
}

func (r *run) budget() string {
	var failing atomic.Bool
	var requests, calls atomic.Int64
	target, _ := url.Parse(r.nodes[0].URL)
	proxy := httputil.NewSingleHostReverseProxy(target)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if failing.Load() {
			requests.Add(1)
			http.Error(w, "no upstream", http.StatusBadGateway)
			return
		}
		proxy.ServeHTTP(w, req)
	}))
	defer front.Close()
	config := r.config
	config.Seeds, config.Front = nil, front.URL
	c, err := client.New(config, client.Options{UnbatchedReads: true, ReadTimeout: 3 * time.Second})
	must(err)
	defer c.Close()
	if _, err := c.Root(r.load); err != nil {
		return fmt.Sprint("not tried: ", err)
	}
	failing.Store(true)
	var wg sync.WaitGroup
	t := r.now()
	for r.now() < t+4 && sleep(r.load, 5*time.Millisecond) {
		wg.Go(func() { _, _ = c.Get(r.load, fmt.Append(nil, "pkg/", calls.Add(1))) })
	}
	wg.Wait()
	r.add(event{Kind: "budget", T0: t, Serial: calls.Load(), Count: int(requests.Load())})
	return fmt.Sprintf("%d reads made %d requests", calls.Load(), requests.Load())
}

// verifyObjects requires that each archive's objects alone give the roots, and as many records as a listing has.
func (r *run) verifyObjects(last uint64) {
	var wg sync.WaitGroup
	for _, p := range r.archives {
		if lo, hi := r.rangeOf(p); lo != nil || hi != nil {
			continue
		}
		for _, epoch := range []uint64{r.archived, (r.archived + last) / 2, last - 1} {
			wg.Go(func() {
				out, ok := r.insist(20*time.Second, "verify-export", "--json", "--epoch", fmt.Sprint(epoch), r.objectsOf(p))
				var got, listed struct {
					Records int
					Root    string
				}
				if !ok || json.Unmarshal([]byte(lastLine(out)), &got) != nil {
					r.problem("bad_objects", "%s at epoch %d: %.300s", p.Name, epoch, out)
				} else if out, ok = r.insist(20*time.Second, "audit", "--full", "--json", "--epoch", fmt.Sprint(epoch)); !ok || json.Unmarshal([]byte(lastLine(out)), &listed) != nil {
					r.problem("unproven", "an audit of epoch %d: %.300s", epoch, out)
				} else {
					r.add(event{Kind: "objects", Node: p.Name, Epoch: epoch, Root: got.Root, Count: got.Records, Serial: int64(listed.Records)})
				}
			})
		}
	}
	wg.Wait()
}

func lastLine(text string) string {
	text = strings.TrimSpace(text)
	return text[strings.LastIndexByte(text, '\n')+1:]
}
