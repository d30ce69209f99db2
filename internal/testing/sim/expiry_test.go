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
			checker, err := signing.NewChecker(signingtest.Authority(), 20<<20)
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

// A backup that has just started may have a batch ready before it has checked its first
// root, which tells it the time. Notices without their roots hold it in that state.
func TestABackupWaitsForTheTimeBeforeItJudgesExpiry(t *testing.T) {
	c := scenario(t, oneShard)
	checker, err := signing.NewChecker(signingtest.Authority(), 20<<20)
	c.must(err)
	for _, p := range c.sealers {
		p.Skew = checker.Publisher(c.newWrite(keyName(1)).Proof.Group.Signer).Expires.Add(time.Hour).Sub(c.TrueTime())
	}
	c.seals(3)
	c.onSend = func(_, to wire.Peer, m wire.Message) {
		if notice, ok := m.(*wire.Notice); ok && to == 2 {
			notice.SignedRoot = nil
		}
	}
	c.nodes[1].CutPower()
	c.seals(6)
	forged := c.sendAsPrimary(c.newWrite(keyName(1)))
	if c.seals(3); len(forged.attested) > 0 {
		t.Error("a backup attested a write whose credential expired an hour ago")
	}
}
