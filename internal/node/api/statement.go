package api

import (
	"context"
	"net/http"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/node/statements"
)

// This file serves the newest statement. Every node and archive has its own, so no request is forwarded.

// statementWait is how long a request waits for the statement of an epoch whose root is already here.
const statementWait = time.Second

func (s *Server) statement(x *exchange) error {
	// A writer takes its deadline from this, so a node that knows itself to be behind refuses.
	if _, err := s.prover.Await(x.r.Context(), nil, httpwire.Optional{}, x.q.MinEpoch); err != nil {
		return err
	}
	held, err := s.heldStatement(x, (*statements.Holder).Newest)
	if err != nil {
		return err
	} else if x.q.Binary {
		return x.send(http.StatusOK, typeBinary, held.Signed)
	}
	return x.sendJSON(http.StatusOK, httpwire.StatementOf(&held.Statement, held.Signed))
}

// annex answers from the disk alone if it can, since what a statement says of the past stays true.
func (s *Server) annex(x *exchange) error {
	if held := s.prover.Statements().Annexed(); held == nil || held.Epoch < x.q.MinEpoch {
		if _, err := s.prover.Await(x.r.Context(), nil, httpwire.Optional{}, x.q.MinEpoch); err != nil {
			return err
		}
	}
	held, err := s.heldStatement(x, (*statements.Holder).Annexed)
	if err != nil {
		return err
	} else if x.q.Binary {
		return x.sendBinary(&httpwire.Annexed{Statement: held.Signed, Annex: held.AnnexBytes})
	}
	return x.sendJSON(http.StatusOK, httpwire.AnnexOf(&held.Statement, held.Lists, held.Signed, held.AnnexBytes))
}

func (s *Server) heldStatement(x *exchange, get func(*statements.Holder) *statements.Held) (*statements.Held, error) {
	ctx, cancel := context.WithTimeout(x.r.Context(), statementWait)
	defer cancel()
	held := s.prover.Statements().Await(ctx, get, x.q.MinEpoch)
	if held == nil {
		return nil, httpwire.Errorf(httpwire.Recovering, "no statement has come here yet")
	} else if held.Epoch < x.q.MinEpoch {
		return nil, httpwire.Errorf(httpwire.Stale, "the newest statement here is of epoch %d", held.Epoch)
	}
	return held, nil
}
