// Command record runs a Shardroot cluster under load and faults, records what its clients send and get,
// and checks that against the product's promises. It exits with 1 on a violation, and its last line is a summary.
// It needs root, for network namespaces of its own. Flags after -- go to `shardroot init`. See README.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/verify"
	"golang.org/x/mod/sumdb/tlog"
)

type run struct {
	history
	dir                   string
	window, valueBytes    int
	procs, nodes, sealers []*proc
	archives              []*proc
	clients               []*client.Client
	load                  context.Context
	seen                  atomic.Uint64
	serial                atomic.Int64
	windowStart           atomic.Uint64
	lulled                atomic.Bool   // the load starts no write
	base, archivedAnew    atomic.Uint64 // of a hand-over
	bucket                *bucket
	lastLayout            atomic.Pointer[shardMap]

	loaders  sync.WaitGroup
	draining *proc
	archived uint64 // the first epoch that every archive must have
	pins     []uint64
	config   client.Config

	mu       sync.Mutex
	receipts []*verify.Receipt
	floors   map[clientKey]uint64
	notes    map[string]int
}

var (
	bin          = flag.String("bin", "shardroot", "the program")
	dir          = flag.String("dir", "", "a new folder for the cluster and history.jsonl (default: a temporary one, kept on failure)")
	seed         = flag.Uint64("seed", 1, "chooses the load, the faults and their victims, but not the timing")
	duration     = flag.Duration("duration", 5*time.Minute, "for how long faults are started")
	patience     = flag.Duration("patience", 90*time.Second, "how long the cluster may take to be whole after a fault")
	port         = flag.Int("port", 16000, "each process's first port, in its own namespace")
	nodeCount    = flag.Int("nodes", 5, "nodes")
	sealerCount  = flag.Int("sealers", 3, "sealers")
	archiveCount = flag.Int("archives", 2, "archives")
	tide         = flag.Int("tide", 0, "queues that start 10 s apart, for many merges; pins then end soon (default: one more each minute)")
	ranged       = flag.Bool("ranged", false, "give all archives but the first a range")
	power        = flag.Bool("power", false, "give each process an ext4 disk on a loop device, and cut its power too")
	txnRate      = flag.Int("txns", 15, "transactions a second")
	window       = flag.Int("window", 150, "the registry's --window")
	memory       = flag.String("memory", "256MiB", "each process's --memory")
	rounds       = flag.String("rounds", "calm,one,one,one,odd,odd,storm,storm,storm,split,two,roll,all,headless,amnesia,rewind,dark,partial,asleep,hot,late,lost,damaged,budget,strides,lagging", "the kinds of round, which are shuffled")
	disks        = flag.Bool("disks", false, "also wipe disks, and put back old ones")
	reshaping    = flag.Bool("reshape", true, "drain nodes, make shards split, and pin epochs")
	longest      = flag.Float64("longest", 16, "the longest single fault, in seconds")
	crowdSize    = flag.Int("crowd", 300, "connections of a crowd of readers")
	bulk         = flag.Int("bulk", 0, "further writes a second, which only ranges and a sample of reads look at")
	serverCPUs   = flag.String("server-cpus", "", "keep the nodes and sealers on these processors, as taskset names them")
	show         = flag.Int("show", 5, "violations to print of each kind")
	ignore       = flag.String("ignore", "", "kinds of violation to print but not fail on, with commas between")
	rate         = flag.Int("rate", 150, "writes a second")
	values       = flag.Int("value-bytes", 300, "mean size of a value")
	only         = flag.String("faults", "", "a regular expression for the names of the faults (default all)")
	inBucket     = flag.Bool("bucket", false, "keep the archives' objects in SeaweedFS, which fails too")
	handingOver  = flag.Bool("handover", false, "at the end, lose every disk and recover the registry from the objects")
	roundsAfter  = flag.String("rounds-after", "calm,storm", "the rounds that follow a hand-over")
	manual       = flag.String("manual", "", "a checkout, whose manual must still make each promise that is checked")
	saved        = flag.String("check", "", "only check this history")
	spoil        = flag.Bool("doctor", false, "also spoil the history in many ways, each of which the checker must catch")
)

func main() {
	flag.Parse()
	if *saved == "" {
		isolate()
		go func() {
			runtime.LockOSThread()
			for f := range starter {
				f()
			}
		}()
	}
	var events []event
	var err error
	temporary := *saved == "" && *dir == ""
	if temporary {
		*dir, err = os.MkdirTemp("", "promises")
		must(err)
	}
	if *saved != "" {
		events, err = load(*saved)
	} else {
		events, err = record()
	}
	if err != nil {
		fmt.Println("ERROR", err)
		os.Exit(2)
	}
	v := check(events)
	for _, kind := range slices.Sorted(maps.Keys(v.found)) {
		for _, text := range v.found[kind][:min(*show, len(v.found[kind]))] {
			fmt.Printf("VIOLATION %s [%s] (of %d): %s\n", kind, promiseOf(kind), len(v.found[kind]), text)
		}
	}
	bad := v.total()
	for kind := range strings.SplitSeq(*ignore, ",") {
		bad -= len(v.found[kind])
	}
	for kind, found := range v.found {
		v.counts["BROKEN_"+kind] = len(found)
	}
	if *manual != "" {
		bad += withdrawn(*manual)
	}
	if *spoil {
		bad += doctor(events)
	}
	if bad > 0 {
		fmt.Printf("FAIL violations=%d seed=%d dir=%s %s\n", bad, *seed, *dir, spell(v.counts))
		os.Exit(1)
	}
	if temporary {
		_ = os.RemoveAll(*dir)
	}
	fmt.Printf("PASS violations=0 seed=%d %s\n", *seed, spell(v.counts))
}

func spell(counts map[string]int) string {
	var parts []string
	for _, k := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s=%d", k, counts[k]))
	}
	return strings.Join(parts, " ")
}

func (r *run) problem(kind, format string, args ...any) {
	note := fmt.Sprintf(format, args...)
	if r.add(event{Kind: "problem", Reason: kind, Note: note}); kind != "bad_proof" {
		fmt.Printf("  %s: %s\n", kind, note)
	}
}

func record() ([]event, error) {
	abs, err := filepath.Abs(*dir)
	must(err)
	r := &run{dir: abs, window: *window, valueBytes: *values, floors: map[clientKey]uint64{}, notes: map[string]int{}}
	r.history.start = time.Now()
	r.add(event{Kind: "start", Millis: r.history.start.UnixMilli(), Count: r.window})
	r.create(append(strings.Fields(fmt.Sprintf("--window %d --shards 12 --shard-numbers 96 --slots 16 --page-records 8 --replace-after 12s --mirror-reads 150", r.window)), flag.Args()...))
	defer func() {
		if kill(r.procs...); *power {
			sh("umount -l %s/reg/machines/* || true", r.dir)
		}
	}()
	if *inBucket {
		r.startBucket()
	}
	r.start(r.procs...)
	if err := r.prepare(); err != nil {
		return nil, err
	}
	r.config, err = client.LoadConfig(filepath.Join(r.dir, "reg/client.json"))
	must(err)
	// Client 2 makes one attempt, so every retry of its writes is the recorder's own. Client 3 only reads.
	for i, writePatience := range []time.Duration{0, 0, -1, 0} {
		c, err := client.New(r.config, client.Options{WritePatience: writePatience, OnBadAnswer: func(url string, err error) {
			r.problem("bad_proof", "%s: %v", url, err)
		}, OnLoss: func(l client.Loss) { r.add(event{Kind: "loss", Client: i, Epoch: l.Base, Seen: l.Seen}) }})
		must(err)
		defer c.Close()
		r.clients = append(r.clients, c)
	}
	interrupt, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var endLoad context.CancelFunc
	r.load, endLoad = context.WithCancel(interrupt)
	defer endLoad()

	rng := rand.New(rand.NewPCG(*seed, 0))
	r.start(r.procs...)
	if !r.whole("the start") || r.layout() == nil {
		return nil, fmt.Errorf("the cluster did not start")
	}
	if _, err := r.operate("credential", "allow-unsigned", filepath.Join(r.dir, "reg/publisher.pem")); err != nil {
		return nil, err
	}
	if r.writable(*patience) < 0 {
		return nil, fmt.Errorf("the cluster takes no writes")
	}
	if *handingOver {
		if err := r.appointRecoveryKeys(); err != nil {
			return nil, err
		}
	}
	shards, kept := len(r.layout().Shards), r.config.History[0].From
	r.loaders.Go(func() { r.drive(*rate, *seed, &r.loaders) })
	r.loaders.Go(func() { r.watch("pkg/", kept) })
	r.loaders.Go(func() { r.watch("log/", kept) })
	r.loaders.Go(r.follow)
	r.loaders.Go(r.pour)
	r.loaders.Go(func() { r.watch(keptPrefix, kept) })
	r.loaders.Go(r.transact)
	r.loaders.Go(r.queue)
	r.loaders.Go(r.browse)
	for n := range 12 {
		r.loaders.Go(func() { r.echo(n) })
	}
	r.loaders.Go(func() { r.watch(queuePrefix, kept) })
	r.loaders.Go(r.chronicle)
	r.loaders.Go(r.statements)
	r.loaders.Go(r.noteStalls)
	sleep(r.load, 4*time.Second)
	r.keepCopies()
	r.add(event{Kind: "round", Reason: "start"})
	kinds := strings.Split(*rounds, ",")
	end, ok := time.Now().Add(*duration), true
	for ok && time.Now().Before(end) {
		for _, i := range rng.Perm(len(kinds)) {
			if ok = ok && r.load.Err() == nil; ok && time.Now().Before(end) {
				ok = r.round(rng, kinds[i])
				must(save(filepath.Join(r.dir, "history.jsonl"), r.snapshot()))
			}
		}
	}
	finish := func() {
		t := r.now()
		endLoad()
		if r.loaders.Wait(); ok {
			r.load, r.archived = interrupt, max(r.archived, r.archivedAnew.Load())
			r.finish()
		}
		r.add(event{Kind: "round", T0: t, Reason: "finish"})
		must(save(filepath.Join(r.dir, "history.jsonl"), r.snapshot()))
	}
	if finish(); ok && *handingOver {
		r.load, endLoad = context.WithCancel(interrupt)
		defer endLoad()
		ok = r.handOver(rng)
		finish()
	}
	r.checkReceipts()
	r.notes["splits"] = len(r.layout().Shards) - shards
	fmt.Println("notes:", spell(r.notes))
	return r.snapshot(), save(filepath.Join(r.dir, "history.jsonl"), r.snapshot())
}

func (r *run) whole(after string) bool {
	for end := time.Now().Add(*patience); r.load.Err() == nil; time.Sleep(250 * time.Millisecond) {
		if why := r.unready(); why == "" {
			return true
		} else if time.Now().After(end) {
			r.problem("no_progress", "not whole %v after %s: %.400s", *patience, after, why)
			break
		}
	}
	return false
}

// finish restarts everything, and reads back every record, every root, and each shard from each of its holders.
func (r *run) finish() {
	kill(r.procs...)
	if r.start(r.procs...); r.writable(*patience) < 0 || !r.whole("the last restart") {
		r.problem("no_progress", "after the last restart")
		return
	}
	epoch := r.seen.Load()
	if err := r.scan(r.load, 0, verify.Question{}, epoch); err != nil {
		r.problem("unproven", "the whole range at epoch %d: %v", epoch, err)
	}
	if _, _, err := r.audit(r.load, true); err != nil {
		r.problem("unproven", "the last audit: %v", err)
	}
	for _, s := range r.layout().Shards {
		e := event{Kind: "copies", Key: keyName(inside(s.Shard)), Epoch: epoch}
		for _, p := range r.nodes {
			if a := r.get(r.load, 0, inside(s.Shard), 0, p.URL); a != nil && a.Epoch >= epoch {
				e.Count++
			}
		}
		r.add(e)
	}
	r.sweep(rand.New(rand.NewPCG(*seed, 2)))
	r.readBack(epoch)
	r.listArchives(epoch)
	r.verifyObjects(epoch)
	// Every root again, and the log's hash from them.
	latest := r.root(r.load, 0)
	if latest == nil {
		r.problem("unproven", "no latest root")
		return
	}
	var hashes []tlog.Hash
	stored := tlog.HashReaderFunc(func(indexes []int64) (out []tlog.Hash, _ error) {
		for _, i := range indexes {
			out = append(out, hashes[i])
		}
		return out, nil
	})
	for n := uint64(0); n < latest.Checkpoint.Size; n = r.nextEpoch(n) {
		var header *verify.SignedRoot
		for _, p := range r.nodes {
			if s := r.root(r.load, 1, client.AtEpoch(n), client.FromNode(p.URL)); s != nil {
				header = s
			}
		}
		if header == nil {
			r.problem("gap", "no node has the root of epoch %d", n)
			return
		} else if r.base.Load() != 0 {
			continue // The clients have checked the new log against the old one's roots.
		}
		more, _ := tlog.StoredHashes(int64(n), header.Leaf(), stored)
		hashes = append(hashes, more...)
	}
	if r.base.Load() != 0 {
		return
	}
	if sum, _ := tlog.TreeHash(int64(latest.Checkpoint.Size), stored); sum != latest.Checkpoint.Hash {
		r.problem("fork", "the roots do not hash to the checkpoint of size %d", latest.Checkpoint.Size)
	}
}

func second[T any](_ T, err error) error { return err }
