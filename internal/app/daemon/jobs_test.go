package daemon

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/sys/machine"
)

func direct(f func()) { f() }

func TestBulkJobsWaitTheirTurnAndUrgentOnesDoNot(t *testing.T) {
	const cores = 2
	j := newJobs(cores, direct)
	started, release := make(chan struct{}, 2*cores), make(chan struct{})
	var finished sync.WaitGroup
	for range 2 * cores {
		finished.Add(1)
		j.Go(machine.Bulk, func() { started <- struct{}{}; <-release }, finished.Done)
	}
	for range cores {
		<-started
	}
	// With every turn taken, an urgent job still runs, and so does its Parallel.
	var sum atomic.Int64
	urgent := make(chan struct{})
	j.Go(machine.Urgent, func() { j.Parallel(100, func(i int) { sum.Add(int64(i)) }) }, func() { close(urgent) })
	<-urgent
	if sum.Load() != 4950 || len(started) > 0 {
		t.Errorf("sum = %d with %d extra bulk jobs running, want 4950 and 0", sum.Load(), len(started))
	}
	close(release)
	finished.Wait()
}

func TestParallelUsesEveryCoreAndNests(t *testing.T) {
	const cores = 4
	j := newJobs(cores, direct)
	var together sync.WaitGroup
	var calls atomic.Int64
	together.Add(cores)
	j.Parallel(cores, func(int) {
		together.Done()
		together.Wait()
		j.Parallel(10, func(int) { calls.Add(1) })
	})
	j.Parallel(0, func(int) { calls.Add(1) })
	if got := calls.Load(); got != cores*10 {
		t.Errorf("got %d calls, want %d", got, cores*10)
	}
}

// BenchmarkRequestDuringBulkWork times small requests over loopback while bulk
// jobs keep busy. Run it on two cores, as with taskset -c 0,1.
func BenchmarkRequestDuringBulkWork(b *testing.B) {
	for _, c := range []struct{ threads, turns int }{{2, 2}, {2, 1}, {3, 2}} {
		b.Run(fmt.Sprintf("%+v", c), func(b *testing.B) {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(c.threads))
			var (
				stop    atomic.Bool
				hashed  atomic.Int64
				running sync.WaitGroup
			)
			j, block := newJobs(c.turns, direct), make([]byte, 64<<10)
			for range c.turns {
				running.Add(1)
				j.Go(machine.Bulk, func() {
					for ; !stop.Load(); hashed.Add(int64(len(block))) {
						sha256.Sum256(block)
					}
				}, running.Done)
			}
			conn := dialEcho(b)
			var waits []time.Duration
			for message := make([]byte, 1); b.Loop(); time.Sleep(time.Millisecond) {
				began := time.Now()
				_, _ = conn.Write(message)
				if _, err := conn.Read(message); err != nil {
					b.Fatal(err)
				}
				waits = append(waits, time.Since(began))
			}
			stop.Store(true)
			running.Wait()
			slices.Sort(waits)
			b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(float64(hashed.Load())/1e6/b.Elapsed().Seconds(), "bulk-MB/s")
		})
	}
}

func dialEcho(b *testing.B) net.Conn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	go func() {
		defer listener.Close()
		if c, err := listener.Accept(); err == nil {
			_, _ = io.Copy(c, c)
			c.Close()
		}
	}()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { conn.Close() })
	return conn
}

func TestOneCoreHasSpareThreadsOnlyWhileJobsYield(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	loop, release := make(chan func()), make(chan struct{})
	j := newJobs(1, func(f func()) { loop <- f })
	j.spare = newSpareThreads(1, func() time.Duration { return 0 })
	got := []int{runtime.GOMAXPROCS(0)}
	j.Go(machine.Bulk, func() { <-release }, nil)
	j.Go(machine.Patient, func() { <-release }, func() {})
	close(release)
	for range 2 {
		got = append(got, runtime.GOMAXPROCS(0))
		(<-loop)()
	}
	if got, want := append(got, runtime.GOMAXPROCS(0)), []int{1, 3, 3, 1}; !slices.Equal(got, want) {
		t.Errorf("got %v threads, want %v", got, want)
	}
}

func TestABusyCoreKeepsItsSpareThreads(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	var now time.Duration
	s := newSpareThreads(1, func() time.Duration { return now })
	var got []int
	for _, jobTime := range []time.Duration{10 * time.Millisecond, 300 * time.Millisecond, 10 * time.Millisecond} {
		for range 10 {
			done := s.lend(nil)
			now += jobTime
			done()
			now += time.Second - jobTime
		}
		got = append(got, runtime.GOMAXPROCS(0))
	}
	if want := []int{1, 3, 1}; !slices.Equal(got, want) {
		t.Errorf("got %v threads between jobs, want %v", got, want)
	}
}
