package remote

import (
	"context"
	"fmt"
	"net/url"
	"strings"

	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// This file reads through one URL, such as a CDN's, behind which any node may answer.

// frontAttempts is how many ways there are to put a question to a front.
const frontAttempts = 6

// A front makes a node stand for one way of asking Config.Front. An answer that is
// false or slow may be a cache's or one holder's, and the next attempt has another
// URL and goes to another holder. So retries and hedges work as they do among nodes.
type front struct {
	path     string // what comes before /v1
	registry string
	attempt  uint64
}

// query returns q as a front is asked it. All readers spell it alike, so that they share a cache.
func (f *front) query(q httpwire.Query) *httpwire.Query {
	q.Local, q.Forward, q.Registry, q.Attempt = false, true, f.registry, f.attempt
	return &q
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

// FrontNodes returns the ways to ask the front at a URL about the registry with that fingerprint.
func (d *Directory) FrontNodes(address, fingerprint string) (ways []*Node, _ error) {
	u, err := url.Parse(address)
	if err != nil || u.User != nil || u.RawQuery != "" || u.Fragment != "" {
		return nil, fmt.Errorf("%.100q is not a URL such as https://host/path", address)
	}
	for attempt := range uint64(frontAttempts) {
		// A directory gives a URL one node, so each attempt has its own.
		n, err := NewDirectory(d.lifetime, d.timeout).Node(u.Scheme + "://" + u.Host)
		if err != nil {
			return nil, err
		}
		n.front = &front{strings.TrimSuffix(u.EscapedPath(), "/"), fingerprint[:httpwire.RegistryDigits], attempt}
		ways = append(ways, n)
	}
	return ways, nil
}

// IsFront reports whether n stands for a front, behind which any node may answer.
func (n *Node) IsFront() bool { return n.front != nil }
