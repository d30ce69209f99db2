package history

import (
	"bytes"
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/verify"
)

// This file makes and reads the keys under Options.Kept.

const (
	// keptShare says that one in so many of the keys for writes lies under the prefix.
	keptShare = 4
	maxDraws  = 100
)

// keptKey returns a key under prefix that nobody has used.
func keptKey(prefix string) []byte { return []byte(prefix + rand.Text()) }

func (k *keyring) isKept(key []byte) bool {
	return k.kept != "" && bytes.HasPrefix(key, []byte(k.kept))
}

// writableIn is keyIn for a key that may be written. A shard that lies among one key's versions has none.
func (k *keyring) writableIn(s client.Placement) []byte {
	for range maxDraws {
		if key := keyIn(s); !k.isKept(key) || !bytes.Contains(key, []byte{0}) {
			return key
		}
	}
	return keptKey(k.kept)
}

// readVersions has the patient client prove all the versions of a key.
func (r *Recorder) readVersions(ctx context.Context, key []byte) {
	var receipt verify.Receipt
	asked := time.Now()
	for _, err := range r.patient.History(ctx, key, 0, client.OnSegment(func(s *client.Segment) { s.AddTo(&receipt) })) {
		if err != nil {
			read := &Read{Key: key}
			read.fail(ctx, asked, err)
			r.addRead(read)
			return
		}
	}
	r.log.add(Event{Versions: receipt.Bytes()})
}

// readAllVersions proves the versions of every key that has been written under the prefix.
func (r *Recorder) readAllVersions(ctx context.Context) {
	var keys []*key
	r.keys.update(func() {
		keys = slices.DeleteFunc(slices.Clone(r.keys.all), func(k *key) bool { return !r.keys.isKept(k.bytes) })
	})
	inParallel(keys, func(k *key) (_ struct{}) {
		r.readVersions(ctx, k.bytes)
		return
	})
}
