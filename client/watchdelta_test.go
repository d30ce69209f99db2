package client

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/verify"
)

func stateAt(epoch uint64, pages []watchedPage) *WatchState {
	signed := &verify.SignedRoot{Header: verify.Header{Epoch: epoch, Time: time.UnixMilli(9)}, Checkpoint: verify.Checkpoint{Size: epoch + 1}}
	return &WatchState{Signed: signed, pages: pages}
}

// evolve changes a few records in neighbouring pages of s, and divides those pages anew.
func evolve(random *rand.Rand, s *WatchState) *WatchState {
	first := random.IntN(len(s.pages))
	old := s.pages[first:min(len(s.pages), first+1+random.IntN(2))]
	var records []page.Record
	for _, p := range old {
		records = append(records, p.records...)
	}
	lo, hi := old[0].lo, old[len(old)-1].hi
	for range random.IntN(20) {
		key := fmt.Appendf(slices.Clip(lo[:random.IntN(len(lo)+1)]), "%d", random.IntN(100))
		i, found := slices.BinarySearchFunc(records, key, func(r page.Record, key []byte) int { return bytes.Compare(r.Key, key) })
		switch {
		case found && random.IntN(2) == 0:
			records = slices.Delete(records, i, i+1)
		case found:
			records[i].ValueHash[0]++
		case bytes.Compare(key, lo) >= 0 && page.Below(key, hi):
			records = slices.Insert(records, i, page.Record{Key: key})
		}
	}
	var pages []watchedPage
	for len(records) > 4 && random.IntN(3) > 0 {
		n := 1 + random.IntN(len(records)-1)
		pages = append(pages, watchedPage{slot: random.Uint32N(3), lo: lo, hi: records[n].Key, records: records[:n]})
		lo, records = records[n].Key, records[n:]
	}
	pages = append(pages, watchedPage{shard: verify.Shard{Number: random.Uint32N(2)}, lo: lo, hi: hi, records: records})
	return stateAt(s.Signed.Epoch+1, slices.Concat(s.pages[:first], pages, s.pages[first+len(old):]))
}

func TestSavedDifferencesAddUpToTheState(t *testing.T) {
	random, state := rand.New(rand.NewPCG(1, 2)), stateAt(0, make([]watchedPage, 1))
	first := state.Bytes()
	var deltas [][]byte
	for range 400 {
		older := state
		for range random.IntN(5) {
			state = evolve(random, state)
		}
		deltas = append(deltas, state.BytesSince(older))
		if got, err := ParseWatchState(older.Bytes(), deltas[len(deltas)-1]); err != nil || !bytes.Equal(got.Bytes(), state.Bytes()) {
			t.Fatalf("at epoch %d: got another state, or the error %v", state.Signed.Epoch, err)
		}
	}
	if got, err := ParseWatchState(first, deltas...); err != nil || !bytes.Equal(got.Bytes(), state.Bytes()) {
		t.Fatalf("all together: got another state, or the error %v", err)
	}
	next := evolve(random, state)
	if got, whole := len(next.BytesSince(state)), len(state.Bytes()); got > whole/10 {
		t.Errorf("a small step takes %d bytes, and the state %d", got, whole)
	}
	if _, err := ParseWatchState(state.Bytes(), evolve(random, next).BytesSince(next)); err == nil {
		t.Error("a difference was left out, and nothing was refused")
	}
}

func FuzzWatchDelta(f *testing.F) {
	random, state := rand.New(rand.NewPCG(3, 4)), stateAt(0, make([]watchedPage, 1))
	for range 5 {
		state = evolve(random, state)
	}
	good := evolve(random, state).BytesSince(state)
	f.Add(good[:len(good)-sha256.Size])
	f.Fuzz(func(t *testing.T, body []byte) {
		if s, err := ParseWatchState(state.Bytes(), appendSum(bytes.Clone(body))); err == nil {
			if _, err := ParseWatchState(s.Bytes()); err != nil {
				t.Errorf("the state cannot be saved: %v", err)
			}
		}
	})
}
