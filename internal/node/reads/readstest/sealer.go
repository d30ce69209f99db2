package readstest

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/crypto/shardtree"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// This file stands in for the sealers.

type sealedEpoch struct {
	header verify.Header
	signed []byte
	stated wire.Stated
	shards []wire.SealedShard
}

// record adds the next epoch, in which the changed shards have the given reports.
func (c *Cluster) record(changed []wire.ShardState, reports []commitment.Report) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var changes []commitment.TopChange
	for i, state := range changed {
		state.Data = reports[i].Data
		c.shards[state.Shard] = state
		changes = append(changes, commitment.TopChange{Shard: state.Shard, Lo: state.Lo, Hi: state.Hi, Report: reports[i]})
	}
	c.top = c.top.Update(changes)
	numbers := make([]uint32, len(c.shards))
	for i := range numbers {
		numbers[i] = uint32(i)
	}
	point := c.top.Root()
	header := verify.Header{Epoch: uint64(len(c.epochs)), Root: point.Bytes(), Time: cmp.Or(c.RootTime, time.Now()).Truncate(time.Millisecond)}
	e := sealedEpoch{header: header}
	for i, opening := range c.top.Open(numbers) {
		e.shards = append(e.shards, wire.SealedShard{ShardState: c.shards[i], TopA: opening.A, TopB: opening.B})
	}

	c.must(c.log.Add(header))
	checkpoint, err := rootlog.Head(header.Epoch+1, c.log)
	c.must(err)
	signature, err := rootlog.Sign(c.Key, c.signer, checkpoint)
	c.must(err)
	signed, err := rootlog.Assemble(c.Key, header, checkpoint, []verify.Signature{signature}, c.log)
	c.must(err)
	e.signed, e.stated = signed.Bytes(), c.state(signed)
	c.epochs = append(c.epochs, e)
}

// state returns the statement of the next epoch. Each epoch is a beat.
func (c *Cluster) state(root *verify.SignedRoot) wire.Stated {
	back := func(epochs uint64) uint64 { return root.Epoch - min(root.Epoch, epochs) }
	var archives wire.Archives
	if c.Archives != nil {
		archives = *c.Archives
	}
	archives.Epoch, archives.WindowStart = root.Epoch, back(c.Settings.WindowEpochs)
	annex := archives.Annex()
	annex.Steps, annex.StepsFrom, annex.Lessors = c.Steps, c.StepsFrom, c.Lessors
	s := &verify.Statement{
		Epoch: root.Epoch, Time: root.Time, Checkpoint: root.Checkpoint,
		Beat: root.Epoch, JudgedFromBeat: back(c.Settings.JudgedLag()), OldestID: back(c.Settings.IDSeals()),
		WindowStart: archives.WindowStart, Expired: archives.Expired(), ArchivedFrom: archives.ArchivedFrom(),
		Annex: sha256.Sum256(annex.Bytes()),
	}
	var leaves []verify.ShardLeaf
	for _, shard := range c.inRoot() {
		leaves = append(leaves, shard.Leaf())
	}
	s.ShardSlots, s.Shards = shardtree.New(leaves).Root()
	signature, err := rootlog.SignStatement(c.Key, c.signer, s)
	c.must(err)
	signed, err := rootlog.AssembleStatement(c.Key, s, []verify.Signature{signature})
	c.must(err)
	return wire.Stated{Statement: signed.Bytes(), Annex: annex.Bytes()}
}

// Root returns the root of a sealed epoch.
func (c *Cluster) Root(epoch uint64) verify.Root {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.epochs[epoch].header.Root
}

// RootUnder returns an epoch's signed root under the checkpoint that ends with the epoch last.
func (c *Cluster) RootUnder(epoch, last uint64) *verify.SignedRoot {
	c.mu.Lock()
	defer c.mu.Unlock()
	under, err := verify.ParseSignedRoot(c.epochs[last].signed)
	c.must(err)
	signed, err := rootlog.Assemble(c.Key, c.epochs[epoch].header, under.Checkpoint, under.Signatures, c.log)
	c.must(err)
	return signed
}

func (c *Cluster) ask(request wire.Message) (wire.Message, error) {
	reply, err := c.answer(request)
	if err != nil || c.TamperReply == nil {
		return reply, err
	}
	return c.TamperReply(request, reply)
}

func (c *Cluster) answer(request wire.Message) (wire.Message, error) {
	if c.SealersDown.Load() {
		return nil, errors.New("no sealer can be reached")
	}
	if c.SealersBusy.Load() {
		return nil, wire.Failf(wire.Busy, "too many are asking")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	newest := uint64(len(c.epochs) - 1)
	switch r := request.(type) {
	case *wire.EpochRequest:
		if r.Epoch > newest {
			return nil, &wire.Failure{Code: wire.TooNew, Detail: "not sealed"}
		}
		reply := &wire.EpochReply{SignedRoot: c.epochs[r.Epoch].signed}
		for _, s := range slices.SortedFunc(slices.Values(c.epochs[r.Epoch].shards), byKey) {
			if !s.Absorbed() && (r.All || slices.Contains(r.Shards, s.Shard) || len(r.Key) > 0 && s.Covers(r.Key)) {
				reply.Shards = append(reply.Shards, s)
			}
		}
		return reply, nil
	case *wire.RootRequest:
		return c.answerRoot(r, newest)
	case *wire.TileRequest:
		return c.answerTile(r.Tile)
	case *wire.StatementRequest:
		return new(c.epochs[newest].stated), nil
	case *wire.ArchivesRequest:
		return c.Archives, nil
	case *wire.MapRequest:
		return c.answerMap(r), nil
	case *wire.StatusRequest:
		status := &wire.Status{Epoch: newest, Leader: wire.Sealer(1)}
		for _, s := range c.inRoot() {
			status.Shards = append(status.Shards, wire.ShardStatus{Load: wire.Load{Shard: s.Shard}, Healthy: uint8(len(s.Members)), Led: true})
		}
		return status, nil
	}
	return nil, &wire.Failure{Code: wire.Invalid, Detail: "unknown request"}
}

// answerMap gives the whole map for any changes.
func (c *Cluster) answerMap(r *wire.MapRequest) *wire.Map {
	m, named := &wire.Map{Version: c.mapVersion}, slices.Clone(r.Peers)
	for _, s := range c.inRoot() {
		if !r.IsPartial() || slices.ContainsFunc(r.Keys, s.Covers) {
			m.Routes = append(m.Routes, wire.Route{Shard: s.Shard, Lo: s.Lo, Hi: s.Hi, Primary: s.Primary, Members: s.Members})
			named = append(named, s.Members...)
		}
	}
	m.Peers = slices.DeleteFunc(slices.Clone(c.peers), func(p wire.PeerInfo) bool { return r.IsPartial() && !slices.Contains(named, p.ID) })
	return m
}

func (c *Cluster) answerTile(tile tlog.Tile) (_ wire.Message, err error) {
	reply := new(wire.TileReply)
	if tile.L >= 0 {
		reply.Data, err = tlog.ReadTileData(tile, c.log)
		return reply, err
	}
	for _, e := range c.epochs[tile.N<<tile.H:][:tile.W] {
		if reply.Data, err = torchwood.AppendTileEntry(reply.Data, e.header.Leaf()); err != nil {
			break
		}
	}
	return reply, err
}

// Tile returns a tile of the root log as the sealers have it.
func (c *Cluster) Tile(tile tlog.Tile) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	reply, err := wire.As[*wire.TileReply](c.answerTile(tile))
	c.must(err)
	return reply.Data
}

func (c *Cluster) answerRoot(r *wire.RootRequest, newest uint64) (wire.Message, error) {
	if r.Epoch != wire.NoEpoch && r.Epoch > newest {
		return nil, &wire.Failure{Code: wire.TooNew, Detail: "not sealed"}
	}
	reply := &wire.RootReply{SignedRoot: c.epochs[min(r.Epoch, newest)].signed}
	if r.OldSize == 0 {
		return reply, nil
	}
	var err error
	reply.Consistency, err = rootlog.ProveConsistency(r.OldSize, r.NewSize, c.log)
	return reply, err
}

// Ask answers a request as a sealer does.
func (c *Cluster) Ask(request wire.Message) (wire.Message, error) { return c.ask(request) }

func (c *Cluster) inRoot() []wire.ShardState {
	return slices.DeleteFunc(slices.Clone(c.shards), func(s wire.ShardState) bool { return s.Absorbed() })
}
