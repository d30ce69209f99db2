package api

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/conns"
	"github.com/shardroot/shardroot/internal/sys/line"
	"github.com/shardroot/shardroot/internal/sys/memory"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// An exchange is one request and its reply. Exchanges are reused with their
// buffers, so that a hot read allocates little.
type exchange struct {
	// A short request has neither w nor r.
	w http.ResponseWriter
	r *http.Request

	ctx    context.Context
	q      httpwire.Query
	posted bool
	answer
	// askedAt is when the whole request had come, with its body.
	askedAt time.Time
	// The exchange has heldBytes of replyBytes, which is all or none of neededBytes.
	// It may have a turn in its route's line.
	replyBytes             *memory.Claim
	neededBytes, heldBytes int64
	line                   *line.Line
	permit                 line.Permit
	// conn is charged connBytes for the bodies that wait for the client.
	conn      *conns.Conn
	connBytes int64

	// question is the body of a POST that another node could answer in this one's place.
	question []byte

	reply       httpwire.Answer
	proof, body []byte
	encoder     codec.Encoder
	keyRoom     [128]byte
}

var exchanges = sync.Pool{New: func() any { return new(exchange) }}

const (
	// maxPooledBytes keeps a rare large reply from staying in memory.
	maxPooledBytes = 128 << 10
	// The memory for a request's body starts at firstBodyBytes and grows by bodyGrowth times.
	firstBodyBytes, bodyGrowth = smallBytes, 8
	// jsonGrowth is how many times its proof's size a reply can take while it is
	// encoded: escapes make a value six times as long, in a buffer that doubles.
	jsonGrowth = 16
	// A client has pieceTimeout to take each pieceBytes of a larger reply.
	pieceBytes, pieceTimeout = 256 << 10, 10 * time.Second
)

// Header values are shared among replies, and never changed.
var (
	anyOrigin  = []string{"*"}
	typeBinary = []string{httpwire.TypeBinary}
	typeJSON   = []string{httpwire.TypeJSON}
	noSniff    = []string{"nosniff"}
	// An answer at a named epoch never changes, but its epoch may be purged, and a cache would go on serving the values.
	cacheMinutes = []string{"public, max-age=300, immutable"}
	cacheBriefly = []string{"public, max-age=1, stale-while-revalidate=1"}
	cacheNever   = []string{"no-store"}
)

func (s *Server) newExchange(w http.ResponseWriter, r *http.Request) *exchange {
	x := exchanges.Get().(*exchange)
	x.w, x.r, x.replyBytes, x.conn = w, r, s.replyBytes, conns.FromContext(r.Context())
	x.ctx, x.posted = r.Context(), r.Method == http.MethodPost
	w.Header()["Access-Control-Allow-Origin"] = anyOrigin
	return x
}

func (x *exchange) release() {
	x.giveAllBack()
	x.conn.Free(x.connBytes)
	if cap(x.proof)+cap(x.body) <= maxPooledBytes {
		*x = exchange{proof: x.proof[:0], body: x.body[:0]}
		exchanges.Put(x)
	} else {
		spare.Give(x.proof)
		spare.Give(x.body)
	}
}

var errPortFull = httpwire.Errorf(httpwire.Overloaded, "the requests in progress hold too much memory; try again soon")

// reserve charges the connection for memory until the exchange ends. Only a large amount can be refused.
func (x *exchange) reserve(bytes int64, large bool) error {
	ok := true
	if large {
		bytes, ok = x.conn.Reserve(bytes)
	} else {
		x.conn.Charge(bytes)
	}
	if !ok {
		return errPortFull
	}
	x.connBytes += bytes
	return nil
}

// publishing reports whether the request is a write.
func (x *exchange) publishing() bool {
	return x.r.Method == http.MethodPut || x.r.Method == http.MethodDelete ||
		x.publishingBatch() || x.r.URL.Path == httpwire.PathStream
}

func (x *exchange) publishingBatch() bool {
	return x.r.URL.Path == httpwire.PathWrites || x.r.URL.Path == httpwire.PathTxns || x.r.URL.Path == httpwire.PathAppeals
}

// readBody returns the request's body in new memory, for which the connection is
// charged. That grows as the bytes arrive, so a client that stalls holds little.
func (x *exchange) readBody(most int64) ([]byte, error) {
	x.giveAllBack()
	tooLarge := func() error { return httpwire.Errorf(httpwire.TooLarge, "the body may have at most %d bytes", most) }
	size := x.r.ContentLength
	if size > most {
		return nil, tooLarge()
	} else if size < 0 {
		size = most + 1
	}
	body := []byte{}
	for int64(len(body)) < size {
		if len(body) == cap(body) {
			room := min(size, max(firstBodyBytes, bodyGrowth*int64(len(body))))
			if err := x.reserve(room-int64(len(body)), room > smallBytes); err != nil {
				return nil, err
			}
			x.conn.Use(0)
			body = append(make([]byte, 0, room), body...)
		}
		n, err := x.r.Body.Read(body[len(body):cap(body)])
		// The server reports a body shorter than its Content-Length as another error.
		if body = body[:len(body)+n]; errors.Is(err, io.EOF) {
			break
		} else if errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, httpwire.Errorf(httpwire.Unavailable, "the body did not come within %v", bodyTimeout)
		} else if err != nil {
			return nil, httpwire.Errorf(httpwire.BadInput, "reading the body: %v", err)
		}
	}
	if int64(len(body)) > most {
		return nil, tooLarge()
	}
	x.askedAt = time.Now()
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
	if len(x.proof) > max(maxPooledBytes, cap(x.body)) {
		x.body = spare.Take(len(x.proof) + smallBytes)
	}
	x.body = x.encoder.Append(x.body[:0], reply)
	return x.send(http.StatusOK, typeBinary, x.body)
}

func (x *exchange) sendJSON(status int, reply any) error {
	if len(x.proof) > smallBytes && status == http.StatusOK {
		if err := x.hold(jsonGrowth * int64(len(x.proof))); err != nil {
			return err
		}
	}
	body, err := json.Marshal(reply)
	if err != nil {
		return err
	}
	x.w.Header()["X-Content-Type-Options"] = noSniff
	return x.send(status, typeJSON, append(body, '\n'))
}

func (x *exchange) setCacheControl(answered bool) {
	policy := cacheNever
	if answered {
		policy = x.answerPolicy()
	}
	x.w.Header()["Cache-Control"] = policy
}

// send writes a whole reply. A slow client keeps it in memory, so its connection
// is charged for it.
func (x *exchange) send(status int, contentType []string, body []byte) error {
	x.giveAllBack()
	if err := x.reserve(int64(cap(x.proof)+max(cap(x.body), cap(body))), len(body) > smallBytes); err != nil {
		// A flood of refused replies would otherwise make garbage faster
		// than a starved collector clears it.
		spare.Give(x.proof)
		spare.Give(x.body)
		x.proof, x.body, x.answer, x.reply = nil, nil, answer{}, httpwire.Answer{}
		return err
	}
	h := x.w.Header()
	h["Content-Type"] = contentType
	h["Content-Length"] = []string{strconv.Itoa(len(body))}
	x.setCacheControl(status == http.StatusOK)
	x.w.WriteHeader(status)
	for piece := range slices.Chunk(body, pieceBytes) {
		if len(body) > pieceBytes {
			_ = http.NewResponseController(x.w).SetWriteDeadline(time.Now().Add(pieceTimeout))
			x.conn.Use(0)
		}
		if _, err := x.w.Write(piece); err != nil {
			break // A client that has gone needs no further reply.
		}
	}
	return nil
}
