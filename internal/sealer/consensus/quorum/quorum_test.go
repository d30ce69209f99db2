package quorum_test

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/consensus/quorum"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
)

// peers reads nodes as digits, and sealers as the letters from a on.
func peers(names string) (all []wire.Peer) {
	for _, name := range names {
		if name >= 'a' {
			all = append(all, wire.Sealer(int(name-'a'+1)))
		} else {
			all = append(all, wire.Node(int(name-'0')))
		}
	}
	return all
}

func mark(count, index uint64) wire.LogMark {
	return wire.LogMark{Ballot: wire.Ballot{Count: count}, Index: index}
}

func answer(m wire.LogMark) *wire.KeeperAnswer {
	return &wire.KeeperAnswer{Register: wire.Register{Mark: wire.SignedMark{LogMark: m}}}
}

// asked returns a Tracker of three sealers that has asked everyone at time zero, and heard m from some.
func asked(lost, answered string, m wire.LogMark) *quorum.Tracker {
	t := quorum.New(peers("abc"), peers(lost))
	for _, p := range peers("123456789abc") {
		t.Asked(p, 0)
	}
	for _, p := range peers(answered) {
		t.Hear(p, answer(m), 0)
	}
	return t
}

func TestQuorums(t *testing.T) {
	const soon, late = 100 * time.Millisecond, 2 * time.Second
	for _, c := range []struct {
		name, keepers, former, answered, lost string
		after                                 time.Duration
		kept, founds                          bool
	}{
		{"all", "123", "", "123abc", "", soon, true, true},
		{"a majority", "123", "", "12abc", "", soon, true, false},
		{"a majority and no sealer", "123", "", "12", "", soon, true, false},
		{"all and one sealer", "123", "", "123a", "", soon, true, false},
		{"all and most sealers", "123", "", "123ab", "", soon, true, true},
		{"one and all sealers, while others may answer", "123", "", "1abc", "", soon, false, false},
		{"one and all sealers", "123", "", "1abc", "", late, true, false},
		{"one and most sealers", "123", "", "1ab", "", late, false, false},
		{"only the sealers", "123", "", "abc", "", late, false, false},
		{"two of four and all sealers", "1234", "", "12abc", "", late, true, false},
		{"one of four and all sealers", "1234", "", "1abc", "", late, false, false},
		{"two of five and all sealers", "12345", "", "12abc", "", late, true, false},
		{"three of six and all sealers", "123456", "", "123abc", "", late, false, false},
		{"five of nine", "123456789", "", "12345abc", "", soon, true, false},
		{"six of nine", "123456789", "", "123456ab", "", soon, true, true},
		{"others than the keepers", "123", "", "456abc", "", late, false, false},
		{"only the new committee", "456", "123", "456ab", "", late, false, false},
		{"only the former", "456", "123", "123ab", "", late, false, false},
		{"most of both", "456", "123", "1245ab", "", soon, true, false},
		{"both", "456", "123", "123456ab", "", soon, true, true},
		{"one is lost", "123", "", "12ab", "3", late, true, true},
		{"one is called lost, and may yet answer", "123", "", "12ab", "3", soon, true, false},
		{"only a lost one and all sealers", "123", "", "abc", "3", late, false, false},
		{"a lost sealer", "123", "", "123a", "b", late, true, false},
		{"no committee", "", "", "123abc", "", late, false, false},
	} {
		tracker, committee := asked(c.lost, c.answered, mark(1, 5)), keeper.Committee{Keepers: peers(c.keepers), Former: peers(c.former)}
		kept := tracker.ToKeep(committee, mark(1, 5), c.after).Short == 0
		founds := tracker.ToFound(committee, func(r quorum.Record) bool { return r.Promise.Count == 1 }, c.after).Short == 0
		if kept != c.kept || founds != c.founds {
			t.Errorf("%s: kept %v and founds %v, want %v and %v", c.name, kept, founds, c.kept, c.founds)
		}
	}
}

func TestOnlyAMarkOfTheSameGroupKeepsAnEntry(t *testing.T) {
	for shown, want := range map[wire.LogMark]bool{mark(2, 5): true, mark(2, 9): true, mark(2, 4): false, mark(1, 9): false, mark(3, 9): false} {
		if got := asked("", "123", shown).ToKeep(keeper.Committee{Keepers: peers("123")}, mark(2, 5), 0).Short == 0; got != want {
			t.Errorf("%+v keeps entry 5 of group 2: %v, want %v", shown, got, want)
		}
	}
}

func TestALateAnswerLowersNothing(t *testing.T) {
	tracker := asked("", "1", mark(2, 5))
	tracker.Hear(1, answer(mark(1, 9)), 0)
	if promise, highest := tracker.Highest(); promise.Count != 2 || highest != mark(2, 5) || !tracker.Marked(1, mark(2, 5)) {
		t.Errorf("the highest are %+v and %+v", promise, highest)
	}
}

func TestSilenceCountsFromTheFirstRequestThatIsOwed(t *testing.T) {
	tracker := asked("2", "1", mark(1, 1))
	for _, p := range peers("12") {
		tracker.Asked(p, 2*time.Second)
	}
	if one, two := tracker.Silence(1, 3*time.Second), tracker.Silence(2, 3*time.Second); one != time.Second || two != 3*time.Second {
		t.Errorf("the silences are %v and %v, want 1s and 3s", one, two)
	}
	if tracker.Hear(2, answer(mark(1, 1)), 3*time.Second); tracker.Excused(2, time.Minute) {
		t.Error("a keeper that is called lost and answers is excused")
	}
	if got := tracker.Silence(3, time.Hour); got != 0 {
		t.Errorf("a node that was last asked an hour ago has been silent for %v", got)
	}
}
