package api

import (
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/proving"
	"github.com/shardroot/shardroot/internal/node/reads"
	"github.com/shardroot/shardroot/verify"
)

// This file holds the steps of answering a key, a batch of keys or a range, whatever transport the request came by.
// A prove method chooses the epoch and leaves the proof in the exchange. Then binaryAnswer adds the head, and
// answerPolicy says how long caches may keep the reply. An error of any step is for Server.refuse.

const (
	maxQuestionsBytes = 16 + httpwire.MaxBatchKeys*(wire.MaxKeyBytes+16)
	// fullAnswersBytes is the size at which a batch's reply takes no more proofs.
	fullAnswersBytes = 4 << 20
)

// An answer is what an exchange has proven, beside its proof.
type answer struct {
	epoch uint64
	// immutable says that the reply can never change, so caches may keep it.
	immutable bool
	found     proving.Found     // of one key
	batch     *httpwire.Answers // nil unless the read is of a batch
}

// settle notes the epoch that has been chosen for x. Another registry may come to have this address, as
// after a restore, and has epochs of the same numbers. So only a URL that names both has one answer.
func (x *exchange) settle(epoch uint64) {
	x.epoch, x.immutable = epoch, x.q.Epoch.Set && x.q.Registry != ""
}

// epoch chooses the one epoch from which the request is answered. key, if there
// is one, decides whom a node that is behind recommends in its place.
func (s *Server) epoch(x *exchange, key []byte) (uint64, error) {
	if named := x.q.Epoch; named.Set && s.prover.RegistryKey().IsLost(named.N) {
		return 0, httpwire.Errorf(httpwire.OutsideWindow, "epoch %d was lost when the registry was restored", named.N)
	}
	epoch, err := s.prover.Await(x.ctx, key, x.q.Epoch, x.q.MinEpoch)
	if x.settle(epoch); err != nil { // A forwarded answer has the same policy.
		return 0, err
	}
	return epoch, x.awaitTurn()
}

var errNoKey = httpwire.Errorf(httpwire.BadInput, "give key or key_hex, with 1 to %d bytes", wire.MaxKeyBytes)

// proveKey proves the query's key.
func (s *Server) proveKey(x *exchange) error {
	if len(x.q.Key) == 0 {
		return errNoKey
	}
	epoch, err := s.epoch(x, x.q.Key)
	if err != nil {
		return err
	}
	prove := func() (err error) {
		x.found, err = s.prover.Key(x.proof, epoch, x.q.Key)
		return err
	}
	if x.q.IsHedge() && s.cfg.Reads != nil {
		err = s.cfg.Reads.IfSpare(epoch, x.q.Key, prove)
	} else {
		err = prove()
	}
	if err != nil {
		return err
	}
	x.proof = x.found.Proof
	return x.holdProof()
}

// proveBatch proves the keys that body lists, and may keep it. If this node holds none of
// them, the batch is redirected as its first key would be.
func (s *Server) proveBatch(x *exchange, body []byte) error {
	var batch httpwire.Questions
	if err := decodeBody(body, &batch); err != nil {
		return err
	}
	questions := batch.Items
	if len(questions) == 0 {
		return httpwire.Errorf(httpwire.BadInput, "the batch is empty")
	}
	epoch, err := s.epoch(x, questions[0].Key)
	if err != nil {
		return err
	}
	if err := x.hold(lookupBytes*int64(len(questions)) + reads.ScratchBytes(len(questions))); err != nil {
		return err
	}
	x.batch = &httpwire.Answers{Items: make([]httpwire.Item, len(questions))}
	lookups := make([]proving.Lookup, len(questions))
	for i, q := range questions {
		if lookups[i] = (proving.Lookup{Epoch: epoch, Key: q.Key}); q.Epoch.Set {
			lookups[i].Epoch = q.Epoch.N
		}
		if len(q.Key) == 0 || len(q.Key) > wire.MaxKeyBytes {
			lookups[i].Err = errNoKey
		} else if q.Epoch.Set && x.q.AtHand && !s.prover.AtHand(q.Epoch.N, q.Key) {
			lookups[i].Err = errNotAtHand
		}
	}
	s.lookUp(x, lookups)
	for i := range lookups {
		if x.batch.Items[i].Proof = lookups[i].Proof; lookups[i].Err != nil {
			x.batch.Items[i].Code = asRefusal(lookups[i].Err).Code
		}
	}
	if len(x.proof) == 0 && !x.q.Local && len(asRefusal(lookups[0].Err).Nodes) > 0 {
		return lookups[0].Err
	}
	return nil
}

var (
	errAnswersFull = httpwire.Errorf(httpwire.TooLarge, "the reply is full")
	errNotAtHand   = httpwire.Errorf(httpwire.NotHeld, "that epoch is not at hand")
)

// lookUp answers as many of the lookups as fit a reply. Their proofs are in x.proof.
func (s *Server) lookUp(x *exchange, lookups []proving.Lookup) {
	total := 0
	x.proof = s.prover.Keys(x.proof, lookups, func(bytes int) error {
		if total >= fullAnswersBytes {
			return errAnswersFull
		}
		total += bytes
		return x.hold(3 * int64(bytes)) // It is kept with its value, and copied into the reply.
	})
}

// rangeOf returns the range that q asks for.
func rangeOf(q *httpwire.Query) proof.Question {
	return proof.Question{Start: q.Start, End: q.End, Limit: int(q.Limit), KeysOnly: q.KeysOnly, Descending: q.Descending}
}

// proveRange proves the start of the query's range.
func (s *Server) proveRange(x *exchange) error {
	if x.q.Limit == 0 {
		x.q.Limit = httpwire.DefaultRangeRecords
	}
	question := rangeOf(&x.q)
	if err := verify.Question(question).Validate(); err != nil {
		return httpwire.Errorf(httpwire.BadInput, "%v", err)
	}
	epoch, err := s.epoch(x, question.First())
	if err != nil {
		return err
	}
	if x.proof, err = s.prover.Range(x.proof, epoch, question); err != nil {
		return err
	}
	return x.holdProof()
}

// head returns the start of an answer at epoch, with as much of the root log as
// the client says that it lacks.
func (s *Server) head(x *exchange, epoch uint64) (httpwire.Head, error) {
	h := httpwire.Head{Epoch: epoch}
	if !x.q.Epoch.Set {
		h.MapVersion = s.prover.Newest().MapVersion
	}
	behind := x.q.Have.Set && x.q.Have.N < epoch
	if !behind && !x.q.Signed {
		return h, nil
	}
	root, err := s.prover.Root(epoch)
	if err != nil {
		return h, err
	}
	h.SignedRoot = root.Signed
	// A reader that has seen a lost epoch learns of that from the root, and no proof leads on from there.
	if have := x.q.Have.N; behind && (verify.LogOf(have) == verify.LogOf(epoch) || !s.prover.RegistryKey().IsLost(have)) {
		h.Consistency, err = s.prover.Consistency(x.q.Have.N+1, root.LogSize)
	}
	return h, err
}

// binaryAnswer returns the whole reply for what x has proven.
func (s *Server) binaryAnswer(x *exchange) (_ codec.Walker, err error) {
	if x.batch != nil {
		x.batch.Head, err = s.head(x, x.epoch)
		return x.batch, err
	}
	x.reply.Proof = x.proof
	x.reply.Head, err = s.head(x, x.epoch)
	return &x.reply, err
}

// answerPolicy returns the Cache-Control of a reply that is no refusal.
func (x *exchange) answerPolicy() []string {
	switch {
	case x.posted:
		return cacheNever
	case x.immutable && x.q.Attempt == 0:
		return cacheMinutes
	case x.q.Forward && x.q.Registry != "":
		return cacheBriefly
	}
	return cacheNever
}
