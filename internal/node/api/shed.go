package api

import (
	"net/http"
	"strconv"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/http1/server"
	"github.com/shardroot/shardroot/internal/sys/sched"
)

// This file refuses the reads that would wait too long for their share of the cores. Nothing
// of such a request is read but its path, and the reply is ready but for the time to come back.

func (s *Server) appendShedBody(dst []byte) []byte {
	dst = append(dst, `{"error":"`+httpwire.Overloaded+`","message":"this node has more reads than it can serve","epoch":`...)
	return append(strconv.AppendUint(dst, s.prover.Newest().Epoch, 10), "}\n"...)
}

// Gate implements server.Shortcut.
func (s *Server) Gate() *sched.Gate {
	if s.cfg.Reads == nil {
		return nil
	}
	return s.cfg.Reads.Gate()
}

// shedFields gives set the fields of such a refusal.
func (s *Server) shedFields(retryAfter time.Duration, set func(name, value string)) {
	s.meters.shed.Inc()
	set("Access-Control-Allow-Origin", "*")
	set("Access-Control-Expose-Headers", "Retry-After, "+httpwire.HeaderRetryAfterMs)
	set("Cache-Control", cacheNever[0])
	set("Content-Type", "application/json")
	set("Retry-After", "1")
	set(httpwire.HeaderRetryAfterMs, strconv.FormatInt(retryAfter.Milliseconds(), 10))
}

func (s *Server) shedShort(r *server.ShortRequest, retryAfter time.Duration) {
	s.shedFields(retryAfter, func(name, value string) {
		r.Fields = append(append(append(append(r.Fields, name...), ": "...), value...), "\r\n"...)
	})
	r.Shed, r.Reply = true, s.appendShedBody(r.Reply)
}

// admit waits for the turn of a request that proves something, and reports false if it has refused it instead.
func (s *Server) admit(route *route, w http.ResponseWriter, r *http.Request) bool {
	if !route.proves || r.Method != http.MethodGet && r.Method != http.MethodHead && r.Method != http.MethodPost {
		return true
	}
	retryAfter := s.Gate().Enter()
	if retryAfter > 0 {
		s.shedFields(retryAfter, w.Header().Set)
		w.WriteHeader(http.StatusTooManyRequests)
		_, _ = w.Write(s.appendShedBody(nil)) // The client may have gone.
	}
	return retryAfter == 0
}
