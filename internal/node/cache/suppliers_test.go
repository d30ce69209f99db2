package cache

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestAHomeStaysWithABackupOnlyIfThatIsQuicker(t *testing.T) {
	const epochs, quick, slow = 1000, slowSupply / 2, 3 * slowSupply
	for _, c := range []struct {
		took        [3]time.Duration // by the primary and the backups
		member      int
		least, most int // of the epochs that it supplies
	}{
		{[...]time.Duration{quick, 0, 0}, 0, epochs, epochs},
		{[...]time.Duration{slow, quick, quick}, 1, epochs * 9 / 10, epochs},
		{[...]time.Duration{slow, slow, quick}, 2, epochs * 8 / 10, epochs},
		{[...]time.Duration{slow, slow, slow}, 0, epochs * 3 / 4, epochs},
	} {
		s := &Shard{Route: wire.Route{Primary: 1, Members: []wire.Peer{1, 2, 3}}, following: new(following)}
		var supplied [3]int
		for age := range uint64(epochs) {
			p := s.supplier()
			supplied[p-1]++
			s.noteLag(p, c.took[p-1], 0, age)
		}
		if got := supplied[c.member]; got < c.least || got > c.most {
			t.Errorf("members that take %v supplied %v epochs", c.took, supplied)
		}
	}
}
