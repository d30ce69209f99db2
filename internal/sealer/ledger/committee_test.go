package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
)

// settleKeepers applies what a leader would propose until that is nothing, and returns the keepers.
func settleKeepers(t *testing.T, l *Ledger, silent map[wire.Peer]time.Duration) []wire.Peer {
	t.Helper()
	for range 20 {
		next := l.NextCommittee(func(p wire.Peer) time.Duration { return silent[p] })
		if next == nil {
			return l.Committee.Keepers
		}
		before, data := l.Committee, codec.Append(nil, &Entry{Committee: next})
		apply(t, l, &Entry{Committee: PeekCommittee(data)})
		if l.Committee.Version != before.Version+1 {
			t.Fatalf("%v was not taken after %v", next, before)
		}
		newcomers := len(slices.DeleteFunc(slices.Clone(next.Keepers), func(p wire.Peer) bool { return slices.Contains(before.Keepers, p) }))
		if proven := len(next.Keepers) - newcomers; newcomers > 1 && len(next.Keepers) > keeper.MinKeepers && proven < keeper.Majority(len(next.Keepers)) {
			t.Fatalf("%v rests on newcomers", next)
		}
	}
	t.Fatalf("the committee does not settle: %v", l.Committee)
	return nil
}

func TestTheCommitteeFollowsTheNodes(t *testing.T) {
	l := started(t)
	want := func(silent map[wire.Peer]time.Duration, keepers ...wire.Peer) {
		t.Helper()
		if got := settleKeepers(t, l, silent); !slices.Equal(got, keepers) {
			t.Fatalf("with %v silent the keepers are %v, want %v", silent, got, keepers)
		}
	}
	// Nodes 2 and 5 share a domain.
	want(map[wire.Peer]time.Duration{5: time.Second}, 1, 2, 3, 4)
	want(nil, 1, 2, 3, 4)
	want(map[wire.Peer]time.Duration{2: time.Second, 3: time.Second}, 1, 3, 4, 5)
	want(map[wire.Peer]time.Duration{3: KeeperAbsence}, 1, 3, 4, 5)
	want(map[wire.Peer]time.Duration{3: KeeperAbsence, 4: KeeperAbsence}, 1, 3, 4, 5)
	want(nil, 1, 3, 4, 5)
	l.putNode(wire.PeerInfo{ID: 6, Domain: "6"})
	want(nil, 1, 3, 4, 5, 6)
	want(map[wire.Peer]time.Duration{6: time.Second}, 1, 3, 4, 5, 6)
	want(map[wire.Peer]time.Duration{6: time.Second, 3: time.Second, 1: time.Second}, 1, 3, 4, 5, 6)
	want(map[wire.Peer]time.Duration{6: time.Second, 3: time.Second}, 1, 3, 4, 5)
	want(nil, 1, 3, 4, 5, 6)
	want(map[wire.Peer]time.Duration{3: KeeperAbsence}, 1, 4, 5, 6)
	want(map[wire.Peer]time.Duration{6: KeeperAbsence}, 1, 3, 4, 5)
	want(map[wire.Peer]time.Duration{6: time.Second}, 1, 3, 4, 5)
	amend(t, l, wire.Amendment{Drain: 5}, "")
	want(nil, 1, 2, 3, 4, 6)
	gone := *l.Node(4)
	gone.Standing = Gone
	l.setNode(&gone)
	want(nil, 1, 2, 3, 6)

	for i := 7; i <= 60; i++ {
		l.putNode(wire.PeerInfo{ID: wire.Node(i), Domain: fmt.Sprint(i)})
	}
	if got := settleKeepers(t, l, nil); len(got) != keeper.MaxKeepers || !slices.Equal(reopened(t, l).Committee.Keepers, got) {
		t.Errorf("the keepers are %v, and %v in a snapshot", got, reopened(t, l).Committee.Keepers)
	}
	left := l.Committee.Keepers[7]
	if got := settleKeepers(t, l, map[wire.Peer]time.Duration{left: time.Second}); len(got) != keeper.MaxKeepers || slices.Contains(got, left) {
		t.Errorf("the keepers are %v, want another for %v", got, left)
	}
}

func TestTwoSilentKeepersOfSixStayOnlyIfTheyAreOneSite(t *testing.T) {
	for silent, want := range map[[2]wire.Peer]int{{1, 4}: 6, {1, 2}: 4} {
		l := started(t)
		for i := range 6 {
			next := Node{PeerInfo: wire.PeerInfo{ID: wire.Node(i + 1), Domain: fmt.Sprint(i), Site: fmt.Sprint(i % 3)}}
			if old := l.Node(next.ID); old != nil {
				next.Holds = old.Holds
			}
			l.setNode(&next)
		}
		settleKeepers(t, l, nil)
		if got := settleKeepers(t, l, map[wire.Peer]time.Duration{silent[0]: time.Second, silent[1]: time.Second}); len(got) != want {
			t.Errorf("with %v silent the keepers are %v, want %d", silent, got, want)
		}
	}
}

func TestOnlyARemovalLowersTheCommitteesLimits(t *testing.T) {
	l := started(t)
	for i := 6; i <= 30; i++ {
		l.putNode(wire.PeerInfo{ID: wire.Node(i), Domain: fmt.Sprint(i)})
	}
	settleKeepers(t, l, nil)
	silent := map[wire.Peer]time.Duration{}
	for i := 30; i > 3; i-- {
		silent[wire.Node(i)] = KeeperAbsence
		settleKeepers(t, l, silent)
	}
	if c := reopened(t, l).Committee; len(c.Keepers) != 10 || c.MayGoBack(len(c.Keepers)) != 4 {
		t.Errorf("with three nodes left, the committee is %+v", c)
	}
	for p := range silent {
		gone := *l.Node(p)
		gone.Standing = Gone
		l.setNode(&gone)
	}
	if got := settleKeepers(t, l, nil); len(got) != 3 || l.Committee.Meeting(3) != 1 {
		t.Errorf("with the others removed, the committee is %+v", l.Committee)
	}
}

func TestAnUpgradeDrawsNoKeeperThatHasNeverRun(t *testing.T) {
	l := started(t)
	seal(t, l, nil)
	l.putNode(wire.PeerInfo{ID: 6, Domain: "new"})
	if got := l.FirstCommittee().Keepers; len(got) != 5 || slices.Contains(got, 6) {
		t.Errorf("the keepers are %v, want all but the new one", got)
	}
}

func TestADrainedNodeIsAKeeperOnlyWhileItIsNeeded(t *testing.T) {
	l := started(t)
	l.putNode(wire.PeerInfo{ID: 6, Domain: "6"})
	settleKeepers(t, l, nil)
	amend(t, l, wire.Amendment{Drain: 4}, "")
	amend(t, l, wire.Amendment{Drain: 6}, "")
	dead := map[wire.Peer]time.Duration{3: KeeperAbsence}
	if got := settleKeepers(t, l, dead); !slices.Contains(got, 4) {
		t.Errorf("beside a dead node the keepers are %v, too few of which answer for a founding", got)
	}
	for _, silent := range []map[wire.Peer]time.Duration{nil, dead} {
		if got := settleKeepers(t, l, silent); len(got) != 3 || slices.Contains(got, 4) || slices.Contains(got, 6) {
			t.Errorf("with %v silent the keepers are %v, want no drained one", silent, got)
		}
	}
}

func TestKeepersAreRemovedOneAtATime(t *testing.T) {
	l := started(t)
	l.putNode(wire.PeerInfo{ID: 6, Domain: "6", Key: wire.Hash{6}})
	settleKeepers(t, l, nil)
	amend(t, l, wire.Amendment{Remove: 6}, "")
	amend(t, l, wire.Amendment{Remove: 4}, "the keepers are changing")
	settleKeepers(t, l, nil)
	amend(t, l, wire.Amendment{Remove: 4}, "")
}

func TestAnUpgradeNeedsOnlyTwoThirdsOfTheNodes(t *testing.T) {
	for dead := wire.Peer(1); dead <= 5; dead++ {
		l := started(t)
		seal(t, l, nil)
		if l.Committee = l.FirstCommittee(); len(l.Committee.Keepers) != 5 {
			t.Fatalf("the keepers are %v, want all five nodes", l.Committee.Keepers)
		}
		if got := settleKeepers(t, l, map[wire.Peer]time.Duration{dead: time.Minute}); len(got) != 4 {
			t.Errorf("without %v the keepers become %v, want one of each domain", dead, got)
		}
	}
}

func TestVolunteersAreKeepersOnlyWhereTheOwnNodesAreTooFew(t *testing.T) {
	l := started(t)
	volunteer := func(i int) wire.PeerInfo { return wire.PeerInfo{ID: wire.Node(i), Domain: fmt.Sprint(i)}.AsVolunteer() }
	own := settleKeepers(t, l, nil)
	for i := 6; i <= 40; i++ {
		l.putNode(volunteer(i))
	}
	for _, silent := range []map[wire.Peer]time.Duration{nil, {3: time.Second}, {3: KeeperAbsence, 4: KeeperAbsence}, nil} {
		if got := settleKeepers(t, l, silent); !slices.Equal(got, own) {
			t.Errorf("with %v silent the keepers are %v, want %v as without volunteers", silent, got, own)
		}
	}
	for _, p := range []wire.Peer{3, 4} {
		gone := *l.Node(p)
		gone.Standing = Gone
		l.setNode(&gone)
		settleKeepers(t, l, nil)
	}
	if got := l.Committee.Keepers; len(got) != keeper.MaxKeepers {
		t.Errorf("with own nodes in two domains the keepers are %v, want volunteers among them", got)
	}
	l.putNode(wire.PeerInfo{ID: 41, Domain: "41"})
	if got := settleKeepers(t, l, map[wire.Peer]time.Duration{41: KeeperAbsence}); len(got) != keeper.MaxKeepers {
		t.Errorf("beside an own node that has never run the keepers are %v, want them unchanged", got)
	}
	ran := *l.Node(41)
	ran.BootCount++
	l.setNode(&ran)
	if got := settleKeepers(t, l, nil); len(got) != 3 || got[2] != 41 || l.Committee.Meeting(3) != 1 {
		t.Errorf("with own nodes in three domains again, the committee is %+v", l.Committee)
	}
}

// Release 17d23150 did not record who is a volunteer, and made keepers of them.
func TestAnOpenInvitationsDomainLosesItsKeeper(t *testing.T) {
	l := started(t)
	own := settleKeepers(t, l, nil)
	l.setNode(&Node{PeerInfo: wire.PeerInfo{ID: 6, Domain: "volunteers"}, BootCount: 1})
	if got := settleKeepers(t, l, nil); !slices.Contains(got, 6) {
		t.Fatalf("the keepers are %v, want the new node among them", got)
	}
	l.Invitations = []Invitation{{Place: wire.PeerInfo{Domain: "volunteers"}, Machines: 5, Admitted: 1}}
	if got := settleKeepers(t, l, map[wire.Peer]time.Duration{6: KeeperAbsence}); !slices.Equal(got, own) {
		t.Errorf("the keepers are %v, want %v", got, own)
	}
}

func TestAnOpenInvitationToAnOwnDomainLeavesItsKeeper(t *testing.T) {
	l := started(t)
	own := settleKeepers(t, l, nil)
	l.putNode(wire.PeerInfo{ID: 6, Domain: "volunteers"}.AsVolunteer())
	for _, p := range own {
		added := wire.PeerInfo{ID: 6 + p, Domain: l.Node(p).Domain}
		l.Invitations = append(l.Invitations, Invitation{Place: wire.PeerInfo{Domain: added.Domain}, Machines: 5, Admitted: 1})
		// The mark follows the join.
		for _, n := range []*Node{{PeerInfo: added}, {PeerInfo: added.AsVolunteer(), BootCount: 1}} {
			l.setNode(n)
			if got := settleKeepers(t, l, map[wire.Peer]time.Duration{added.ID: time.Duration(1-n.BootCount) * KeeperAbsence}); !slices.Equal(got, own) {
				t.Fatalf("beside %+v the keepers are %v, want %v", n.PeerInfo, got, own)
			}
		}
	}
}
