package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"os"
	"path/filepath"
	"runtime"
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

func TestAPageOfLargeValuesIsNeverHeldWhole(t *testing.T) {
	const records, mostBytes = 48, 4 << 20
	valueOf := func(n int) []byte { return bytes.Repeat([]byte{byte(n)}, []int{wire.MaxValueBytes, 0, 300_000}[n%3]) }
	var file []byte
	for n := range records {
		file = codec.Append(file, &baseRecord{[]byte{byte(n)}, valueOf(n)})
	}
	x := baseIndex{pages: []wire.PageInfo{{}}, ends: []uint64{uint64(len(file))}}
	path := filepath.Join(t.TempDir(), BaseName(0))
	if err := os.WriteFile(path, binary.BigEndian.AppendUint64(codec.Append(file, &x), x.ends[0]), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := repairFromBase(path, func(call repair.Call) error {
		ask := func(request *wire.RepairRequest) wire.Message {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			reply, err := call(request)
			if runtime.ReadMemStats(&after); err != nil || after.TotalAlloc-before.TotalAlloc > mostBytes {
				t.Fatalf("an answer took %d bytes (%v), want at most %d", after.TotalAlloc-before.TotalAlloc, err, mostBytes)
			}
			return reply
		}
		all := ask(&wire.RepairRequest{Part: wire.RecordsPart, Pages: []uint32{0}}).(*wire.RepairRecords).Pages[0]
		for n := 0; n < records; {
			for _, value := range ask(&wire.RepairRequest{Part: wire.ValuesPart, Records: all[n:]}).(*wire.RepairValues).Values {
				if !bytes.Equal(value, valueOf(n)) || all[n].ValueHash != sha256.Sum256(value) {
					t.Fatalf("record %d has another value or hash", n)
				}
				n++
			}
		}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
}
