package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// Witnesses are outside parties who must have cosigned a root's log before a
// client believes the root. The zero value requires none.
type Witnesses struct {
	// Keys are their verifier keys, as litewitness prints them.
	Keys []string `json:"keys,omitempty"`
	// Need is how many of them must cosign. Zero means all.
	Need int `json:"need,omitempty"`
	// Relays are the URLs from which cosignatures are fetched. They are not trusted.
	Relays []string `json:"relays,omitempty"`
}

// witnessPatience is added to the default ReadTimeout if witnesses are required. A
// witness has 10 s to answer, and may just have begun on an older checkpoint.
const witnessPatience = 20 * time.Second

// A policy is a parsed Witnesses.
type policy struct {
	witnesses []verify.Witness
	need      int
}

func (w Witnesses) policy() (policy, error) {
	p := policy{need: cmp.Or(w.Need, len(slices.Compact(slices.Sorted(slices.Values(w.Keys)))))}
	if p.need < 0 || p.need > len(w.Keys) || len(w.Keys) > httpwire.MaxWitnesses {
		return p, fmt.Errorf("witnesses: %d are needed and %d are listed; a list has at most %d", p.need, len(w.Keys), httpwire.MaxWitnesses)
	}
	if len(w.Keys) == 0 && len(w.Relays) > 0 {
		return p, errors.New("witnesses: there are relays and no keys")
	}
	for _, text := range w.Keys {
		witness, err := verify.ParseWitness(text)
		if err != nil {
			return p, fmt.Errorf("witnesses: %w", err)
		}
		p.witnesses = append(p.witnesses, witness)
	}
	return p, nil
}

// Validate returns why w cannot be used, or nil.
func (w Witnesses) Validate() error {
	_, err := w.policy()
	return err
}

// Check returns nil only if enough of w cosigned s, whose sealers' signatures
// have been checked with key. It needs no network.
func (w Witnesses) Check(key *verify.RegistryKey, s *verify.SignedRoot) error {
	p, err := w.policy()
	if err != nil {
		return err
	}
	return p.check(key, s)
}

func (p policy) check(key *verify.RegistryKey, s *verify.SignedRoot) error {
	return key.CheckWitnesses(s, p.witnesses, p.need)
}

// witnessing fetches the cosignatures that a client requires.
type witnessing struct {
	policy
	relays []*remote.Node
	newest atomic.Pointer[verify.SignedRoot] // that passed the policy
	// divided says that the last root needed the cosignatures of several relays.
	divided atomic.Bool
}

func (c *Client) useWitnesses(w Witnesses) (err error) {
	if c.witnessing.policy, err = w.policy(); err != nil {
		return err
	}
	if len(w.Keys) > 0 && len(w.Relays) == 0 {
		return errors.New("witnesses: there are keys and no relays")
	}
	for _, url := range w.Relays {
		relay, err := c.asker.Directory.Named(url)
		if err != nil {
			return fmt.Errorf("witnesses: %w", err)
		}
		c.witnessing.relays = append(c.witnessing.relays, relay)
	}
	return nil
}

// witnessed returns s under a checkpoint that enough witnesses have cosigned. n sent s.
func (c *Client) witnessed(ctx context.Context, n *remote.Node, key *verify.RegistryKey, s *verify.SignedRoot) (*verify.SignedRoot, error) {
	if c.witnessing.check(key, s) == nil {
		return s, nil
	}
	cosigned, err := c.cosigned(ctx, key, s.Checkpoint.Size)
	if err != nil {
		return nil, err
	}
	var moved *verify.SignedRoot
	move := func(consistency []tlog.Hash) (err error) {
		if moved, err = key.CheckSignedRoot(rootlog.Move(s, cosigned, consistency).Bytes()); err != nil {
			return fmt.Errorf("its root is not in the log that the witnesses cosigned: %w", err)
		}
		return nil
	}
	if s.Epoch+1 < cosigned.Checkpoint.Size {
		err = c.checkGrowth(ctx, n, s.Epoch+1, cosigned.Checkpoint.Size, move)
	} else if err = move(nil); err != nil {
		err = remote.BadProof(n, err)
	}
	return moved, err
}

// rootAheadOfWitnesses returns a node's latest root, which only sets a floor. The log begins with
// whatever the witnesses have cosigned already, so that a first read waits for them only once, for its answer.
func (r *read) rootAheadOfWitnesses(ctx context.Context) (latest *verify.SignedRoot, _ error) {
	c := r.client
	err := newAsk(r, c.asker.RootPace, httpwire.PathRoot, &httpwire.Query{MinEpoch: c.log.floor(), Signed: true, Local: true}, r.nearNodes(),
		func(ctx context.Context, n *remote.Node, answer *httpwire.Answer) error {
			s, key, err := c.log.checkSigned(answer.SignedRoot)
			if err != nil {
				return remote.BadProof(n, err)
			}
			latest = s
			if c.log.await(s.Epoch, DefaultReadTimeout+witnessPatience); c.witnessing.check(key, s) != nil {
				if s, err = c.cosigned(ctx, key, verify.LogStart(s.Epoch)+1); err != nil { // A relay may have stayed in an earlier log.
					return err
				}
			}
			_, err = c.rootOf(ctx, n, &httpwire.Head{Epoch: s.Epoch, SignedRoot: s.Bytes()})
			return err
		}).Run(ctx, c.asker)
	return latest, err
}

// cosigned returns a root whose checkpoint has at least that size, and passes the policy.
func (c *Client) cosigned(ctx context.Context, key *verify.RegistryKey, size uint64) (*verify.SignedRoot, error) {
	w := &c.witnessing
	if s := w.newest.Load(); s != nil && s.Checkpoint.Size >= size {
		return s, nil
	}
	request := httpwire.CosignedRequest{MinSize: size, Need: w.need}
	for _, witness := range w.witnesses {
		request.KeyHashes = append(request.KeyHashes, witness.KeyHash())
	}
	s, err := c.askRelays(ctx, key, request)
	if err != nil {
		return nil, fmt.Errorf("%w: epoch %d: %v", ErrNotWitnessed, size-1, err) //nolint:errorlint // A relay's fault must not pass for a node's.
	}
	w.newest.Store(s)
	return s, nil
}
