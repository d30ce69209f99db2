package operator

import (
	"reflect"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func FuzzInvitation(f *testing.F) {
	good := &Invitation{Secret: [32]byte{1}, Epoch: 7, Host: "new.example", Sealers: []wire.PeerInfo{{Addr: "sealer.example:7404", Key: wire.Hash{2}}}}
	if got, err := ParseInvitation(" " + good.String() + "\r\n"); err != nil || !reflect.DeepEqual(got, good) {
		f.Fatalf("got %+v, %v, want %+v", got, err, good)
	}
	f.Add(good.String())
	f.Add(good.String()[:60])
	f.Fuzz(func(t *testing.T, text string) {
		if first, err := ParseInvitation(text); err == nil {
			if second, err := ParseInvitation(first.String()); err != nil || !reflect.DeepEqual(second, first) {
				t.Errorf("got %+v, %v, want %+v", second, err, first)
			}
		}
	})
}
