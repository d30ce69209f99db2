package objects

import (
	"bytes"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestTheLossOfTheNewestCharterUndoesNoRevocation(t *testing.T) {
	s := newSite(t, wire.KeyRange{})
	shelf := s.shelf(1)
	s.charter(1, 2000, 0)
	for renewals := range uint64(2) {
		for i := range renewals + 1 {
			s.charter(1, 2010+10*renewals+i, 1)
		}
		paths, err := shelf.charters(t.Context())
		s.must(err)
		s.must(shelf.Home().Delete(t.Context(), paths[len(paths)-1]))
		got, err := shelf.Charter(t.Context(), s.key)
		if err == nil && !bytes.Equal(got.Text, s.signed(0, 1).Text) || (err == nil) != (renewals > 0) {
			t.Errorf("after %d renewals got %+v (%v), want the revocation or else no charter", renewals, got, err)
		}
	}
}
