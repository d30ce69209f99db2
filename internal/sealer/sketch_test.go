package sealer_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

func TestAPastEpochIsLoadedOnlyOnce(t *testing.T) {
	w := planned(t, func(s *ledger.State, _ *health.Tracker) []ledger.Change {
		if s.Epoch != 4 {
			return nil
		}
		return []ledger.Change{{Kind: ledger.ReserveSplit, Shard: 1, Generation: s.Shard(1).Generation}}
	})
	w.seals(9)
	p := w.followers()[0]
	for _, epoch := range []uint64{8, 3, 5, 6} {
		request := &wire.EpochRequest{Epoch: epoch, Shards: []uint32{3, 0, 11, 1 << 30}, Key: w.shard(4).Lo}
		want := codec.Append(nil, &wire.EpochReply{Shards: ask[*wire.EpochReply](w.leader(), request).Shards})
		for turn, loads := range []bool{true, false, false} {
			if p.ForgetEpoch(epoch); turn == 2 { // Another sealer then answers.
				p.damage(fmt.Sprint("tables/", epoch), func(b []byte) []byte { b[len(b)/2] ^= 1; return b })
			}
			got := askInAJob[*wire.EpochReply](p, request)
			w.checkShards(got.SignedRoot, got.Shards)
			got.SignedRoot = nil // Sealers differ in whose signatures they have.
			if loaded := p.ForgetEpoch(epoch); loaded != loads || !bytes.Equal(codec.Append(nil, got), want) {
				t.Errorf("epoch %d, turn %d: got %d shards and loaded = %v, want the leader's and %v", epoch, turn, len(got.Shards), loaded, loads)
			}
		}
	}
}

func TestAnEpochThatLeavesTheCacheLeavesMemory(t *testing.T) {
	w := planned(t, func(*ledger.State, *health.Tracker) []ledger.Change { return nil })
	w.seals(6)
	p := w.followers()[0]
	p.ForgetEpoch(3)
	askInAJob[*wire.EpochReply](p, &wire.EpochRequest{Epoch: 3, All: true})
	held := p.WatchEpoch(3)
	if !held() {
		t.Fatal("the epoch was not cached")
	}
	if p.ForgetEpoch(3); held() {
		t.Error("the epoch that was last loaded stays in memory beside the cache")
	}
}

func TestEpochsAreLookedUpOnlyInATurn(t *testing.T) {
	w := planned(t, func(*ledger.State, *health.Tracker) []ledger.Change { return nil })
	w.seals(4)
	p := w.leader()
	p.Aside = func(forReader bool, work func()) error {
		if forReader {
			return wire.Failf(wire.Unavailable, "no turn")
		}
		work()
		return nil
	}
	if reply, err := p.Answer(wire.Node(1), &wire.EpochRequest{Epoch: 2, Key: []byte("k")}); err == nil {
		t.Errorf("a reader without a turn got %+v", reply)
	}
	if got := ask[*wire.EpochReply](p, &wire.EpochRequest{Epoch: 2, Shards: []uint32{0}}); len(got.Shards) != 1 {
		t.Errorf("a replica got %d shards, want 1", len(got.Shards))
	}
}

// BenchmarkPastEpoch asks about an epoch of 8,192 shards that is not in the cache.
func BenchmarkPastEpoch(b *testing.B) {
	f := newFleet(b, newRegistry(b, scheme.Shape{Top: []int{32, 16, 16}, Lower: []int{2}}, 3, 16, 8192))
	for !f.led() {
		f.epoch(false)
	}
	for range 3 {
		f.epoch(true)
	}
	s := f.sealers[0].sealer
	for _, all := range []bool{true, false} {
		b.Run(fmt.Sprint("all=", all), func(b *testing.B) {
			request := &wire.EpochRequest{Epoch: s.State().Epoch - 1, Shards: []uint32{5000}, All: all}
			for b.Loop() {
				s.ForgetEpoch(request.Epoch)
				if _, err := s.Answer(wire.Node(1), request); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
