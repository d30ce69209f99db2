// Package foreign gives programs in other languages the verifier and the client's reads, as requests and
// replies in JSON. cmd/libshardroot exports it to C, and docs/other-languages.md describes the JSON.
package foreign

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/verify"
)

// A Status says how a call ended. The numbers are those of shardroot.h.
type Status int

// The ends of a call.
const (
	OK Status = iota
	Unavailable
	BadInput
	BadProof
	OutsideWindow
	FutureEpoch
	Stale
)

// ErrBadInput is wrapped by every error that is the caller's own.
var ErrBadInput = errors.New("bad input")

func badInput(err error) error { return fmt.Errorf("%w: %w", ErrBadInput, err) }

// StatusOf returns the status of a call that returned err.
func StatusOf(err error) Status {
	switch {
	case err == nil:
		return OK
	case errors.Is(err, ErrBadInput), errors.Is(err, client.ErrOldConfig):
		return BadInput
	case errors.Is(err, client.ErrBadProof), errors.Is(err, verify.ErrInvalid):
		return BadProof
	case errors.Is(err, client.ErrOutsideWindow):
		return OutsideWindow
	case errors.Is(err, client.ErrFutureEpoch):
		return FutureEpoch
	case errors.Is(err, client.ErrStale):
		return Stale
	}
	return Unavailable
}

// A Registry checks and fetches proofs of one registry. It is safe for concurrent use.
type Registry struct {
	verifier  *verify.Verifier // nil if there is a client
	witnesses client.Witnesses
	client    *client.Client // nil if the config names no node
	lostAfter atomic.Pointer[uint64]
}

// following returns the verifier with the hand-overs that fetches have shown.
func (r *Registry) following() *verify.Verifier {
	if r.client == nil {
		return r.verifier
	}
	return r.client.Verifier()
}

// Open takes the content of a client.json. It needs seeds or a front only for Fetch.
func Open(config []byte) (*Registry, error) {
	c, err := client.ParseConfig(config)
	if err != nil {
		return nil, badInput(err)
	}
	r := &Registry{witnesses: c.Witnesses}
	if len(c.Seeds) == 0 && c.Front == "" {
		r.verifier, err = c.Verifier()
	} else {
		r.client, err = client.New(c, client.Options{OnLoss: func(loss client.Loss) { r.lostAfter.Store(&loss.Base) }})
	}
	if err := cmp.Or(err, c.Witnesses.Validate()); err != nil {
		return nil, badInput(err)
	}
	return r, nil
}

// Close ends the fetches that are under way, and closes connections.
func (r *Registry) Close() {
	if r.client != nil {
		r.client.Close()
	}
}

// Check returns what the proofs in a request show. It uses no network, disk or clock.
func (r *Registry) Check(text []byte) ([]byte, error) { return answer(text, r.check) }

// Fetch asks the nodes a request's question, and returns what their proofs show.
func (r *Registry) Fetch(text []byte) ([]byte, error) {
	if r.client == nil {
		return nil, badInput(errors.New("the config has no seeds and no front"))
	}
	return answer(text, func(q *request) (*reply, error) {
		out, err := r.fetch(context.Background(), q)
		if err == nil {
			out.LostAfter = r.lostAfter.Load()
		}
		return out, err
	})
}
