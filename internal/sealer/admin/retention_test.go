package admin

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

// A stating sealer's peers give the statement of the epoch after the change, but for those that are down or deaf.
type stating struct {
	*applying
	before, after wire.Message
	down, deaf    []wire.Peer
}

func (s *stating) Ask(to wire.Peer, _ wire.Message) (wire.Message, error) {
	if slices.Contains(s.down, to) {
		return nil, errors.New("it is down")
	} else if slices.Contains(s.deaf, to) {
		return s.before, nil
	}
	return s.after, nil
}

func TestRetainReturnsOnlyOnceNoArchiveCanServeByTheOldRetention(t *testing.T) {
	c := readstest.New(t, readstest.Options{Shape: committest.Small()})
	before, _ := c.Ask(new(wire.StatementRequest))
	c.Seal()
	after, _ := c.Ask(new(wire.StatementRequest))
	archive, sealers := wire.Archive(1), []wire.Peer{wire.Sealer(1), wire.Sealer(2), wire.Sealer(3)}
	for name, test := range map[string]struct {
		down, deaf []wire.Peer
		// converted says that the archive is from before format 6, and has not reported since.
		converted, waits bool
		refusal          string
	}{
		"all are up":                       {},
		"the archive knows, and few else":  {down: []wire.Peer{1, 2, sealers[1], sealers[2]}},
		"it is down":                       {down: []wire.Peer{archive}, waits: true},
		"it has yet to hear":               {deaf: []wire.Peer{archive}, waits: true},
		"so is another machine":            {down: []wire.Peer{archive, 4, sealers[2]}, waits: true},
		"two keepers may be beside it":     {down: []wire.Peer{archive, 4}, deaf: []wire.Peer{1}, refusal: "since node-1,node-4 have not"},
		"two sealers could give it leases": {down: []wire.Peer{archive}, deaf: sealers[1:], refusal: "archive-1 may go on serving"},
		"it may run an earlier release":    {down: []wire.Peer{archive}, converted: true, refusal: "archive-1 may still run an earlier release"},
		"it has just been upgraded":        {converted: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := &stating{newApplying(t), before, after, test.down, test.deaf}
				s.admit(wire.PeerInfo{ID: wire.NewArchive, Addr: "one:1"})
				s.ledger.Epoch, s.ledger.Archives[0].Lessors.Peers = 0, append([]wire.Peer{1, 2, 3, 4}, sealers...)
				if test.converted {
					s.ledger.Archives[0].Lessors = wire.Lessors{}
				}
				s.desk.Sealer, s.desk.Welcome.Settings.EpochInterval = s, 2*time.Second
				began := time.Now()
				change := &wire.Amendment{Archive: &wire.ArchiveChange{Retain: &wire.Retention{For: time.Second}}}
				done, err := wire.As[*wire.Done](s.desk.amend(t.Context(), s.State(), pki.Identity{}, change, wire.Grantor{}))
				if (err != nil) != (test.refusal != "") || err != nil && !strings.Contains(err.Error(), test.refusal) {
					t.Fatalf("got %v, want the refusal %q", err, test.refusal)
				} else if err != nil {
					return
				}
				if took := time.Since(began) + done.Wait; test.waits && took <= wire.ServingTime || !test.waits && took > 0 {
					t.Errorf("the operator is kept for %v, want a wait for the lease: %v", took, test.waits)
				}
			})
		})
	}
}
