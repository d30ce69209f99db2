package transport_test

import (
	"log/slog"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/pki/pkitest"
	"github.com/shardroot/shardroot/internal/net/transport"
)

func cpuMicroseconds(b *testing.B) float64 {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000
}

func liveBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc + stats.StackInuse)
}

// BenchmarkSealerWithManyNodes has each node send a report and get a notice in
// each round. Its figures are for one node, and count both ends.
func BenchmarkSealerWithManyNodes(b *testing.B) {
	const count = 8000 // Each takes two file descriptors.
	authority := pkitest.NewAuthority(b)
	sealer, shared := start(b, authority, wire.Sealer(1), ""), &end{received: make(chan delivery, count)}
	nodes := make([]*transport.Transport, count)
	for i := range nodes {
		credential := authority.Credential(b, pki.PeerIdentity(wire.Node(i+1)))
		nodes[i] = transport.New(b.Context(), transport.Config{Credential: credential, Handler: shared, Log: slog.New(slog.DiscardHandler)})
		nodes[i].Learn([]wire.PeerInfo{sealer.info})
	}
	round := func() {
		for _, node := range nodes {
			node.Send(sealer.info.ID, &wire.Report{ShownRoot: make([]byte, 500)})
		}
		for range nodes {
			sealer.Send(await(b, sealer.received).from, &wire.Notice{SignedRoot: make([]byte, 2000)})
		}
		for range nodes {
			await(b, shared.received)
		}
	}
	memory, cpu, began := liveBytes(), cpuMicroseconds(b), time.Now()
	// So many dials overflow the kernel's accept queue, and what waited on those
	// that time out is lost. Nodes repeat themselves, and so must these.
	heard := map[wire.Peer]bool{}
	for len(heard) < count {
		for i, node := range nodes {
			if !heard[wire.Node(i+1)] {
				node.Send(sealer.info.ID, &wire.Hello{})
			}
		}
		for quiet := false; !quiet; {
			select {
			case got := <-sealer.received:
				heard[got.from] = true
			case <-time.After(250 * time.Millisecond):
				quiet = true
			}
		}
	}
	connectCPU, connectTime := cpuMicroseconds(b)-cpu, time.Since(began)
	round()
	memory, cpu = liveBytes()-memory, cpuMicroseconds(b)
	for b.Loop() {
		round()
	}
	b.ReportMetric((cpuMicroseconds(b)-cpu)/count/float64(b.N), "cpu-us/round")
	b.ReportMetric(connectCPU/count, "cpu-us/connect")
	b.ReportMetric(connectTime.Seconds(), "s/connect-all")
	b.ReportMetric(memory/count, "B/connection")
}

// BenchmarkBehindBulk times a short message that is sent just after 24 MiB of batches.
func BenchmarkBehindBulk(b *testing.B) {
	for name, short := range map[string]wire.Message{"heartbeat": &wire.Replicate{}, "ordered": &wire.Hello{}} {
		b.Run(name, func(b *testing.B) {
			const batches, batchBytes = 24, 1 << 20
			authority := pkitest.NewAuthority(b)
			from, to := start(b, authority, wire.Node(1), ""), start(b, authority, wire.Node(2), "")
			from.Learn([]wire.PeerInfo{to.info})
			bulk := batch(1, batchBytes)
			var waited time.Duration
			b.SetBytes(batches * batchBytes)
			for b.Loop() {
				for range batches {
					from.Send(to.info.ID, bulk)
				}
				sent := time.Now()
				from.Send(to.info.ID, short)
				for range batches + 1 {
					if m, ok := await(b, to.received).message.(*wire.Replicate); !ok || m.IsHeartbeat() {
						waited += time.Since(sent)
					}
				}
			}
			b.ReportMetric(waited.Seconds()*1000/float64(b.N), "ms-waited")
		})
	}
}

// BenchmarkBatches reports the CPU time of both ends for a round's message to a backup,
// on a small node and on a large one.
func BenchmarkBatches(b *testing.B) {
	for name, size := range map[string]int{"10KB": 10_000, "1MB": 1_000_000} {
		b.Run(name, func(b *testing.B) {
			authority := pkitest.NewAuthority(b)
			from, to := start(b, authority, wire.Node(1), ""), start(b, authority, wire.Node(2), "")
			from.Learn([]wire.PeerInfo{to.info})
			// A node's heap makes collections rare.
			defer runtime.KeepAlive(make([]byte, 50<<20))
			message, cpu := batch(1, size), cpuMicroseconds(b)
			for b.Loop() {
				from.Send(to.info.ID, message)
				await(b, to.received)
			}
			b.ReportMetric((cpuMicroseconds(b)-cpu)/float64(b.N), "cpu-us/op")
		})
	}
}
