// Held measures what a client's connections hold. So many clients write to and read from every shard of a
// cluster for a few epochs, which makes as many connections as one client has in a cluster that many times as large.
//
//	held CONFIG CLIENTS [HEAP_PROFILE]
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"runtime"
	"runtime/pprof"
	"strconv"
	"sync"

	"github.com/shardroot/shardroot/client"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func measure() (files int, heap, stacks float64) {
	var before, m runtime.MemStats
	runtime.ReadMemStats(&before) // A collection halves the stacks that have grown, until they are used again.
	runtime.GC()
	runtime.ReadMemStats(&m)
	return len(must(os.ReadDir("/proc/self/fd"))), float64(m.HeapAlloc) / 1024, float64(before.StackInuse) / 1024
}

func main() {
	runtime.MemProfileRate = 16 << 10
	ctx := context.Background()
	clients := make([]*client.Client, must(strconv.Atoi(os.Args[2])))
	var layout *client.Layout
	for i := range clients {
		clients[i] = must(client.Open(os.Args[1]))
		layout = must(clients[i].Layout(ctx))
		must(clients[i].Get(ctx, []byte("k")))
	}
	files, heap, stacks := measure()
	var all sync.WaitGroup
	for i, c := range clients {
		all.Go(func() {
			var writes []client.Write
			for _, shard := range layout.Shards {
				writes = append(writes, client.Write{Key: fmt.Append(append(shard.Lo[:len(shard.Lo):len(shard.Lo)], 0), i)})
			}
			for range 3 {
				must(c.Write(ctx, writes...))
			}
			for _, w := range writes {
				must(c.Get(ctx, w.Key, client.Unchecked()))
			}
		})
	}
	all.Wait()
	nowFiles, nowHeap, nowStacks := measure()
	nodes := float64(len(clients) * len(layout.Nodes))
	fmt.Printf("%d connections; for each client and node, %.1f KiB of heap and %.1f of stacks\n", nowFiles-files, (nowHeap-heap)/nodes, (nowStacks-stacks)/nodes)
	if len(os.Args) > 3 {
		must(0, pprof.WriteHeapProfile(must(os.Create(os.Args[3]))))
	}
	runtime.KeepAlive(clients)
}
