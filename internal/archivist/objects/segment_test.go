package objects

import (
	"bytes"
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func FuzzSegment(f *testing.F) {
	table := codec.Append(nil, &Table{{Hi: []byte("m"), top: make([]byte, 64)}, {Number: 1, Lo: []byte("m"), Lacked: true}})
	f.Add(table)
	f.Add(codec.Append(nil, &segment{
		{Number: 7, table: table, Changes: []Change{{Pages: Blob{data: []byte{0, 0, 0}}, Rows: []Blob{{From: []byte("a"), end: 9}}}}},
		{Number: 8, table: table},
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var epochs segment
		if codec.Decode(data, &epochs) == nil {
			epochs.parts()
		}
		for _, e := range append(epochs, Epoch{table: data}) {
			table, _ := e.Table()
			for i := range table {
				s := &table[i]
				if s.Fill(1, new(wire.SealedShard)); len(table.Over(s.Lo, s.Hi)) != 1 || !bytes.Equal(table.Over(s.Lo, s.Hi)[0].Lo, s.Lo) {
					t.Fatalf("shard %d does not cover its own keys alone", i)
				}
			}
		}
	})
}

func FuzzName(f *testing.F) {
	f.Add(false, name{first: 3, last: 9, lacking: 2}.String()[len(segmentsFolder)+1:])
	f.Add(true, name{isPart: true, first: 1 << 40}.String()[len(partsFolder)+1:])
	f.Fuzz(func(t *testing.T, isPart bool, file string) {
		folder := map[bool]string{false: segmentsFolder, true: partsFolder}[isPart]
		if n, ok := parseName(folder, file); ok && n.String() != folder+"/"+file {
			t.Errorf("%q is taken for %v", file, n)
		}
	})
}
