package client

import (
	"bytes"
	"crypto/sha256"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/verify"
)

func sampleState() []byte {
	signed := &verify.SignedRoot{Header: verify.Header{Epoch: 4, Time: time.UnixMilli(9)}, Checkpoint: verify.Checkpoint{Size: 5}}
	p := watchedPage{shard: verify.Shard{Number: 2, Lo: []byte("g")}, slot: 3, lo: []byte("p"), hi: []byte("q"), records: []page.Record{{Key: []byte("pa")}}}
	return (&WatchState{Prefix: []byte("p"), Signed: signed, pages: []watchedPage{p}}).Bytes()
}

func TestADamagedWatchStateIsRefused(t *testing.T) {
	good := sampleState()
	if s, err := ParseWatchState(good); err != nil || s.Records() != 1 || s.Signed.Epoch != 4 {
		t.Fatalf("got %+v and %v", s, err)
	}
	for i := range good {
		flipped := bytes.Clone(good)
		flipped[i] ^= 1
		for _, data := range [][]byte{flipped, good[:i]} {
			if _, err := ParseWatchState(data); err == nil {
				t.Errorf("damage at byte %d passed", i)
			}
		}
	}
}

func FuzzWatchState(f *testing.F) {
	good := sampleState()
	f.Add(good[:len(good)-sha256.Size])
	f.Fuzz(func(t *testing.T, body []byte) {
		sum := sha256.Sum256(body)
		data := append(bytes.Clone(body), sum[:]...)
		if s, err := ParseWatchState(data); err == nil && !bytes.Equal(s.Bytes(), data) {
			t.Errorf("%x has a second encoding", data)
		}
	})
}
