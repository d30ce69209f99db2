package remote

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// This file reads through one URL, such as a CDN's, behind which any node may answer.

const (
	// frontAttempts is how many ways there are to put a question to a front.
	frontAttempts = 6
	// UsualAttempts is how many of them a read takes. No one node gets all of those.
	UsualAttempts = 3
)

// A front makes a node stand for one way of asking Config.Front. An answer that is
// false or slow may be a cache's or one holder's, and the next attempt has another
// URL and goes to another holder. So retries and hedges work as they do among nodes.
type front struct {
	path     string // what comes before /v1
	attempt  uint64
	throttle *throttle // of all the ways
}

// FetchShared is fetchBinary, but first asks a front for what it has for all readers of the latest epoch. They
// have seen different epochs, so they share a cached answer only if they ask without theirs.
func FetchShared[T any, P Walker[T]](ctx context.Context, n *Node, path string, q httpwire.Query) (*T, error) {
	if _, shares := any(P(nil)).(*httpwire.Answer); shares && n.front != nil && !q.Epoch.Set {
		shared := q
		shared.MinEpoch, shared.Have, shared.Signed = 0, httpwire.Optional{}, true
		reply, err := FetchBinary[T, P](ctx, n, path, shared, nil)
		if answer, _ := any(reply).(*httpwire.Answer); err != nil || answer.Epoch >= q.MinEpoch {
			return reply, err
		}
	}
	return FetchBinary[T, P](ctx, n, path, q, nil)
}

// FrontNodes returns the ways to ask the front at a URL.
func (d *Directory) FrontNodes(address string) (ways []*Node, _ error) {
	u, err := url.Parse(address)
	if err != nil || u.User != nil || u.RawQuery != "" || u.Fragment != "" {
		return nil, fmt.Errorf("%.100q is not a URL such as https://host/path", address)
	}
	d.reach.Trust(u.Hostname())
	shared := &throttle{lifetime: d.lifetime, timeout: d.timeout}
	for attempt := range uint64(frontAttempts) {
		// A directory gives a URL one node, so each attempt has its own.
		n, err := NewDirectory(d.lifetime, d.timeout, d.registry).Named(u.Scheme + "://" + u.Host)
		if err != nil {
			return nil, err
		}
		n.host.Pool = d.Pool
		n.front = &front{strings.TrimSuffix(u.EscapedPath(), "/"), attempt, shared}
		ways = append(ways, n)
	}
	return ways, nil
}

// IsFront reports whether n stands for a front, behind which any node may answer.
func (n *Node) IsFront() bool { return n.front != nil }

// Throttled reports whether n is a front whose rate limit is keeping requests waiting. Another would only wait too.
func (n *Node) Throttled() bool { return n.front != nil && n.front.throttle.isHolding() }

// ExcusedUntil returns the time up to which reads have been waiting for n's rate limit, and not for an answer. It is zero unless n is a front.
func (n *Node) ExcusedUntil() time.Duration {
	if n.front == nil {
		return 0
	}
	return time.Duration(n.front.throttle.excusedUntil.Load())
}
