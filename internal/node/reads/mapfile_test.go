package reads_test

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

func TestTheMapOfAnEarlierReleaseIsServedWholeOrNotAtAll(t *testing.T) {
	const path, versionInFormat5 = readstest.PastDir + "/map", 3
	for _, cutBytes := range []int{0, 1} {
		c := readstest.New(t, readstest.Options{})
		n := c.Nodes[0]
		n.Reads.KeepMap()
		must(n.Reads.KeepPast())
		routes := len(must(n.Reads.Map(0)).Routes)
		message := must(durable.ReadFile(n.Disk, path))[frame.Overhead:]
		message[0] = versionInFormat5
		older := codec.Func(func(c *codec.C) { c.Fixed(message[:len(message)-cutBytes]) })
		if err := durable.WriteFile(n.Disk, path, frame.Append(nil, older)); err != nil {
			t.Fatal(err)
		}
		c.SealersDown.Store(true)
		c.Restart(n)
		c.Seal()
		_, _ = n.Reads.KeepPast()
		if m, err := n.Reads.Map(0); (err != nil) != (cutBytes > 0) || err == nil && len(m.Routes) != routes {
			t.Errorf("without %d bytes got %+v and %v", cutBytes, m, err)
		}
	}
}
