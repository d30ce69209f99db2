package main

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

// pageStore is the product's store, driven as a node drives it. Each epoch is one batch.
type pageStore struct {
	setting
	store    *store.Store
	versions []*store.Version
	steps    []store.VersionEdit
}

func openPages(s setting) *pageStore {
	options := store.Options{Params: params, PageRecords: s.pageRecords, MemoryBytes: s.memoryBytes}
	p := &pageStore{setting: s, store: must(store.Open(vfs.Default, s.dir, options))}
	for shard := range s.shardCount {
		p.versions = append(p.versions, p.store.Empty(uint32(shard), s.fence(shard), s.fence(shard+1)))
	}
	return p
}

func (p *pageStore) apply(epoch uint64, shard int, writes []wire.Write) {
	v, _, err := p.store.Apply(p.versions[shard], epoch, writes)
	check(err)
	p.versions[shard], p.steps = v, append(p.steps, store.VersionEdit{To: v, Epoch: epoch, Served: shard%replicas == 0})
}

func (p *pageStore) commit(epoch uint64) {
	check(p.store.Commit(p.steps))
	p.steps = nil
	for shard := int(epoch % periodEpochs); shard < p.shardCount; shard += periodEpochs {
		p.store.Prune(uint32(shard), epoch-min(epoch, p.window), []uint64{p.pinned})
	}
	for more := true; more; {
		more = must(p.store.Tidy())
	}
}

func (p *pageStore) get(epoch uint64, shard int, key []byte) (value []byte, ok bool) {
	one := []store.Lookup{{Version: must(p.store.At(uint32(shard), epoch)), Key: key}}
	p.store.Look(one)
	check(one[0].Err)
	return one[0].Value, one[0].Value != nil
}

func (p *pageStore) close() { check(p.store.Close()) }
