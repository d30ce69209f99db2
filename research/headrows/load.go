package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// A design is one replica's store. Each epoch has an apply for every shard, and then a commit.
type design interface {
	apply(epoch uint64, shard int, writes []wire.Write)
	commit(epoch uint64)
	get(epoch uint64, shard int, key []byte) (value []byte, ok bool)
	close()
}

var params = scheme.Params{Shape: scheme.Shape{Top: []int{32, 16, 16}, Lower: []int{32, 16, 16}}}

// A setting is a node's share of a registry, and its load.
type setting struct {
	dir                              string
	records, shardCount, pageRecords int
	memoryBytes                      int64
	// cold has the store's files dropped from the kernel's cache after each epoch.
	cold bool
	// Each shard has so many writes in an epoch: the registry's mix, or only overwrites of any record.
	writes     int
	overwrites bool
	epochs     uint64
	// window is in epochs, and the epoch pinned stays readable after it has left that.
	window, pinned uint64
	// One key in checkShare has all its history kept, and every read of it checked.
	checkShare uint64
}

const (
	replicas      = 3
	valueBytes    = 200
	preloadEpochs = 20
	shardWidth    = 40 // in the first two bytes of the keys
)

func (s *setting) fence(shard int) []byte {
	return binary.BigEndian.AppendUint16(nil, uint16(shard*shardWidth))
}

func keyOf(shard int, n uint64) []byte {
	key := sha256.Sum256(binary.BigEndian.AppendUint64(nil, n<<16|uint64(shard)))
	binary.BigEndian.PutUint16(key[:], uint16(shard*shardWidth)+binary.BigEndian.Uint16(key[:])%shardWidth)
	return key[:]
}

// A load is that of the store's own BenchmarkRegistryLoad, with a pin, and with reads among the writes.
type load struct {
	setting
	design
	source   *rand.ChaCha8
	rng      *rand.Rand
	epoch    uint64
	inserted []uint64
	history  map[string][]past
	checked  int
}

type past struct {
	epoch uint64
	value []byte // nil for a deletion
}

func newLoad(s setting, d design) *load {
	source := rand.NewChaCha8([32]byte{})
	return &load{setting: s, design: d, source: source, rng: rand.New(source), inserted: make([]uint64, s.shardCount), history: map[string][]past{}}
}

// popular draws a log-uniform rank, which is close to Zipf 0.99.
func (l *load) popular(shard int) uint64 {
	return uint64(math.Pow(float64(l.inserted[shard]), l.rng.Float64())) - 1
}

func (l *load) write(shard int, value []byte, preloading bool) wire.Write {
	n, w := l.inserted[shard], wire.Write{Value: value}
	switch roll := l.rng.IntN(100); {
	case preloading || !l.overwrites && roll < 70:
		l.inserted[shard]++
	case l.overwrites:
		n = l.rng.Uint64N(n)
	case roll < 95:
		n = l.popular(shard)
	default:
		n, w = l.rng.Uint64N(n), wire.Write{Delete: true}
	}
	if w.Key = keyOf(shard, n); l.follows(n) {
		l.history[string(w.Key)] = append(l.history[string(w.Key)], past{l.epoch, bytes.Clone(w.Value)})
	}
	return w
}

func (l *load) follows(n uint64) bool { return n%l.checkShare == l.checkShare-1 }

func (l *load) writeEpoch(count int, preloading bool) {
	l.epoch++
	for shard := range l.shardCount {
		writes, values := make([]wire.Write, count), make([]byte, count*valueBytes)
		must(l.source.Read(values))
		for i := range writes {
			writes[i] = l.write(shard, values[i*valueBytes:][:valueBytes], preloading)
		}
		l.apply(l.epoch, shard, writes)
	}
	l.commit(l.epoch)
}

func (l *load) preload() {
	for range preloadEpochs {
		l.writeEpoch(l.records/l.shardCount/preloadEpochs, true)
	}
}

// readEpoch makes the reads of the shards that this node leads: one for every four of their
// writes, 40% of them of absent keys. One in ten names an older epoch, and one in a hundred the pin.
func (l *load) readEpoch() {
	for shard := 0; shard < l.shardCount; shard += replicas {
		for range l.writes / 4 {
			n, epoch := l.popular(shard), l.epoch
			if l.rng.IntN(100) < 40 {
				n = 1<<40 + l.rng.Uint64N(1<<40)
			}
			if roll := l.rng.IntN(100); roll == 0 && l.pinned <= epoch {
				epoch = l.pinned
			} else if roll < 10 {
				epoch -= l.rng.Uint64N(min(l.window, epoch))
			}
			l.read(epoch, shard, n)
		}
	}
}

func (l *load) read(epoch uint64, shard int, n uint64) {
	key := keyOf(shard, n)
	got, ok := l.get(epoch, shard, key)
	if !l.follows(n) {
		return
	}
	var want []byte
	for _, p := range l.history[string(key)] {
		if p.epoch <= epoch {
			want = p.value
		}
	}
	if l.checked++; ok != (want != nil) || !bytes.Equal(got, want) {
		panic(fmt.Sprintf("key %x at epoch %d: got %x, want %x", key, epoch, got, want))
	}
}
