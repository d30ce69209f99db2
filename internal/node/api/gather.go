package api

import (
	"errors"
	"net/http"
	"sync"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/http1/server"
	"github.com/shardroot/shardroot/internal/node/reads"
)

// This file proves the keys of several clients' requests together, which is as cheap as if one had sent them all.

// A briefSet is the memory of one ServeBriefs.
type briefSet struct {
	briefs    [server.MaxRound]*server.Brief
	exchanges [server.MaxRound]exchange
	lookups   [server.MaxRound]reads.Lookup
	proofs    []byte
}

var briefSets = sync.Pool{New: func() any { return new(briefSet) }}

// Cores implements server.Shortcut.
func (s *Server) Cores() int {
	if s.cfg.Reads == nil {
		return 1
	}
	return s.cfg.Reads.Cores()
}

// ServeBriefs implements server.Shortcut.
func (s *Server) ServeBriefs(briefs []*server.Brief, haste server.Haste) {
	g, n := briefSets.Get().(*briefSet), 0
	for _, b := range briefs {
		x := &g.exchanges[n]
		if b.Method != http.MethodGet || b.Path != httpwire.PathKey || !s.understandBrief(x, b) {
			continue
		}
		if epoch, ok := s.cfg.Reads.AwaitAtOnce(&x.q); ok {
			g.briefs[n], g.lookups[n] = b, reads.Lookup{Epoch: epoch, Key: x.q.Key}
			n++
		}
	}
	lookups := g.lookups[:n]
	if s.keepFresh(); haste == server.AtOnce {
		s.cfg.Reads.NoteBacklog(len(briefs), briefs[0].Behind)
		g.proofs = s.cfg.Reads.KeysAtOnce(g.proofs[:0], lookups)
	} else {
		g.proofs = s.cfg.Reads.KeysSoon(g.proofs[:0], lookups)
	}
	for i := range lookups {
		b, x, l := g.briefs[i], &g.exchanges[i], &lookups[i]
		if b.Gather = errors.Is(l.Err, reads.ErrSoon); !b.Gather && !errors.Is(l.Err, reads.ErrAlone) {
			x.immutable = namesOneAnswer(&x.q)
			s.answerKey(b, x, l.Epoch, l.Found, l.Err)
		}
	}
	clear(lookups)
	briefSets.Put(g)
}
