package api

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync"

	"github.com/shardroot/shardroot/internal/codec"
	"github.com/shardroot/shardroot/internal/httpwire"
)

// An exchange is one request and its reply. Exchanges are reused with their
// buffers, so that a hot read allocates little.
type exchange struct {
	w      http.ResponseWriter
	r      *http.Request
	q      httpwire.Query
	limits *limits
	holds  []held
	// immutable says that the reply can never change, so caches may keep it.
	immutable bool

	answer      httpwire.Answer
	proof, body []byte
}

type held struct {
	from   *allowance
	amount int64
}

var exchanges = sync.Pool{New: func() any { return new(exchange) }}

// maxPooledBytes keeps a rare large reply from staying in memory.
const maxPooledBytes = 128 << 10

// Header values are shared among replies, and never changed.
var (
	anyOrigin    = []string{"*"}
	typeBinary   = []string{httpwire.TypeBinary}
	typeJSON     = []string{httpwire.TypeJSON}
	noSniff      = []string{"nosniff"}
	cacheForEver = []string{"public, max-age=31536000, immutable"}
	cacheNever   = []string{"no-store"}
)

func (s *Server) newExchange(w http.ResponseWriter, r *http.Request) *exchange {
	x := exchanges.Get().(*exchange)
	x.w, x.r, x.limits = w, r, &s.limits
	w.Header()["Access-Control-Allow-Origin"] = anyOrigin
	return x
}

func (x *exchange) release() {
	for _, h := range x.holds {
		h.from.give(h.amount)
	}
	if cap(x.proof)+cap(x.body) <= maxPooledBytes {
		*x = exchange{holds: x.holds[:0], proof: x.proof[:0], body: x.body[:0]}
		exchanges.Put(x)
	}
}

// hold takes from an allowance until the exchange ends.
func (x *exchange) hold(a *allowance, amount int64) error {
	err := a.take(amount)
	if err == nil {
		x.holds = append(x.holds, held{a, amount})
	}
	return err
}

// publishing reports whether the request is a write.
func (x *exchange) publishing() bool {
	return x.r.Method == http.MethodPut || x.r.Method == http.MethodDelete || x.r.URL.Path == httpwire.PathWrites
}

// bodyBytes returns how much memory reading the request's body may take.
func (x *exchange) bodyBytes(most int64) (int64, error) {
	switch n := x.r.ContentLength; {
	case n > most:
		return 0, tooLarge(most)
	case n >= 0:
		return n, nil
	}
	return most, nil
}

func tooLarge(most int64) error {
	return httpwire.Errorf(httpwire.TooLarge, "the body may have at most %d bytes", most)
}

// readBody returns the request's body, whose size bodyBytes gave, in new memory.
func (x *exchange) readBody(size int64) (body []byte, err error) {
	if x.r.ContentLength >= 0 {
		body = make([]byte, size)
		_, err = io.ReadFull(x.r.Body, body)
	} else {
		body, err = io.ReadAll(http.MaxBytesReader(x.w, x.r.Body, size))
	}
	if _, over := errors.AsType[*http.MaxBytesError](err); over {
		return nil, tooLarge(size)
	} else if err != nil {
		return nil, httpwire.Errorf(httpwire.BadInput, "reading the body: %v", err)
	}
	return body, nil
}

// discardBody reads what a publisher is still sending, within the usual limit.
// Otherwise the connection is reset under it, and it may never see the reply.
func (x *exchange) discardBody() {
	if x.r.Header.Get("Expect") == "" {
		_, _ = io.CopyN(io.Discard, x.r.Body, httpwire.MaxBodyBytes)
	}
}

func decodeBody(body []byte, into codec.Walker) error {
	if err := codec.Decode(body, into); err != nil {
		return httpwire.Errorf(httpwire.BadInput, "the body: %v", err)
	}
	return nil
}

func (x *exchange) sendBinary(reply codec.Walker) error {
	x.body = codec.Append(x.body[:0], reply)
	return x.send(http.StatusOK, typeBinary, x.body)
}

func (x *exchange) sendJSON(status int, reply any) error {
	body, err := json.Marshal(reply)
	if err != nil {
		return err
	}
	x.w.Header()["X-Content-Type-Options"] = noSniff
	return x.send(status, typeJSON, append(body, '\n'))
}

// send writes a whole reply. A slow client keeps it in memory, so a large one
// counts against an allowance.
func (x *exchange) send(status int, contentType []string, body []byte) error {
	if len(body) > smallBytes {
		if err := x.hold(x.limits.readBytes, int64(len(body))); err != nil {
			return err
		}
	}
	h := x.w.Header()
	h["Content-Type"] = contentType
	h["Content-Length"] = []string{strconv.Itoa(len(body))}
	h["Cache-Control"] = cacheNever
	if x.immutable && status == http.StatusOK {
		h["Cache-Control"] = cacheForEver
	}
	x.w.WriteHeader(status)
	_, _ = x.w.Write(body) // A client that has gone needs no further reply.
	return nil
}
