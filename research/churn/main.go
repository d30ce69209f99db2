// Command churn runs the real planner against nodes that die and leave at random, and prints how near
// the shards came to being lost. See journal/churn.md.
//
// Losses are too rare to count at a rate that a registry bears. But a shard is lost exactly when the
// node with its last copy dies, so the time that shards spend at one copy, times the rate of deaths,
// is the number of losses to expect.
package main

import (
	"flag"
	"fmt"
	"log"
	"time"
)

type options struct {
	nodeCount, shards        int
	dying, leaving, megabits float64
	length, leaderEvery      time.Duration
	seed                     uint64
}

// warmUp is twice the time after which a node is given up.
const warmUp = 10 * time.Minute

func main() {
	var o options
	flag.IntVar(&o.nodeCount, "nodes", 30_000, "nodes")
	flag.IntVar(&o.shards, "shards", 8192, "full shards")
	flag.Float64Var(&o.dying, "dying", 0.5, "percent of the nodes that die each minute; a new one joins for each")
	flag.Float64Var(&o.leaving, "leaving", 0.5, "percent of the nodes that leave each minute, for 20 to 120 s")
	flag.Float64Var(&o.megabits, "megabits", 100, "of each node's link that copies may use, each way")
	flag.DurationVar(&o.length, "for", time.Hour, "modelled time, after ten minutes of warming up")
	flag.DurationVar(&o.leaderEvery, "leader-every", 0, "how often the leading sealer changes")
	flag.Uint64Var(&o.seed, "seed", 1, "of the faults")
	flag.Parse()
	m, err := newModel(o)
	if err != nil {
		log.Fatal(err)
	}
	for range warmUp / interval {
		m.seal()
	}
	m.tally = tally{}
	for range o.length / interval {
		m.seal()
	}
	const year = 365 * 24 * time.Hour
	expected := m.oneCopyEpochs * interval.Minutes() * o.dying / 100
	fmt.Printf("%g%% dying, %g%% leaving, %v: %d lost; %d last copies, for %.1f s each; %.3g losses expected, or %.3g a year; ",
		o.dying, o.leaving, o.length, m.lost, m.lastCopies, m.oneCopyEpochs*interval.Seconds()/float64(m.lastCopies),
		expected, expected*float64(year)/float64(o.length))
	fmt.Printf("%.4f%% of the time without a quorum; %.1f kB/s copied to each node\n",
		100*m.noQuorumEpochs/m.all, m.copiedBytes/1e3/o.length.Seconds()/float64(o.nodeCount))
}
