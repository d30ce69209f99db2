package main

// This file adds transactions, key history, bulk deletes and archives to the load.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/verify"
)

const keptPrefix, queuePrefix, keptKeys = "kept/", "q/", 60

func keptKey(rng *rand.Rand) []byte {
	return fmt.Append(nil, keptPrefix, int(rng.ExpFloat64()*20)%keptKeys) // Some are prefixes of others.
}

// account draws unevenly from keys that lie in all shards.
func account(rng *rand.Rand) []byte {
	n := int(rng.ExpFloat64() * rng.ExpFloat64() * 400)
	return fmt.Appendf([]byte{byte(n * 38)}, "/account/%d", n)
}

// commit sends a transaction on keys, most of them on condition that they are as it has read them.
func (r *run) commit(rng *rand.Rand, keys [][]byte) {
	c, id := rng.IntN(3), r.serial.Add(1)
	var txn client.Txn
	var ops []event
	blind := rng.IntN(3) == 0 || len(keys) > 8
	for i, key := range keys {
		if slices.ContainsFunc(keys[:i], func(k []byte) bool { return bytes.Equal(k, key) }) {
			continue
		}
		e, w := event{Kind: "write", Client: c, Txn: id, Serial: r.serial.Add(1), Key: keyName(key)}, client.Write{Key: key, Delete: rng.IntN(5) == 0}
		if !blind && rng.IntN(3) > 0 {
			a := r.get(r.load, c, key, 0, "")
			if a == nil {
				return
			}
			check := client.Unchanged(a)
			if w.IfAbsent, w.IfValueHash, e.Cond = !a.Present, check.ValueHash, "absent"; a.Present {
				e.Cond = valueName(a.Value)
			}
			if i > 0 && rng.IntN(2) == 0 {
				e.Kind = "check"
				txn.Checks, ops = append(txn.Checks, check), append(ops, e)
				continue
			}
		}
		if !w.Delete {
			w.Value = fmt.Appendf(nil, "%d.%*s", e.Serial, rng.IntN(r.valueBytes+1), "")
			if rng.IntN(400) == 0 && !bytes.HasPrefix(key, []byte(keptPrefix)) {
				w.Value = append(w.Value, make([]byte, 200_000)...)
			}
			e.Val = valueName(w.Value)
		}
		txn.Writes, ops = append(txn.Writes, w), append(ops, e)
	}
	seen := r.seen.Load()
	call := func(limit time.Duration, resent bool) client.Result {
		ctx, cancel := context.WithTimeout(context.Background(), limit)
		defer cancel()
		t0 := r.now()
		res, err := r.clients[c].Commit(ctx, txn)
		if err != nil {
			r.tally("txn_not_sent")
			return client.Result{Outcome: client.Refused}
		}
		for _, e := range ops {
			e.T0, e.Seen, e.Millis, e.Raw = t0, seen, max(1, limit.Milliseconds()), resent
			e.Outcome, e.Reason, e.Epoch, e.IDEpoch, e.Note, e.Count = res.Outcome.String(), string(res.Reason), res.Epoch, res.ID.Epoch, res.Detail, res.Attempts
			if r.add(e); res.Outcome == client.Sealed && e.Kind == "write" {
				r.floor(c, e.Key, res.Epoch)
			}
		}
		if r.saw(res.Epoch); txn.RetryOf != (client.RequestID{}) {
			txn.RetryOf = res.ID // A retry may raise the deadline.
		}
		return res
	}
	limit := 80 * time.Second
	if rng.IntN(8) == 0 {
		limit = between(rng, 0, 3)
	}
	res := call(limit, false)
	if res.Outcome == client.Refused && res.Epoch == 0 && res.ID != (client.RequestID{}) && rng.IntN(3) == 0 && r.load.Err() == nil {
		txn.ResendOf = res.ID
		res, txn.ResendOf = call(80*time.Second, true), client.RequestID{}
	}
	if txn.RetryOf = res.ID; res.ID == (client.RequestID{}) {
		return
	}
	for i := 0; i < 5 && res.Outcome == client.Unknown && rng.IntN(8) > 0 && sleep(r.load, between(rng, 0, 3)); i++ {
		res = call(80*time.Second, false)
	}
	if res.Epoch != 0 && rng.IntN(5) == 0 && sleep(r.load, between(rng, 0, pick(rng, []float64{3, 20, 130}))) {
		call(80*time.Second, false) // As if the answer had been lost.
	}
}

func (r *run) transact() {
	rng := rand.New(rand.NewPCG(*seed, 4))
	for *txnRate > 0 && sleep(r.load, time.Second/time.Duration(*txnRate)) {
		r.outwaitLull()
		var keys [][]byte
		for range 2 + rng.IntN(3) + rng.IntN(60)/59*rng.IntN(100) {
			switch n := rng.IntN(10); n {
			case 0:
				keys = append(keys, r.key(rng, int(r.now())))
			case 1:
				keys = append(keys, keptKey(rng))
			default:
				keys = append(keys, account(rng))
			}
		}
		own := rand.New(rand.NewPCG(rng.Uint64(), 0))
		r.loaders.Go(func() {
			if r.commit(own, keys); own.IntN(4) == 0 {
				r.versions(own, keptKey(own), own.IntN(3))
			}
		})
	}
}

// versions reads a key's whole history (how = 0), that since an epoch (1), or its state at one (2).
func (r *run) versions(rng *rand.Rand, key []byte, how int) {
	c, from := rng.IntN(3), r.config.History[0].From
	e := event{Kind: "history", Client: c, Key: keyName(key), T0: r.now(), Floor: r.floor(c, keyName(key), 0)}
	if how > 0 {
		e.Seen = r.epochSince(rng, from)
	}
	if how == 2 {
		v, err := r.clients[c].GetAsOf(r.load, key, e.Seen)
		if e = (event{Kind: "read", Note: "as of", Client: c, T0: e.T0, Key: e.Key, Epoch: e.Seen}); r.refusedAsLost(e.Epoch, err) {
			return
		} else if err != nil {
			r.failed(r.load, "as of", e, err)
			return
		} else if !v.Deleted {
			e.Val = valueName(v.Value)
		}
		r.add(e)
		return
	}
	for v, err := range r.clients[c].History(r.load, key, e.Seen, client.OnSegment(func(s *client.Segment) { e.Epoch, e.Root = s.Epoch, s.Root.String() })) {
		if r.refusedAsLost(e.Seen, err) {
			return
		} else if err != nil {
			r.failed(r.load, "history", e, err)
			return
		}
		if e.Records = append(e.Records, [2]string{fmt.Sprint(v.Epoch), ""}); !v.Deleted {
			e.Records[len(e.Records)-1][1] = hashName(sha256.Sum256(v.Value))
		}
	}
	r.add(e)
}

// queue fills a prefix until it splits, deletes it in bulk, leaves it until its shards may merge, and then writes there again.
func (r *run) queue() {
	for n := 0; n == 0 || *tide == 0 && sleep(r.load, time.Duration(min(n*n*3, 50))*time.Second) || n < *tide && sleep(r.load, 10*time.Second); n++ {
		rng, prefix := rand.New(rand.NewPCG(*seed, uint64(100+n))), fmt.Sprintf("%s%03d/", queuePrefix, n)
		key := func(i int) []byte { return fmt.Appendf(nil, "%s%03d", prefix, i) }
		r.loaders.Go(func() {
			for r.load.Err() == nil {
				r.outwaitLull()
				var wg sync.WaitGroup
				for i := range 300 {
					wg.Go(func() { r.write(r.load, i%2, client.Write{Key: key(i)}, 20, 0) })
				}
				if wg.Wait(); !sleep(r.load, 20*time.Second) {
					return
				}
				r.outwaitLull()
				for lo := 0; lo < 300; lo += 50 {
					wg.Go(func() {
						for r.deleteRange(key, lo+1, lo+50) != nil && r.load.Err() == nil {
							sleep(r.load, time.Second)
						}
					})
				}
				wg.Wait()
				sleep(r.load, between(rng, 140, 175+float64(min(*tide, 1)*60)))
				for i := 0; i < 12 && sleep(r.load, between(rng, 0, 5)); i++ {
					r.outwaitLull()
					k, own := key(rng.IntN(12)*25), rand.New(rand.NewPCG(rng.Uint64(), 0))
					r.loaders.Go(func() {
						if i%2 == 0 {
							r.commit(own, [][]byte{account(own), k})
						} else {
							r.write(r.load, own.IntN(3), client.Write{Key: k}, 20, between(own, 1, 60))
						}
					})
				}
			}
		})
	}
}

func (r *run) deleteRange(key func(int) []byte, lo, hi int) error {
	base, told := event{Kind: "write", Client: 7, Seen: r.seen.Load(), Note: "bulk"}, map[string]bool{}
	err := r.clients[0].DeleteEach(r.load, verify.Question{Start: key(lo), End: key(hi)}, func(k []byte, res client.Result) {
		if bytes.Compare(k, key(lo)) < 0 || bytes.Compare(k, key(hi)) >= 0 || told[string(k)] {
			r.problem("stray_delete", "%q in a delete from %q to %q", k, key(lo), key(hi))
		}
		e := base
		e.T0, e.Serial, e.Key, e.Outcome, e.Reason, e.Epoch = r.now(), r.serial.Add(1), keyName(k), res.Outcome.String(), string(res.Reason), res.Epoch
		told[string(k)] = true
		r.add(e)
	})
	r.add(event{Kind: "op", Reason: "bulk_delete"})
	for i := lo; i < hi && err != nil; i++ {
		if e := base; !told[string(key(i))] {
			e.T0, e.Serial, e.Key, e.Outcome = r.now(), r.serial.Add(1), keyName(key(i)), "unknown"
			r.add(e)
		}
	}
	return err
}

// chronicle lists the whole registry at every epoch, so that the checker knows each state exactly.
func (r *run) chronicle() {
	room := make(chan struct{}, 3)
	for epoch := r.seen.Load(); r.load.Err() == nil; epoch = r.nextEpoch(epoch) {
		for epoch > r.seen.Load() && r.load.Err() == nil {
			sleep(r.load, 200*time.Millisecond)
		}
		room <- struct{}{}
		r.loaders.Go(func() {
			for i := 0; i < 4 && r.scan(r.load, 3, verify.Question{KeysOnly: true, Descending: epoch%3 == 0}, epoch) != nil && r.load.Err() == nil; i++ {
				sleep(r.load, 2*time.Second)
			}
			<-room
		})
	}
}

// readBack reads every history, requires the pins, and asks each archive alone for its epochs up to last.
func (r *run) readBack(last uint64) {
	rng := rand.New(rand.NewPCG(*seed, 5))
	for i := range keptKeys {
		r.versions(rng, fmt.Append(nil, keptPrefix, i), 0)
	}
	for _, s := range r.layout().Shards {
		if bytes.HasPrefix(s.Lo, []byte(keptPrefix)) && bytes.IndexByte(s.Lo, 0) == len(s.Lo)-1 {
			r.problem("split_versions", "shard %d starts at %q", s.Number, s.Lo)
		}
	}
	for end := time.Now().Add(40 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
		s, err := r.clients[0].Status(r.load)
		if err != nil || slices.ContainsFunc(s.Archives, func(a client.Archive) bool {
			return len(a.Gaps) > 0 || len(a.Epochs) == 0 || a.Epochs[len(a.Epochs)-1].Last < last
		}) {
			continue
		}
		for _, pin := range r.pins {
			if !slices.ContainsFunc(s.Pins, func(p client.PinStatus) bool { return p.Epoch == pin }) {
				r.problem("pin_forgotten", "epoch %d", pin)
			}
		}
		break
	}
	var wg sync.WaitGroup
	for _, p := range r.archives {
		wg.Go(func() {
			rng, why := rand.New(rand.NewPCG(*seed, 6)), error(nil)
			var lacking []uint64
			for epoch := r.archived; epoch <= last; epoch++ {
				for range 4 {
					key := inside(pick(rng, r.lastLayout.Load().Shards).Shard)
					if lo, hi := r.rangeOf(p); bytes.Compare(key, lo) < 0 || hi != nil && bytes.Compare(key, hi) >= 0 {
						continue
					}
					if _, err := r.read(r.load, 3, key, epoch, p.URL); err != nil && code(err) != "overloaded" {
						lacking, why = append(lacking, epoch), err
						break
					}
					r.add(event{Kind: "op", Reason: "archive_read_back"})
				}
			}
			if why != nil {
				out, _ := r.operate("archives")
				r.problem("archive_gap", "%s lacks %d epochs from %d to %d: %v\n%s", p.Name, len(lacking), lacking[0], lacking[len(lacking)-1], why, out)
			}
		})
	}
	wg.Wait()
}
