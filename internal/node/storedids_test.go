package node

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// An idPeer is a world in which every call reaches one node.
type idPeer struct {
	machine.Env
	*Node
}

func (p idPeer) Call(_ wire.Peer, m wire.Message) (wire.Message, error) { return p.Answer(0, m) }

func storingNode(t *testing.T, fs vfs.FS) *Node {
	params := scheme.Params{Shape: scheme.Shape{Top: []int{8}, Lower: []int{16, 16}}}
	s, err := store.Open(fs, "store", store.Options{Params: params, PageRecords: 4})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	return &Node{store: s}
}

// busyCut returns the note of a cut of many writes, and the chain after it.
func busyCut(before wire.IDChain, writes int) ([]byte, wire.IDChain) {
	entries, epoch := make([][]byte, writes), before.Epoch+1
	for i := range entries {
		entries[i] = append(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(i)), epoch), byte(wire.Sealed))
	}
	note := codec.Append(nil, codec.Func(func(c *codec.C) {
		c.Version(2)
		codec.Uint(c, &epoch)
		codec.Each(c, &entries, func(c *codec.C, entry *[]byte) { c.Fixed(*entry) })
		codec.Optional(c, new(&before))
	}))
	return note, before.Next(epoch, wire.CommittedIDs(sha256.Sum256(slices.Concat(entries...)), nil))
}

func TestARepairCarriesAllTheIDsOfABusyShard(t *testing.T) {
	const cuts, writes = 30, 25_000 // That is 12 MiB.
	holder, chain := storingNode(t, vfs.NewMem()), wire.IDChain{}
	for range cuts {
		var note []byte
		note, chain = busyCut(chain, writes)
		if err := holder.store.Shelve(replica.ForShelf([][]byte{note})); err != nil {
			t.Fatal(err)
		}
	}
	disk := vfs.NewCrashableMem()
	n := storingNode(t, disk)
	n.env = idPeer{Node: holder}
	n.skippedIDs(&wire.ShardState{IDs: chain.Hash, CutEpoch: chain.Epoch}, 0, nil, []recovery.Source{{ID: 1}}, func() bool { return true })

	n, rc := storingNode(t, disk.CrashClone(vfs.CrashCloneCfg{})), replica.NewRecall(&wire.WantIDs{Through: chain})
	for !rc.Done() {
		if !n.recallOwn(rc, recallEpochs) {
			t.Fatalf("after a power cut the store lacks the ids of epoch %d", rc.Through.Epoch)
		}
	}
}
