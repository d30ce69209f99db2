// Command etcd measures a three-member etcd on the registry load, as writes for each
// server CPU-second. It starts the members itself, on the loopback address, and
// deletes their data afterwards. It needs Linux.
//
//	GOMAXPROCS=2 GOGC=400 go run . -etcd /usr/bin/etcd
//
// The terms are those of `shardroot bench --batched`: the same records at the same
// rates, TLS to clients and among members, fsync, and history that expires after a
// window. What still differs favours etcd: it proves and signs nothing, every request
// goes to its leader, and reads are of the latest revision and ask no quorum.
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
	"syscall"
	"time"

	"github.com/shardroot/shardroot/internal/tools/bench"
)

var (
	server   = flag.String("etcd", "etcd", "the etcd server's binary")
	dir      = flag.String("dir", "", "where to put the members' data (default: the temporary folder)")
	port     = flag.Int("port", 29000, "the first of six ports")
	records  = flag.Int("records", 1_000_000, "records to preload")
	rate     = flag.Float64("rate", 20_000, "writes a second")
	duration = flag.Duration("duration", time.Minute, "of each measurement")
	window   = flag.Duration("window", 5*time.Minute, "how long replaced records are kept")
	batch    = flag.Int("batch", 128, "operations in a request; 128 is etcd's default limit")
	clients  = flag.Int("clients", 16, "requests under way, for writes and again for reads")
)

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
	if *records < 1 || *duration <= 0 || *rate <= 0 || *batch < 1 || *clients < 1 {
		return errors.New("-records, -duration, -rate, -batch and -clients must be positive")
	}
	c, err := start(ctx, *server, *dir, *port, *window)
	if err != nil {
		return err
	}
	defer c.stop()
	spec := bench.Spec{
		Seed: rand.Uint64(), Records: *records, Duration: *duration, WriteRate: *rate,
		ValueBytes: 200, Keys: bench.RandomKeys(nil, 32), Parts: 1, Lanes: *clients,
	}
	if _, err := send(ctx, c.leader, spec.Registry().Preload, *batch); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	fmt.Printf("etcd %s, %d members, %d records preloaded, seed %d\n\n", c.version, members, *records, spec.Seed)
	fmt.Println("| Reads offered/s | Writes/s | Server CPU-s | Writes/CPU-s |\n|--:|--:|--:|--:|")
	for _, readRate := range []float64{*rate / 4, 0} {
		spec.Round, spec.ReadRate = spec.Round+1, readRate
		if err := measure(ctx, c, &spec); err != nil {
			return err
		}
	}
	return nil
}

func measure(ctx context.Context, c *cluster, spec *bench.Spec) error {
	before, err := c.cpuSeconds()
	if err != nil {
		return err
	}
	began := time.Now()
	writes, err := send(ctx, c.leader, spec.Registry().Run, *batch)
	if err != nil {
		return err
	}
	took := time.Since(began)
	after, err := c.cpuSeconds()
	if err != nil {
		return err
	}
	fmt.Printf("| %.0f | %.0f | %.1f | %.0f |\n", spec.ReadRate, float64(writes)/took.Seconds(), after-before, float64(writes)/(after-before))
	return nil
}
