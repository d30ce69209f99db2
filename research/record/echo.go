package main

// The other loads give every put a value of its own. This one repeats a few values, the empty one too,
// on keys that each have one writer, so that their whole past is known.

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/shardroot/shardroot/client"
)

const echoMark = "~echo"

func (r *run) echo(n int) {
	rng, state := rand.New(rand.NewPCG(*seed, uint64(200+n))), map[string][]byte{}
	base := fmt.Sprint(keptPrefix, echoMark, n)
	keys := []string{base, base + "\x01", base + strings.Repeat("\xff", client.MaxKeptKeyBytes-len(base)), fmt.Sprintf("%c%s%d", 'A'+n, echoMark, n)}
	for r.load.Err() == nil {
		r.outwaitLull()
		var txn client.Txn
		holds := true
		for _, i := range rng.Perm(len(keys))[:pick(rng, []int{1, 1, 2, 4})] {
			w := client.Write{Key: []byte(keys[i]), Delete: rng.IntN(4) == 0}
			if !w.Delete {
				w.Value = []byte(pick(rng, []string{"", "a", "b"}))
			}
			switch was, present := state[keys[i]]; rng.IntN(8) {
			case 0:
				w.IfAbsent, holds = true, holds && !present
			case 1:
				w.IfValueHash, holds = new(sha256.Sum256(nil)), holds && present && len(was) == 0
			case 2:
				w.IfValueHash, holds = new(sha256.Sum256(was)), holds && present
			}
			txn.Writes = append(txn.Writes, w)
		}
		res, seen := client.Result{Outcome: client.Unknown}, r.seen.Load()
		for began := time.Now(); res.Outcome == client.Unknown && time.Since(began) < 100*time.Second; time.Sleep(100 * time.Millisecond) {
			if w := txn.Writes[0]; len(txn.Writes) == 1 {
				w.RetryOf = res.ID
				if got, err := r.clients[n%2].Write(context.Background(), w); err == nil {
					res = got[0]
				}
			} else if got, err := r.clients[n%2].Commit(context.Background(), client.Txn{Writes: txn.Writes, RetryOf: res.ID}); err == nil {
				res = got
			}
		}
		if res.Epoch != 0 && holds != (res.Outcome == client.Sealed) {
			r.problem("echo", "%+v, though its conditions were %v", res, holds)
		}
		for _, w := range txn.Writes {
			e := event{Kind: "echo", Key: keyName(w.Key), Epoch: res.Epoch, Outcome: res.Outcome.String(), Seen: seen}
			if !w.Delete {
				e.Val = hashName(sha256.Sum256(w.Value))
			}
			if r.add(e); res.Outcome == client.Sealed {
				if state[string(w.Key)] = w.Value; w.Delete {
					delete(state, string(w.Key))
				}
			}
		}
		if res.Outcome == client.Unknown {
			return
		} else if rng.IntN(4) == 0 {
			r.versions(rng, []byte(keys[rng.IntN(3)]), 0)
		}
	}
}

// checkEchoes judges all listings and histories of those keys, and returns the events without them.
func checkEchoes(events []event, v *verdict) (rest []event) {
	changes, until := map[string][]event{}, map[string]uint64{}
	at := func(key string, epoch uint64) (val string, versions [][2]string) {
		for _, c := range changes[key] {
			if c.Epoch <= epoch && c.Val != val {
				val, versions = c.Val, append(versions, [2]string{fmt.Sprint(c.Epoch), c.Val})
			}
		}
		slices.Reverse(versions)
		return val, versions
	}
	for _, e := range events {
		if e.Kind == "echo" && e.Outcome == "sealed" {
			changes[e.Key] = append(changes[e.Key], e)
			v.counts["echo_writes"]++
		} else if e.Kind == "echo" && e.Outcome == "unknown" {
			until[e.Key] = e.Seen
		}
	}
	for _, e := range events {
		known := func(key string) bool { return until[key] == 0 || e.Epoch <= until[key] }
		if e.Kind == "read" && changes[e.Key] != nil {
			if want, _ := at(e.Key, e.Epoch); known(e.Key) && want != e.Val {
				v.fail("echo", "%.40q at epoch %d was read as %q, not %q", e.Key, e.Epoch, e.Val, want)
			}
			continue
		} else if e.Kind == "read" && strings.HasPrefix(e.Key, keptPrefix) && strings.Contains(e.Key, "\x00") {
			continue // A shard's first key may be a version.
		} else if e.Kind == "history" && strings.Contains(e.Key, echoMark) {
			if _, want := at(e.Key, e.Epoch); known(e.Key) && !slices.Equal(want, e.Records) {
				v.fail("echo", "%.40q at epoch %d has the versions %.300s, not %.300s", e.Key, e.Epoch, fmt.Sprint(e.Records), fmt.Sprint(want))
			}
			v.counts["echo_histories"]++
			continue
		} else if e.Kind == "range" {
			got := map[string]string{}
			e.Records = slices.DeleteFunc(slices.Clone(e.Records), func(r [2]string) bool {
				if strings.Contains(r[0], echoMark) {
					got[r[0]] = r[1]
				}
				return got[r[0]] != ""
			})
			for key := range changes {
				if key >= e.Key && (e.End == "" || key < e.End) && known(key) {
					if want, _ := at(key, e.Epoch); want != got[key] {
						v.fail("echo", "%.40q at epoch %d was listed (%s) as %q, not %q", key, e.Epoch, e.Note, got[key], want)
					}
					v.counts["echo_listed"]++
				}
			}
		}
		rest = append(rest, e)
	}
	return rest
}
