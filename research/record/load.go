package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/verify"
)

func (r *run) saw(epoch uint64) {
	for old := r.seen.Load(); epoch > old && !r.seen.CompareAndSwap(old, epoch); {
		old = r.seen.Load()
	}
}

type clientKey struct {
	client int
	key    string
}

// floor raises and returns the least epoch at which a client may read a key from now on.
func (r *run) floor(c int, key string, epoch uint64) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.floors[clientKey{c, key}] = max(r.floors[clientKey{c, key}], epoch)
	return r.floors[clientKey{c, key}]
}

func (r *run) tally(what string) {
	r.mu.Lock()
	r.notes[what]++
	r.mu.Unlock()
}

// write sends a write with a value of its own, of about size bytes, and repeats it under its id while it is in doubt.
// With replay, it is sent once more that long after it is settled, as if the answer had been lost. A negative one means one call only.
func (r *run) write(ctx context.Context, c int, w client.Write, size int, replay time.Duration) client.Result {
	e := event{Kind: "write", Client: c, Serial: r.serial.Add(1), Key: keyName(w.Key), Seen: r.seen.Load()}
	if !w.Delete {
		w.Value = fmt.Appendf(nil, "%d.", e.Serial)
		if pad := size - len(w.Value); pad > 0 {
			noise := make([]byte, pad)
			_, _ = rand.NewChaCha8(sha256.Sum256(w.Value)).Read(noise)
			w.Value = append(w.Value, noise...)
		}
		e.Val = valueName(w.Value)
	}
	if w.IfAbsent {
		e.Cond = "absent"
	} else if w.IfValueHash != nil {
		e.Cond = hashName(*w.IfValueHash)
	}
	if c == overHTTP {
		return r.writeHTTP(e, w, replay)
	}
	through := r.clients[min(c, 3)]
	if c == newcomer {
		var err error
		through, err = client.New(r.config, client.Options{})
		must(err)
		defer through.Close()
	}
	call := func(ctx context.Context) client.Result {
		e.T0, e.Millis = r.now(), 0
		if deadline, ok := ctx.Deadline(); ok {
			e.Millis = max(1, time.Until(deadline).Milliseconds())
		}
		results, err := through.Write(ctx, w)
		if err != nil {
			r.tally("write_not_sent")
			return client.Result{Outcome: client.Refused} // Nothing was sent.
		}
		res := results[0]
		e.Outcome, e.Reason, e.Epoch, e.IDEpoch, e.Note, e.Count = res.Outcome.String(), string(res.Reason), res.Epoch, res.ID.Epoch, res.Detail, res.Attempts
		r.add(e)
		if r.saw(res.Epoch); res.Outcome == client.Sealed {
			r.floor(c, e.Key, res.Epoch)
		}
		w.RetryOf = res.ID
		return res
	}
	res := call(ctx)
	for i := 0; i < 6 && replay >= 0 && res.Outcome == client.Unknown && sleep(r.load, time.Second); i++ {
		if again := call(r.load); again.ID.Nonce == res.ID.Nonce {
			res = again
		}
	}
	if replay > 0 && res.Epoch != 0 && sleep(r.load, replay) {
		call(r.load)
	}
	return res
}

func code(err error) string {
	var refusal *client.Refusal
	switch {
	case err == nil:
		return "ok"
	case errors.Is(err, client.ErrBadProof):
		return "bad_proof"
	case errors.As(err, &refusal):
		return refusal.Code
	case errors.Is(err, client.ErrOutsideWindow):
		return "outside_window"
	case errors.Is(err, client.ErrStale):
		return "stale"
	}
	return "failed"
}

// failed records a read that any node might have answered, and none did.
func (r *run) failed(ctx context.Context, what string, e event, err error) {
	if code(err) == "bad_proof" {
		r.problem("bad_proof", "%s: %v", what, err)
	} else if ctx.Err() == nil {
		r.add(event{Kind: "refusal", Reason: what, Outcome: code(err), Client: e.Client, T0: e.T0, Key: e.Key, Asked: e.Asked, Floor: e.Floor, Seen: r.seen.Load(), Note: err.Error()})
	}
}

func (r *run) get(ctx context.Context, c int, key []byte, asked uint64, node string) *client.Answer {
	a, _ := r.read(ctx, c, key, asked, node)
	return a
}

// read reads at the latest epoch, or at asked, and from node if that is not empty.
func (r *run) read(ctx context.Context, c int, key []byte, asked uint64, node string) (a *client.Answer, err error) {
	e := event{Kind: "read", Client: c, Key: keyName(key), Asked: asked, T0: r.now()}
	var options []client.ReadOption
	if node != "" {
		options = append(options, client.FromNode(node))
	}
	if asked != 0 {
		options = append(options, client.AtEpoch(asked))
	} else if node == "" {
		if e.Floor = r.floor(c, e.Key, 0); c < 3 && rand.IntN(4) == 0 {
			e.Floor = max(e.Floor, r.seen.Load())
			options = append(options, client.MinEpoch(e.Floor))
		}
	}
	if rand.IntN(3) == 0 {
		done := make(chan struct{})
		r.clients[c].StartGet(ctx, key, func(got *client.Answer, failure error) { a, err = got, failure; close(done) }, options...)
		<-done
	} else {
		a, err = r.clients[c].Get(ctx, key, options...)
	}
	if err != nil {
		if node == "" || code(err) == "bad_proof" {
			r.failed(ctx, "get", e, err)
		} else {
			r.tally("one_node_" + code(err))
		}
		return nil, err
	}
	if rand.IntN(200) == 0 {
		r.keepReceipt(a.Receipt())
	}
	if e.Epoch, e.Root, e.Node = a.Epoch, a.Root.String(), a.Node; a.Present {
		e.Val = valueName(a.Value)
	}
	if r.add(e); asked == 0 && node == "" {
		r.floor(c, e.Key, a.Epoch)
	}
	r.saw(a.Epoch)
	return a, nil
}

func (r *run) many(ctx context.Context, c int, keys [][]byte, asked uint64) {
	var options []client.ReadOption
	if asked != 0 {
		options = append(options, client.AtEpoch(asked))
	}
	events := make([]event, len(keys))
	for i, key := range keys {
		if events[i] = (event{Kind: "read", Note: "many", Client: c, Key: keyName(key), Asked: asked, T0: r.now()}); asked == 0 {
			events[i].Floor = r.floor(c, keyName(key), 0)
		}
	}
	m, err := r.clients[c].GetMany(ctx, keys, options...)
	if err != nil {
		r.failed(ctx, "many", events[0], err)
		return
	}
	for i, e := range events {
		if e.Epoch, e.Root = m.Epoch, m.Root.String(); m.Answers[i].Present {
			e.Val = valueName(m.Answers[i].Value)
		}
		if r.add(e); asked == 0 {
			r.floor(c, e.Key, m.Epoch)
		}
	}
}

func (r *run) scan(ctx context.Context, c int, q verify.Question, asked uint64, options ...client.ReadOption) error {
	alone := len(options) > 0
	floors := map[string]uint64{}
	if asked != 0 {
		options = append(options, client.AtEpoch(asked))
	} else {
		r.mu.Lock()
		for k, epoch := range r.floors {
			if k.client == c && epoch+20 > r.seen.Load() {
				floors[k.key] = epoch
			}
		}
		r.mu.Unlock()
	}
	latest := asked == 0
	start, end, t0 := q.Start, q.End, r.now()
	for s, err := range r.clients[c].Range(ctx, q, options...) {
		if err != nil && alone && code(err) != "bad_proof" {
			return err
		} else if err != nil {
			r.failed(ctx, "range", event{Client: c, Key: keyName(start), Asked: asked, T0: t0}, err)
			return err
		}
		e := event{Kind: "range", T0: t0, Client: c, Key: keyName(start), End: keyName(end), Asked: asked, Epoch: s.Epoch, Root: s.Root.String(), Node: s.Node}
		if !s.Complete && q.Descending {
			e.Key, end = keyName(s.Next), slices.Clone(s.Next)
		} else if !s.Complete {
			e.End, start = keyName(s.Next), slices.Clone(s.Next)
		}
		for _, rec := range s.Records {
			if !q.KeysOnly {
				rec.ValueHash = sha256.Sum256(rec.Value)
			}
			e.Records = append(e.Records, [2]string{keyName(rec.Key), hashName(rec.ValueHash)})
		}
		if q.Descending {
			slices.Reverse(e.Records)
		}
		for k, epoch := range floors {
			if latest && k >= e.Key && (e.End == "" || k < e.End) && epoch > e.Floor {
				e.Floor, e.Note = epoch, k
			}
		}
		r.add(e)
		asked, t0 = s.Epoch, r.now()
	}
	return nil
}

// recordsAt returns what a watch of a prefix starts from.
func (r *run) recordsAt(prefix string, epoch uint64) map[string]string {
	held := map[string]string{}
	for segment, err := range r.clients[3].Range(r.load, verify.Prefix([]byte(prefix)), client.AtEpoch(epoch)) {
		if err != nil {
			r.problem("unproven", "%q at epoch %d, where a watch starts: %v", prefix, epoch, err)
			break
		}
		for _, record := range segment.Records {
			held[keyName(record.Key)] = valueName(record.Value)
		}
	}
	return held
}

// watch follows a prefix, and records all that it then holds as a range.
func (r *run) watch(prefix string, from uint64) {
	c, q, held := r.clients[3], verify.Prefix([]byte(prefix)), r.recordsAt(prefix, from)
	w, err := c.Watch(r.load, client.WatchOptions{Prefix: []byte(prefix)}, client.AtEpoch(from))
	if err != nil {
		r.problem("no_progress", "watch: %v", err)
		return
	}
	if prefix == keptPrefix {
		must(w.CheckHistory())
	}
	for r.load.Err() == nil {
		t0 := r.now()
		u, err := w.Next(r.load)
		if err != nil {
			r.failed(r.load, "watch", event{Key: prefix, T0: t0}, err)
			sleep(r.load, 200*time.Millisecond)
			continue
		}
		for _, change := range u.Changes {
			if held[keyName(change.Key)] = valueName(change.Value); change.Deleted {
				delete(held, keyName(change.Key))
			}
		}
		e := event{Kind: "range", Note: "watch", Seen: u.Since, Key: prefix, End: keyName(q.End), Epoch: u.Signed.Epoch, Root: u.Signed.Root.String()}
		if u.Lost {
			e.Reason = "lost"
		}
		for _, k := range slices.Sorted(maps.Keys(held)) {
			e.Records = append(e.Records, [2]string{k, held[k]})
		}
		r.add(e)
	}
}

// follow notes the shard map, and counts the members that change.
func (r *run) follow() {
	last, gone := map[uint32][]string{}, map[uint32]uint64{}
	for sleep(r.load, time.Second) {
		shards := r.layout().Shards
		for n := range last {
			if !slices.ContainsFunc(shards, func(s client.Placement) bool { return s.Number == n }) {
				r.add(event{Kind: "op", Reason: "merge", Count: int(n), Epoch: r.seen.Load()})
				delete(last, n)
				gone[n] = r.seen.Load()
			}
		}
		for _, s := range shards {
			if at := gone[s.Number]; at != 0 && r.seen.Load() > at+10 {
				r.add(event{Kind: "op", Reason: "reuse", Count: int(s.Number), Epoch: r.seen.Load()})
			}
			delete(gone, s.Number)
			for _, url := range s.Holders {
				if old := last[s.Number]; old != nil && !slices.Contains(old, url) {
					r.add(event{Kind: "op", Reason: "move", Count: int(s.Number), Node: url, Epoch: r.seen.Load()})
				}
			}
			if len(slices.Compact(slices.Sorted(slices.Values(s.Holders)))) < 3 {
				r.problem("few_members", "shard %d is on %v", s.Number, s.Holders)
			}
			last[s.Number] = s.Holders
		}
	}
}

func (r *run) root(ctx context.Context, c int, options ...client.ReadOption) *verify.SignedRoot {
	s, err := r.clients[c].Root(ctx, options...)
	if err != nil {
		if code(err) == "bad_proof" {
			r.problem("bad_proof", "root: %v", err)
		}
		return nil
	}
	r.saw(s.Epoch)
	r.add(event{Kind: "root", Epoch: s.Epoch, Root: s.Root.String(), Millis: s.Time.UnixMilli()})
	return s
}

// key draws from uneven families. Those that use grown gain keys all the time, so shards split.
func (r *run) key(rng *rand.Rand, grown int) []byte {
	switch n := rng.IntN(100); {
	case *bulk > 0 && rng.IntN(3) == 0:
		return bulkKey(rng)
	case rng.IntN(5) == 0:
		return keptKey(rng)
	case rng.IntN(8) == 0:
		return account(rng)
	case n < 10:
		return fmt.Appendf(nil, "hot/%d", rng.IntN(4))
	case n < 35:
		return fmt.Appendf(nil, "pkg/%04d", int(rng.ExpFloat64()*80))
	case n < 60:
		return fmt.Appendf(nil, "log/%08d", max(0, grown-int(rng.ExpFloat64()*20)))
	case n < 68:
		return fmt.Appendf(nil, "down/%08d", 1e7-grown/3+int(rng.ExpFloat64()*10))
	case n < 72:
		return fmt.Appendf(nil, "%s%04d", strings.Repeat("L", 1020), rng.IntN(grown/30+1))
	case n < 76:
		return bytes.Repeat([]byte{"\x00\xffa"[rng.IntN(3)]}, 1+rng.IntN(40))
	default:
		sum := sha256.Sum256(fmt.Append(nil, rng.IntN(grown/2+100)))
		if sum[0] == queuePrefix[0] {
			sum[0]++
		}
		return sum[:1+sum[31]%12]
	}
}

// drive starts rate writes a second, and about twice as many reads, until the load ends.
func (r *run) drive(rate int, seed uint64, wg *sync.WaitGroup) {
	rng, ctx := rand.New(rand.NewPCG(seed, 1)), r.load
	room := make(chan struct{}, 30000)
	spawn := func(f func()) {
		select {
		case room <- struct{}{}:
			wg.Go(func() { f(); <-room })
		default:
			r.tally("shed")
		}
	}
	tick := time.NewTicker(time.Second / time.Duration(rate))
	defer tick.Stop()
	for n := 0; ctx.Err() == nil; n++ {
		<-tick.C
		c, grown := rng.IntN(3), n/40
		writer := c
		if rng.IntN(6) == 0 {
			writer = overHTTP
		} else if n%(rate/4+1) == 0 {
			writer = newcomer
		}
		w, size := client.Write{Key: r.key(rng, grown)}, rng.IntN(r.valueBytes*2+1)
		if rng.IntN(1500) == 0 {
			size = client.MaxValueBytes
		}
		var replay time.Duration
		if rng.IntN(15) == 0 {
			replay = between(rng, 0.001, 130)
		}
		limit, kind, confirm := time.Minute, rng.IntN(100), rng.IntN(3) == 0
		if rng.IntN(20) == 0 {
			limit = time.Duration(rng.IntN(2000)) * time.Millisecond // Ends in doubt.
		}
		w.Delete, w.IfAbsent = kind < 15 || kind > 95, kind >= 15 && kind < 27
		spawn(func() {
			if r.lulled.Load() {
				return
			} else if kind >= 75 {
				if a := r.get(ctx, c, w.Key, 0, ""); a != nil && a.Present {
					sum := sha256.Sum256(a.Value)
					w.IfValueHash = &sum
				}
			}
			wctx, cancel := context.WithTimeout(context.Background(), limit)
			defer cancel()
			if res := r.write(wctx, writer, w, size, replay); res.Epoch != 0 && confirm {
				r.get(ctx, c, w.Key, res.Epoch, "")
				r.get(ctx, c, w.Key, 0, "")
			}
		})
		key, asked, node := r.key(rng, grown), uint64(0), ""
		if seen, back := r.seen.Load(), uint64(rng.IntN(1+rng.IntN(2*r.window))); rng.IntN(2) == 0 && seen > back {
			asked = seen - back
		}
		if rng.IntN(2) == 0 {
			node = r.nodes[rng.IntN(len(r.nodes))].URL
		}
		if len(r.archives) > 0 && rng.IntN(8) == 0 {
			if asked = r.epochSince(rng, r.archived); node != "" {
				node = pick(rng, r.archives).URL
			}
		}
		if rng.IntN(30) == 0 {
			q := verify.Question{Start: key, Limit: 1 + rng.IntN(300), KeysOnly: rng.IntN(4) > 0}
			if rng.IntN(2) == 0 {
				q.Start, q.End, q.Descending = nil, key, true
			}
			spawn(func() { _ = r.scan(ctx, c, q, asked) })
		} else if rng.IntN(8) == 0 {
			spawn(func() {
				e := event{Client: overHTTP, Key: keyName(key), Asked: asked, T0: r.now()}
				if how, err := r.readHTTP(key, asked); err != nil {
					r.failed(ctx, "http "+how, e, err)
				}
			})
		} else if rng.IntN(40) == 0 {
			keys := [][]byte{key}
			for range rng.IntN(12) {
				keys = append(keys, r.key(rng, grown))
			}
			spawn(func() { r.many(ctx, c, keys, asked) })
		} else {
			spawn(func() { r.get(ctx, c, key, asked, node) })
		}
		if n%(rate/2+1) == 0 {
			from := client.FromNode(r.nodes[rng.IntN(len(r.nodes))].URL)
			spawn(func() { r.root(ctx, c, from) })
		}
		if n%(rate*5) == 0 {
			spawn(func() { _, _, _ = r.audit(ctx, false) })
		}
	}
}

// writable returns how long it takes until every shard has acknowledged a write sent after now, or -1.
func (r *run) writable(patience time.Duration) float64 {
	ctx, cancel := context.WithTimeout(r.load, patience)
	defer cancel()
	began := time.Now()
	var wg sync.WaitGroup
	for _, s := range r.layout().Shards {
		key := inside(s.Shard)
		if bytes.HasPrefix(key, []byte(queuePrefix)) || bytes.HasPrefix(key, []byte(keptPrefix)) {
			continue // The queue's shards must be idle to merge, and a contested kept key may be refused.
		}
		wg.Go(func() {
			for ctx.Err() == nil && r.write(ctx, 0, client.Write{Key: key}, 0, 0).Epoch == 0 {
				sleep(ctx, 100*time.Millisecond)
			}
		})
	}
	if wg.Wait(); ctx.Err() != nil {
		return -1
	}
	return time.Since(began).Seconds()
}

func inside(s verify.Shard) []byte {
	if len(s.Lo) == 0 {
		return []byte{0}
	}
	if bytes.Contains(s.Lo, []byte(echoMark)) && !bytes.HasPrefix(s.Lo, []byte(keptPrefix)) {
		return append(slices.Clone(s.Lo), '!') // That key has one writer.
	}
	return s.Lo
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

func bulkKey(rng *rand.Rand) []byte { return fmt.Appendf(nil, "m/%05d", rng.IntN(*bulk*20)) }

// pour adds writes that are not read back one by one, so that the stores have work to do.
func (r *run) pour() {
	rng, room := rand.New(rand.NewPCG(*seed, 3)), make(chan struct{}, *bulk*8)
	for n := 0; sleep(r.load, 20*time.Millisecond); n++ {
		for range r.unlessLulled(min(*bulk/50, cap(room)-len(room))) {
			w, size := client.Write{Key: bulkKey(rng), Delete: rng.IntN(8) == 0}, rng.IntN(r.valueBytes*2)
			room <- struct{}{}
			r.loaders.Go(func() { r.write(context.Background(), n%2, w, size, 0); <-room })
		}
	}
}

func (r *run) keepReceipt(receipt *verify.Receipt) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.receipts = append(r.receipts, receipt)
}
