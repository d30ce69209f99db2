package api

import (
	"net/http"

	"github.com/shardroot/shardroot/internal/format/httpwire"
)

const maxDemandBytes = 32

func (s *Server) demand(x *exchange) error {
	body, err := x.readBody(maxDemandBytes)
	if err != nil {
		return err
	}
	var d httpwire.Demand
	if err := decodeBody(body, &d); err != nil {
		return err
	}
	s.cfg.Reads.NoteDemand(d)
	x.w.WriteHeader(http.StatusOK)
	return nil
}
