package remote

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// MaxErrorBytes bounds the body of a refusal.
const MaxErrorBytes = 64 << 10

// Package client exports these errors, and says what a caller does about each.
var (
	ErrBadProof      = errors.New("a proof did not verify")
	ErrStale         = errors.New("stale root")
	ErrOutsideWindow = errors.New("the epoch has left the proof window")
	ErrFutureEpoch   = errors.New("the epoch is not sealed yet")
	ErrNotWitnessed  = errors.New("too few witnesses have cosigned the root")
	ErrClosed        = errors.New("the client is closed")
)

// A Refusal is the error of a read that a node declined to answer.
type Refusal struct {
	Node    string // its URL
	Code    string // as the HTTP API lists them, such as "recovering"
	Message string // the node's own words

	others []httpwire.Node
	next   httpwire.Landing
}

// Error quotes the node's words, since nobody vouches for them.
func (r *Refusal) Error() string {
	text := fmt.Sprintf("%s refused with %.40q", r.Node, r.Code)
	if r.Message != "" {
		text += fmt.Sprintf(": %.300q", r.Message)
	}
	return text
}

// Is matches ErrOutsideWindow, ErrFutureEpoch and ErrStale to their codes.
func (r *Refusal) Is(target error) bool {
	code := httpwire.Code(r.Code)
	return target == ErrOutsideWindow && code == httpwire.OutsideWindow ||
		target == ErrFutureEpoch && code == httpwire.FutureEpoch ||
		target == ErrStale && code == httpwire.Stale
}

// CodeOf returns the code of the refusal in err, or "" if it holds none.
func CodeOf(err error) httpwire.Code {
	if r, ok := errors.AsType[*Refusal](err); ok {
		return httpwire.Code(r.Code)
	}
	return ""
}

// LandingOf returns the later epoch that the refusal in err names, if any.
func LandingOf(err error) httpwire.Landing {
	if r, ok := errors.AsType[*Refusal](err); ok {
		return r.next
	}
	return httpwire.Landing{}
}

// BadProof returns the error for an answer of n that did not verify.
func BadProof(n *Node, cause error) error {
	return fmt.Errorf("%w: from %s: %w", ErrBadProof, n.URL, cause)
}

// Failure returns the error for a status other than 200: a *Refusal if the node explained it.
func Failure(base string, status int, body []byte) error {
	var e httpwire.Error
	if len(body) > MaxErrorBytes || json.Unmarshal(body, &e) != nil || e.Code == "" {
		return fmt.Errorf("%s: HTTP status %d, and not from a Shardroot node", base, status)
	}
	return &Refusal{Node: base, Code: string(e.Code), Message: e.Message, others: e.Nodes, next: e.Next}
}

// maxReferrals is more nodes than an honest refusal names.
const maxReferrals = 24

// Referrals returns the nodes to which the refusal in err refers its reader.
func (d *Directory) Referrals(err error) (nodes []*Node) {
	if r, ok := errors.AsType[*Refusal](err); ok {
		for _, other := range r.others[:min(len(r.others), maxReferrals)] {
			if n, err := d.Node(other.URL); err == nil {
				nodes = append(nodes, n)
			}
		}
	}
	return nodes
}
