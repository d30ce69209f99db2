package admin

import (
	"bytes"
	"encoding/pem"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/pki/pkitest"
)

type punctual struct{ *standIn }

func (punctual) ClockError() time.Duration { return 0 }

func TestASealerWithADamagedDeputyLeavesCertificatesToOthers(t *testing.T) {
	s, authority := newStandIn(), pkitest.NewAuthority(t)
	s.desk.Sealer, s.desk.Welcome.Authority = punctual{s}, authority.Certificate()
	id := pki.PeerIdentity(wire.Node(1))
	old, state := authority.Credential(t, id).Certificate(), s.State()
	state.Nodes[1].Key, state.Nodes[1].Addr = pki.Fingerprint(old), "127.0.0.1:7402"
	sound, err := authority.NewDeputy()
	foreign, foreignErr := pkitest.NewAuthority(t).NewDeputy()
	if err != nil || foreignErr != nil {
		t.Fatal(err, foreignErr)
	}
	s.desk.Welcome.Issuer = sound.PEM()
	if _, err := s.desk.renew(t.Context(), state, id, old); err != nil {
		t.Fatalf("with a sound deputy: %v", err)
	}

	damaged := [][]byte{nil, foreign.PEM(), slices.Concat(sound.Certificate, foreign.Key)}
	block, _ := pem.Decode(sound.Certificate)
	for i := range block.Bytes {
		der := bytes.Clone(block.Bytes)
		der[i] ^= 0x10
		damaged = append(damaged, slices.Concat(pem.EncodeToMemory(&pem.Block{Type: block.Type, Bytes: der}), sound.Key))
	}
	for i, file := range damaged {
		s.desk.Welcome.Issuer = file
		_, renewal := s.desk.renew(t.Context(), state, id, old)
		_, _, join := s.desk.use(t.Context(), 0, new(wire.Join), false)
		for _, err := range []error{renewal, join} {
			if failure, ok := errors.AsType[*wire.Failure](err); !ok || failure.Code != wire.Unavailable || len(s.amended) > 0 {
				t.Fatalf("file %d: got %v after %d amendments, want Unavailable after none", i, err, len(s.amended))
			}
		}
	}
}
