package reads

import (
	"maps"
	"math"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
)

func TestDemandsAddUpByReaderAndExpire(t *testing.T) {
	var m demands
	var now time.Time
	for _, d := range [][3]uint32{{1, 7, 100}, {1, 7, 200}, {1, 8, 50}, {2, 7, math.MaxUint32}, {2, 8, 9}} {
		m.note(httpwire.Demand{Shard: d[0], Reader: d[1], ReadsPerSecond: d[2]}, now)
	}
	for reader := range uint32(2 * maxDemands) {
		m.note(httpwire.Demand{Shard: 3, Reader: reader, ReadsPerSecond: 1}, now)
	}
	if got, want := m.sums(now), (map[uint32]uint32{1: 250, 2: math.MaxUint32, 3: maxDemands - 4}); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if got := m.sums(now.Add(2 * httpwire.DemandLife)); len(got) > 0 {
		t.Errorf("got %v after their time", got)
	}
}
