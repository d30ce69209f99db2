// Command etcd measures a three-member etcd on the writes of the registry load,
// as writes for each server CPU-second. It starts the members itself, on the
// loopback address, and deletes their data afterwards. It needs Linux.
//
//	GOMAXPROCS=2 GOGC=400 go run . -etcd /usr/bin/etcd
//
// Every choice favours etcd: no TLS, no reads, no compaction, all requests sent
// to the leader, and enough clients that it can group its commits. Fsync stays on.
// The members inherit the two variables, which about double etcd's result on a
// machine with many cores.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/shardroot/shardroot/internal/tools/bench"
)

var (
	server   = flag.String("etcd", "etcd", "the etcd server's binary")
	dir      = flag.String("dir", "", "where to put the members' data (default: the temporary folder)")
	port     = flag.Int("port", 29000, "the first of six ports")
	records  = flag.Int("records", 1_000_000, "records to preload")
	duration = flag.Duration("duration", 8*time.Second, "of each measurement")
	rounds   = flag.Int("rounds", 2, "measurements of each mode")
)

// A mode is one way to send the writes.
type mode struct{ batch, clients int }

var (
	single  = mode{batch: 1, clients: 1000}
	batched = mode{batch: 128, clients: 64} // 128 is etcd's default limit.
)

// unreachedRate makes a load longer than any closed loop will finish.
const unreachedRate = 1e7

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	if *records < 1 || *duration <= 0 {
		return errors.New("-records and -duration must be positive")
	}
	c, err := start(ctx, *server, *dir, *port)
	if err != nil {
		return err
	}
	defer c.stop()
	spec := bench.Spec{
		Seed: rand.Uint64(), Records: *records, Duration: *duration, WriteRate: unreachedRate,
		ValueBytes: 200, Keys: bench.RandomKeys(nil, 32), Parts: 1, Lanes: batched.clients,
	}
	if _, err := send(ctx, c.leader, spec.Registry().Preload, batched.batch, nil); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	fmt.Printf("etcd %s, %d members, %d records preloaded, seed %d\n\n", c.version, members, *records, spec.Seed)
	fmt.Println("| Writes a request | Clients | Writes/s | Server CPU-s | Writes/CPU-s | Load average |\n|--:|--:|--:|--:|--:|--:|")
	for range *rounds {
		for _, m := range []mode{single, batched} {
			spec.Round, spec.Lanes = spec.Round+1, m.clients
			if err := measure(ctx, c, &spec, m); err != nil {
				return err
			}
		}
	}
	return nil
}

func measure(ctx context.Context, c *cluster, spec *bench.Spec, m mode) error {
	before, err := c.cpuSeconds()
	if err != nil {
		return err
	}
	began, done := time.Now(), make(chan struct{})
	time.AfterFunc(spec.Duration, func() { close(done) })
	writes, err := send(ctx, c.leader, spec.Registry().Run, m.batch, done)
	if err != nil {
		return err
	}
	took := time.Since(began)
	after, err := c.cpuSeconds()
	if err != nil {
		return err
	}
	load, err := os.ReadFile("/proc/loadavg")
	if err != nil {
		return err
	}
	fmt.Printf("| %d | %d | %.0f | %.1f | %.0f | %s |\n", m.batch, m.clients,
		float64(writes)/took.Seconds(), after-before, float64(writes)/(after-before), strings.Fields(string(load))[0])
	return nil
}
