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
	var held time.Duration
	if q.Have.Set && q.MinEpoch > q.Have.N || path == httpwire.PathCosigned {
		held = epochWait
	}
	n.seek()
	if n.front != nil {
		path, q = n.front.path+path, n.front.query(*q)
	}
	target := q.Append(append(append(make([]byte, 0, 192), path...), '?'))
	status, reply, err := n.host.Do(ctx, &http1.Request{
		Target: target, ContentType: httpwire.TypeBinary, Body: body, Deadline: time.Now().Add(n.directory.timeout),
		Held: held, Arriving: n.arriving,
	})
	switch {
	case errors.Is(err, http1.ErrTooLarge):
		return nil, BadProof(n, fmt.Errorf("the reply has more than %d bytes", httpwire.MaxReplyBytes))
	case err != nil:
		return nil, fmt.Errorf("%s: %w", n.URL, err)
	case status != http.StatusOK:
		err := Failure(n.URL, status, reply)
		if refusal, ok := errors.AsType[*Refusal](err); ok && n.front != nil {
			refusal.others = nil // No read goes around a front.
		}
		return nil, err
	}
	n.Heard()
	return reply, nil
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
		return nil, BadProof(n, err)
	}
	return reply, nil
}

// A Reply is a node's answer, or why it gave none.
type Reply[T any] struct {
	From   *Node
	Answer *T
	Err    error
}
