package api

import (
	"net/http"

	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file serves what an auditor adds up, and what a monitor compares: shard
// commitments, pages and their changes.

func (s *Server) commitments(x *exchange) error {
	epoch, err := s.epoch(x, nil)
	if err != nil {
		return err
	}
	shards, err := s.prover.Commitments(epoch)
	if err != nil {
		return err
	}
	if x.q.Binary {
		reply := httpwire.Commitments{Shards: shards}
		if reply.Head, err = s.head(x, epoch); err != nil {
			return err
		}
		return x.sendBinary(&reply)
	}
	var reply httpwire.CommitmentsJSON
	if reply.RootJSON, err = s.headJSON(x, epoch); err != nil {
		return err
	}
	for _, c := range shards {
		data := c.Data.Bytes()
		reply.Shards = append(reply.Shards, httpwire.ShardCommitmentJSON{Shard: c.Shard, Lo: c.Lo, Hi: c.Hi, Data: data[:]})
	}
	return x.sendJSON(http.StatusOK, reply)
}

var errNoShard = httpwire.Errorf(httpwire.BadInput, "give shard")

func (s *Server) shard(x *exchange) error { return s.proveShard(x, s.prover.Shard) }

func (s *Server) changes(x *exchange) error {
	return s.proveShard(x, func(dst []byte, epoch uint64, shard uint32) ([]byte, error) {
		return s.prover.Changes(dst, x.q.Since, epoch, shard)
	})
}

func (s *Server) proveShard(x *exchange, prove func(dst []byte, epoch uint64, shard uint32) ([]byte, error)) error {
	if !x.q.Shard.Set {
		return errNoShard
	}
	epoch, err := s.epoch(x, nil)
	if err != nil {
		return err
	}
	if x.proof, err = prove(x.proof, epoch, uint32(x.q.Shard.N)); err != nil {
		return err
	}
	return s.sendProof(x, epoch)
}

const maxSpansBytes = 16 + httpwire.MaxSpans*2*(wire.MaxKeyBytes+2)

func (s *Server) diff(x *exchange) (err error) {
	if x.question, err = x.readBody(maxSpansBytes); err != nil {
		return err
	}
	var asked httpwire.Spans
	if err := decodeBody(x.question, &asked); err != nil {
		return err
	}
	if err := proof.ValidateSpans(asked.Spans); err != nil {
		return httpwire.Errorf(httpwire.BadInput, "%v", err)
	}
	epoch, err := s.epoch(x, asked.Spans[0].Start)
	if err != nil {
		return err
	}
	if x.q.Since > epoch {
		return httpwire.Errorf(httpwire.BadInput, "since is later than epoch %d", epoch)
	}
	if x.proof, err = s.prover.Diff(x.proof, x.q.Since, epoch, asked.Spans, x.q.KeysOnly); err != nil {
		return err
	}
	return s.sendProof(x, epoch)
}

// sendProof sends x.proof, with nothing of what it shows.
func (s *Server) sendProof(x *exchange, epoch uint64) (err error) {
	if err := x.holdProof(); err != nil {
		return err
	}
	if x.q.Binary {
		return s.sendAnswer(x)
	}
	reply := httpwire.ShardJSON{Proof: x.proof}
	if reply.RootJSON, err = s.headJSON(x, epoch); err != nil {
		return err
	}
	return x.sendJSON(http.StatusOK, reply)
}

func (s *Server) pages(x *exchange) error {
	q := &x.q
	if !q.Shard.Set {
		return errNoShard
	}
	epoch, err := s.epoch(x, q.Start)
	if err != nil {
		return err
	}
	pages, next, err := s.prover.Pages(epoch, uint32(q.Shard.N), q.Start, q.KeysOnly)
	if err != nil {
		return err
	}
	growth := int64(jsonGrowth)
	if q.Binary {
		growth = 2
	}
	if err := x.hold(growth * sizeOfPages(pages)); err != nil {
		return err
	}
	if q.Binary {
		reply := httpwire.Pages{Pages: pages, Next: next}
		if reply.Head, err = s.head(x, epoch); err != nil {
			return err
		}
		return x.sendBinary(&reply)
	}
	reply := httpwire.PagesJSON{NextHex: next}
	if reply.RootJSON, err = s.headJSON(x, epoch); err != nil {
		return err
	}
	for _, p := range pages {
		records := make([]httpwire.RecordJSON, len(p.Records))
		for i, r := range p.Records {
			records[i] = recordJSON(r.Key, r.Value, q.KeysOnly)
		}
		reply.Pages = append(reply.Pages, httpwire.PageJSON{Slot: p.Slot, Lo: p.Lo, Hi: p.Hi, Records: records})
	}
	return x.sendJSON(http.StatusOK, reply)
}

func sizeOfPages(pages []httpwire.Page) (bytes int64) {
	for _, p := range pages {
		bytes += int64(len(p.Lo) + len(p.Hi))
		for _, r := range p.Records {
			bytes += int64(len(r.Key) + len(r.Value))
		}
	}
	return bytes
}
