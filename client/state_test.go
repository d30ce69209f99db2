package client_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"maps"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/crypto/rootlog/rootlogtest"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A state is one sealed epoch, with real commitments and one page a shard.
type state struct {
	signed  *verify.SignedRoot
	records map[string]string
	shards  []proof.Opened // in key order
}

// A history seals states under one sealer's signature.
type history struct {
	setup  *committest.Setup
	sealer ed25519.PrivateKey
	key    *verify.RegistryKey
	log    rootlogtest.Memory
	states []*state
}

func newHistory(t testing.TB) *history {
	h := &history{setup: committest.New(t, committest.Small()), sealer: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	h.key = must(verify.NewRegistryKey(h.setup.Params, h.setup.VerifyingKey, []ed25519.PublicKey{h.sealer.Public().(ed25519.PublicKey)}))
	return h
}

func (h *history) seal(t testing.TB, header verify.Header, routes []wire.Route, records map[string]string) {
	s := &state{records: maps.Clone(records)}
	var jobs []commitment.Job
	var numbers []uint32
	for _, r := range routes {
		p := &page.Page{Lo: r.Lo, Hi: r.Hi}
		for _, key := range slices.Sorted(maps.Keys(records)) {
			if page.Within([]byte(key), r.Lo, r.Hi) {
				p.Records = append(p.Records, page.Record{Key: []byte(key), ValueHash: sha256.Sum256([]byte(records[key]))})
			}
		}
		values := commitment.Vector{}.With([]commitment.Change{{Slot: 0, Value: page.Digest(h.setup.Params, r.Shard, 0, p)}})
		jobs = append(jobs, commitment.Job{Prover: h.setup.Prover(t, r.Shard), Seq: 1, Values: values})
		s.shards = append(s.shards, proof.Opened{Shard: r.Shard, DeedLo: r.Lo, DeedHi: r.Hi, Page: p})
		numbers = append(numbers, r.Shard)
	}
	reports := must(commitment.Prepare(jobs))
	var changes []commitment.TopChange
	for i, r := range routes {
		changes = append(changes, commitment.TopChange{Shard: r.Shard, Lo: r.Lo, Hi: r.Hi, Report: reports[i]})
	}
	top := h.setup.Top().Update(changes)
	for i, opening := range top.Open(numbers) {
		s.shards[i].Opening = commitment.Join(opening, must(jobs[i].Prover.Open(1, jobs[i].Values, reports[i].Data, 0)))
	}
	root := top.Root()
	header.Epoch, header.Root = uint64(len(h.states)), root.Bytes()
	if err := h.log.Add(header); err != nil {
		t.Fatal(err)
	}
	head := must(rootlog.Head(header.Epoch+1, h.log))
	s.signed = must(rootlog.Assemble(h.key, header, head, []verify.Signature{must(rootlog.Sign(h.key, h.sealer, head))}, h.log))
	h.states = append(h.states, s)
}

func (s *state) shardOf(key []byte) proof.Opened {
	return s.shards[slices.IndexFunc(s.shards, func(o proof.Opened) bool { return page.Within(key, o.DeedLo, o.DeedHi) })]
}

func (s *state) prove(key []byte) []byte {
	return proof.AppendKey(nil, new(s.shardOf(key)), key, []byte(s.records[string(key)]))
}

func (s *state) segment(q proof.Question) []byte {
	return must(proof.AppendRange(nil, []proof.Opened{s.shardOf(q.Start)}, q, func(r page.Record) ([]byte, error) {
		return []byte(s.records[string(r.Key)]), nil
	}))
}
