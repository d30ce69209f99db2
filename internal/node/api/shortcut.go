package api

import (
	"context"
	"net/http"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/http1/server"
	"github.com/shardroot/shardroot/internal/node/reads"
)

// ServeGet implements server.Shortcut, for the request that a hot shard gets by the
// hundred thousand: one key, in binary. Its reply is the one that ServeHTTP would give.
func (s *Server) ServeGet(g *server.Get) {
	if g.Path != httpwire.PathKey {
		return
	}
	x := exchanges.Get().(*exchange)
	defer x.release()
	x.q.KeyRoom = x.keyRoom[:]
	// A read that has to wait for its epoch needs a context, to notice a client that goes.
	if s.parseQuery(&x.q, http.MethodGet, g.Path, g.Query) != nil || !x.q.Binary || len(x.q.Key) == 0 ||
		max(x.q.Epoch.N, x.q.MinEpoch) > s.cfg.Reads.Newest().Epoch {
		return
	}
	s.keepFresh()
	epoch, found, err := s.findKey(context.Background(), x)
	if err == nil && len(found.Proof) <= server.ShortBodyBytes {
		x.answer.Proof = found.Proof
		if x.answer.Head, err = s.head(x, epoch); err == nil {
			g.Body = x.encoder.Append(g.Body, &x.answer)
			g.Fields = append(g.Fields, "Access-Control-Allow-Origin: *\r\nCache-Control: "...)
			g.Fields = append(append(g.Fields, x.answerPolicy()[0]...), "\r\nContent-Type: "+httpwire.TypeBinary+"\r\n"...)
			s.keyRoute.meter.Observe(time.Since(g.Began).Seconds())
			return
		}
	}
	// A refusal or a long proof goes the long way, but is not looked for a second time.
	x.proof = nil
	g.Handler = s.finishing(epoch, found, err)
}

// finishing returns the Handler for a read of one key whose outcome is known.
func (s *Server) finishing(epoch uint64, found reads.Found, err error) http.Handler {
	route := &route{meter: s.keyRoute.meter, get: func(x *exchange) error {
		if err != nil {
			return err
		}
		x.immutable = namesOneAnswer(&x.q)
		return s.sendKey(x, epoch, found)
	}}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { s.serveRoute(route, w, r) })
}
