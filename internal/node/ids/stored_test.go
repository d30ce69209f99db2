package ids

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/nodetest"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/store"
)

// storing returns the Service of a node whose store is on fs.
func storing(t *testing.T, fs vfs.FS) (*Service, *nodetest.Node) {
	st, err := store.Open(fs, "store", store.Options{Params: nodetest.Params, PageRecords: 4})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = st.Close() })
	n := nodetest.New(t)
	return New(n.Env, n.Session, n.Shards, st, n.Peers.Sources), n
}

// busyCut returns the note that format 5 kept of a cut of many writes, and the chain after it.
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
	holder, _ := storing(t, vfs.NewMem())
	var chain wire.IDChain
	for range cuts {
		var note []byte
		note, chain = busyCut(chain, writes)
		if err := holder.disk.Shelve(replica.ForShelf([][]byte{note})); err != nil {
			t.Fatal(err)
		}
	}
	disk := vfs.NewCrashableMem()
	s, n := storing(t, disk)
	n.Answer = func(_ wire.Peer, m wire.Message) (wire.Message, error) { return holder.Answer(m.(*wire.WantIDs)), nil }
	s.StoreSkipped(&wire.ShardState{IDs: chain.Hash, CutEpoch: chain.Epoch}, 0, nil, []recovery.Source{{ID: 1}}, func() bool { return true })

	s, _ = storing(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	rc := replica.NewRecall(&wire.WantIDs{Through: chain})
	for !rc.Done() {
		if !s.disk.recall(rc, recallEpochs) {
			t.Fatalf("after a power cut the store lacks the ids of epoch %d", rc.Through.Epoch)
		}
	}
}
