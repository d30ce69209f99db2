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
	"github.com/shardroot/shardroot/internal/sealer/ledger"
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
		// former are the keepers of an earlier term, which the archive has left unless it holds it.
		former, onward, removed []wire.Peer
		holds                   bool
	}{
		"all are up":                      {},
		"the archive knows, and few else": {down: []wire.Peer{1, 2, sealers[1], sealers[2]}, refusal: "restored from a backup"},
		"it knows, and a machine is down": {down: []wire.Peer{1, sealers[1]}},
		"a former keeper is dead":         {former: []wire.Peer{5, 6, 7}, down: []wire.Peer{archive, 7}, waits: true},
		"former keepers are cut off":      {former: []wire.Peer{5, 6, 7}, down: []wire.Peer{6, 7}, refusal: "since node-6,node-7 have not"},
		"one of those leads onward":       {former: []wire.Peer{5, 6, 7}, down: []wire.Peer{6, 7}, onward: []wire.Peer{6}},
		"one of those was removed":        {former: []wire.Peer{5, 6, 7}, down: []wire.Peer{6, 7}, removed: []wire.Peer{6}},
		"a former keeper may lie to it":   {former: []wire.Peer{5, 6, 7}, holds: true, down: []wire.Peer{archive, 7}, refusal: "since node-7 have not"},
		"the dead one was removed":        {former: []wire.Peer{5, 6, 7}, holds: true, down: []wire.Peer{archive, 7}, removed: []wire.Peer{7}, waits: true},
		"it may be cut off with removed keepers": {
			former: []wire.Peer{5, 6, 7}, holds: true, down: []wire.Peer{archive, 6, 7}, removed: []wire.Peer{6, 7}, refusal: "archive-1 may go on serving",
		},
		"it is down":                       {down: []wire.Peer{archive}, waits: true},
		"it has yet to hear":               {deaf: []wire.Peer{archive}, waits: true},
		"so is another machine":            {down: []wire.Peer{archive, 4, sealers[2]}, waits: true},
		"two keepers may be beside it":     {down: []wire.Peer{archive, 4}, deaf: []wire.Peer{1}, refusal: "since node-1,node-4 have not"},
		"two sealers could give it leases": {down: []wire.Peer{archive}, deaf: sealers[1:], refusal: "since sealer-2,sealer-3 have not"},
		"it may run an earlier release":    {down: []wire.Peer{archive}, converted: true, refusal: "archive-1 may still run an earlier release"},
		"it has just been upgraded":        {converted: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := &stating{newApplying(t), before, after, test.down, test.deaf}
				s.admit(wire.PeerInfo{ID: wire.NewArchive, Addr: "one:1"})
				s.ledger.Epoch, s.ledger.Sealers, s.ledger.Nodes = 0, nil, []*ledger.Node{nil}
				for _, p := range sealers {
					s.ledger.Sealers = append(s.ledger.Sealers, wire.PeerInfo{ID: p})
				}
				for p := range wire.Peer(7) {
					s.ledger.Nodes = append(s.ledger.Nodes, &ledger.Node{PeerInfo: wire.PeerInfo{ID: p + 1}})
				}
				for _, p := range test.removed {
					s.ledger.Node(p).Standing = ledger.Gone
				}
				s.ledger.Terms = []ledger.Term{
					{Lessors: wire.Lessors{Peers: slices.Concat(test.former, sealers)}, Until: 2, Onward: test.onward},
					{Lessors: wire.Lessors{Peers: append([]wire.Peer{1, 2, 3, 4}, sealers...)}, Until: wire.NoEpoch},
				}
				if s.ledger.Archives[0].StoredStatement = 2; test.converted {
					s.ledger.Archives[0].StoredStatement = 0
				} else if test.holds {
					s.ledger.Archives[0].StoredStatement = 1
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
