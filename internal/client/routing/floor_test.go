package routing

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestACachedShardsKeysHaveFloorsOfTheirOwn(t *testing.T) {
	var f shardFloor
	key, byKey := []byte("read"), new(keyFloors)
	expect := func(when string, own, whole uint64, others int) {
		t.Helper()
		held := 0
		for i := range 1000 {
			if f.of(fmt.Append(nil, i)) == whole {
				held++
			}
		}
		if got, all := f.of(key), f.of(nil); got != own || all != whole || held < others || held > others+5 {
			t.Errorf("%s: the key's floor is %d, a range's %d, and %d other keys have that; want %d, %d and %d",
				when, got, all, held, own, whole, others)
		}
	}
	f.raise(key, 5)
	f.tellKeysApart(byKey)
	expect("after a read without caches", 5, 5, 1000)
	f.raise(key, 6)
	f.tellKeysApart(byKey)
	expect("after a read with caches", 6, 6, 0)
	f.tellKeysApart(nil)
	expect("once the caches have gone", 6, 6, 1000)
	f.tellKeysApart(byKey)
	expect("once they are back", 6, 6, 1000)
	f.raise(key, 7)
	Raise(&f.all, 8)
	expect("after a range", 8, 8, 1000)
}

func TestAMapOfManyCachedShardsTakesLittleMemory(t *testing.T) {
	const shards, mostBytesEach = 1000, 8 << 10
	var m wire.Map
	for i := range shards {
		m.Routes = append(m.Routes, wire.Route{Shard: uint32(i), Lo: fmt.Appendf(nil, "%04d", i), Hi: fmt.Appendf(nil, "%04d", i+1), Caches: []wire.Peer{1}})
	}
	m.Routes[0].Lo, m.Routes[shards-1].Hi = nil, nil
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := new(Router).install(nil, &m, nil, new(remote.Directory), 0)
	runtime.ReadMemStats(&after)
	if got := (after.TotalAlloc - before.TotalAlloc) / shards; err != nil || got > mostBytesEach {
		t.Errorf("got %v and %d bytes for each shard, want at most %d", err, got, mostBytesEach)
	}
}

func TestAReadRaisesTheFloorOfItsStripAloneAndNoNewStripsLowerOne(t *testing.T) {
	h, random := new(History), rand.New(rand.NewPCG(1, 2))
	h.floor.tellKeysApart(new(keyFloors))
	h.floor.cutAt(fences{{100}})
	h.floor.raiseByRead([]byte{99}, 7)
	h.floor.raise([]byte{0}, 8)
	if near, far := h.floor.of([]byte{1}), h.floor.of([]byte{100}); near != 7 || far != 0 {
		t.Errorf("keys of its strip and of another have the floors %d and %d, want 7 and 0", near, far)
	}
	if !h.AheadOfCache([]byte{0}) || h.AheadOfCache([]byte{1}) {
		t.Error("want only the written key to be ahead of its cache")
	}
	if h.floor.raiseByRead([]byte{0}, 8); h.floor.of([]byte{1}) != 7 {
		t.Error("a read of the written key took its whole strip ahead")
	}
	var read [256]uint64
	for epoch := range uint64(2000) {
		key := byte(random.Uint32())
		h.floor.raiseByRead([]byte{key}, epoch)
		if read[key] = epoch; epoch%10 == 0 {
			var at fences
			for fence := 1 + random.IntN(60); fence < len(read); fence += 1 + random.IntN(60) {
				at = append(at, []byte{byte(fence)})
			}
			half := new(History)
			half.floor.inherit(&h.floor)
			half.floor.cutAt(at)
			h = half
		}
		for key, want := range read {
			if got := h.floor.of([]byte{byte(key)}); got < want {
				t.Fatalf("key %d has the floor %d after a read at %d", key, got, want)
			}
		}
	}
}

func TestASecondOfWritesRaisesTheFloorsOfFewOtherKeys(t *testing.T) {
	const writes, others = 1000, 100_000
	var f shardFloor
	f.tellKeysApart(new(keyFloors))
	key := func(i int) []byte { return strconv.AppendInt(nil, int64(i), 10) }
	for i := range writes {
		f.raise(key(i), 7)
	}
	raised := 0
	for i := range writes + others {
		if got := f.of(key(i)); i < writes && got != 7 {
			t.Fatalf("key %d was written in epoch 7, and has the floor %d", i, got)
		} else if i >= writes && got == 7 {
			raised++
		}
	}
	if raised > others/100 {
		t.Errorf("%d of %d other keys must wait for that epoch", raised, others)
	}
}
