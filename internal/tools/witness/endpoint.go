package witness

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/net/dial"
	"github.com/shardroot/shardroot/verify"
)

const (
	requestTimeout = 10 * time.Second
	maxReplyBytes  = 64 << 10
	// maxConflicts is how often one checkpoint is offered again, after a witness
	// has said that it last saw another size than we thought.
	maxConflicts = 3
)

var web = &http.Transport{
	Proxy: http.ProxyFromEnvironment, DialContext: (&dial.Dialer{Timeout: requestTimeout}).DialContext,
	ForceAttemptHTTP2: true, TLSHandshakeTimeout: requestTimeout, IdleConnTimeout: 90 * time.Second,
}

var errOvertaken = errors.New("others give it checkpoints first")

// An Endpoint is a witness and where it takes checkpoints.
type Endpoint struct {
	verify.Witness
	url string
}

// ParseEndpoint takes a witness's verifier key, and the URL under which it
// serves add-checkpoint.
func ParseEndpoint(key, address string) (Endpoint, error) {
	w, err := verify.ParseWitness(key)
	if err != nil {
		return Endpoint{}, err
	}
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return Endpoint{}, fmt.Errorf("%q is not a witness's URL, such as https://witness.example", address)
	}
	return Endpoint{w, u.JoinPath("add-checkpoint").String()}, nil
}

// cosign returns the witness's cosignature of s's checkpoint, checked. known is
// the size that the witness is thought to have seen last, and is kept up to date.
// onConflict is called when the witness has seen another, before it is asked again.
func (w Endpoint) cosign(ctx context.Context, c *client.Client, signer ed25519.PrivateKey, s *verify.SignedRoot, known *uint64, onConflict func()) (none verify.Cosignature, err error) {
	key, err := c.Verifier().Key().Follow(s.Successions)
	if err != nil {
		return none, err
	}
	if *known > 0 && verify.LogOf(*known-1) < verify.LogOf(s.Checkpoint.Size-1) {
		*known = 0 // To a witness, the log after a hand-over is another.
	}
	for range maxConflicts {
		var consistency []tlog.Hash
		if size := s.Checkpoint.Size; *known > size {
			// Nobody vouches for that size, so the next offer finds it out afresh.
			err, *known = fmt.Errorf("%w: it has seen a longer log, of size %d", errOvertaken, *known), 0
			return none, err
		} else if *known > 0 && *known < size {
			if consistency, err = c.Consistency(ctx, *known, size); err != nil {
				return none, err
			}
		}
		status, reply, err := w.post(ctx, rootlog.WitnessRequest(key, signer, s, *known, consistency))
		switch {
		case err != nil:
			return none, err
		case status == http.StatusOK:
			*known = s.Checkpoint.Size
			return w.pick(key, s, reply)
		case status != http.StatusConflict:
			return none, fmt.Errorf("HTTP status %d: %.200q", status, reply)
		}
		offered := *known
		if *known, err = strconv.ParseUint(strings.TrimSpace(string(reply)), 10, 63); err != nil {
			*known = 0
			return none, fmt.Errorf("a conflict without a size: %.200q", reply)
		} else if *known == offered {
			return none, fmt.Errorf("it has cosigned another log of size %d, so the log has forked", offered)
		}
		onConflict()
	}
	return none, errOvertaken
}

func (w Endpoint) post(ctx context.Context, body []byte) (status int, reply []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, w.url, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	// The transport alone follows no redirect, so a witness cannot aim the relay elsewhere.
	resp, err := web.RoundTrip(req)
	if err != nil {
		return 0, nil, err
	}
	defer resp.Body.Close()
	reply, err = io.ReadAll(io.LimitReader(resp.Body, maxReplyBytes))
	return resp.StatusCode, reply, err
}

// pick keeps only the witness's own cosignature, so that it cannot hide another's
// behind a false one.
func (w Endpoint) pick(key *verify.RegistryKey, s *verify.SignedRoot, reply []byte) (verify.Cosignature, error) {
	offered, err := rootlog.ParseCosignatures(reply)
	if err == nil {
		err = key.CheckWitnesses(&verify.SignedRoot{Checkpoint: s.Checkpoint, Cosignatures: offered}, []verify.Witness{w.Witness}, 1)
	}
	if err != nil {
		return verify.Cosignature{}, err
	}
	return offered[slices.IndexFunc(offered, func(c verify.Cosignature) bool { return c.KeyHash == w.KeyHash() })], nil
}
