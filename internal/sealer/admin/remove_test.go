package admin

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/leave"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// twoArchives is a standIn with two archives whose last reports have the epochs before 10.
type twoArchives struct {
	*standIn
	reports bool // the second goes on reporting
	vouch   func() (wire.Message, error)
}

func (s *twoArchives) State() *ledger.State {
	state := s.standIn.State()
	for i := range 2 {
		a := wire.ArchiveInfo{PeerInfo: wire.PeerInfo{ID: wire.Archive(i + 1)}, ArchiveReport: wire.ArchiveReport{Seen: 10, Kept: wire.EpochSet{{End: 10}}}}
		if s.reports {
			a.Seen = state.Epoch
		}
		state.Archives = append(state.Archives, ledger.Archive{ArchiveInfo: a})
	}
	return state
}

func (s *twoArchives) Ask(to wire.Peer, request wire.Message) (wire.Message, error) {
	if to.IsArchive() {
		return s.vouch()
	}
	return s.standIn.Ask(to, request)
}

func TestAnArchiveIsRemovedOnlyOnWhatOthersShowAfterTheRequest(t *testing.T) {
	has := func(first, end uint64) func() (wire.Message, error) {
		return func() (wire.Message, error) {
			return &wire.ArchiveReport{Kept: wire.EpochSet{{First: first, End: end}}}, nil
		}
	}
	fails := func(err error) func() (wire.Message, error) {
		return func() (wire.Message, error) { return nil, err }
	}
	for name, c := range map[string]struct {
		twoArchives
		nodesLack, removed bool
	}{
		"the other has everything":     {twoArchives: twoArchives{reports: true, vouch: has(0, 10)}, removed: true},
		"it has just died":             {twoArchives: twoArchives{vouch: fails(errors.New("connection refused"))}},
		"it has lost a volume":         {twoArchives: twoArchives{reports: true, vouch: has(1, 10)}},
		"it is still reading":          {twoArchives: twoArchives{reports: true, vouch: fails(wire.Failf(wire.Waiting, "reading"))}},
		"it lacks what the nodes have": {twoArchives: twoArchives{reports: true, vouch: has(0, 9)}, removed: true},
		"it lacks what the nodes lack": {twoArchives: twoArchives{reports: true, vouch: has(0, 9)}, nodesLack: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := &c.twoArchives
				s.standIn = newStandIn()
				s.desk.Sealer, s.shardsThen = s, make([]wire.SealedShard, 1)
				s.report = func(wire.Peer, uint64) *wire.Report {
					if c.nodesLack {
						return &wire.Report{Gaps: []wire.Gap{{First: 9, Last: 9}}}
					}
					return new(wire.Report)
				}
				if _, err := s.desk.remove(t.Context(), s.State(), wire.Amendment{Remove: wire.Archive(1)}); (err == nil) != c.removed || (len(s.amended) > 0) != c.removed {
					t.Errorf("got %v after committing %+v", err, s.amended)
				}
			})
		})
	}
}

// fourKeepers is a standIn with an empty fourth node. Node 3 has died just before it began.
type fourKeepers struct{ *standIn }

func (s fourKeepers) State() *ledger.State {
	state := s.standIn.State()
	state.Nodes, state.Committee.Keepers = append(state.Nodes, &ledger.Node{PeerInfo: wire.PeerInfo{ID: 4}}), []wire.Peer{1, 2, 3, 4}
	return state
}

func (s fourKeepers) SilentKeepers() []wire.Peer {
	if time.Since(s.began) > leave.KeeperPatience {
		return []wire.Peer{3}
	}
	return nil
}

func TestAKeeperIsNotRemovedBesideOneThatHasJustDied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := fourKeepers{newStandIn()}
		s.desk.Sealer = s
		_, err := s.desk.remove(t.Context(), s.State(), wire.Amendment{Remove: 4})
		wantRefusal(t, err, "too few keepers")
	})
}

func TestARemovalIsNotOfferedIfTheKeepersHaveChangedSinceItsCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := fourKeepers{newStandIn()}
		s.desk.Sealer = s
		checked := s.State()
		checked.Committee.Version++
		if _, err := s.desk.commitRemoval(t.Context(), wire.Amendment{Remove: 4}, checked); !errors.Is(err, ledger.ErrOvertaken) || len(s.amended) > 0 {
			t.Errorf("got %v after committing %+v", err, s.amended)
		}
	})
}

func TestABackupThatIsBrieflyBehindHoldsUpNoMachine(t *testing.T) {
	var s survey
	look := func(epoch uint64, unhealthy ...wire.Peer) (whole bool) {
		s.take(&leave.Facts{State: new(ledger.State), Status: &wire.Status{Epoch: epoch, Shards: []wire.ShardStatus{{Unhealthy: unhealthy}}}})
		return len(s.facts.Status.Shards[0].Unhealthy) == 0
	}
	if look(10, 2) || !look(11) {
		t.Error("the first looks do not go by the status")
	}
	if then := s.oldest; !look(13, 2) || s.oldest != then {
		t.Errorf("a short lapse counts, or the answer is dated %d and not %d", s.oldest, then)
	}
	if look(14, 2) {
		t.Error("a lasting lapse does not count")
	}
}
