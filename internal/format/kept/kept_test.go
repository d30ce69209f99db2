package kept_test

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/kept"
)

func TestVersionsLieAfterTheirKeyNewestFirst(t *testing.T) {
	key := []byte("k")
	if got, want := hex.EncodeToString(kept.Stamp{Era: 1, Epoch: 258, Deleted: true}.Of(key)), "6b00fefffffffffffffefd01"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	if order := [][]byte{
		key, kept.Start(key), kept.UpTo(key, 1, 256), kept.Stamp{Era: 1, Epoch: 256, Deleted: true}.Of(key), kept.UpTo(key, 1, 255),
		kept.Stamp{Era: 1, Epoch: 255}.Of(key), kept.Stamp{Epoch: 1 << 40}.Of(key), kept.End(key),
	}; !slices.IsSortedFunc(order, bytes.Compare) {
		t.Errorf("these are out of order: %x", order)
	}
}

func FuzzVersions(f *testing.F) {
	f.Add(kept.Stamp{Era: 1, Epoch: 7}.Of([]byte("k/a")), uint32(7), uint32(0))
	f.Add([]byte("k/a\x00"), uint32(9), uint32(3))
	f.Add(kept.UpTo([]byte("k/a"), 1, 8), uint32(9), uint32(0))
	f.Fuzz(func(t *testing.T, bound []byte, next, later uint32) {
		key, stamp, ok := kept.Parse(bound)
		if ok && !bytes.Equal(stamp.Of(key), bound) {
			t.Errorf("%x is read as %q and %+v", bound, key, stamp)
		}
		p := kept.Prefix{Prefix: "k/", Era: 1}
		version := kept.Stamp{Era: 1, Epoch: uint64(next) + uint64(later), Deleted: true}.Of(key)
		if p.Covers(key) && bytes.Compare(key, bound) < 0 && bytes.Compare(bound, version) <= 0 && !p.Separates(bound, uint64(next)) {
			t.Errorf("a shard may start at %x, before the version %x", bound, version)
		}
	})
}
