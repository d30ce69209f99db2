package api

import (
	"errors"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/ids"
	"github.com/shardroot/shardroot/internal/sys/line"
	"github.com/shardroot/shardroot/verify"
)

// This file proves what has become of writes: with their answers, and to anyone who asks.

// Outcomes proves them. ids.Prover documents the methods.
type Outcomes interface {
	Newest() (epoch uint64, later <-chan struct{})
	ProveDecided(items []httpwire.Inquired, epoch uint64) httpwire.Proven
	Inquire(items []httpwire.Inquired, slow func() error) (httpwire.Proven, error)
}

const (
	maxInquiryBytes = 16 + httpwire.MaxInquired*(wire.MaxKeyBytes+32)
	// slowInquiries is how many may read the disk or wait for a sealer at once. They leave their turns to the others meanwhile.
	slowInquiries = 2
	// retireWait is how long after an epoch is readable its cuts may still be on their way through the node's loop.
	retireWait = 250 * time.Millisecond
)

// inquire serves httpwire.PathOutcomes.
func (s *Server) inquire(slow *line.Line) handler {
	return func(x *exchange) (err error) {
		if x.question, err = x.readBody(maxInquiryBytes); err != nil {
			return err
		}
		items, err := parseInquiry(x.question)
		if err != nil {
			return err
		}
		if err := s.awaitStatement(x, items[0].Key); err != nil {
			return err
		}
		if err := x.awaitTurn(); err != nil {
			return err
		}
		proven, err := s.cfg.Outcomes.Inquire(items, func() error {
			x.line = slow
			return x.awaitTurn()
		})
		if errors.Is(err, ids.ErrNotHeld) {
			return s.cfg.Reads.Refer(items[0].Key, err)
		} else if err != nil {
			return err
		}
		if err := x.hold(2 * int64(len(proven.Proof))); err != nil {
			return err
		}
		return x.sendBinary(&proven)
	}
}

func parseInquiry(body []byte) ([]httpwire.Inquired, error) {
	var inquiry httpwire.Inquiry
	if err := decodeBody(body, &inquiry); err != nil {
		return nil, err
	} else if len(inquiry.Items) == 0 {
		return nil, httpwire.Errorf(httpwire.BadInput, "the inquiry is empty")
	}
	for _, item := range inquiry.Items {
		if err := verify.ValidateKey(item.Key); err != nil {
			return nil, httpwire.Errorf(httpwire.BadInput, "%v", err)
		}
	}
	return inquiry.Items, nil
}

// awaitStatement waits for the query's least epoch. Without one, any statement will do, since an old one can only prove less.
func (s *Server) awaitStatement(x *exchange, key []byte) error {
	if epoch, _ := s.cfg.Outcomes.Newest(); epoch >= x.q.MinEpoch {
		return nil
	}
	if _, err := s.prover.Await(x.r.Context(), key, httpwire.Optional{}, x.q.MinEpoch); err != nil {
		return err
	}
	if epoch, later := s.cfg.Outcomes.Newest(); epoch < x.q.MinEpoch {
		select {
		case <-later:
		case <-time.After(retireWait):
		}
	}
	return nil
}

// inquiriesOf hashes a batch, and returns what it takes to prove each outcome. That does not refer to the batch's memory.
func inquiriesOf(batch *httpwire.Writes) []httpwire.Inquired {
	items, keyBytes := make([]httpwire.Inquired, batch.Len()), 0
	writes := make([]*wire.Write, len(batch.Writes))
	for i := range writes {
		writes[i] = &batch.Writes[i]
	}
	wire.HashWrites(writes)
	for i, w := range writes {
		items[i], keyBytes = httpwire.Inquired{Key: w.Key, IDEpoch: w.ID.Epoch, Fingerprint: w.Fingerprint()}, keyBytes+len(w.Key)
	}
	for i := range batch.Parts {
		if part := &batch.Parts[i]; int(part.Before) < len(part.Ops) { // Otherwise it is refused.
			part.Hash()
			key := part.Ops[part.Before].Key
			items[i], keyBytes = httpwire.Inquired{Key: key, IDEpoch: part.ID.Epoch, Fingerprint: part.Fingerprint()}, keyBytes+len(key)
		}
	}
	keys := make([]byte, 0, keyBytes)
	for i := range items {
		keys = append(keys, items[i].Key...)
		items[i].Key = keys[len(keys)-len(items[i].Key):]
	}
	return items
}

// A report is the results that have been collected for one publisher, and which of them a cut has decided.
type report struct {
	runs    []httpwire.Run
	decided []httpwire.Inquired // only if the publisher wants proofs
	epoch   uint64              // in which the last of those was
}

// prove returns the proof of a report's decided results, if it has any.
func (s *Server) prove(r *report) httpwire.Proven {
	if len(r.decided) == 0 {
		return httpwire.Proven{}
	}
	return s.cfg.Outcomes.ProveDecided(r.decided, r.epoch)
}
