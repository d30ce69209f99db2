package ids

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/crypto/idtable"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/verify"
)

// This file proves outcomes. It needs no replica, and so no quorum: a statement gives the end of a
// shard's chain, and each cut is found by the link that it leads to, in memory or on the disk.
// No question goes to another node, so one client's request never becomes several.

const (
	// A proof shows absences until they take absenceBytes, and takes no further shard after proofBytes.
	absenceBytes, proofBytes = 4 << 20, 8 << 20
	// An inquiry reads diskEpochs of notes at a time, and starts on no further shard once it has read diskBytes.
	// A read counts as at least leastReadBytes, so that thousands of small cuts are bounded too.
	diskEpochs, diskBytes, leastReadBytes = 4, 32 << 20, 64 << 10
	// A node asks the sealers for other shards' paths at most maxAsks times an epoch, each for up to askedKeys keys.
	maxAsks, askedKeys = 8, 128
)

// ErrNotHeld means that the node can answer no part of an inquiry. Ask a member of the shard.
var ErrNotHeld = errors.New("this node lacks the request ids of those keys' shards")

// A Prover shows what has become of writes. It is safe for concurrent use.
type Prover struct {
	pool       *replica.IDPool
	disk       disk
	askSealers func(wire.Message) (wire.Message, error)
	views      atomic.Pointer[views]
	asked      demand

	// foreign has the sealers' replies since the views foreignSince came.
	foreignMu    sync.Mutex
	foreign      []*view
	foreignSince *views
	asks         int
}

// Newest returns the epoch of the newest statement, and a channel that is closed when there is a later one.
func (p *Prover) Newest() (epoch uint64, later <-chan struct{}) {
	v := p.views.Load()
	if len(v.list) > 0 {
		epoch = v.list[0].epoch
	}
	return epoch, v.replaced
}

// ProveDecided proves the outcomes of writes that this node has just answered, of which the last was decided
// in the given epoch. It never waits: it leaves out any that has left memory, for its client to inquire after.
func (p *Prover) ProveDecided(items []httpwire.Inquired, epoch uint64) httpwire.Proven {
	list := p.views.Load().list
	if i := slices.IndexFunc(list, func(v *view) bool { return v.epoch < epoch }); i >= 0 {
		list = list[:i]
	}
	proven, _ := (&proving{Prover: p}).best(list, items)
	return proven
}

// Inquire proves the outcomes or the absence of some writes, or of as many as it can within its bounds.
// It calls slow before it reads the disk or asks a sealer, and does without those if that fails. It may block.
func (p *Prover) Inquire(items []httpwire.Inquired, slow func() error) (httpwire.Proven, error) {
	own := p.views.Load()
	job := &proving{Prover: p, absenceBytes: absenceBytes, slow: sync.OnceValue(slow)}
	proven, answered := job.best(own.list, items)
	// Even with all a shard's members down, the sealers can show that it has had no cut since a write was made.
	if answered == 0 && len(own.list) > 0 && !own.list[0].covers(items[0]) && job.maySlow() {
		proven, answered = job.best(p.foreignView(own, items), items)
	}
	switch {
	case answered > 0:
		return proven, nil
	case job.refusal != nil:
		return httpwire.Proven{}, job.refusal
	}
	return httpwire.Proven{}, ErrNotHeld
}

// foreignView returns a view that has the shard of the first item, if the sealers give one.
func (p *Prover) foreignView(own *views, items []httpwire.Inquired) []*view {
	p.foreignMu.Lock()
	if p.foreignSince != own {
		p.foreign, p.foreignSince, p.asks = nil, own, 0
	}
	known := p.foreign
	i := slices.IndexFunc(known, func(v *view) bool { return v.covers(items[0]) })
	mayAsk := i < 0 && p.asks < maxAsks
	if mayAsk {
		p.asks++
	}
	p.foreignMu.Unlock()
	if i >= 0 {
		return known[i : i+1]
	} else if !mayAsk {
		return nil
	}
	request := new(wire.StatementRequest)
	if s, err := verify.ParseStatement(own.list[0].statement); err == nil {
		request.Annex = s.Annex // It is of no use here.
	}
	for i := 0; i < len(items); i += 1 + len(items)/askedKeys {
		request.Keys = append(request.Keys, items[i].Key)
	}
	reply, err := wire.As[*wire.Stated](p.askSealers(request))
	if err != nil {
		return nil
	}
	v, err := viewOfStated(reply)
	if err != nil {
		return nil
	}
	p.foreignMu.Lock()
	defer p.foreignMu.Unlock()
	if p.foreignSince == own {
		p.foreign = append(p.foreign, v)
	}
	return []*view{v}
}

// A proving is the work for one reply.
type proving struct {
	*Prover
	absenceBytes int          // zero if every write is known to be decided
	slow         func() error // nil if it must not wait
	refusal      error        // of slow
	readBytes    int
}

func (p *proving) maySlow() bool {
	if p.slow == nil {
		return false
	}
	p.refusal = p.slow()
	return p.refusal == nil
}

// best returns the proof under the newest view that answers the most items. An older view
// does better for a replica that has heard of a cut, and has yet to compute it.
func (p *proving) best(list []*view, items []httpwire.Inquired) (best httpwire.Proven, most int) {
	for _, v := range list {
		proof, answered, lacking := p.prove(v, items)
		if answered > most {
			best, most = httpwire.Proven{Statement: v.statement, Proof: proof.Bytes()}, answered
		}
		if answered > 0 && !lacking {
			break
		}
	}
	return best, most
}

// prove also returns how many items the proof answers, and whether it lacks the newest cut of a shard.
func (p *proving) prove(v *view, items []httpwire.Inquired) (proof verify.OutcomeProof, answered int, lacking bool) {
	leaves := v.leaves()
	shards, questions := byShard(leaves, items)
	proof = make(verify.OutcomeProof, 0, len(shards))
	sizeBytes := 0
	for _, s := range shards {
		stated, ok := v.stated(s.leaf)
		if !ok || sizeBytes >= proofBytes || p.readBytes >= diskBytes {
			continue
		}
		end := idtable.Link{Hash: stated.IDs, Epoch: stated.CutEpoch}
		search := idtable.NewSearch(end, questions[s.first:s.end:s.end], min(p.absenceBytes, max(1, p.absenceBytes/len(shards))))
		p.follow(search, stated.Lo)
		if next, needed := search.Next(); needed && next == end {
			lacking = true
		}
		if cuts := search.Proof(); search.Answered() > 0 && len(cuts) < verify.MaxOutcomeProofBytes-proofBytes-maxLeafBytes {
			proof = append(proof, verify.ShardChain{Leaf: stated.ShardLeaf, Path: stated.Path, Cuts: cuts})
			answered, sizeBytes = answered+search.Answered(), sizeBytes+len(cuts)+len(stated.Lo)+len(stated.Hi)+maxPathBytes
		}
	}
	return proof, answered, lacking
}

// A run is the questions of one shard.
type run struct{ leaf, first, end int }

// byShard returns the questions of the items that some leaves cover, in the order of those, and otherwise as they came.
func byShard(leaves []verify.ShardLeaf, items []httpwire.Inquired) (runs []run, _ []idtable.Question) {
	order, at := make([]uint64, 0, len(items)), -1
	for i := range items {
		if at = shardOf(leaves, items[i].Key, at); at >= 0 {
			order = append(order, uint64(at)<<32|uint64(i))
		}
	}
	slices.Sort(order)
	runs, questions := make([]run, 0, min(len(order), len(leaves))), make([]idtable.Question, len(order))
	for n, place := range order {
		leaf, item := int(place>>32), &items[uint32(place)]
		if len(runs) == 0 || runs[len(runs)-1].leaf != leaf {
			runs = append(runs, run{leaf: leaf, first: n})
		}
		runs[len(runs)-1].end, questions[n] = n+1, idtable.Question{ID: item.Fingerprint, IDEpoch: item.IDEpoch}
	}
	return runs, questions
}

// These bound what a proof has of a shard beside its cuts.
const maxPathBytes, maxLeafBytes = 1 << 10, 4 << 10

// follow gives a search the cuts that it needs, as far as the node has them.
func (p *proving) follow(search *idtable.Search, lo []byte) {
	var read []*idtable.Cut // newest first
	for link, needed := search.Next(); needed; link, needed = search.Next() {
		if p.asked.note(link.Epoch); len(read) == 0 {
			if cut := p.pool.Provable(link); cut != nil {
				search.Add(cut)
				continue
			}
			if !p.maySlow() {
				return
			}
			rc := replica.NewRecall(&wire.WantIDs{Lo: lo, After: link.Epoch - min(link.Epoch, diskEpochs), Through: wire.ChainAt(link)})
			p.disk.recall(rc, diskEpochs)
			if read, p.readBytes = rc.Provable(), p.readBytes+max(rc.Bytes(), leastReadBytes); len(read) == 0 {
				return
			}
		}
		search.Add(read[0])
		read = read[1:]
	}
}
