package wire

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/kept"
)

// batchSamples has each action with its bytes after the header. WALs hold these, and chain hashes cover them.
var batchSamples = []struct {
	action        Action
	version, rest string
}{
	{&Requests{Writes: []Write{{Key: []byte("k"), Value: []byte("v")}}, FlatIDs: true}, "02", "01" + sampleWrite + "0000"},
	{&Requests{Writes: []Write{{Key: []byte("k"), Value: []byte("v")}}}, "04", "00" + "01" + sampleWrite},
	{&Requests{Writes: []Write{{ID: RequestID{Bound: true}, Key: []byte("k"), Delete: true}}}, "04", "00" + "01" + sampleID + "0500016b00"},
	{
		&Requests{Parts: []Txn{{ID: RequestID{Bound: true}, Ops: []Op{{Kind: OpDelete, Key: []byte("d")}}}}, CutSeq: 2, Provisional: true, Favoured: 1},
		"04", "41" + "00" + "01" + sampleID + "01" + "050001640000" + "0000" + "02" + "01",
	},
	{&SplitOff{To: 9, At: []byte("m")}, "02", "00" + "09016d"},
	{&SplitOff{To: 9, At: []byte("m"), FirstSeq: 7}, "03", "04" + "09016d07"},
	{
		&Merge{9, []byte("t"), Contents{[]WholePage{{5, []byte("m"), []WholeRecord{{[]byte("p"), []byte("v")}}}}}, false},
		"03", "05" + "090174" + "01" + "05016d" + "01" + "01700176",
	},
	{&SplitOff{To: 9, At: []byte("m"), Repacks: true}, "03", "24" + "09016d00"},
	{&Merge{9, []byte("t"), Contents{[]WholePage{{Slot: 5, Lo: []byte("m")}}}, true}, "03", "25" + "090174" + "01" + "05016d" + "00"},
	{&Commit{Taken: Bitmap{5}}, "03", "02" + "0105"},
	{&Rollback{To: 1}, "03", "06" + "01"},
	{&Requests{Writes: []Write{{Key: []byte("k"), Value: []byte("v")}}, Date: 6, Kept: kept.Prefixes{{Prefix: "k"}}}, "04", "0706" + "00" + "01" + sampleWrite + sampleKept},
	{
		&Requests{Parts: []Txn{{Ops: []Op{{Kind: OpDelete, Key: []byte("k")}}}}, CutSeq: 2, Provisional: true, Date: 5, Kept: kept.Prefixes{{Prefix: "k"}}},
		"04", "0705" + "43" + "00" + "01" + sampleID + "01" + "0100016b0000" + "0000" + "02" + "00" + sampleKept,
	},
	{
		&Requests{Parts: []Txn{{Ops: []Op{{Kind: OpDelete, Key: []byte("k")}}, ofWrite: true}}, CutSeq: 2, FlatIDs: true, Kept: kept.Prefixes{{Prefix: "k"}}},
		"03", "03" + "00" + "01" + sampleID + "01" + "0100016b0000" + "0000" + "02" + sampleKept + "01",
	},
	{
		&Requests{
			Writes: []Write{{Key: []byte("k"), Value: []byte("v")}}, CutSeq: 2, FlatIDs: true,
			Parts: []Txn{{Ops: []Op{{Kind: OpDelete, Key: []byte("d")}}}},
		},
		"03", "01" + "01" + sampleWrite + "01" + sampleID + "01" + "010001640000" + "0000" + "02",
	},
}

var (
	sampleID    = strings.Repeat("00", 17)
	sampleWrite = sampleID + "0000016b0176"
	sampleKept  = "01" + "016b0000"
)

func sampleBatch(version, rest string) []byte {
	raw, _ := hex.DecodeString(version + "010203" + strings.Repeat("00", 32) + "04" + rest)
	return raw
}

func TestEachActionKeepsItsEncoding(t *testing.T) {
	for _, sample := range batchSamples {
		want := Batch{Shard: 1, Generation: 2, Seq: 3, Judged: 4, Action: sample.action}
		raw := sampleBatch(sample.version, sample.rest)
		if got := codec.Append(nil, &want); !bytes.Equal(got, raw) {
			t.Errorf("%+v: got %x, want %x", sample.action, got, raw)
		}
		if got := new(Batch); codec.Decode(raw, got) != nil || !reflect.DeepEqual(*got, want) {
			t.Errorf("%x: got %+v, want %+v", raw, got.Action, sample.action)
		}
	}
}

func TestABatchWithoutExactlyOneActionIsMalformed(t *testing.T) {
	for name, raw := range map[string][]byte{
		"nothing":                sampleBatch("02", "000000"),
		"writes and a split":     sampleBatch("02", "01"+sampleWrite+"09016d"),
		"a split at no key":      sampleBatch("02", "000900"),
		"no parts":               sampleBatch("03", "01"+"01"+sampleWrite+"0002"),
		"no writes":              sampleBatch("04", "0000"),
		"writes of version 3":    sampleBatch("03", "0001"+sampleWrite),
		"a commit of version 4":  sampleBatch("04", "020105"),
		"a date that has passed": sampleBatch("04", "0704"+"0001"+sampleWrite+sampleKept),
		"a date and a plain key": sampleBatch("04", "0705"+"0001"+sampleWrite+"01016a0000"),
		"a date and a version":   sampleBatch("04", "0705"+"0001"+sampleID+"0000026b000176"+sampleKept),
		"parts with a far date":  sampleBatch("04", "0707"+"4100"+"01"+sampleID+"01"+"010001640000"+"0000"+"02"),
		"a dated commit":         sampleBatch("04", "0705"+"020105"),
		"a rollback to itself":   sampleBatch("03", "0603"),
		"an unknown action":      sampleBatch("03", "03"),
	} {
		if codec.Decode(raw, new(Batch)) == nil {
			t.Errorf("a batch with %s was decoded", name)
		}
	}
}

func FuzzBatch(f *testing.F) {
	for _, sample := range batchSamples {
		f.Add(sampleBatch(sample.version, sample.rest))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if b := new(Batch); codec.Decode(data, b) == nil && data[0] > 1 && !bytes.Equal(codec.Append(nil, b), data) {
			t.Errorf("%x is a second encoding of %+v", data, b)
		}
	})
}
