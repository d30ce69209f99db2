package history

import (
	"bytes"
	"crypto/rand"
	"math"
	"math/big"
	mathrand "math/rand/v2"
	"slices"
	"sort"
	"sync"

	"github.com/shardroot/shardroot/client"
)

const (
	maxKeys, maxShards = math.MaxInt, math.MaxInt

	keyNonceBytes = 12
	// A hot key takes several writes in an epoch, and a warm one in a minute.
	hotKeys, warmKeys = 24, 1000
	// A key is replaced at any of these limits, which bound the search for an
	// order of its writes.
	maxWritesOfKey, maxOpenWritesOfKey = 60, 6
)

// A key is one that the Recorder has made up. The keyring's lock guards its fields.
type key struct {
	bytes        []byte
	writes, open int
	acknowledged uint64    // the last epoch in which it was
	valueHash    *[32]byte // as then; nil if it was deleted
	// patientSaw is the newest epoch that the patient client has had for it.
	patientSaw uint64
}

// A keyring holds every key that was written.
type keyring struct {
	sync.Mutex
	all       []*key
	hot, warm []*key
	kept      string // the prefix of Options.Kept, if any
}

// keyIn returns a key that nobody has used, drawn evenly from s if it has room for one.
func keyIn(s client.Placement) []byte {
	size := max(len(s.Lo), len(s.Hi)) + keyNonceBytes
	number := func(bound []byte) *big.Int {
		return new(big.Int).SetBytes(slices.Concat(bound, make([]byte, size-len(bound))))
	}
	lo, hi := number(s.Lo), number(s.Hi)
	if len(s.Hi) == 0 {
		hi.SetBit(hi, 8*size, 1)
	}
	if size > client.MaxKeyBytes || lo.Cmp(hi) >= 0 {
		return keyIn(client.Placement{})
	}
	offset, _ := rand.Int(rand.Reader, hi.Sub(hi, lo))
	return lo.Add(lo, offset).FillBytes(make([]byte, size))
}

// holders returns the URLs of the nodes that hold key.
func holders(layout *client.Layout, key []byte) []string {
	after := sort.Search(len(layout.Shards), func(i int) bool { return bytes.Compare(layout.Shards[i].Lo, key) > 0 })
	return layout.Shards[max(after-1, 0)].Holders
}

func pick[T any](from []T) T { return from[mathrand.N(len(from))] }

// sample returns at most n of from, in random order.
func sample[T any](from []T, n int) []T {
	from = slices.Clone(from)
	mathrand.Shuffle(len(from), func(i, j int) { from[i], from[j] = from[j], from[i] })
	return from[:min(n, len(from))]
}

// addLocked makes a new key in a shard.
func (k *keyring) addLocked(s client.Placement) *key {
	made := &key{bytes: k.writableIn(s)}
	k.all = append(k.all, made)
	return made
}

func (k *keyring) add(s client.Placement) *key {
	k.Lock()
	defer k.Unlock()
	return k.addLocked(s)
}

// addForWriteLocked makes a new key in any shard, or under the kept prefix.
func (k *keyring) addForWriteLocked(layout *client.Layout) *key {
	made := k.addLocked(pick(layout.Shards))
	if k.kept != "" && oneIn(keptShare) {
		made.bytes = keptKey(k.kept)
	}
	return made
}

// forWrite chooses a hot, a warm or a new key. New keys are written once, so that
// no later write can hide their loss. It also returns the hash of the key's value.
func (k *keyring) forWrite(layout *client.Layout) (*key, *[32]byte) {
	k.Lock()
	defer k.Unlock()
	pool, size := &k.warm, warmKeys
	switch mathrand.N(4) {
	case 0:
		return k.addForWriteLocked(layout), nil
	case 1:
		pool, size = &k.hot, hotKeys
	}
	if *pool == nil {
		*pool = make([]*key, size)
	}
	place := &(*pool)[mathrand.N(size)]
	if old := *place; old == nil || old.writes >= maxWritesOfKey || old.open >= maxOpenWritesOfKey {
		*place = k.addForWriteLocked(layout)
	}
	return *place, (*place).valueHash
}

// forRead chooses a key, most often a recent one, and returns a copy of it too.
func (k *keyring) forRead(layout *client.Layout) (*key, key) {
	k.Lock()
	defer k.Unlock()
	var chosen *key
	switch kind := mathrand.N(4); {
	case len(k.all) == 0:
	case kind == 0:
		chosen = pick(k.all)
	case kind == 1 && k.hot != nil:
		chosen = pick(k.hot)
	case kind == 2:
		chosen = pick(k.all[max(0, len(k.all)-warmKeys):])
	}
	if chosen == nil {
		chosen = &key{bytes: keyIn(pick(layout.Shards))}
	}
	return chosen, *chosen
}

func (k *keyring) update(change func()) {
	k.Lock()
	defer k.Unlock()
	change()
}
