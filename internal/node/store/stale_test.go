package store_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// This file tests a reused disk that loses a write, and so gives what an earlier registry had in that place.

// used returns the disk of a registry's store, whose shard has so many batches.
func used(t *testing.T, registry byte, batches int) (*vfs.MemFS, store.Options) {
	fs, options := vfs.NewMem(), testOptions(6, 16, 16)
	options.Params.ID[0] ^= registry
	s := openStore(t, fs, options)
	for v := s.Empty(0, nil, nil); batches > 0; batches-- {
		v = seal(t, s, v, puts(0, 1, []byte{byte(batches)}))
	}
	return fs, options
}

func TestEditsOfAnotherRegistryAreNotReplayed(t *testing.T) {
	earlier, _ := used(t, 1, 100)
	fs, options := used(t, 0, 3)
	path := filesOf(t, fs, store.EditsSuffix)[0]
	stale, err := durable.ReadFile(earlier, path)
	check(t, err)
	editFile(t, fs, path, func(own []byte) []byte { return append(own, stale[len(own):]...) })
	if seq, _ := openStore(t, fs, options).StoredSeq(0); seq != 3 {
		t.Errorf("the shard is at batch %d, want 3", seq)
	}
}

func TestOneLabelOfAnotherRegistryIsDamage(t *testing.T) {
	earlier, _ := used(t, 1, 3)
	fs, options := used(t, 0, 3)
	labelBytes := openStore(t, fs, options).Folder().Start()
	spoil := func(suffix string) {
		path := filesOf(t, fs, suffix)[0]
		stale, err := durable.ReadFile(earlier, path)
		check(t, err)
		editFile(t, fs, path, func(own []byte) []byte { return append(bytes.Clone(stale[:labelBytes]), own[labelBytes:]...) })
	}
	spoil(store.EditsSuffix)
	check(t, openStore(t, fs, options).Check(0, 3))
	spoil(rows.LogSuffix)
	for _, fs := range []vfs.FS{fs, earlier} {
		if _, err := store.Open(fs, "store", options); !errors.Is(err, codec.ErrVersion) {
			t.Errorf("a folder without its own label gave %v, want ErrVersion", err)
		}
	}
}

// unstamp makes a log of version edits what 4e21f80 would have written, and returns it with the offsets of its records.
func unstamp(t *testing.T, fs vfs.FS, options store.Options) (data []byte, offsets []int) {
	const headerBytes = 20
	path, at := filesOf(t, fs, store.EditsSuffix)[0], int(openStore(t, fs, options).Folder().Start())
	stamp := disk.Sum(slices.Concat([]byte(store.Label), options.Params.ID[:], []byte(fs.PathBase(path)))) | 1
	editFile(t, fs, path, func(own []byte) []byte {
		for data = own; at < len(data); at += headerBytes + int(binary.LittleEndian.Uint32(data[at+2:])) {
			sum := data[at+headerBytes-4:]
			binary.LittleEndian.PutUint32(sum, binary.LittleEndian.Uint32(sum)^stamp)
			offsets = append(offsets, at)
		}
		return data
	})
	return data, offsets
}

func TestUnstampedEditsOfAnotherRegistryAreNotReplayed(t *testing.T) {
	earlier, itsOptions := used(t, 1, 100)
	stale, offsets := unstamp(t, earlier, itsOptions)
	check(t, openStore(t, earlier, itsOptions).Check(0, 100))
	for name, spoil := range map[string]func(own []byte) []byte{
		"from the label on":            func([]byte) []byte { return stale },
		"after a damaged first record": func(own []byte) []byte { return slices.Concat(own[:offsets[1]-4], []byte("junk"), stale[offsets[1]:]) },
	} {
		t.Run(name, func(t *testing.T) {
			fs, options := used(t, 0, 3)
			editFile(t, fs, filesOf(t, fs, store.EditsSuffix)[0], spoil)
			if seq, _ := openStore(t, fs, options).StoredSeq(0); seq > 3 {
				t.Errorf("the shard is at batch %d, and never got past 3", seq)
			}
		})
	}
}
