package operator

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/app/neighbours"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/pki/pkitest"
)

// The ledger gives a joiner the domain of the keys that it names. The two hosts are neither looked up nor reached.
func TestAJoinerNamesAProcessOfItsMachineThatHasAnotherFolderAndName(t *testing.T) {
	first := wire.PeerInfo{ID: 1, Addr: "192.0.2.1:1", Domain: "rack"}
	rand.Read(first.Key[:])
	self, _ := neighbours.Describe(t.Context(), "", first)
	announced, err := self.Announce()
	if err != nil {
		t.Fatal(err)
	}
	defer announced.Close()
	named := make(chan []wire.Hash, 1)
	seat := desk(t, pkitest.NewAuthority(t), wire.Sealer(1), func(_ context.Context, _ *x509.Certificate, m wire.Message) (wire.Message, error) {
		named <- pki.Beside(m.(*wire.JoinRequest).Request)
		return nil, revoked
	})
	if _, err := Join(t.Context(), &Invitation{Host: "192.0.2.2", Sealers: []wire.PeerInfo{seat}}, t.TempDir(), false); err == nil {
		t.Fatal("the refusal was lost")
	}
	if keys := <-named; !slices.Contains(keys, first.Key) {
		t.Errorf("it names %x, and not its neighbour", keys)
	}
}
