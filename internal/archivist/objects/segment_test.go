package objects

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func FuzzSegment(f *testing.F) {
	table := codec.Append(nil, &Table{{Hi: []byte("m"), top: make([]byte, 64)}, {Number: 1, Lo: []byte("m"), Lacked: true}})
	f.Add(table)
	f.Add(segment{
		{Number: 7, table: table, Changes: []Change{{Pages: Blob{data: []byte{0, 0, 0}}, Rows: []Blob{{From: []byte("a"), end: 9}}}}},
		{Number: 8, table: table},
	}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		epochs, _ := decodeSegment(data, wire.Epochs{First: 7, End: 9})
		epochs.parts()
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

func TestDamageCostsOnlyThePiecesThatItTouches(t *testing.T) {
	const count = 6
	var epochs segment
	for i := range uint64(count) {
		text := bytes.Repeat([]byte{'a' + byte(i)}, 20)
		// A value may itself be an object.
		rows := Blob{From: text, data: segment{{Number: count - 1 - i, SignedRoot: []byte("false"), table: []byte("false")}}.encode()}
		epochs = append(epochs, Epoch{Number: i, SignedRoot: text, table: text, Changes: []Change{{Shard: 3, Pages: Blob{data: text}, Rows: []Blob{rows}}}})
	}
	object, all := epochs.encode(), wire.Epochs{End: count}
	if got, whole := decodeSegment(object, all); !whole || !reflect.DeepEqual(got, epochs) {
		t.Fatalf("got %v, whole %v", got, whole)
	}
	for at := len(segmentMagic); at < len(object); at++ {
		flipped, zeroed := slices.Clone(object), slices.Clone(object)
		flipped[at] ^= 0x81
		clear(zeroed[at:min(at+64, len(zeroed))])
		for _, test := range []struct {
			object []byte
			least  int
		}{{flipped, count - 1}, {zeroed, count - 2}, {object[:at], (at - len(segmentMagic)) * count / (len(object) - len(segmentMagic))}} {
			got, _ := decodeSegment(test.object, all)
			if sound := slices.DeleteFunc(got, func(e Epoch) bool { return !reflect.DeepEqual(e, epochs[e.Number]) }); len(sound) < test.least {
				t.Fatalf("damage at %d of %d leaves %d epochs, want %d", at, len(object), len(sound), test.least)
			}
		}
	}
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
