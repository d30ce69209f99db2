package client

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// This file reads through one URL, such as a CDN's, behind which any node may answer.

// frontAttempts is how many ways a question is put to a front.
const frontAttempts = 3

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

// fetchShared is fetchBinary, but first asks a front for what it has for all readers of the latest epoch. They
// have seen different epochs, so they share a cached answer only if they ask without theirs.
func fetchShared[T any, P walker[T]](ctx context.Context, c *Client, n *node, path string, q httpwire.Query) (*T, error) {
	if _, shares := any(P(nil)).(*httpwire.Answer); shares && n.front != nil && !q.Epoch.Set {
		shared := q
		shared.MinEpoch, shared.Have, shared.Signed = 0, httpwire.Optional{}, true
		reply, err := fetchBinary[T, P](ctx, c, n, path, shared, nil)
		if answer, _ := any(reply).(*httpwire.Answer); err != nil || answer.Epoch >= q.MinEpoch {
			return reply, err
		}
	}
	return fetchBinary[T, P](ctx, c, n, path, q, nil)
}

// useSeeds sets the nodes that the client starts from. With a front it has no others.
func (c *Client) useSeeds(config Config) error {
	if config.Front != "" {
		return c.useFront(config.Front)
	}
	for _, seed := range config.Seeds {
		n, err := c.directory.node(seed)
		if err != nil {
			return fmt.Errorf("seeds: %w", err)
		}
		c.seeds = append(c.seeds, n)
	}
	if len(c.seeds) == 0 {
		return errors.New("it has no seeds and no front")
	}
	return nil
}

func (c *Client) useFront(address string) error {
	u, err := url.Parse(address)
	if err != nil || u.User != nil || u.RawQuery != "" || u.Fragment != "" {
		return fmt.Errorf("front: %.100q is not a URL such as https://host/path", address)
	}
	registry := c.verifier.Key().Fingerprint()[:httpwire.RegistryDigits]
	for attempt := range uint64(frontAttempts) {
		// A directory gives a URL one node, so each attempt has its own.
		n, err := (&directory{lifetime: c.lifetime}).node(u.Scheme + "://" + u.Host)
		if err != nil {
			return fmt.Errorf("front: %w", err)
		}
		n.front = &front{strings.TrimSuffix(u.EscapedPath(), "/"), registry, attempt}
		c.seeds = append(c.seeds, n)
	}
	return nil
}

func (c *Client) behindFront() bool { return c.seeds[0].front != nil }
