package routing

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"testing"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// fullMap has 8,192 shards on 30,000 nodes.
func fullMap() *wire.Map {
	const shards, nodes = 8192, 30_000
	m := &wire.Map{Version: 1}
	for i := range nodes {
		host := fmt.Sprintf("10.0.%d.%d", i/250, i%250)
		m.Peers = append(m.Peers, wire.PeerInfo{ID: wire.Node(i + 1), Addr: host + ":7402", URL: "http://" + host + ":7400", WriteURL: "https://" + host + ":7401"})
	}
	for i := range shards {
		r := wire.Route{Shard: uint32(i), Primary: wire.Node(3*i + 1), Members: []wire.Peer{wire.Node(3*i + 1), wire.Node(3*i + 2), wire.Node(3*i + 3)}}
		if i > 0 {
			r.Lo = binary.BigEndian.AppendUint16(nil, uint16(i))
			m.Routes[i-1].Hi = r.Lo
		}
		m.Routes = append(m.Routes, r)
	}
	return m
}

func liveBytes() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

func BenchmarkAChangeOfAFullMap(b *testing.B) {
	for name, peers := range map[string]int{"a failover": 0, "a new address": 1} {
		b.Run(name, func(b *testing.B) {
			var r Router
			m, d := fullMap(), remote.NewDirectory(b.Context(), 0, "")
			before := liveBytes()
			if err := r.install(nil, m, nil, d, 0); err != nil {
				b.Fatal(err)
			}
			held := liveBytes() - before
			b.ReportAllocs()
			for b.Loop() {
				if err := r.install(r.Table(), &wire.Map{Version: r.Table().Version + 1, Routes: m.Routes[:1], Peers: m.Peers[:peers]}, nil, d, 0); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(held/(1<<20), "MiB-held")
		})
	}
}
