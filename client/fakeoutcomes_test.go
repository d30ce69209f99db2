package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/idtable"
	"github.com/shardroot/shardroot/internal/crypto/idtable/idtabletest"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

const (
	// fakeLag is for how many beats a batch can be sealed.
	fakeLag = 4
	// A fake's time stands still until somebody waits for the next statement. Then fakeLeap beats pass.
	fakeLeap = 10
	// fakeSealedShards is as many as the opening key has slices for. A larger map serves only for routing.
	fakeSealedShards = 12
	// idFence divides a fake's two chains of ids, whatever its map says.
	idFence = "p"
)

// A deciding is what a fake has decided of writes. It is guarded by fake.mu.
type deciding struct {
	chains   [2]idtabletest.Shard
	unsealed [2][]idtable.Entry
	results  [2]map[wire.Fingerprint]wire.Result
	beat     uint64
	oldestID uint64
	// stopped keeps beats from passing.
	stopped bool
	// deadlines has that of every signature that has come to a node, in order.
	deadlines []uint64
}

func chainOf(key []byte) int { return min(1, max(0, 1+slices.Compare(key, []byte(idFence)))) }

func isDecision(r wire.Result) bool {
	return r.Outcome == wire.Sealed || r.Outcome == wire.Superseded || r.Reason == wire.ConditionFailed
}

// decide makes a result true as of the next epoch, unless the write has one. It returns the one that holds.
func (f *fake) decide(key []byte, id wire.Fingerprint, r wire.Result) wire.Result {
	i := chainOf(key)
	if earlier, decided := f.results[i][id]; decided {
		return earlier
	} else if f.results[i] == nil {
		f.results[i] = map[wire.Fingerprint]wire.Result{}
	}
	outcome := map[wire.Outcome]idtable.Outcome{wire.Sealed: idtable.Sealed, wire.Superseded: idtable.Superseded, wire.Refused: idtable.Failed}[r.Outcome]
	r.Epoch = uint64(len(f.states))
	f.results[i][id], f.unsealed[i] = r, append(f.unsealed[i], idtable.Entry{ID: id, Outcome: outcome})
	return r
}

// sealDecided seals an epoch with what has been decided. It is no beat.
func (f *fake) sealDecided() {
	for i := range f.chains {
		if len(f.unsealed[i]) > 0 {
			f.chains[i].Seal(uint64(len(f.states)), f.unsealed[i])
		}
		f.unsealed[i] = nil
	}
	routes := f.shards.Routes
	if len(routes) > fakeSealedShards {
		routes = []wire.Route{{}}
	}
	f.seal(f.t, verify.Header{Time: f.clock()}, routes, f.records)
}

// passBeats is called with the lock held.
func (f *fake) passBeats(beats int) {
	for range beats {
		f.sealDecided()
		f.beat++
	}
}

// tick lets beats pass by themselves until the test ends.
func (f *fake) tick(t *testing.T, gap time.Duration) {
	go func() {
		for ticker := time.Tick(gap); t.Context().Err() == nil; <-ticker {
			f.mu.Lock()
			f.passBeats(1)
			f.mu.Unlock()
		}
	}()
}

// A claim is a node's answer about a write or a part, which it may then be unable to prove.
type claim struct {
	keys     [][]byte // the first is the node's own
	id       wire.RequestID
	print    wire.Fingerprint
	deadline uint64
}

func claimOf(t *wire.Txn) claim {
	c := claim{keys: [][]byte{t.Own()[0].Key}, id: t.ID, print: t.Fingerprint(), deadline: t.Proof.Group.Deadline}
	for _, op := range t.Ops {
		c.keys = append(c.keys, op.Key)
	}
	return c
}

func claimOfWrite(w *wire.Write) claim {
	return claim{[][]byte{w.Key}, w.ID, w.Fingerprint(), w.Proof.Group.Deadline}
}

// bearOut makes the decisions among a script's results true, unless the node lies or their deadlines have
// passed. It returns the proof that goes with them. The caller holds the lock.
func (n *fakeNode) bearOut(claims []claim, results []wire.Result) httpwire.Proven {
	var requests []verify.Request
	for i, c := range claims {
		n.deadlines = append(n.deadlines, c.deadline)
		if i >= len(results) || !isDecision(results[i]) {
			continue
		}
		requests = append(requests, verify.Request{Key: c.keys[0], Fingerprint: c.print, IDEpoch: c.id.Epoch})
		if _, known := n.results[chainOf(c.keys[0])][c.print]; n.faults.lies {
			continue
		} else if !known && c.deadline < n.beat {
			results[i] = refusal(wire.Expired)
			continue
		}
		if results[i] = n.decide(c.keys[0], c.print, results[i]); results[i].Outcome == wire.Sealed {
			for _, key := range c.keys[1:] {
				n.decide(key, c.print, results[i])
			}
		}
	}
	if len(n.unsealed[0])+len(n.unsealed[1]) > 0 {
		n.sealDecided()
	}
	if len(requests) == 0 || n.faults.provesNothing {
		return httpwire.Proven{}
	}
	return n.proveOutcomes(uint64(len(n.states)-1), requests...)
}

// proveOutcomes returns the statement of an epoch. Its proof is good only if that is the newest.
func (f *fake) proveOutcomes(epoch uint64, requests ...verify.Request) httpwire.Proven {
	root, beat := f.states[epoch].signed, min(f.beat, epoch)
	s := &verify.Statement{
		Epoch: epoch, Time: root.Time, Checkpoint: root.Checkpoint, Beat: beat, JudgedFromBeat: beat - min(beat, fakeLag), OldestID: min(f.oldestID, epoch),
	}
	f.chains[0].Hi, f.chains[1].Lo = []byte(idFence), []byte(idFence)
	proof := idtabletest.Prove(s, f.chains[:], requests...)
	signed := must(rootlog.AssembleStatement(f.key, s, []verify.Signature{must(rootlog.SignStatement(f.key, f.sealer, s))}))
	return httpwire.Proven{Statement: signed.Bytes(), Proof: proof.Bytes()}
}

// readOutcomes answers a request for the statement, or for outcomes.
func (n *fakeNode) readOutcomes(path string, q *httpwire.Query, body []byte) (codec.Walker, *httpwire.Error) {
	if path == httpwire.PathStatement && q.MinEpoch >= uint64(len(n.states)) && !n.stopped {
		n.passBeats(fakeLeap)
	}
	epoch := uint64(len(n.states) - 1 - n.faults.lag)
	if epoch < q.MinEpoch {
		return nil, httpwire.Errorf(httpwire.FutureEpoch, "not yet")
	}
	if path == httpwire.PathStatement {
		signed := n.proveOutcomes(epoch).Statement
		return codec.Func(func(c *codec.C) { c.Fixed(signed) }), nil
	}
	var inquiry httpwire.Inquiry
	if err := codec.Decode(body, &inquiry); err != nil || n.faults.provesNothing || n.faults.lag > 0 {
		return new(httpwire.Proven), nil
	}
	var requests []verify.Request
	for _, item := range inquiry.Items {
		if chainOf(item.Key) == 1 || !n.faults.lacksLowIDs {
			requests = append(requests, verify.Request{Key: item.Key, Fingerprint: item.Fingerprint, IDEpoch: item.IDEpoch})
		}
	}
	return new(n.proveOutcomes(epoch, requests...)), nil
}
