// Standins runs five real sealers against a crowd of stand-in nodes, over TLS on
// loopback, and prints how they fare through starts, failovers and fetches. The
// stand-ins send valid attestations for every shard, once a second, at the times of light nodes.
//
//	go build -o shardroot ../../cmd/shardroot
//	go run . -dir /tmp/crowd -nodes 30000
//
// The registry is made in -dir, which must be new. 30,000 nodes take about 10 GB of memory.
// On a machine with cores to spare, taskset gives each sealer its own.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/shardroot/shardroot/internal/app/registry"
)

const (
	sealerCount     = 5
	nodesPerMachine = 100
	// crowdSize keeps a process of stand-ins below 20,000 open files.
	crowdSize = 1500
)

var (
	dir      = flag.String("dir", "", "the registry's `folder`")
	binary   = flag.String("binary", "./shardroot", "the program that runs the sealers")
	nodes    = flag.Int("nodes", 3000, "stand-in nodes, for a new registry")
	shards   = flag.Int("shards", 8192, "shards, for a new registry")
	slots    = flag.Int("slots", 16, "slots of each shard, for a new registry; a slice must fit one piece")
	port     = flag.Int("port", 7400, "the sealers' first port, for a new registry")
	cores    = flag.Int("cores", 4, "cores for each sealer")
	profile  = flag.Int("pprof-port", 0, "serve the sealers' profiles from this port up")
	steps    = flag.String("steps", "found,steady,map,leave,return,kill,pause,restart", "what to do, beginning with found")
	pauseAt  = flag.Int("pause-at", 80, "the `percent` of an epoch at which a sealer is paused")
	profiles = flag.String("profiles", "", "with -pprof-port, keep the leader's profile of each step in this `folder`")
	verbose  = flag.Bool("v", false, "print every epoch")
	part     = flag.Int("part", -1, "internal: run this part of the stand-ins")
	run      = flag.Int("run", 0, "internal: names the stand-ins' boots")
)

func fatal(err error) {
	fmt.Fprintln(os.Stderr, "standins:", err)
	os.Exit(1)
}

func main() {
	if flag.Parse(); *dir == "" {
		fatal(errors.New("-dir is required"))
	}
	ctx := context.Background()
	spec, err := registry.ReadSpec(*dir)
	if errors.Is(err, fs.ErrNotExist) {
		spec, err = create(ctx)
	}
	if err == nil && *part >= 0 {
		err = runCrowd(ctx, *dir, *part, partsOf(&spec), *run)
	} else if err == nil {
		err = drive(ctx, &spec)
	}
	if err != nil {
		fatal(err)
	}
}

func nodesOf(spec *registry.Spec) int { return (len(spec.Machines) - 1) * nodesPerMachine }
func partsOf(spec *registry.Spec) int { return (nodesOf(spec) + crowdSize - 1) / crowdSize }

// create makes a registry whose first machine has the sealers.
func create(ctx context.Context) (registry.Spec, error) {
	spec, began := registry.DefaultSpec(), time.Now()
	spec.Shards, spec.Slots = *shards, *slots
	spec.Machines = []registry.Machine{{Host: "127.0.0.1", Port: *port, Sealers: sealerCount}}
	for i := range *nodes / nodesPerMachine {
		spec.Machines = append(spec.Machines, registry.Machine{Host: fmt.Sprintf("127.1.%d.%d", i/250, 1+i%250), Port: *port, Nodes: nodesPerMachine})
	}
	_, err := registry.Create(ctx, *dir, spec, nil)
	fmt.Printf("init of %d nodes took %.0f s\n", nodesOf(&spec), time.Since(began).Seconds())
	return spec, err
}

func readSealers(dir string, spec *registry.Spec) ([]*registry.Process, error) {
	return registry.ReadMachine(spec.MachineDir(dir, 0))
}
