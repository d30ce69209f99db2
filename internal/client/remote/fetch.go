package remote

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/http1"
)

// epochWait is about how long a server holds a request for an epoch that is about to come.
const epochWait = 3 * time.Second

// Fetch returns the body of n's reply to a read. It ends with ctx, or as n's directory says.
func (n *Node) Fetch(ctx context.Context, path string, q *httpwire.Query, body []byte) ([]byte, error) {
	if n.front != nil || isFollowUp(path) || path == httpwire.PathCosigned {
		return n.fetchOnce(ctx, path, q, body)
	}
	return n.fetchInTurn(ctx, func() ([]byte, error) { return n.fetchOnce(ctx, path, q, body) })
}

func (n *Node) fetchOnce(ctx context.Context, path string, q *httpwire.Query, body []byte) ([]byte, error) {
	var held time.Duration
	if q.Have.Set && q.MinEpoch > q.Have.N || path == httpwire.PathCosigned || path == httpwire.PathStatement && q.MinEpoch > 0 {
		held = epochWait
	}
	n.seek()
	target, asked := make([]byte, 0, 192), *q
	if path != httpwire.PathCosigned { // That goes to a relay.
		asked.Registry = n.directory.registry
	}
	if f := n.front; f != nil {
		if err := f.throttle.wait(ctx, f.attempt > 0 || isFollowUp(path)); err != nil {
			return nil, fmt.Errorf("%s: %w", n.URL, err)
		}
		target = append(target, f.path...)
		asked.Local, asked.Forward, asked.Attempt = false, true, f.attempt // All readers spell it alike, so that they share a cache.
	}
	reply, err := n.host.Do(ctx, &http1.Request{
		Target: asked.Append(append(append(target, path...), '?')), ContentType: httpwire.TypeBinary, Body: body, Uncoded: n.front != nil,
		Deadline: time.Now().Add(n.directory.timeout), Held: held, Arriving: n.arriving,
	})
	if err != nil {
		if err = fmt.Errorf("%s: %w", n.URL, err); ctx.Err() == nil {
			n.Breaker.Fail(err, Now())
		}
		return nil, err
	}
	if n.Breaker.Succeed(); reply.Status != http.StatusOK || !isOfAPI(path, q, reply) {
		err = Failure(n.URL, reply)
	} else {
		n.Heard()
	}
	if n.front != nil {
		n.front.throttle.note(n.front.attempt, err)
		if refusal, ok := errors.AsType[*Refusal](err); ok {
			refusal.others = nil // No read goes around a front.
		}
	}
	if err != nil {
		return nil, err
	}
	return reply.Body, nil
}

// isFollowUp reports whether other reads may be waiting for the reply from a path.
func isFollowUp(path string) bool {
	return path == httpwire.PathRoot || path == httpwire.PathConsistency || path == httpwire.PathMap || path == httpwire.PathStatement
}

// A Walker is a pointer to a message.
type Walker[T any] interface {
	*T
	codec.Walker
}

// FetchBinary decodes n's binary reply to a read.
func FetchBinary[T any, P Walker[T]](ctx context.Context, n *Node, path string, q httpwire.Query, body []byte) (*T, error) {
	q.Binary = true
	data, err := n.Fetch(ctx, path, &q, body)
	if err != nil {
		return nil, err
	}
	reply := new(T)
	if err := codec.Decode(data, P(reply)); err != nil {
		// A proxy may have cut it short. A liar gains nothing by this, since it could as well be silent.
		return nil, fmt.Errorf("%s: the reply is malformed: %w", n.URL, err)
	}
	return reply, nil
}

// A Reply is a node's answer, or why it gave none.
type Reply[T any] struct {
	From   *Node
	Answer *T
	Err    error
}
