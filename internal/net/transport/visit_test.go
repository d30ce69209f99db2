package transport

import (
	"bytes"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func FuzzVisit(f *testing.F) {
	for _, m := range []wire.Message{&wire.JoinRequest{Request: []byte("x")}, &wire.Amendment{Pin: []uint64{1}, Invite: &wire.Invite{}}} {
		var seed bytes.Buffer
		if err := writeSized(&seed, m); err != nil {
			f.Fatal(err)
		}
		f.Add(seed.Bytes())
	}
	f.Add([]byte{255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := readSized(bytes.NewReader(data), maxVisitRequestBytes)
		if err != nil {
			return
		}
		var again bytes.Buffer
		if err := writeSized(&again, m); err != nil || !bytes.HasPrefix(data, again.Bytes()) {
			t.Errorf("%x was read as a %T that is written as %x, %v", data, m, again.Bytes(), err)
		}
	})
}
