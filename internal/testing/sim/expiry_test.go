package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/signing"
	"github.com/shardroot/shardroot/internal/net/signing/signingtest"
)

// TestBackupsAllowMinutesForAnExpiredCredential has a credential expire while a batch is
// on its way, as a dishonest primary might claim that it did.
func TestBackupsAllowMinutesForAnExpiredCredential(t *testing.T) {
	for _, over := range []time.Duration{9 * time.Minute, 11 * time.Minute} {
		t.Run(fmt.Sprint(over), func(t *testing.T) {
			c := scenario(t, oneShard)
			checker, err := signing.NewChecker(signingtest.Authority())
			c.must(err)
			c.Blocked = func(_, _ wire.Peer, m wire.Message) bool {
				r, ok := m.(*wire.Replicate)
				return ok && len(r.Batches) > 0
			}
			w, batches := c.newWrite(keyName(1)), len(c.batches)
			c.submit(1, w)
			c.await("the batch", func() bool { return len(c.batches) > batches })
			for _, p := range c.sealers {
				p.Skew = checker.Publisher(w.Proof.Group.Signer).Expires.Add(over).Sub(c.TrueTime())
			}
			c.seals(2)
			c.Blocked = nil
			if c.seals(20); (w.fate.Epoch != 0) != (over < 10*time.Minute) {
				t.Errorf("the write's fate is %+v", w.fate)
			}
		})
	}
}
