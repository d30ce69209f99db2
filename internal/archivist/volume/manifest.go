package volume

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file opens a damaged volume of an earlier release with the tables that its folder has. Pebble goes by a manifest, and gives nothing
// if that is lost, or names a table that is. So it is then shown another, which is made in memory.
//
// That one has all tables in level 0, where they may overlap. Their order does not matter: an iterator goes by each
// key's own sequence number, and a lookup is for a key that has one value, but for the progress (see findProgress).

const (
	manifestPrefix, markerPrefix = "MANIFEST", "marker"
	madeManifest                 = manifestPrefix + "-000001"
)

// madeMarkers lead Pebble to madeManifest.
var madeMarkers = []string{markerPrefix + ".manifest.000001." + madeManifest, markerPrefix + ".format-version.000001." + pebbleFormat.String()}

// A tableEntry is what a manifest says of a table.
type tableEntry struct {
	bytes       uint64
	first, last []byte
}

// needsSalvage reports whether v is damaged, and may have epochs that an earlier release left without objects.
func (v *Volume) needsSalvage() bool { return !v.native && v.Damaged() }

// findProgress returns the summary that was stored with the last epoch. A salvaged volume may give an
// older one, or none, and its last root then says how far it had come. Those further epochs may lack shards.
func (v *Volume) findProgress(db *pebble.DB) (*summary, error) {
	found := &summary{End: v.first}
	err := get(db, []byte{progressKind}, found)
	if !v.salvaged || MayPass(err) || errors.Is(err, codec.ErrVersion) {
		return found, err
	}
	_ = iterate(db, v.upTo([]byte{rootKind}, v.first+maxEpochs), func(it *pebble.Iterator) error { // The roots may be lost too.
		if !it.Last() {
			return nil
		}
		if end := v.first + uint64(binary.BigEndian.Uint32(it.Key()[1:])) + 1; end > found.End {
			found.Partial = wire.SetOf(append(found.Partial, wire.Epochs{First: found.End, End: end})...)
			found.End, err = end, nil
		}
		return nil
	})
	return found, err
}

// salvage opens all that can be read of v, and changes none of Pebble's files.
func (v *Volume) salvage() (*pebble.DB, error) {
	o := v.options(readOnly)
	files := salvagingFS{FS: o.FS, volume: v}
	o.FS, o.DisableConsistencyCheck = files, true
	db, err := pebble.Open(v.dir, o)
	if MayPass(err) {
		return nil, err
	}
	named := namedTables(db)
	found, failed := v.findTables(o, named)
	if failed == nil && err == nil && maps.EqualFunc(named, found, func(a, b tableEntry) bool { return a.bytes == b.bytes }) {
		return db, nil
	}
	if err == nil {
		_, err = db.Close(), errors.New("its manifest does not name the tables that can be read") // It was only read.
	}
	if failed != nil {
		return nil, failed
	}
	_ = v.Condemn(err) // No scrub may acquit it, since a Writer would go by the real manifest.
	if files.manifest, err = manifestOf(found); err != nil {
		return nil, err
	}
	o.FS = files
	return pebble.Open(v.dir, o)
}

// namedTables returns the tables of db, which may be nil, by number.
func namedTables(db *pebble.DB) map[uint64]tableEntry {
	named := map[uint64]tableEntry{}
	if db != nil {
		levels, _ := db.SSTables() // Without options it cannot fail.
		for _, t := range slices.Concat(levels...) {
			named[uint64(t.FileNum)] = tableEntry{t.Size, t.Smallest.UserKey, t.Largest.UserKey}
		}
	}
	return named
}

// findTables returns the tables that open, and those of the named ones that may yet.
func (v *Volume) findTables(o *pebble.Options, named map[uint64]tableEntry) (map[uint64]tableEntry, error) {
	names, err := o.FS.List(v.dir)
	if err != nil {
		return nil, err
	}
	o = o.Clone()
	o.EnsureDefaults()
	found := map[uint64]tableEntry{}
	for _, name := range names {
		digits, isTable := strings.CutSuffix(name, tableSuffix)
		number, err := strconv.ParseUint(digits, 10, 64)
		if !isTable || err != nil {
			continue
		}
		known, isNamed := named[number]
		switch entry, err := readTableEntry(o, v.path(name), known); {
		case err == nil:
			found[number] = entry
		case MayPass(err) && isNamed:
			found[number] = known
		case MayPass(err):
			return nil, err
		}
	}
	return found, nil
}

// readTableEntry opens a table. It reads the first and last keys only if they are not known, since their blocks may be bad.
func readTableEntry(o *pebble.Options, path string, known tableEntry) (entry tableEntry, err error) {
	file, err := o.FS.Open(path)
	if err != nil {
		return entry, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return entry, errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, o.MakeReaderOptions())
	if err != nil {
		return entry, errors.Join(err, file.Close())
	}
	defer reader.Close()
	if known.bytes = uint64(readable.Size()); known.first != nil {
		return known, nil
	}
	it, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return entry, err
	}
	defer it.Close()
	if first := it.First(); first != nil {
		known.first = bytes.Clone(first.K.UserKey)
		if last := it.Last(); last != nil {
			known.last = bytes.Clone(last.K.UserKey)
			return known, nil
		}
	}
	return entry, errors.Join(fmt.Errorf("%s gives no keys", path), it.Error())
}

// manifestOf returns a manifest with some tables, after which every log is replayed. Pebble does not export the encoding.
func manifestOf(tables map[uint64]tableEntry) ([]byte, error) {
	const (
		tagNextFile, tagLastSequence, tagNewTable = 3, 4, 100
		// lastSequence is above any that a volume has used.
		lastSequence = 1 << 50
	)
	var edit []byte
	add := func(numbers ...uint64) {
		for _, n := range numbers {
			edit = binary.AppendUvarint(edit, n)
		}
	}
	addKey := func(key []byte, sequence uint64) {
		add(uint64(len(key) + 8))
		edit = binary.LittleEndian.AppendUint64(append(edit, key...), sequence<<8|uint64(pebble.InternalKeyKindSet))
	}
	add(tagNextFile, 2, tagLastSequence, lastSequence)
	for _, number := range slices.Sorted(maps.Keys(tables)) {
		t := tables[number]
		add(tagNewTable, 0, number, t.bytes)
		addKey(t.first, lastSequence)
		addKey(t.last, 0)
		add(0, lastSequence)
	}
	return encodeRecords([][]byte{edit})
}

// encodeRecords returns a log or a manifest.
func encodeRecords(records [][]byte) (data []byte, err error) {
	var file bytes.Buffer
	w := record.NewWriter(&file)
	for i := 0; i < len(records) && err == nil; i++ {
		_, err = w.WriteRecord(records[i])
	}
	err = errors.Join(err, w.Close())
	return file.Bytes(), err
}
