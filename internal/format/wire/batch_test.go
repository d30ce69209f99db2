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
		&Requests{Parts: []Txn{{ID: RequestID{Bound: true}, Ops: []Op{{Kind: OpDelete, Key: []byte("d")}}}}, CutSeq: 2, Provisional: true},
		"04", "41" + "00" + "01" + sampleID + "01" + "050001640000" + "0000" + "02",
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
		"nothing":               sampleBatch("02", "000000"),
		"writes and a split":    sampleBatch("02", "01"+sampleWrite+"09016d"),
		"a split at no key":     sampleBatch("02", "000900"),
		"no parts":              sampleBatch("03", "01"+"01"+sampleWrite+"0002"),
		"no writes":             sampleBatch("04", "0000"),
		"writes of version 3":   sampleBatch("03", "0001"+sampleWrite),
		"a commit of version 4": sampleBatch("04", "020105"),
		"an unknown action":     sampleBatch("03", "03"),
	} {
		if codec.Decode(raw, new(Batch)) == nil {
			t.Errorf("a batch with %s was decoded", name)
		}
	}
}

func FuzzBatch(f *testing.F) {
	part := (&Write{Key: []byte("k/a")}).AsPart()
	f.Add(codec.Append(nil, &Batch{Seq: 1, Action: &Requests{Parts: []Txn{*part}, Kept: kept.Prefixes{{Prefix: "k/"}}}}))
	for _, sample := range batchSamples {
		f.Add(sampleBatch(sample.version, sample.rest))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if b := new(Batch); codec.Decode(data, b) == nil && data[0] > 1 && !bytes.Equal(codec.Append(nil, b), data) {
			t.Errorf("%x is a second encoding of %+v", data, b)
		}
	})
}
