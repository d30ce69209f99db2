package archivist

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// This file puts archives through random damage, restarts and expiry. A seed fixes those, but not the order of goroutines.

var (
	firstSeed = flag.Uint64("seed", 100, "the first seed")
	seeds     = flag.Uint64("seeds", 8, "how many seeds to run")
)

const ordealEpochs = 16

// An ordeal has two archives that never lose the same thing, and may have a third that can lose anything.
type ordeal struct {
	*world
	archives []*member
	// marks has bytes that are found only in one record of a log.
	marks [][]byte
}

func (o *ordeal) restartOne() {
	m := o.archives[o.random.IntN(len(o.archives))]
	if o.random.IntN(2) == 0 {
		m.kill()
	}
	m.halt()
	m.start()
}

func (o *ordeal) sealOne() {
	switch epoch := o.epoch() + 1; {
	case epoch == 5 && o.random.IntN(2) == 0:
		o.split(0, "a3")
	case epoch == 10 && o.random.IntN(2) == 0:
		o.merge(0)
	default:
		writes := map[string]wire.Write{}
		shard := "aah"[o.random.IntN(3)]
		for i := range o.random.IntN(7) {
			key := fmt.Sprintf("%c%d", shard, o.random.IntN(8))
			if writes[key] = readstest.Put(key, noise(fmt.Sprint(epoch, "/", i), 40)); o.random.IntN(4) == 0 {
				writes[key] = wire.Write{Key: []byte(key), Delete: true}
			}
		}
		if key := fmt.Sprintf("%c%d", shard, o.random.IntN(8)); len(writes) > 0 {
			writes[key], o.marks = readstest.Put(key, noise(epoch, 40)), append(o.marks, []byte(noise(epoch, 40)))
		}
		o.seal(slices.Collect(maps.Values(writes))...)
	}
	for _, m := range o.archives {
		m.keeps(0, o.epoch())
	}
	root, err := o.archives[0].Root(o.epoch())
	o.must(err)
	o.marks = append(o.marks, root.Signed)
}

func (o *ordeal) damage() {
	for _, mark := range o.marks {
		if i := o.random.IntN(5); i < 2 {
			o.archives[i].rewrite(".log", func(data []byte) []byte { return bytes.ReplaceAll(data, mark, make([]byte, len(mark))) })
		}
	}
	// Each epoch but the first has one segment. Some volume must have that first one, or nothing could be begun.
	for epoch := 1; epoch < len(o.archives[0].objects()); epoch++ {
		if i := o.random.IntN(5); i < 2 {
			m := o.archives[i]
			o.must(durable.WriteFile(m.fs, m.objects()[epoch], []byte("damage")))
		}
	}
	if i := o.random.IntN(4); i < 2 {
		o.archives[i].deleteIndexes()
	}
	for _, m := range o.archives[2:] {
		files := slices.DeleteFunc(slices.Sorted(slices.Values(m.filesOf(""))), func(path string) bool { return strings.HasSuffix(path, "LOCK") })
		name, at := m.fs.PathBase(files[o.random.IntN(len(files))]), o.random.IntN(100)
		switch o.random.IntN(3) {
		case 0:
			m.delete(name)
		case 1:
			m.rewrite(name, func(data []byte) []byte { return data[:len(data)*at/100] })
		default:
			m.rewrite(name, func(data []byte) []byte { return flipAt(at)(append(data, make([]byte, max(0, 1-len(data)))...)) })
		}
	}
}

func TestWheneverTheCopiesTogetherHaveAnEpochItIsServedInTheEnd(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			o := &ordeal{world: newWorld(t, readstest.Options{PageRecords: 4})}
			o.random = rand.New(rand.NewPCG(seed, 0))
			for range 2 + o.random.IntN(2) {
				o.archives = append(o.archives, o.joinKillable())
			}
			for o.epoch() < ordealEpochs {
				if o.sealOne(); o.epoch() < ordealEpochs/2 && o.random.IntN(6) == 0 {
					o.restartOne()
				}
			}
			o.seal() // Damage in a log's last epochs costs all of those.
			o.seal()
			for _, m := range o.archives {
				m.keeps(0, o.epoch())
				m.kill()
			}
			o.seal()
			o.closeWindow()
			o.damage()
			first := o.random.Uint64N(2) * o.random.Uint64N(ordealEpochs)
			o.purge(first)
			for _, i := range o.random.Perm(len(o.archives)) {
				o.archives[i].start()
			}
			if o.random.IntN(3) == 0 {
				o.archives = append(o.archives, o.joinKillable())
			}
			for range o.random.IntN(4) {
				o.archives[0].sealUntil("reports", func(*wire.ArchiveInfo) bool { return true })
				o.restartOne()
			}
			for _, m := range o.archives {
				for _, v := range m.library.All() { // as the scrub would soon
					m.scrubVolume(t.Context(), v)
				}
			}
			for _, m := range o.archives {
				m.sealUntil("is mended", func(*wire.ArchiveInfo) bool {
					return len(m.library.Complete(isSound).Lacks(wire.Epochs{First: first, End: ordealEpochs + 1})) == 0
				})
				if m.proves(first, ordealEpochs); first > 0 {
					m.refuses(first-1, httpwire.OutsideWindow)
				}
			}
		})
	}
}
