package reshape

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestH3ASplitLeavesEachKeyItsNextVersion(t *testing.T) {
	all := wire.Histories{{Prefix: kept.Prefix{Prefix: "k/"}}}
	old := string(kept.Stamp{Epoch: 9}.Of([]byte("k/b")))
	for _, test := range []struct{ at, lo, want string }{
		{"k/b", "k/a", "k/b"},
		{"k/b\x00", "k/a", "k/b"},
		{"k/b\x00\x00left over", "k/a", "k/b"},
		{"k/b\x00", "k/b", "k/b\x01"},
		{old, "k/b", old},
		{"x\x00", "k/a", "x"},
		{"x\x00", "x", "x\x01"},
		{"y\x00", "y", ""},
		{"", "", ""},
	} {
		if got := besideVersions([]byte(test.at), []byte(test.lo), []byte("y\x01"), all, 10); string(got) != test.want {
			t.Errorf("%q: got %q, want %q", test.at, got, test.want)
		}
	}
}
