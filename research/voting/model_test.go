package model

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
)

var (
	seeds  = flag.Int("seeds", 20, "runs of each scenario")
	rounds = flag.Int("rounds", 2, "rounds of the exhaustive search")
)

// who reads capitals as sealers, and small letters as the nodes on the same machines.
func who(n int, names string) (s Set) {
	for _, c := range names {
		if c < 'a' {
			s |= 1 << (c - 'A')
		} else {
			s |= 1 << (n + int(c-'a'))
		}
	}
	return s
}

func TestToday(t *testing.T) {
	for _, c := range []struct {
		name, back string
		nodes      int
		fork       bool
	}{
		{"one machine is copied", "Aa", 3, false},
		{"unkept-root-is-shown-late", "AB", 3, true},
		{"copied-majority-signs-twice, however many nodes", "ABab", 7, true},
	} {
		history := Today(c.nodes, who(3, c.back))
		if t.Logf("%s: %s", c.name, strings.Join(history, "; ")); (history != nil) != c.fork {
			t.Error(c.name)
		}
	}
}

func TestExhaustive(t *testing.T) {
	for _, c := range []struct {
		n, k        int
		liars, back string
		flaw        Flaw
		fork        bool
	}{
		{1, 3, "", "A", None, false},
		{3, 3, "", "Aa", None, false},
		{3, 3, "", "ABC", None, false},
		{3, 3, "A", "", None, false},
		{3, 4, "", "ABC", None, false},
		{3, 4, "Aa", "", None, false},
		{5, 5, "", "Aa", None, false},
		{5, 5, "", "ABCDE", None, false},
		{5, 5, "A", "", None, false},
		{3, 7, "", "ABab", None, false},
		{3, 7, "Aa", "BCb", None, false},
		{3, 6, "Aa", "BC", None, false},
		{5, 12, "ABab", "CDEc", None, false},
		// What stays impossible.
		{3, 3, "", "ABab", None, true},
		{3, 3, "Aa", "", None, true},
		{3, 4, "", "ABab", None, true},
		{3, 7, "", "Aabc", None, true},
		{5, 12, "", "Aabcd", None, true},
		// Weaker rules.
		{3, 3, "", "A", TrustDisks, true},
		{3, 7, "", "AB", SealersOnly, true},
		{3, 7, "A", "", SealersOnly, true},
		{3, 7, "", "AB", NoPromise, true},
		{3, 3, "", "Aa", NoBoots, true},
		{3, 3, "", "Aa", OneFewer, true},
		{3, 7, "", "", NoLock, true},
	} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			states, fork := Explore(Rules{c.n, c.flaw}, c.k, who(c.n, c.liars), who(c.n, c.back), *rounds)
			t.Logf("%d+%-2d liars %-5q back %-7q %7d states, fork=%-5v %s", c.n, c.k, c.liars, c.back, states, fork, c.flaw)
			if fork != c.fork {
				t.Fail()
			}
		})
	}
}

// TestTable derives what each shape bears from the quorum rule alone.
func TestTable(t *testing.T) {
	for _, n := range []int{1, 2, 3, 4, 5, 7} {
		for _, k := range []int{3, 4, 5, 6, 7, 8, 9, 10, 11, 12} {
			r, keepers, all := Rules{N: n}, first(k)<<n, first(n+k)
			machines := func(m int) Set { return first(min(m, n)) | first(min(m, k))<<n }
			most := func(ok func(int) bool) (m int) {
				for m < k && ok(m+1) {
					m++
				}
				return m
			}
			minority := first((n - 1) / 2)
			allBack := Overlap(r, k, 0, first(n))
			twoNodesDown := r.Quorum(keepers, all&^(3<<n), all)
			t.Logf("%d+%-2d all sealers back %v; machines back %d, lying %d; sealers lying %d; machines down %d, and at a restart %d; two nodes down %v", n, k, allBack,
				most(func(m int) bool { return Overlap(r, k, 0, machines(m)) }),
				most(func(m int) bool { return m <= minority.Len() && Overlap(r, k, machines(m), 0) }),
				most(func(m int) bool { return m <= minority.Len() && Overlap(r, k, first(m), 0) }),
				most(func(m int) bool { return r.Quorum(keepers, all&^machines(m), all&^machines(m)) }),
				most(func(m int) bool { return r.Quorum(keepers, all&^machines(m), 0) }), twoNodesDown)
			if !allBack || !twoNodesDown {
				t.Fail()
			}
		}
	}
}

// In the repository's test of copied-majority-signs-twice, two machines of four run on by themselves.
func TestTwoMachinesOfFourAreNoQuorum(t *testing.T) {
	if originals := who(3, "ABab"); (Rules{N: 3}).Quorum(who(3, "abcd"), originals, originals) {
		t.Fail()
	}
}

func TestRandom(t *testing.T) {
	type row struct {
		n, nodes, k             int
		back, liars, dead, lost string
		flaw                    Flaw
		want                    string // a verdict that must occur; if it is OK or HistoryLost, no worse one may
	}
	for _, c := range []row{
		{1, 3, 3, "abc", "", "", "", None, OK},
		{3, 3, 3, "", "", "C", "", None, OK},
		{3, 3, 3, "Aa", "", "", "", None, OK},
		{3, 3, 3, "in turn", "", "", "", None, OK},
		{3, 3, 3, "AB", "", "", "", None, HistoryLost},
		{3, 3, 3, "ABC", "", "", "", None, HistoryLost},
		{3, 3, 3, "", "A", "", "", None, OK},
		{3, 3, 3, "", "", "Cc", "c", None, OK},
		{3, 4, 4, "", "", "Cc", "", None, OK},
		{3, 4, 4, "Bb", "", "Cc", "", None, HistoryLost},
		{3, 4, 4, "", "Aa", "", "", None, OK},
		{5, 5, 5, "Aa", "", "Ee", "", None, OK},
		{5, 5, 5, "ABCD", "", "", "", None, HistoryLost},
		{3, 10, 7, "ABab", "", "", "", None, HistoryLost},
		{3, 10, 7, "BCb", "Aa", "", "", None, HistoryLost},
		{5, 10, 7, "Bb", "Aa", "j", "", None, OK},
		{3, 9, 6, "Aa", "", "hi", "", None, OK},
		{5, 15, 12, "c", "ABab", "no", "", None, OK},
		{5, 15, 12, "", "", "DEdekl", "", None, OK},
		// What stays impossible.
		{3, 3, 3, "ABab", "", "", "", None, TwoRoots},
		{3, 3, 3, "", "", "Cc", "", None, Stuck},
		// Weaker rules, and rival designs.
		{3, 3, 3, "A", "", "", "", TrustDisks, TwoRoots},
		{3, 7, 7, "AB", "", "", "", SealersOnly, TwoRoots},
		{3, 3, 3, "", "", "C", "", SealersOnly, Stuck},
		{3, 3, 3, "AB", "", "", "", NoPromise, TwoRoots},
		{3, 3, 3, "Aa", "", "", "", NoBoots, TwoRoots},
		{3, 3, 3, "Aa", "", "", "", OneFewer, TwoRoots},
		{3, 7, 7, "", "", "g", "", AllKeepers, Stuck},
		{3, 7, 7, "", "A", "", "", NoLock, TwoRoots},
		{3, 3, 3, "", "", "", "", NoFsync, TwoRoots},
		{3, 7, 7, "", "A", "", "", OneVote, Stuck},
		{3, 7, 7, "", "A", "", "", SignEarly, TwoRoots},
		{3, 7, 7, "", "A", "", "", NoChecks, BadRoot},
	} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			s := Scenario{Rules: Rules{c.n, c.flaw}, Nodes: c.nodes, Keepers: c.k, Liars: who(c.n, c.liars), Dead: who(c.n, c.dead), Lost: who(c.n, c.lost)}
			if s.InTurn = c.back == "in turn"; !s.InTurn {
				s.Back = who(c.n, c.back)
			}
			sound := c.want == OK || c.want == HistoryLost
			counts, firstSeed, roots, runs := map[string]int{}, map[string]int{}, 0, 0
			for ; runs < *seeds && sound || !sound && counts[c.want] == 0 && runs < 100000; runs++ {
				verdict, heights := Run(s, uint64(runs))
				if counts[verdict]++; counts[verdict] == 1 {
					firstSeed[verdict] = runs
				}
				roots += heights
			}
			var found []string
			for verdict, count := range counts {
				found = append(found, fmt.Sprintf("%s x%d", verdict, count))
				if sound && verdict != OK && verdict != c.want {
					t.Errorf("%s, first with seed %d", verdict, firstSeed[verdict])
				}
			}
			slices.Sort(found)
			t.Logf("%d+%d of %d, back %q, liars %q, dead %q, lost %q [%s]: %d runs, %d roots in storms: %s", c.n, c.k, c.nodes, c.back, c.liars, c.dead, c.lost, c.flaw, runs, roots, strings.Join(found, ", "))
			if !sound && counts[c.want] == 0 {
				t.Errorf("%s was not found", c.want)
			}
		})
	}
}
