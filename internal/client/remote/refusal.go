package remote

import (
	"errors"
	"fmt"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/retry"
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
	ErrWrongRegistry = errors.New("the nodes are not of the registry that the config names")
	ErrClosed        = errors.New("the client is closed")
)

// A ForkError shows that the sealers have signed two different root logs of one size.
type ForkError struct {
	Size        uint64
	SignedRoots [2][]byte // the one that the client had, and the other
}

func (e *ForkError) Error() string {
	return fmt.Sprintf("the sealers have signed two different logs of size %d", e.Size)
}

// IsFork reports whether err holds a ForkError.
func IsFork(err error) bool {
	_, is := errors.AsType[*ForkError](err)
	return is
}

// A Refusal is the error of a read that a node declined to answer.
type Refusal struct {
	Node    string // its URL
	Code    string // as the HTTP API lists them, such as "recovering"
	Message string // the node's own words

	epoch  uint64 // the newest that the node knows, or zero
	others []httpwire.Node
	wait   time.Duration // zero unless the node names one
}

// Error quotes the node's words, since nobody vouches for them.
func (r *Refusal) Error() string {
	text := fmt.Sprintf("%s refused with %.40q", r.Node, r.Code)
	if r.Message != "" {
		text += fmt.Sprintf(": %.300q", r.Message)
	}
	if r.Is(ErrWrongRegistry) {
		text += "; after a restore, get the new registry key from the operator"
	}
	return text
}

// Is matches ErrOutsideWindow, ErrFutureEpoch, ErrStale and ErrWrongRegistry to their codes.
func (r *Refusal) Is(target error) bool {
	code := httpwire.Code(r.Code)
	return target == ErrOutsideWindow && code == httpwire.OutsideWindow ||
		target == ErrFutureEpoch && code == httpwire.FutureEpoch ||
		target == ErrWrongRegistry && code == httpwire.WrongRegistry ||
		target == ErrStale && code == httpwire.Stale
}

// CodeOf returns the code of the refusal in err, or "" if it holds none.
func CodeOf(err error) httpwire.Code {
	if r, ok := errors.AsType[*Refusal](err); ok {
		return httpwire.Code(r.Code)
	}
	return ""
}

// EpochOf returns the newest epoch that the refusal in err says its node knows, or zero.
func EpochOf(err error) uint64 {
	if r, ok := errors.AsType[*Refusal](err); ok {
		return r.epoch
	}
	return 0
}

// ErrNotSent marks the failure of a read that never left, since the node had just failed or refused others in that way.
var ErrNotSent = errors.New("the read was not sent")

type unsent struct{ error }

func (u unsent) Unwrap() []error { return []error{u.error, ErrNotSent} }

// maxFrontRest is the longest wait that a node can ask for through a front.
const maxFrontRest = 400 * time.Millisecond

// WaitOf returns how long n, or a proxy before it, has asked in err to be left alone. A front's own wish is its throttle's business.
func WaitOf(n *Node, err error) time.Duration {
	if r, ok := errors.AsType[*Refusal](err); ok && n.IsFront() {
		return min(r.wait, maxFrontRest) // One liar may be at the end of all the ways.
	} else if ok {
		return min(r.wait, retry.MaxRest)
	}
	if proxy, _ := errors.AsType[*ProxyReply](err); proxy.PushesBack() && !n.IsFront() {
		return proxy.RetryAfter
	}
	return 0
}

// BadProof returns the error for an answer of n that did not verify.
func BadProof(n *Node, cause error) error {
	return fmt.Errorf("%w: from %s: %w", ErrBadProof, n.URL, cause)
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
