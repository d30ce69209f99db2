package backup

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/node/repair"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/verify"
)

// A reshaping is a real store whose shards split and merge.
type reshaping struct {
	*readstest.Cluster
	t       *testing.T
	dir     string
	shards  []wire.ShardState // in key order
	numbers uint32
	log     strings.Builder
}

const reshapedKeys = 60

func reshapedKey(i int) string { return fmt.Sprintf("%02d", i) }

// newReshaping makes five shards with room for twelve keys each, and writes those that has says.
func newReshaping(t *testing.T, has func(key int) bool) *reshaping {
	starts := []string{"", "12", "24", "36", "48", ""}
	r := &reshaping{t: t, dir: t.TempDir(), numbers: 5}
	r.Cluster = readstest.New(t, readstest.Options{Nodes: 1, PageRecords: 4, Starts: starts[:5]})
	for i := range r.numbers {
		r.shards = append(r.shards, wire.ShardState{Shard: i, Lo: []byte(starts[i]), Hi: []byte(starts[i+1])})
	}
	for round := range 2 { // The second leaves the slots out of order.
		var writes []wire.Write
		for i := round; i < reshapedKeys; i += 2 {
			if has(i) {
				writes = append(writes, readstest.Put(reshapedKey(i), fmt.Sprint("v", i)))
			}
		}
		r.Seal(writes...)
	}
	return r
}

func (r *reshaping) export() {
	epoch := r.Seal()
	for _, s := range r.shards {
		items := partOf(r.t, r.Cluster, epoch, verify.Shard{Number: s.Shard, Lo: s.Lo, Hi: s.Hi})
		if err := os.WriteFile(partPath(r.dir, s.Shard), join(items...), 0o600); err != nil {
			r.t.Fatal(err)
		}
	}
}

func (r *reshaping) merge(i int) {
	s, hi := &r.shards[i], r.shards[i+1].Hi
	r.Merge(s.Shard)
	s.Hi = hi
	r.shards = slices.Delete(r.shards, i+1, i+2)
}

func (r *reshaping) split(at []byte) {
	i := slices.IndexFunc(r.shards, func(s wire.ShardState) bool { return s.Covers(at) })
	if upper := r.shards[i]; !bytes.Equal(upper.Lo, at) && int(r.numbers) < r.Key.Params().Shards() {
		r.Split(upper.Shard, string(at))
		upper.Shard, upper.Lo, r.shards[i].Hi = r.numbers, at, at
		r.shards, r.numbers = slices.Insert(r.shards, i+1, upper), r.numbers+1
	}
}

// comesBack reports whether the export repairs an empty store to the shard as it is now.
func (r *reshaping) comesBack(s wire.ShardState) bool {
	params, sealed := r.Key.Params(), r.Nodes[0].Heads[s.Shard]
	empty, err := store.Open(vfs.NewMem(), "store", store.Options{Params: params, PageRecords: 4, MemoryBytes: 1 << 20})
	if err != nil {
		r.t.Fatal(err)
	}
	defer empty.Close()
	r.log.Reset()
	spares := &Spares{Dir: r.dir, Params: params, PageRecords: 4, Log: slog.New(slog.NewTextHandler(&r.log, nil))}
	return spares.Repair(&s, func(call repair.Call) error {
		_, err := repair.Run(empty, repair.Target{Shard: s.Shard, Lo: s.Lo, Hi: s.Hi, Seq: sealed.Seq() + 1, Epoch: 1}, func(v commitment.Vector) error {
			for slot := range uint32(params.Slots()) {
				if v.Get(slot) != sealed.Values().Get(slot) {
					return replica.ErrDiverged
				}
			}
			return nil
		}, call)
		return err
	})
}

func TestM7PartsBringShardsBackAfterAnySplitsAndMerges(t *testing.T) {
	for seed := range uint64(30) {
		random, inFour := rand.New(rand.NewPCG(seed, 1)), seed%3 == 0
		filled := random.Uint32() | random.Uint32()<<1
		r := newReshaping(t, func(key int) bool { return filled>>(key/12)&1 == 1 && random.IntN(5) > 0 })
		exportAt := random.IntN(2)
		r.KeepsPages = inFour
		for step := range 9 {
			if step == exportAt {
				r.export()
			}
			if !inFour && random.IntN(5) < 2 {
				r.split([]byte(reshapedKey(random.IntN(reshapedKeys))))
			} else if len(r.shards) > 1 {
				r.merge(random.IntN(len(r.shards) - 1))
			}
			for _, s := range r.shards {
				if step >= exportAt && !r.comesBack(s) {
					t.Fatalf("seed %d, step %d: [%s, %s) stays lost: %s", seed, step, s.Lo, s.Hi, &r.log)
				}
			}
		}
	}
}

func TestAPartAloneBringsBackAShardThatHasAbsorbedEmptiedOnes(t *testing.T) {
	r := newReshaping(t, func(key int) bool { return key <= 12 })
	r.export()
	r.Seal(wire.Write{Key: []byte("12"), Delete: true})
	r.merge(0)
	r.merge(0)
	if !r.comesBack(r.shards[0]) {
		t.Errorf("beside a part with a record that has gone: %s", &r.log)
	}
	if err := os.Remove(partPath(r.dir, 1)); err != nil || !r.comesBack(r.shards[0]) {
		t.Errorf("without that part: %v, %s", err, &r.log)
	}
}

func TestAMergedShardIsNotBroughtBackWithoutAllItsRecords(t *testing.T) {
	r := newReshaping(t, func(int) bool { return true })
	r.export()
	r.Seal(readstest.Put("13", "newer"))
	if r.merge(0); r.comesBack(r.shards[0]) || !strings.Contains(r.log.String(), "as it was last sealed") {
		t.Errorf("a part that lacks a sealed write: %s", &r.log)
	}
	r.merge(1)
	if err := os.Remove(partPath(r.dir, 3)); err != nil || r.comesBack(r.shards[1]) || !strings.Contains(r.log.String(), "no exported part") {
		t.Errorf("a part that is missing: %v, %s", err, &r.log)
	}
}

func TestPartsBringBackAnUnwrittenHalfOfAWrittenShard(t *testing.T) {
	r := newReshaping(t, func(int) bool { return true })
	r.export()
	r.Seal(wire.Write{Key: []byte("11"), Delete: true})
	r.merge(0)
	if r.split([]byte("12")); !r.comesBack(r.shards[1]) {
		t.Errorf("it stays lost: %s", &r.log)
	}
}

func TestM7PartsBringBackEveryShardWhoseOwnKeysAreUnwritten(t *testing.T) {
	tried := 0
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 2))
		r := newReshaping(t, func(int) bool { return random.IntN(3) > 0 })
		r.export()
		var written [][]byte
		busy := random.IntN(reshapedKeys - 6)
		for step := range 24 {
			switch random.IntN(3) {
			case 0:
				var writes []wire.Write
				for i := range 6 {
					w := readstest.Put(reshapedKey(busy+i)+strings.Repeat("+", random.IntN(3)), "newer")
					if random.IntN(2) == 0 {
						w = wire.Write{Key: w.Key, Delete: true}
					}
					writes, written = append(writes, w), append(written, w.Key)
				}
				r.Seal(writes...)
			case 1:
				r.split([]byte(reshapedKey(random.IntN(reshapedKeys))))
			default:
				if len(r.shards) > 1 {
					r.merge(random.IntN(len(r.shards) - 1))
				}
			}
			for _, s := range r.shards {
				if step%4 != 3 || slices.ContainsFunc(written, s.Covers) {
					continue
				} else if tried++; !r.comesBack(s) {
					t.Fatalf("seed %d, step %d: [%s, %s) stays lost: %s", seed, step, s.Lo, s.Hi, &r.log)
				}
			}
		}
	}
	if tried < 300 {
		t.Errorf("only %d shards were tried", tried)
	}
}
