package api

import (
	"net/http"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// This file holds the handlers of keys, ranges and the roots that they rest on. The steps of a read are in read.go.

// sendAnswer sends what x has proven, in binary.
func (s *Server) sendAnswer(x *exchange) error {
	reply, err := s.binaryAnswer(x)
	if err != nil {
		return err
	}
	return x.sendBinary(reply)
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

func (s *Server) root(x *exchange) error {
	epoch, err := s.epoch(x, nil)
	if err != nil {
		return err
	}
	x.q.Signed = true
	if x.q.Binary {
		return s.sendAnswer(x)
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
	if _, err := s.prover.Await(x.ctx, nil, httpwire.Some(q.NewSize-1), 0); err != nil {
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
	err := s.proveKey(x)
	if err != nil {
		return err
	}
	found := &x.found
	if unchanged, err := x.tagRecord(found.Present, found.Value); unchanged || err != nil {
		return err
	}
	if x.q.Binary {
		return s.sendAnswer(x)
	}
	reply := httpwire.KeyJSON{Present: found.Present, Proof: x.proof}
	if reply.RootJSON, err = s.headJSON(x, x.epoch); err != nil {
		return err
	}
	reply.Key, reply.KeyHex = httpwire.TextOrHex(x.q.Key)
	if found.Present {
		reply.Value, reply.ValueHex = httpwire.TextOrHex(found.Value)
	}
	return x.sendJSON(http.StatusOK, reply)
}

func (s *Server) keys(x *exchange) error {
	body, err := x.readBody(maxQuestionsBytes)
	if err != nil {
		return err
	}
	if err := s.proveBatch(x, body); err != nil {
		return err
	}
	return s.sendAnswer(x)
}

func (s *Server) segment(x *exchange) error {
	q := &x.q
	if err := s.proveRange(x); err != nil {
		return err
	}
	if q.Binary {
		return s.sendAnswer(x)
	}
	// The records are read back from the proof, so that the two cannot differ.
	shown, err := s.verifier().UncheckedSegment(verify.Question(rangeOf(q)), x.proof)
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
	if reply.RootJSON, err = s.headJSON(x, x.epoch); err != nil {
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
