package api

import (
	"context"
	"net/http"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads"
	"github.com/shardroot/shardroot/verify"
)

// This file serves proofs of keys and ranges, and the roots that they rest on.

var errNoKey = httpwire.Errorf(httpwire.BadInput, "give key or key_hex, with 1 to %d bytes", wire.MaxKeyBytes)

// epoch returns the one epoch from which the request is answered. key, if there
// is one, decides whom a node that is behind recommends in its place.
func (s *Server) epoch(x *exchange, key []byte) (uint64, error) {
	x.immutable = namesOneAnswer(&x.q)
	epoch, err := s.prover.Await(x.r.Context(), key, x.q.Epoch, x.q.MinEpoch)
	if err != nil {
		return 0, err
	}
	return epoch, x.awaitTurn()
}

// namesOneAnswer reports whether a read's answer can never change. Another registry may
// come to have this address, as after a restore, and has epochs of the same numbers.
// So only a URL that names both has one answer.
func namesOneAnswer(q *httpwire.Query) bool { return q.Epoch.Set && q.Registry != "" }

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
	if behind {
		h.Consistency, err = s.prover.Consistency(x.q.Have.N+1, root.LogSize)
	}
	return h, err
}

func (s *Server) headJSON(x *exchange, epoch uint64) (httpwire.RootJSON, error) {
	h, err := s.head(x, epoch)
	if err != nil {
		return httpwire.RootJSON{}, err
	}
	root, err := s.prover.Root(epoch)
	if err != nil {
		return httpwire.RootJSON{}, err
	}
	return httpwire.RootJSON{
		Epoch: epoch, Root: root.Root[:], Time: root.Time.UTC(),
		MapVersion: h.MapVersion, SignedRoot: h.SignedRoot, Consistency: hexes(h.Consistency),
	}, nil
}

func hexes(hashes []tlog.Hash) []httpwire.Hex {
	out := make([]httpwire.Hex, len(hashes))
	for i := range hashes {
		out[i] = hashes[i][:]
	}
	return out
}

// sendAnswer sends x.proof in binary.
func (s *Server) sendAnswer(x *exchange, epoch uint64) (err error) {
	if x.answer.Head, err = s.head(x, epoch); err != nil {
		return err
	}
	x.answer.Proof = x.proof
	return x.sendBinary(&x.answer)
}

func (s *Server) root(x *exchange) error {
	epoch, err := s.epoch(x, nil)
	if err != nil {
		return err
	}
	x.q.Signed = true
	if x.q.Binary {
		return s.sendAnswer(x, epoch)
	}
	reply, err := s.headJSON(x, epoch)
	if err != nil {
		return err
	}
	return x.sendJSON(http.StatusOK, reply)
}

func (s *Server) consistency(x *exchange) error {
	q := &x.q
	if q.OldSize == 0 || q.OldSize > q.NewSize {
		return httpwire.Errorf(httpwire.BadInput, "give old_size and new_size, with 1 <= old_size <= new_size")
	}
	x.immutable = q.Registry != ""
	if _, err := s.prover.Await(x.r.Context(), nil, httpwire.Some(q.NewSize-1), 0); err != nil {
		return err
	}
	hashes, err := s.prover.Consistency(q.OldSize, q.NewSize)
	if err != nil {
		return err
	}
	if q.Binary {
		return x.sendBinary(&httpwire.Consistency{Proof: hashes})
	}
	return x.sendJSON(http.StatusOK, httpwire.ConsistencyJSON{OldSize: q.OldSize, NewSize: q.NewSize, Consistency: hexes(hashes)})
}

func (s *Server) registryKey(x *exchange) error {
	key := s.prover.RegistryKey().Bytes()
	if x.q.Binary {
		return x.send(http.StatusOK, typeBinary, key)
	}
	return x.sendJSON(http.StatusOK, httpwire.RegistryKeyJSON{RegistryKey: key, Fingerprint: s.fingerprint()})
}

func (s *Server) key(x *exchange) error {
	if len(x.q.Key) == 0 {
		return errNoKey
	}
	epoch, found, err := s.findKey(x.r.Context(), x)
	if err != nil {
		return err
	}
	return s.sendKey(x, epoch, found)
}

// findKey proves the query's key, in the memory of x.proof.
func (s *Server) findKey(ctx context.Context, x *exchange) (epoch uint64, found reads.Found, err error) {
	x.immutable = namesOneAnswer(&x.q)
	if epoch, err = s.prover.Await(ctx, x.q.Key, x.q.Epoch, x.q.MinEpoch); err == nil {
		found, err = s.prover.Key(x.proof, epoch, x.q.Key)
	}
	if err == nil {
		x.proof = found.Proof
		err = x.holdProof()
	}
	return epoch, found, err
}

func (s *Server) sendKey(x *exchange, epoch uint64, found reads.Found) (err error) {
	if unchanged, err := x.tagRecord(found.Present, found.Value); unchanged || err != nil {
		return err
	}
	if x.q.Binary {
		return s.sendAnswer(x, epoch)
	}
	reply := httpwire.KeyJSON{Present: found.Present, Proof: found.Proof}
	if reply.RootJSON, err = s.headJSON(x, epoch); err != nil {
		return err
	}
	reply.Key, reply.KeyHex = httpwire.TextOrHex(x.q.Key)
	if found.Present {
		reply.Value, reply.ValueHex = httpwire.TextOrHex(found.Value)
	}
	return x.sendJSON(http.StatusOK, reply)
}

const (
	maxQuestionsBytes = 16 + httpwire.MaxBatchKeys*(wire.MaxKeyBytes+16)
	// fullAnswersBytes is the size at which a batch's reply takes no more proofs.
	fullAnswersBytes = 4 << 20
)

func parseQuestions(body []byte) ([]httpwire.Question, error) {
	var batch httpwire.Questions
	if err := decodeBody(body, &batch); err != nil {
		return nil, err
	}
	if len(batch.Items) == 0 {
		return nil, httpwire.Errorf(httpwire.BadInput, "the batch is empty")
	}
	return batch.Items, nil
}

func (s *Server) keys(x *exchange) error {
	body, err := x.readBody(maxQuestionsBytes)
	if err != nil {
		return err
	}
	questions, err := parseQuestions(body)
	if err != nil {
		return err
	}
	answers, err := s.answerAll(x.r.Context(), x, questions)
	if err != nil {
		return err
	}
	return x.sendBinary(answers)
}

// answerAll answers a batch, in the memory of x.proof. If this node holds none of its
// keys, it is redirected as its first key would be.
func (s *Server) answerAll(ctx context.Context, x *exchange, questions []httpwire.Question) (*httpwire.Answers, error) {
	epoch, err := s.prover.Await(ctx, questions[0].Key, x.q.Epoch, x.q.MinEpoch)
	if err != nil {
		return nil, err
	}
	if err := x.hold(lookupBytes*int64(len(questions)) + reads.ScratchBytes(len(questions))); err != nil {
		return nil, err
	}
	reply := &httpwire.Answers{Items: make([]httpwire.Item, len(questions))}
	lookups := make([]reads.Lookup, len(questions))
	for i, q := range questions {
		if lookups[i] = (reads.Lookup{Epoch: epoch, Key: q.Key}); q.Epoch.Set {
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
		if reply.Items[i].Proof = lookups[i].Proof; lookups[i].Err != nil {
			reply.Items[i].Code = asRefusal(lookups[i].Err).Code
		}
	}
	if len(x.proof) == 0 && !x.q.Local && len(asRefusal(lookups[0].Err).Nodes) > 0 {
		return nil, lookups[0].Err
	}
	reply.Head, err = s.head(x, epoch)
	return reply, err
}

var (
	errAnswersFull = httpwire.Errorf(httpwire.TooLarge, "the reply is full")
	errNotAtHand   = httpwire.Errorf(httpwire.NotHeld, "that epoch is not at hand")
)

// lookUp answers as many of the lookups as fit a reply. Their proofs are in x.proof.
func (s *Server) lookUp(x *exchange, lookups []reads.Lookup) {
	total := 0
	x.proof = s.prover.Keys(x.proof, lookups, func(bytes int) error {
		if total >= fullAnswersBytes {
			return errAnswersFull
		}
		total += bytes
		return x.hold(3 * int64(bytes)) // It is kept with its value, and copied into the reply.
	})
}

// findSegment proves the start of the query's range, in x.proof.
func (s *Server) findSegment(ctx context.Context, x *exchange) (epoch uint64, question proof.Question, err error) {
	q := &x.q
	if q.Limit == 0 {
		q.Limit = httpwire.DefaultRangeRecords
	}
	question = proof.Question{Start: q.Start, End: q.End, Limit: int(q.Limit), KeysOnly: q.KeysOnly, Descending: q.Descending}
	if err := verify.Question(question).Validate(); err != nil {
		return 0, question, httpwire.Errorf(httpwire.BadInput, "%v", err)
	}
	x.immutable = namesOneAnswer(q)
	if epoch, err = s.prover.Await(ctx, question.First(), q.Epoch, q.MinEpoch); err == nil {
		x.proof, err = s.prover.Range(x.proof, epoch, question)
	}
	if err == nil {
		err = x.holdProof()
	}
	return epoch, question, err
}

func (s *Server) segment(x *exchange) error {
	q := &x.q
	epoch, question, err := s.findSegment(x.r.Context(), x)
	if err != nil {
		return err
	}
	if q.Binary {
		return s.sendAnswer(x, epoch)
	}
	// The records are read back from the proof, so that the two cannot differ.
	shown, err := s.verifier().UncheckedSegment(verify.Question(question), x.proof)
	if err != nil {
		return err
	}
	reply := httpwire.RangeJSON{Records: []httpwire.RecordJSON{}, Complete: shown.Complete, NextHex: shown.Next, Proof: x.proof}
	for _, r := range shown.Records {
		if q.KeysOnly {
			r.Value = r.ValueHash[:]
		}
		reply.Records = append(reply.Records, recordJSON(r.Key, r.Value, q.KeysOnly))
	}
	if reply.RootJSON, err = s.headJSON(x, epoch); err != nil {
		return err
	}
	return x.sendJSON(http.StatusOK, reply)
}

// recordJSON returns a record, of which value is the hash if keysOnly.
func recordJSON(key, value []byte, keysOnly bool) (r httpwire.RecordJSON) {
	if r.Key, r.KeyHex = httpwire.TextOrHex(key); keysOnly {
		r.ValueHash = value
	} else {
		r.Value, r.ValueHex = httpwire.TextOrHex(value)
	}
	return r
}
