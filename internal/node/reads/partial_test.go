package reads_test

import (
	"fmt"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

// The first reads of a large shard's old epoch get only a part of its version. That must do
// for a primary, and for a backup, which has to derive its terms from the whole.
func TestALargeShardAnswersOldEpochs(t *testing.T) {
	const keys, epochs = 900, 12
	c := readstest.New(t, readstest.Options{
		Shape: scheme.Shape{Top: []int{2}, Lower: []int{4, 16, 16}}, Starts: []string{""}, Nodes: 2, PageRecords: 3,
	})
	key := func(i int) string { return fmt.Sprintf("%04d", i) }
	for epoch := range epochs {
		var writes []wire.Write
		for i := 0; i < keys; i += 1 + min(epoch, 1)*99 {
			writes = append(writes, put(key(i), fmt.Sprint(epoch+1)), put(key(i)+fmt.Sprint(epoch), "splits pages"))
		}
		c.Seal(writes...)
	}
	for _, n := range c.Nodes {
		for epoch := uint64(1); epoch < epochs; epoch++ {
			for i := 0; i < keys; i += 200 {
				wantRead(t, c, n, epoch, key(i), fmt.Sprint(epoch))
				wantRead(t, c, n, epoch, key(i)+fmt.Sprint(epoch), absent)
			}
		}
	}
}
