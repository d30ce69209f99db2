package keyshare

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// A keeping has three sealers. The first has the key, and the second an empty disk of its own.
type keeping struct {
	*world
	first, second *vfs.MemFS
	newcomer      *Holder
	unreadable    atomic.Bool // slice 3 on the first
	slices        int
}

func newKeeping(t *testing.T) *keeping {
	shape, err := scheme.ShapeFor(4, 4)
	if err != nil {
		t.Fatal(err)
	}
	k := &keeping{first: vfs.NewMem(), second: vfs.NewCrashableMem(), slices: shape.Shards()}
	k.world = &world{holders: map[wire.Peer]*Holder{}, refusals: map[wire.Peer]error{}, asked: map[wire.Peer]int{}}
	manifest, err := setup.Generate(t.Context(), k.first, "key", scheme.Params{Shape: shape}, nil)
	if err != nil {
		t.Fatal(err)
	}
	flaky := errorfs.Wrap(k.first, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if k.unreadable.Load() && strings.HasSuffix(op.Path, "slices/3") {
			return syscall.EIO
		}
		return nil
	}))
	hash := manifest.Hash()
	for i, disk := range []vfs.FS{flaky, k.second, vfs.NewMem()} {
		id := wire.Sealer(i + 1)
		k.holders[id] = NewHolder(id, func(to wire.Peer, m wire.Message) (wire.Message, error) { return k.call(id, to, m) }, slog.New(slog.DiscardHandler))
		k.holders[id].Learn([]wire.PeerInfo{{ID: wire.Sealer(1)}, {ID: wire.Sealer(min(2, i+1))}, {ID: id}})
		if _, err := k.holders[id].Open(t.Context(), disk, "key", hash[:]); err != nil {
			t.Fatal(err)
		}
	}
	k.newcomer = k.holders[wire.Sealer(2)]
	k.newcomer.Learn([]wire.PeerInfo{{ID: wire.Sealer(3)}})
	return k
}

// keep runs the newcomer for a minute.
func (k *keeping) keep(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	k.newcomer.Keep(ctx)
}

// want requires that the newcomer would have all slices but so many after a power cut.
func (k *keeping) want(t *testing.T, missing, lost int, lacks bool) {
	t.Helper()
	held, _ := k.second.CrashClone(vfs.CrashCloneCfg{}).List("key/slices")
	if lack := k.newcomer.Lack(); len(held) != k.slices-missing || k.newcomer.Lost() != lost || (lack.What != "") != lacks {
		t.Errorf("it durably holds %d of %d slices, counts %d as lost, and lacks %+v", len(held), k.slices, k.newcomer.Lost(), lack)
	}
}

func TestShareIsLackingUntilItIsDurable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newKeeping(t)
		k.want(t, k.slices, 0, true)
		k.refusals[wire.Sealer(1)] = errors.New("no route")
		k.keep(t)
		if k.want(t, k.slices, 0, true); !slices.Equal(k.newcomer.Lack().Sources, []wire.Peer{wire.Sealer(1)}) {
			t.Errorf("it lacks %+v, want it to wait for sealer-1 alone", k.newcomer.Lack())
		}
		clear(k.refusals)
		k.keep(t)
		k.want(t, 0, 0, false)
	})
}

func TestSliceThatCannotBeReadIsAwaitedAndOneThatIsLostIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newKeeping(t)
		if err := k.first.Remove("key/slices/1"); err != nil {
			t.Fatal(err)
		}
		k.unreadable.Store(true)
		k.keep(t)
		k.want(t, 2, 1, true)
		k.unreadable.Store(false)
		k.keep(t)
		k.want(t, 1, 1, false)
	})
}

func TestShareIsScrubbed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newKeeping(t)
		k.keep(t)
		file, err := durable.ReadFile(k.second, "key/slices/2")
		if err != nil {
			t.Fatal(err)
		}
		file[len(file)-1] ^= 1
		if err := durable.WriteFile(k.second, "key/slices/2", file); err != nil {
			t.Fatal(err)
		}
		k.keep(t)
		if _, err := k.newcomer.Answer(wire.Sealer(3), &wire.SliceRequest{Shard: 2}); err != nil {
			t.Error(err)
		}
	})
}

func TestTheScrubSlowsOnlyForAFewLargeSlices(t *testing.T) {
	for _, c := range []struct {
		shape scheme.Shape
		want  int
	}{
		{scheme.Shape{Top: []int{32}, Lower: []int{16, 16, 16}}, 20},
		{scheme.Shape{Top: []int{28, 28}, Lower: []int{16, 16, 16}}, 4},
		{scheme.Shape{Top: []int{24, 23, 23}, Lower: []int{16, 16, 16}}, 1},
		{scheme.Shape{Top: []int{32}, Lower: []int{16, 16}}, 1},
	} {
		if got := scrubSteps(c.shape); got != c.want {
			t.Errorf("%v: a slice every %d s, want %d", c.shape, got, c.want)
		}
	}
}
