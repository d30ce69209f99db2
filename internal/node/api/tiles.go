package api

import (
	"net/http"
	"strings"

	"filippo.io/torchwood"

	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// This file serves the root log as c2sp.org/tlog-tiles says.

const pathCheckpoint = "/checkpoint"

var typeText = []string{"text/plain; charset=utf-8"}

func (s *Server) checkpoint(x *exchange) error {
	note, err := s.cfg.Reads.Checkpoint()
	if err != nil {
		return err
	}
	return x.send(http.StatusOK, typeText, note)
}

// tile lets no cache keep its reply, since the path does not name the registry.
func (s *Server) tile(x *exchange) error {
	tile, err := torchwood.ParseTilePath(strings.TrimPrefix(x.r.URL.Path, "/v1")[1:])
	if err != nil {
		return httpwire.Errorf(httpwire.NotFound, "that is not the path of a tile")
	}
	data, err := s.cfg.Reads.Tile(tile)
	if err != nil {
		return err
	}
	return x.send(http.StatusOK, typeBinary, data)
}

func (s *Server) stepsBack(x *exchange) error {
	steps, err := s.prover.StepsBack()
	if err != nil {
		return err
	}
	reply := httpwire.StepsBack{Through: steps.Through, Epochs: append([]uint64{}, steps.Epochs...), Signatures: map[uint8][]byte{}}
	for _, signature := range steps.Signatures {
		reply.Signatures[signature.Sealer] = signature.Bytes[:]
	}
	return x.sendJSON(http.StatusOK, reply)
}
