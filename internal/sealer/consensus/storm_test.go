package consensus_test

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
	"github.com/shardroot/shardroot/internal/testing/known"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

var (
	seeds     = flag.Uint64("seeds", 4, "how many histories each kind of storm has")
	firstSeed = flag.Uint64("seed", 0, "the first seed")
	story     = flag.Bool("story", false, "print the faults and the sealers' logs")
)

// A storm says which faults a history may have. The first sealers and the first nodes may go back: return from old
// or empty disks, or get twins. The last of each may be dead when the storm is over.
type storm struct {
	sealers, keepers, nodes int
	backSealers, backNodes  int
	deadSealers, deadNodes  int
	namedLost               bool
	added                   int // how many of the sealers join on the way
}

var storms = map[string]storm{
	"three become five, and a machine goes back": {sealers: 5, added: 2, keepers: 3, nodes: 3, backSealers: 1, backNodes: 1},
	"three become five, and all go back":         {sealers: 5, added: 2, keepers: 4, nodes: 6, backSealers: 5},
	"one machine of three goes back":             {sealers: 3, keepers: 3, nodes: 3, backSealers: 1, backNodes: 1},
	"one sealer, and a node goes back":           {sealers: 1, keepers: 3, nodes: 3, backNodes: 1},
	"all three sealers go back":                  {sealers: 3, keepers: 3, nodes: 6, backSealers: 3},
	"a dead machine of three is named":           {sealers: 3, keepers: 3, nodes: 3, deadSealers: 1, deadNodes: 1, namedLost: true},
	"four keepers of eight, one machine back":    {sealers: 3, keepers: 4, nodes: 8, backSealers: 1, backNodes: 1},
	"one machine dead, and a node goes back":     {sealers: 3, keepers: 4, nodes: 8, backNodes: 1, deadSealers: 1, deadNodes: 1},
	"five keepers, and one machine goes back":    {sealers: 3, keepers: 5, nodes: 7, backSealers: 1, backNodes: 1},
	"all sealers and a node of six go back":      {sealers: 3, keepers: 6, nodes: 8, backSealers: 3, backNodes: 1},
	"a site is dead, and a node goes back":       {sealers: 5, keepers: 9, nodes: 9, backNodes: 1, deadSealers: 2, deadNodes: 3},
	"twelve keepers, and two machines go back":   {sealers: 5, keepers: 12, nodes: 16, backSealers: 2, backNodes: 2},
	"twelve keepers, all sealers and two nodes":  {sealers: 5, keepers: 12, nodes: 12, backSealers: 5, backNodes: 2},
}

// blow runs forty faults, and then lets all that are not dead run on a sound network.
func (s storm) blow(t *testing.T, seed uint64) *world {
	w := newWorld(t, seed, s.sealers, s.keepers, s.nodes)
	if *story {
		w.Story = os.Stdout
	}
	w.firstSeats, w.madeSeats = s.sealers-s.added, s.sealers-s.added
	for _, m := range w.sealers()[w.firstSeats:] {
		m.Disk.Files = sim.NewFiles()
	}
	back := slices.Concat(w.sealers()[:s.backSealers], w.nodes()[:s.backNodes])
	dead := slices.Concat(w.sealers()[s.sealers-s.deadSealers:], w.nodes()[s.nodes-s.deadNodes:])
	if s.namedLost {
		w.lost = []wire.Peer{wire.Node(s.nodes)}
	}
	copies := map[*member][]*sim.Files{}
	for _, m := range back {
		copies[m] = []*sim.Files{sim.NewFiles(), m.Disk.Files.Clone()}
	}
	oldDisk := func(m *member) *sim.Files {
		all := copies[m]
		if w.Chance(75) {
			all = all[max(0, len(all)-3):]
		}
		return all[w.Rand.IntN(len(all))].Clone()
	}
	w.exchange = func(keeper.Committee) (next []wire.Peer) {
		if s.nodes > s.keepers && w.Chance(10) {
			for _, i := range w.Rand.Perm(s.nodes)[:s.keepers] {
				next = append(next, wire.Node(i+1))
			}
		}
		return next
	}
	w.MaxDelay, w.LossPercent, w.DoublePercent, w.ReorderPercent, w.lateness = 40*time.Millisecond, 4, 2, 20, 6*time.Second
	start(w.sealers()...)
	w.World.Run(time.Second)
	for range 40 {
		switch fault, victim := w.Rand.IntN(21), w.originals()[w.Rand.IntN(len(w.originals()))]; {
		case fault < 4:
			w.Tell("the network is cut")
			for _, m := range w.members {
				m.side = w.Rand.IntN(2)
			}
		case fault < 7:
			w.heal()
		case fault < 9:
			w.sealers()[w.Rand.IntN(s.sealers)].CutPower()
		case fault < 10:
			victim.Kill()
		case fault < 12:
			for _, m := range w.members {
				if w.Chance(50) {
					m.CutPower()
				}
			}
			fallthrough
		case fault < 15:
			start(w.originals()...)
		case fault < 17:
			for _, m := range back {
				if w.Chance(50) {
					m.CutPower()
					w.Tell("%v goes back", m.name)
					m.Disk.Files = oldDisk(m)
					m.Start()
				}
			}
		case fault < 19:
			for _, m := range back {
				if twin := w.at(m.name + twinOffset); w.Chance(66) {
					twin.CutPower()
					if twin.Disk.Files, twin.side = oldDisk(m), 1-m.side; w.Chance(50) {
						twin.Disk.Files = m.Disk.Files.Clone()
					}
					twin.Start()
				}
			}
		case fault < 20:
			victim.Pause(w.UpTo(4 * time.Second))
		default:
			victim.Disk.SyncTime = w.UpTo(time.Second)
		}
		if s.namedLost {
			w.at(w.lost[0]).CutPower()
		}
		for _, m := range back {
			if w.Chance(50) {
				copies[m] = append(copies[m], m.Disk.Files.Clone())
			}
		}
		w.World.Run(w.UpTo([]time.Duration{150 * time.Millisecond, 1500 * time.Millisecond, 5 * time.Second}[w.Rand.IntN(3)]))
	}
	w.heal()
	w.LossPercent, w.DoublePercent, w.ReorderPercent, w.lateness, w.exchange = 0, 0, 0, 0, nil
	fullStop := w.Chance(50)
	for _, m := range w.members {
		if m.Disk.SyncTime = time.Millisecond; fullStop || slices.Contains(dead, m) || slices.Contains(w.twins(), m) {
			m.CutPower()
		}
		if !slices.Contains(dead, m) && !slices.Contains(w.twins(), m) {
			m.Start()
		}
	}
	return w
}

func (w *world) heal() {
	w.Tell("the network heals")
	for _, m := range w.members {
		m.side = 0
	}
}

// reasons returns what each sealer that runs is waiting for.
func (w *world) reasons() (all []string) {
	for _, m := range w.sealers() {
		if m.Machine != nil && m.log != nil {
			what, _ := m.log.Waiting()
			all = append(all, what)
		}
	}
	return all
}

// asksOperator matches the waits that end when a node is named as lost: the dead one, or else a blank one.
var asksOperator = regexp.MustCompile(
	`^(?:1 more of the keepers (node-\d+)|the operator's word that no sealer has a newer disk), since the marks of (\S+) are gone$`)

// answersForBlankKeepers does what the manual says, and reports true, if a sealer has cause to ask the operator. Each node whose marks
// it calls gone must have none, because it went back or has never had one. The sealers cannot tell those two apart, which is a known bug.
func (s storm) answersForBlankKeepers(w *world) bool {
	nodesIn := func(names string) []*member {
		return slices.DeleteFunc(slices.Clone(w.nodes()), func(m *member) bool { return !slices.Contains(strings.Split(names, ","), m.name.String()) })
	}
	for _, reason := range w.reasons() {
		match := asksOperator.FindStringSubmatch(reason)
		if match == nil {
			continue
		}
		silent, blank := nodesIn(match[1]), nodesIn(match[2])
		for _, m := range blank {
			if b, runs := m.Machine.(*boot); !runs || b.keeper.Stored().Mark.Index != 0 || m.marked && m.name.Number() > s.backNodes {
				return false
			}
		}
		all := slices.Concat(silent, blank)
		if len(all) < min(2, s.keepers-2) || len(silent) > 0 && !silent[0].Down() { // Only one of three can keep an entry alone.
			return false
		}
		w.lost = append(w.lost, all[0].name)
		w.sealers()[0].Kill()
		w.sealers()[0].Start()
		return true
	}
	return false
}

func (s storm) blowOver(t *testing.T, seed uint64) *world {
	w := s.blow(t, seed)
	w.World.Run(6 * time.Second) // Late surveys of dead boots may still end a sealer as a twin.
	for _, m := range w.sealers()[:s.sealers-s.deadSealers] {
		m.Start()
	}
	return w
}

// Only the first node ever loses its disk, so the operator should be asked about no other. About one seed in thirty shows it.
func TestKnownNoOperatorIsAskedAboutAKeeperThatLostNothing(t *testing.T) {
	t.Parallel()
	var shown error
	for seed := uint64(0); seed < 1000 && shown == nil; seed++ {
		if w := storms["one sealer, and a node goes back"].blowOver(t, seed); !w.applies(10, 10*time.Second) {
			if match := asksOperator.FindStringSubmatch(w.reasons()[0]); match != nil && !strings.Contains(match[2], "node-1") {
				shown = fmt.Errorf("with seed %d, the sealer waits for %s", seed, match[0])
			}
		}
	}
	known.Bug(t, "unmarked-keeper-needs-the-operator", shown)
}

func TestNoStormForksTheLog(t *testing.T) {
	for name, s := range storms {
		for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				w := s.blowOver(t, seed)
				resumed := w.applies(10, 10*time.Second) || s.answersForBlankKeepers(w) && w.applies(10, 10*time.Second)
				if w.forked != nil {
					t.Fatal(w.forked)
				}
				// An entry is marked once most sealers have it. If most go back or die, it may be on no disk.
				mayLack := s.backSealers+s.deadSealers > s.sealers/2
				another := func(reason string) bool { return !strings.Contains(reason, "whose disk has the log") }
				if reasons := w.reasons(); !resumed && (!mayLack || slices.ContainsFunc(reasons, another)) {
					t.Errorf("nothing is applied, and the sealers wait for %q", reasons)
				}
			})
		}
	}
}

// In this history the log is compacted twice while part of one batch of Raft's still waits for the keepers.
func TestRaftKeepsTheEntriesThatItHasNotSeenApplied(t *testing.T) {
	t.Parallel()
	if w := storms["all three sealers go back"].blow(t, 59); w.forked != nil {
		t.Error(w.forked)
	}
}

// In this history a founder takes a dead boot's late survey for a member's. The one other member has no snapshot.
func TestAGroupThatCannotElectIsSoonFoundedAgain(t *testing.T) {
	t.Parallel()
	if w := storms["a site is dead, and a node goes back"].blow(t, 100086); !w.applies(1, 8*time.Second) {
		t.Errorf("nothing is applied, and the sealers wait for %q", w.reasons())
	}
}

// The oracle must be able to see a fork.
func TestAStormBeyondTheLimitsForksTheLog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(50) {
		if (storm{sealers: 3, keepers: 3, nodes: 3, backSealers: 2, backNodes: 2}).blow(t, seed).forked != nil {
			return
		}
	}
	t.Error("two machines of three went back in fifty storms, and none forked")
}
