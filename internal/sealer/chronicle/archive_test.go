package chronicle

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// The root log and the backfill are tested with the sealers, in package sealer.

// stateAt has an idle shard 0, and a shard 1 that is cut in every epoch.
func stateAt(epoch uint64) *ledger.State {
	s := &ledger.State{Head: ledger.Head{Epoch: epoch}, WindowEpochs: 3, Pins: []uint64{5}}
	for i, changed := range []uint64{0, epoch} {
		state := wire.ShardState{Shard: uint32(i), Members: []wire.Peer{1}, CutEpoch: changed, Commit: []byte{byte(changed)}}
		s.Shards = append(s.Shards, &ledger.Shard{ShardState: state, ChangedEpoch: changed})
	}
	return s
}

func TestTablesKeepTheWindowAndThePins(t *testing.T) {
	fs := vfs.NewMem()
	tables, err := OpenTables(fs, "tables")
	for epoch := uint64(0); epoch <= 40 && err == nil; epoch++ {
		err = errors.Join(tables.Put(stateAt(epoch)), tables.Prune(stateAt(epoch)))
	}
	if err != nil {
		t.Fatal(err)
	}
	for epoch := range uint64(41) {
		shards, _, err := tables.Get(epoch, 2, 2)
		if stateAt(40).Provable(epoch) && (err != nil || shards[0] == nil || shards[1].CutEpoch != epoch ||
			!slices.Equal(shards[1].Commit, []byte{byte(epoch)})) {
			t.Errorf("epoch %d: got %v, %v", epoch, shards, err)
		}
	}
	names, _ := fs.List("tables")
	if slices.Sort(names); !slices.Equal(names, []string{"0", "32", "37", "38", "39", "40", "5"}) {
		t.Errorf("kept %v, want the window, the pin and their full tables", names)
	}
	file, err := tables.File(40)
	if err != nil || !errors.Is(tables.PutFile(41, file), ErrMissing) {
		t.Errorf("epoch 40's table was taken for epoch 41's (%v)", err)
	}
}

func TestAnotherSealersWindowSparesAllThatItOrALaterOneNeeds(t *testing.T) {
	fs := vfs.NewMem()
	tables, err := OpenTables(fs, "tables")
	for epoch := uint64(0); epoch <= 40 && err == nil; epoch++ {
		err = tables.Put(stateAt(epoch))
	}
	if err = errors.Join(err, RemoveSpent(fs, "tables", wire.Window{First: 38, Pins: []uint64{5}})); err != nil {
		t.Fatal(err)
	}
	names, _ := fs.List("tables")
	if slices.Sort(names); !slices.Equal(names, []string{"0", "32", "38", "39", "40", "5"}) {
		t.Errorf("kept %v, want the window, the pin and their full tables", names)
	}
}

func TestARunIsReadAloneAndChecked(t *testing.T) {
	fs := vfs.NewMem()
	tables, err := OpenTables(fs, "tables")
	if err = errors.Join(err, tables.Put(stateAt(16)), tables.Put(stateAt(17))); err != nil {
		t.Fatal(err)
	}
	want, index, err := tables.Get(17, 3, 1)
	if err != nil {
		t.Fatal(err)
	}
	for shard := range want {
		if got, err := tables.Run(index, uint32(shard)); err != nil || !reflect.DeepEqual(got, want[shard:][:1]) {
			t.Errorf("shard %d: got %v, %v; want %v", shard, got, err, want[shard])
		}
	}
	file, _ := tables.File(17)
	flipped := slices.Clone(file)
	flipped[len(file)-1] ^= 1
	for _, spoilt := range [][]byte{flipped, file[:len(file)-1], nil} {
		if err := durable.WriteFile(fs, "tables/17", spoilt); err != nil {
			t.Fatal(err)
		}
		if got, err := tables.Run(index, 1); err == nil {
			t.Errorf("got %v from a damaged file of %d bytes, want an error", got, len(spoilt))
		}
	}
}

type raw []byte

func (r raw) Walk(c *codec.C) { c.Fixed(r) }

func TestAnotherVersionIsRefusedButDamageIsNot(t *testing.T) {
	const size = slotOverhead + 42
	newer := frame.Append(nil, raw{tableVersion + 1, 0})
	damaged := frame.Append(nil, raw{formatVersion, 0})
	damaged[frame.Overhead]++
	for record, want := range map[string]error{string(newer): codec.ErrVersion, string(damaged): nil} {
		fs := vfs.NewMem()
		tables, err := OpenTables(fs, "tables")
		if err != nil {
			t.Fatal(err)
		}
		err = errors.Join(tables.Put(stateAt(9)), tables.write(10, []byte(record)), tables.write(11, nil))
		if err != nil {
			t.Fatal(err)
		}
		if _, err := OpenTables(fs, "tables"); !errors.Is(err, want) {
			t.Errorf("table %x: got %v, want %v", record, err, want)
		}
		for _, number := range []int{0, 2} {
			data := make([]byte, 3*size)
			copy(data[number*size:], record)
			if err := durable.WriteFile(fs, "tables/slots", data); err != nil {
				t.Fatal(err)
			}
			file, err := fs.Open("tables/slots")
			if err == nil {
				err = slots{file: file, size: size}.checkVersion()
			}
			if !errors.Is(err, want) {
				t.Errorf("slot %d, %x: got %v, want %v", number, record, err, want)
			}
		}
	}
}

func FuzzTable(f *testing.F) {
	f.Add(codec.Append(nil, &table{Shards: stateAt(0).Shards}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		tables, err := OpenTables(vfs.NewMem(), "tables")
		if err == nil {
			err = tables.PutFile(0, frame.Append(nil, raw(payload)))
		}
		if err == nil {
			_, _, err = tables.Get(0, 2, 2)
		}
		if err != nil && !errors.Is(err, ErrMissing) {
			t.Errorf("got %v, want ErrMissing or a table", err)
		}
	})
}

// Whatever the root log's files hold, an epoch is missing or has one encoding.
func FuzzSlot(f *testing.F) {
	var root [32]byte
	var unixMilli int64
	walk := walkHeader(&root, &unixMilli)
	f.Add(codec.Append(nil, &slot{0, walk}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		file, err := vfs.NewMem().OpenReadWrite("headers", vfs.WriteCategoryUnspecified)
		if err == nil {
			_, err = file.WriteAt(frame.Append(nil, raw(payload)), 0)
		}
		if err != nil {
			t.Fatal(err)
		}
		err = slots{file: file, size: slotOverhead + 42}.get(0, walk)
		if !errors.Is(err, ErrMissing) && !slices.Equal(codec.Append(nil, &slot{0, walk}), payload) {
			t.Errorf("%x was read as %x at %d, %v", payload, root, unixMilli, err)
		}
	})
}
