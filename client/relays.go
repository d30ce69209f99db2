package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// This file asks the relays for a cosigned root. Unlike nodes they are not tried in rounds: each is followed
// at its own pace for as long as the read has, so a silent one holds up no other.

// askRelays returns the first root that passes the policy, with the cosignatures of one relay or of several.
// It gives up before ctx ends only if every relay is away or at fault.
func (c *Client) askRelays(ctx context.Context, key *verify.RegistryKey, request httpwire.CosignedRequest) (*verify.SignedRoot, error) {
	// The first relay has a head start, until it is slow or has replied in vain.
	headStart, askAll := context.WithTimeout(ctx, c.asker.SlowPace.Delay())
	defer askAll()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w := &c.witnessing
	offers := make(chan offer)
	follow := func(relay *remote.Node, request httpwire.CosignedRequest, next search, atOnce bool) {
		if !atOnce {
			<-headStart.Done()
		}
		c.followRelay(ctx, relay, key, request, next, offers)
	}
	anyOne := request
	anyOne.Need = 1
	for i, relay := range w.relays {
		go follow(relay, request, nil, i == 0)
		if len(w.relays) > 1 && w.need > 1 { // Another relay may have what this one lacks.
			go follow(relay, anyOne, laterCheckpoint, w.divided.Load())
			go follow(relay, anyOne, slowerWitness, w.divided.Load())
		}
	}
	pooled, failures, faulty := pool{}, map[*remote.Node]error{}, map[*remote.Node]bool{}
	for ctx.Err() == nil && slices.ContainsFunc(w.relays, func(relay *remote.Node) bool { return !faulty[relay] }) {
		select {
		case o := <-offers:
			if s := o.Answer; s != nil {
				alone := w.check(key, s) == nil
				if !alone {
					pooled.join(key, w.witnesses, s)
				}
				if err := w.check(key, s); err == nil {
					w.divided.Store(!alone)
					return s, nil
				} else if o.whole {
					o.Err = remote.BadProof(o.From, err)
				}
			}
			if faulty[o.From] = isFault(o.Err); o.Err != nil && ctx.Err() == nil && (o.whole || failures[o.From] == nil) {
				failures[o.From] = o.Err
			}
			askAll()
		case <-ctx.Done():
		}
	}
	if len(failures) == 0 {
		return nil, errors.New("no relay answered in time")
	}
	return nil, asking.CommonFailure(failures)
}

// An offer is a relay's reply. The sealers have signed its root, which is large enough.
type offer struct {
	remote.Reply[verify.SignedRoot]
	whole bool // it was asked for all the cosignatures that are needed
}

// isFault reports whether a relay has done worse than lack cosignatures so far. A witness that has failed may work at its next try.
func isFault(err error) bool {
	code := remote.CodeOf(err)
	return err != nil && code != httpwire.FutureEpoch && code != httpwire.Unavailable && code != httpwire.Overloaded
}

// A search changes a request for any one cosignature, once that has got s. It reports whether anything is left to ask for.
type search func(asked *httpwire.CosignedRequest, s *verify.SignedRoot) bool

func laterCheckpoint(asked *httpwire.CosignedRequest, s *verify.SignedRoot) bool {
	asked.MinSize = s.Checkpoint.Size + 1
	return true
}

// slowerWitness is needed because a relay gives the newest checkpoint that will do, which only its fast witnesses have cosigned.
func slowerWitness(asked *httpwire.CosignedRequest, s *verify.SignedRoot) bool {
	before := len(asked.KeyHashes)
	asked.KeyHashes = slices.DeleteFunc(slices.Clone(asked.KeyHashes), func(hash [4]byte) bool {
		return slices.ContainsFunc(s.Cosignatures, func(c verify.Cosignature) bool { return c.KeyHash == hash })
	})
	return 0 < len(asked.KeyHashes) && len(asked.KeyHashes) < before
}

// followRelay asks a relay again and again until ctx ends. A request for all the cosignatures that are needed has no search.
func (c *Client) followRelay(ctx context.Context, relay *remote.Node, key *verify.RegistryKey, request httpwire.CosignedRequest, next search, offers chan<- offer) {
	asked, whole := request, next == nil
	for ctx.Err() == nil {
		s, err := c.askRelay(ctx, relay, key, asked)
		o := offer{remote.Reply[verify.SignedRoot]{From: relay, Answer: s, Err: err}, whole}
		pause := asking.FirstPause // A relay waits before it refuses, unless it lies.
		if err == nil && !whole && next(&asked, s) {
			pause = 0
		} else if asked = request; isFault(err) {
			pause = asking.MaxHedgeDelay
		}
		select {
		case offers <- o:
		case <-ctx.Done():
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

// askRelay returns a relay's reply if the sealers signed it, and it is large enough.
func (c *Client) askRelay(ctx context.Context, relay *remote.Node, key *verify.RegistryKey, request httpwire.CosignedRequest) (*verify.SignedRoot, error) {
	data, err := relay.Fetch(ctx, httpwire.PathCosigned, &httpwire.Query{}, codec.Append(nil, &request))
	if err != nil {
		return nil, err
	}
	s, err := key.CheckSignedRoot(data)
	if err == nil && s.Checkpoint.Size < request.MinSize {
		err = errors.New("it sent an older checkpoint")
	}
	if err != nil {
		return nil, remote.BadProof(relay, err)
	}
	return s, nil
}
