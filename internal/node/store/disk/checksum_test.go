package disk

import (
	"bytes"
	"testing"
)

func TestMendFindsEveryFlippedBit(t *testing.T) {
	want := []byte("an index, which is followed by a zero\x00")
	for bit := range 8 * len(want) {
		got := bytes.Clone(want)
		if got[bit/8] ^= 1 << (bit % 8); !Mend(got, Sum(want)) || !bytes.Equal(got, want) {
			t.Fatalf("bit %d: got %q", bit, got)
		}
		if !Mend(got, Sum(want)^1<<(bit%32)) || !bytes.Equal(got, want) {
			t.Fatalf("bit %d of the checksum: got %q", bit%32, got)
		}
		if got[bit/8] ^= 0x11; Mend(got, Sum(want)) {
			t.Fatalf("two bits of byte %d passed for one", bit/8)
		}
	}
}
