package client

import (
	"errors"
	"fmt"

	"github.com/shardroot/shardroot/internal/format/httpwire"
)

var (
	// ErrBadProof means that some node's answer did not verify and no other
	// node gave a good one. Check the registry key and the root that you named.
	ErrBadProof = errors.New("a proof did not verify")
	// ErrStale means that the newest root on offer is dated further from now than
	// Options.MaxRootAge, or is behind one that this client has seen. Check the
	// clock and the sealers; a read that names its epoch still works.
	ErrStale = errors.New("stale root")
	// ErrOutsideWindow means that the epoch is too old to prove. Read a newer one.
	ErrOutsideWindow = errors.New("the epoch has left the proof window")
	// ErrFutureEpoch means that the epoch is not sealed yet. Ask again later.
	ErrFutureEpoch = errors.New("the epoch is not sealed yet")
	// ErrNotWitnessed means that no relay had enough cosignatures of a root's log.
	// Check the relays and the witnesses, and ask again later.
	ErrNotWitnessed = errors.New("too few witnesses have cosigned the root")
	// ErrReadOnly means that the config has no publisher's credential.
	ErrReadOnly = errors.New("writing needs a publisher's certificate and key in the client config")
	// ErrClosed means that Close was called.
	ErrClosed = errors.New("the client is closed")
)

// A Refusal is the error of a read that a node declined to answer.
type Refusal struct {
	Node    string // its URL
	Code    string // as the HTTP API lists them, such as "recovering"
	Message string // the node's own words

	others []httpwire.Node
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

// codeOf returns the code of the refusal in err, or "" if it holds none.
func codeOf(err error) httpwire.Code {
	if r, ok := errors.AsType[*Refusal](err); ok {
		return httpwire.Code(r.Code)
	}
	return ""
}

func badProof(n *node, cause error) error {
	return fmt.Errorf("%w: from %s: %w", ErrBadProof, n.url, cause)
}
