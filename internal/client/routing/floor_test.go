package routing

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestAMirroredShardsKeysHaveFloorsOfTheirOwn(t *testing.T) {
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
	expect("after a read without mirrors", 5, 5, 1000)
	f.raise(key, 6)
	f.tellKeysApart(byKey)
	expect("after a read with mirrors", 6, 6, 0)
	f.tellKeysApart(nil)
	expect("once the mirrors have gone", 6, 6, 1000)
	f.tellKeysApart(byKey)
	expect("once they are back", 6, 6, 1000)
	f.raise(key, 7)
	Raise(&f.all, 8)
	expect("after a range", 8, 8, 1000)
}

// A client that reads 6,000 keys a second has seen 3,000 at a new epoch before a slow mirror has that.
func TestABusyClientRaisesFewOtherKeysFloors(t *testing.T) {
	const read, unread = 3000, 10_000
	var f shardFloor
	f.tellKeysApart(new(keyFloors))
	for i := range read {
		f.raise(fmt.Append(nil, i), 9)
	}
	raised := 0
	for i := range unread {
		if f.of(fmt.Append(nil, read+i)) == 9 {
			raised++
		}
	}
	if raised > unread/200 {
		t.Errorf("%d of %d unread keys have the new floor, want at most %d", raised, unread, unread/200)
	}
}

func TestNoKeysFloorIsBelowWhatWasSeenOrAboveTheNewest(t *testing.T) {
	var f shardFloor
	f.tellKeysApart(new(keyFloors))
	r, seen, newest := rand.New(rand.NewPCG(1, 2)), make([]uint64, 100_000), uint64(0)
	for _, base := range []uint64{0, 2, 50, maxKeyFloor - 2, maxKeyFloor, math.MaxUint64 - 2} {
		for range len(seen) {
			i, epoch := r.IntN(len(seen)), base+r.Uint64N(3)
			f.raise(fmt.Append(nil, i), epoch)
			seen[i], newest = max(seen[i], epoch), max(newest, epoch)
		}
		for i, least := range seen {
			if got := f.of(fmt.Append(nil, i)); got < least || got > newest {
				t.Fatalf("key %d has the floor %d, want %d to %d", i, got, least, newest)
			}
		}
	}
}

func TestAMapOfManyMirroredShardsTakesLittleMemory(t *testing.T) {
	const shards, mostBytesEach = 1000, 8 << 10
	var m wire.Map
	for i := range shards {
		m.Routes = append(m.Routes, wire.Route{Shard: uint32(i), Lo: fmt.Appendf(nil, "%04d", i), Hi: fmt.Appendf(nil, "%04d", i+1), Mirrors: []wire.Peer{1}})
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
