// Placement compares ways to put 8,192 shards on 1,000 machines of three nodes,
// and prints a Markdown table. Chances come from random sets of dead machines.
package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/placement"
)

const (
	machines   = 1000
	perMachine = 3
	nodes      = machines * perMachine
	shards     = 8192
	trials     = 100_000
)

// A layout lists each shard's nodes, counted from 0.
type layout [][placement.Replicas]int

var random = rand.New(rand.NewPCG(1, 2))

func machineOf(node int) int { return node / perMachine }

func randomLayout() (l layout) {
	for len(l) < shards {
		a, b, c := random.IntN(nodes), random.IntN(nodes), random.IntN(nodes)
		if machineOf(a) != machineOf(b) && machineOf(a) != machineOf(c) && machineOf(b) != machineOf(c) {
			l = append(l, [3]int{a, b, c})
		}
	}
	return l
}

// product returns what init does with hosts of which perDomain share a failure domain.
func product(hosts, perDomain, count int) (l layout) {
	infos := make([]wire.PeerInfo, hosts)
	for i := range infos {
		infos[i] = wire.PeerInfo{ID: wire.Node(i + 1), Domain: fmt.Sprint(i / perDomain)}
	}
	members, err := placement.Members(infos, count)
	if err != nil {
		log.Fatal(err)
	}
	for _, m := range members {
		l = append(l, [3]int{m[0].Number() - 1, m[1].Number() - 1, m[2].Number() - 1})
	}
	return l
}

// byNode forms groups without regard to machines, but for keeping a shard's nodes
// apart. One spare node makes the domains uneven, so that init uses one lane.
func byNode() layout {
	return slices.DeleteFunc(product(nodes+1, perMachine, shards), func(g [3]int) bool { return slices.Contains(g[:], nodes) })
}

// layered gives the first, second and third nodes of machines the same groups.
func layered(ofMachines layout) (l layout) {
	for s := range shards {
		g, layer := ofMachines[s/perMachine%len(ofMachines)], s%perMachine
		l = append(l, [3]int{g[0]*perMachine + layer, g[1]*perMachine + layer, g[2]*perMachine + layer})
	}
	return l
}

func triples() (l layout) {
	for m := 0; m+2 < machines; m += 3 {
		l = append(l, [3]int{m, m + 1, m + 2})
	}
	return l
}

// neighbours returns the mean number of others that a node or machine shares a shard with.
func (l layout) neighbours(of func(node int) int) float64 {
	pairs, all := map[[2]int]bool{}, map[int]bool{}
	for _, g := range l {
		for _, a := range g {
			all[of(a)] = true
			for _, b := range g {
				pairs[[2]int{of(a), of(b)}] = true
			}
		}
	}
	return float64(len(pairs))/float64(len(all)) - 1
}

func (l layout) byMachine() [][]int {
	held := make([][]int, machines)
	for s, g := range l {
		for _, n := range g {
			held[machineOf(n)] = append(held[machineOf(n)], s)
		}
	}
	return held
}

// busiestSource returns how many copies the busiest machine sends to replace a
// dead one, on average, when each copy comes from the less busy survivor.
func (l layout) busiestSource() (mean float64) {
	for dead, held := range l.byMachine() {
		sent := make([]int, machines)
		for _, s := range held {
			survivors := slices.DeleteFunc(slices.Clone(l[s][:]), func(n int) bool { return machineOf(n) == dead })
			sent[machineOf(slices.MinFunc(survivors, func(a, b int) int { return sent[machineOf(a)] - sent[machineOf(b)] }))]++
		}
		mean += float64(slices.Max(sent)) / machines
	}
	return mean
}

// lose returns, with so many machines dead, the chances that some shard has no
// quorum and that some has no replica, and the mean shards without a quorum.
func (l layout) lose(dead int) (noQuorum, noReplica, mean float64) {
	held, order, lost := l.byMachine(), random.Perm(machines), make([]int, len(l))
	for range trials {
		var reached [placement.Replicas + 1]int
		for i := range dead {
			j := i + random.IntN(machines-i)
			order[i], order[j] = order[j], order[i]
			for _, s := range held[order[i]] {
				lost[s]++
				reached[lost[s]]++
			}
		}
		clear(lost)
		noQuorum, noReplica, mean = noQuorum+float64(min(reached[2], 1)), noReplica+float64(min(reached[3], 1)), mean+float64(reached[2])
	}
	return noQuorum / trials, noReplica / trials, mean / trials
}

func main() {
	names := []string{"Random", "Six groups a node", "Six groups a machine", "Fixed triples"}
	layouts := []layout{randomLayout(), byNode(), product(nodes, perMachine, shards), layered(triples())}
	fmt.Printf("| | %s |\n|---|--:|--:|--:|--:|\n", strings.Join(names, " | "))
	row := func(title string, cell func(layout) string) {
		for _, l := range layouts {
			title += " | " + cell(l)
		}
		fmt.Printf("| %s |\n", title)
	}
	row("Replicas on a node, least to most", func(l layout) string {
		held := make([]int, nodes)
		for _, g := range l {
			for _, n := range g {
				held[n]++
			}
		}
		return fmt.Sprint(slices.Min(held), "-", slices.Max(held))
	})
	row("Peers of a node", func(l layout) string { return fmt.Sprintf("%.1f", l.neighbours(func(n int) int { return n })) })
	row("Peers of a machine", func(l layout) string { return fmt.Sprintf("%.1f", l.neighbours(machineOf)) })
	row("Copies from the busiest source", func(l layout) string { return fmt.Sprintf("%.1f", l.busiestSource()) })
	for _, dead := range []int{2, 3, 5, 10, 50, 100} {
		row(fmt.Sprint(dead, " dead: no quorum / no replica / shards"), func(l layout) string {
			noQuorum, noReplica, mean := l.lose(dead)
			return fmt.Sprintf("%.1f%% / %.2f%% / %.2f", 100*noQuorum, 100*noReplica, mean)
		})
	}
}
