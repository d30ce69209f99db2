package reads_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

func TestARestartedPrimaryDerivesNoTermsForItsWindow(t *testing.T) {
	const keys, epochs, pointBytes = 900, 6, 64
	for name, change := range map[string]func(terms []byte) []byte{
		"saved":   nil,
		"missing": func([]byte) []byte { return nil },
		"false": func(terms []byte) []byte {
			payload, _, _ := frame.Cut(terms)
			copy(payload[len(payload)-pointBytes:], payload[len(payload)-2*pointBytes:])
			return frame.Append(nil, codec.Func(func(c *codec.C) { c.Fixed(payload) }))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := readstest.New(t, readstest.Options{
				Shape: scheme.Shape{Top: []int{2}, Lower: []int{4, 16, 16}}, Starts: []string{""}, Nodes: 1, PageRecords: 3,
			})
			n, key := c.Nodes[0], func(i int) string { return fmt.Sprintf("%04d", i) }
			keepPast(n, 1)
			for epoch := range epochs {
				var writes []wire.Write
				for i := 0; i < keys; i += 1 + min(epoch, 1)*99 {
					writes = append(writes, put(key(i), fmt.Sprint(epoch+1)), put(key(i)+fmt.Sprint(epoch), "splits pages"))
				}
				c.Seal(writes...)
				keepPast(n, 1)
			}
			for _, file := range pastFiles(n, "epoch.")[1:] {
				changePast(t, n, file, func(data []byte) []byte {
					if _, terms, _ := frame.Cut(data); change != nil {
						return slices.Concat(data[:len(data)-len(terms)], change(terms))
					}
					return data
				})
			}
			restart(c, n)
			for epoch := uint64(1); epoch < epochs; epoch++ {
				for i := 0; i < keys; i += 200 {
					wantRead(t, c, n, epoch, key(i), fmt.Sprint(epoch))
				}
			}
			if got := n.Reads.Counts().SlowOpenings; (got > 0) != (change != nil) || n.Damaged.Load() > 0 {
				t.Errorf("%d reads derived terms, and %d reported damage", got, n.Damaged.Load())
			}
		})
	}
}

func TestTermsThatComeAfterTheirEpochAreKeptForTheWindow(t *testing.T) {
	const keys, epochs = 900, 12
	c := readstest.New(t, readstest.Options{Shape: scheme.Shape{Top: []int{2}, Lower: []int{4, 16, 16}}, Starts: []string{""}, Nodes: 2, PageRecords: 3})
	primary, backup := c.Nodes[0], c.Nodes[1]
	var writes []wire.Write
	for i := range keys {
		writes = append(writes, put(fmt.Sprintf("%04d", i), "0"))
	}
	for epoch := 1; epoch <= epochs; epoch++ {
		c.Seal(append(writes, put("last", fmt.Sprint(epoch)))...)
		terms, _ := primary.Prover(0).WholeCopy(primary.Heads[0].Seq())
		backup.Prover(0).Receive(&terms)
		writes = nil
	}
	for epoch := uint64(1); epoch <= epochs; epoch++ {
		wantRead(t, c, backup, epoch, "last", fmt.Sprint(epoch))
	}
	if got := backup.Reads.Counts().SlowOpenings; got > 0 {
		t.Errorf("%d reads derived terms", got)
	}
}
