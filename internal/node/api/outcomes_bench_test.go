package api

import (
	"fmt"
	"testing"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// BenchmarkInquiriesOf is what a message costs before it is submitted, beside the hashing that the node is then spared.
func BenchmarkInquiriesOf(b *testing.B) {
	batch, writes := &httpwire.Writes{Writes: make([]wire.Write, 500)}, []*wire.Write(nil)
	for i := range batch.Writes {
		batch.Writes[i] = wire.Write{Key: fmt.Append(nil, "pkg/some-package/", i), Value: make([]byte, 100)}
		writes = append(writes, &batch.Writes[i])
	}
	for name, f := range map[string]func(){"all": func() { inquiriesOf(batch) }, "hashing": func() { wire.HashWrites(writes) }} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				f()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(writes)), "ns/write")
		})
	}
}
