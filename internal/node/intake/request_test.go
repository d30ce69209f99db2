package intake

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestTakenWritesDoNotKeepTheirRequest(t *testing.T) {
	body := []byte("k1v1k2v2k3v3")
	writes := []wire.Write{{Key: body[0:2], Value: body[2:4]}, {Key: body[4:6], Value: body[6:8]}, {Key: body[8:10], Value: body[10:]}}
	detach(writes, []uint32{1})
	clear(body)
	for i, want := range []string{"", "k2v2", ""} {
		if got := string(writes[i].Key) + string(writes[i].Value); got != want {
			t.Errorf("write %d holds %q, want %q", i, got, want)
		}
	}
}
