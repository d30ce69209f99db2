package backup

import (
	"crypto/sha256"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/repair"
)

// Whatever a damaged file gives instead fails against the sealed commitment.
func TestADamagedBaseFileEndsNoProcess(t *testing.T) {
	var sound []byte
	x := baseIndex{pages: []wire.PageInfo{{}, {Slot: 1, Lo: []byte("b")}}}
	for _, key := range []string{"a", "b"} {
		sound = codec.Append(sound, &baseRecord{[]byte(key), []byte("value")})
		x.ends = append(x.ends, uint64(len(sound)))
	}
	sound = binary.BigEndian.AppendUint64(codec.Append(sound, &x), x.ends[1])
	path := filepath.Join(t.TempDir(), BaseName(0))
	valueIn := func(file []byte) (value []byte) {
		if err := os.WriteFile(path, file, 0o600); err != nil {
			t.Fatal(err)
		}
		_ = repairFromBase(path, func(call repair.Call) error { // Any error will do.
			_, _ = call(&wire.RepairRequest{Part: wire.RecordsPart, Pages: []uint32{0}})
			reply, err := call(&wire.RepairRequest{Part: wire.ValuesPart, Records: []page.Record{{Key: []byte("b"), ValueHash: sha256.Sum256([]byte("value"))}}})
			if err == nil {
				value = slices.Concat(reply.(*wire.RepairValues).Values...)
			}
			return err
		})
		return value
	}
	if got := valueIn(sound); string(got) != "value" {
		t.Fatalf("the sound file gives %q", got)
	}
	for i := range sound {
		if got := valueIn(sound[:i]); got != nil {
			t.Errorf("its first %d bytes give %q", i, got)
		}
		for _, bit := range []byte{1, 0x10, 0x80} {
			flipped := slices.Clone(sound)
			flipped[i] ^= bit
			valueIn(flipped)
		}
	}
}
