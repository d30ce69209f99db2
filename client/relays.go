package client

import (
	"context"
	"errors"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// This file asks the relays for a cosigned root. No request waits for another, so a silent relay holds up none.

// askRelays asks the first relay, and the others when that one fails or is slow. It asks again for as long
// as one says that its witnesses are at work. After each failure it also tries to pool what they have.
func (c *Client) askRelays(ctx context.Context, key *verify.RegistryKey, request httpwire.CosignedRequest) (*verify.SignedRoot, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w := &c.witnessing
	replies, pools := make(chan reply[verify.SignedRoot], len(w.relays)), make(chan *verify.SignedRoot, 1)
	waiting, failures := map[*node]bool{}, map[*node]failed{}
	ask := func(relays []*node) {
		for _, relay := range relays {
			if !waiting[relay] {
				waiting[relay] = true
				go func() {
					s, err := c.askRelay(ctx, relay, key, request)
					replies <- reply[verify.SignedRoot]{relay, s, err}
				}()
			}
		}
	}
	ask(w.relays[:1])
	round := time.NewTimer(c.slowPace.delay())
	defer round.Stop()
	roundDue, poolDue, pooling := true, w.divided.Load(), false
	for roundDue || poolDue || pooling || len(waiting) > 0 {
		if poolDue && !pooling {
			poolDue, pooling = false, true
			go func() { pools <- c.pooled(ctx, key, request) }()
		}
		select {
		case <-round.C:
			roundDue = false
			ask(w.relays)
		case r := <-replies:
			if r.err == nil {
				w.divided.Store(false)
				return r.answer, nil
			}
			if delete(waiting, r.from); ctx.Err() == nil {
				failures[r.from], poolDue = failed{err: r.err}, true
			}
			if roundDue = roundDue || codeOf(r.err) == httpwire.FutureEpoch; roundDue {
				round.Reset(firstPause) // A relay waits before it refuses, unless it lies.
			}
		case s := <-pools:
			if pooling = false; s != nil {
				w.divided.Store(true)
				return s, nil
			}
		case <-ctx.Done():
			roundDue, poolDue, pooling, waiting = false, false, false, nil
		}
	}
	if len(failures) == 0 {
		return nil, errors.New("no relay answered in time")
	}
	return nil, commonFailure(failures)
}

// askRelay returns a relay's reply if that meets the request and passes the policy.
func (c *Client) askRelay(ctx context.Context, relay *node, key *verify.RegistryKey, request httpwire.CosignedRequest) (*verify.SignedRoot, error) {
	data, err := c.fetch(ctx, relay, httpwire.PathCosigned, &httpwire.Query{}, codec.Append(nil, &request))
	if err != nil {
		return nil, err
	}
	s, err := key.CheckSignedRoot(data)
	if err == nil {
		err = c.witnessing.check(key, s)
	}
	if err == nil && s.Checkpoint.Size < request.MinSize {
		err = errors.New("it sent an older checkpoint")
	}
	if err != nil {
		return nil, badProof(relay, err)
	}
	return s, nil
}
