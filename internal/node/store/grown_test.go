package store_test

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestAGrownPageIsReadOnceForManyOfItsValues(t *testing.T) {
	const records = 3000 // With keys of 1,000 bytes, a page of them is larger than a group of reads.
	disk, options := vfs.NewMem(), testOptions(4, 2)
	s := openStore(t, disk, options)
	var writes []wire.Write
	for i := range records {
		writes = append(writes, wire.Write{Key: append(numbered(i), bytes.Repeat([]byte{'k'}, 1000)...), Value: numbered(i)})
	}
	seal(t, s, s.Empty(0, nil, nil), writes)
	tidy(t, s)
	check(t, s.Close())

	s = openStore(t, disk, options)
	v, _, err := s.Load(0)
	check(t, err)
	_, p, err := s.Page(v, writes[records-1].Key)
	check(t, err)
	before, got := s.Stats().ReadBytes, 0
	check(t, s.EachValue(v, p.Records, func([]byte) bool { got++; return true }))
	if read, all := s.Stats().ReadBytes-before, uint64(s.Stats().DiskBytes); got != len(p.Records) || got < records/2 || read > 2*all {
		t.Errorf("got %d of %d values, for which %d bytes were read from a store of %d", got, len(p.Records), read, all)
	}
}
