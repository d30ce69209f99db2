// Package operator is the client of the sealers' package admin. It does what an
// operator may do to a running registry, and what a machine does to join one.
//
// Each change is committed when its call returns, and nodes hear of it with the
// next epoch. Every call can be repeated safely. A refusal is a *wire.Failure.
package operator

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/transport"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

const (
	// patience is how long the sealers are tried in turn, with a pause between
	// rounds that grows by roundPause each time.
	patience   = 30 * time.Second
	roundPause = 250 * time.Millisecond

	// A Hold's lease lasts leaseEpochs, counted in beats. That is 10 minutes by default, and half
	// a minute of the shortest. It is renewed every leaseRenewal.
	leaseEpochs  = 300
	leaseRenewal = 5 * time.Second
	// releaseTimeout is short, since a lease that is not ended runs out by itself.
	releaseTimeout = 5 * time.Second

	drainPoll = 500 * time.Millisecond

	// maxFingerprints does the same for revocations.
	maxFingerprints = 2000
)

// An Operator acts with one operator's credential. It is safe for concurrent use.
type Operator struct {
	tls *tls.Config
	key wire.Hash
	// unbacked says that a recovery might have lost some change, when that was confirmed.
	unbacked atomic.Bool

	mu      sync.Mutex
	sealers []wire.PeerInfo
}

// Open finds the sealers of the registry that config names. The credential is
// the content of a file such as operator.pem.
func Open(ctx context.Context, config client.Config, credential []byte) (*Operator, error) {
	holder, err := pki.NewCredential([]byte(config.CA), credential)
	if err != nil {
		return nil, fmt.Errorf("the operator's credential is not good for this registry: %w", err)
	}
	if id := holder.Identity(); id.Role != pki.Operator {
		return nil, fmt.Errorf("the credential is that of %v, not of an operator", id)
	}
	c, err := client.New(config, client.Options{})
	if err != nil {
		return nil, err
	}
	defer c.Close()
	layout, err := c.Layout(ctx)
	if err != nil {
		return nil, fmt.Errorf("find the sealers: %w", err)
	}
	o := &Operator{
		tls: holder.ClientConfig(func(id pki.Identity) bool { return id.Role == pki.Sealer }),
		key: pki.Fingerprint(holder.Certificate()),
	}
	for _, p := range layout.Sealers {
		o.sealers = append(o.sealers, wire.PeerInfo{Addr: p.PeerAddress})
	}
	return o, nil
}

// visit asks each sealer in turn, round after round, until one decides. One that may be behind does not.
func visit[T wire.Message](ctx context.Context, sealers []wire.PeerInfo, config func(wire.PeerInfo) *tls.Config, request wire.Message) (reply T, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	last := errors.New("none is known")
	var answer error // the last that a sealer gave, which says more than another's silence
	for pause := roundPause; ctx.Err() == nil; pause += roundPause {
		var doors []transport.Door
		for _, sealer := range sealers {
			doors = append(doors, transport.Door{Addr: sealer.Addr, TLS: config(sealer)})
		}
		for len(doors) > 0 {
			i, message, visitErr := attempt(ctx, doors, request)
			addr := doors[i].Addr
			doors = slices.Concat(doors[i+1:], doors[:i]) // Those that it overtook come last.
			reply, err = wire.As[T](message, visitErr)
			failure, answered := errors.AsType[*wire.Failure](err)
			switch {
			case err == nil || answered && failure.Code != wire.Unavailable:
				return reply, err
			case answered: // Not wrapped: it is no refusal.
				answer = fmt.Errorf("%s\nthat was the last answer, from %s; no sealer confirmed the request in full, and it may still take effect", err.Error(), addr)
			case ctx.Err() == nil:
				last = fmt.Errorf("%s: %s", addr, err.Error())
			}
		}
		wait.For(ctx, pause)
	}
	return reply, cmp.Or(answer, fmt.Errorf("no sealer confirmed the request, which may still take effect; the last was %w", last))
}

// attempt is transport.VisitFirst. An amendment that another could undo gets a new marker each time, so that
// an attempt which was given up cannot apply after a later change.
func attempt(ctx context.Context, doors []transport.Door, request wire.Message) (which int, reply wire.Message, err error) {
	var change wire.Amendment
	if a, ok := request.(*wire.Amendment); ok {
		change = *a
	}
	marker := change.Mark(rand.Uint64())
	if marker == nil {
		return transport.VisitFirst(ctx, doors, request)
	}
	if which, _, err = transport.VisitFirst(ctx, doors, marker); err == nil {
		reply, err = transport.Visit(ctx, doors[which].Addr, doors[which].TLS, &change)
	}
	return which, reply, err
}

func ask[T wire.Message](ctx context.Context, o *Operator, request wire.Message) (T, error) {
	o.mu.Lock()
	sealers := o.sealers
	o.mu.Unlock()
	return visit[T](ctx, sealers, func(wire.PeerInfo) *tls.Config { return o.tls }, request)
}

// Amend commits a change, waits until it has taken effect, and returns the newest epoch at its commit.
func (o *Operator) Amend(ctx context.Context, a wire.Amendment) (epoch uint64, err error) {
	done, err := ask[*wire.Done](ctx, o, &a)
	if err != nil {
		return 0, err
	}
	o.mu.Lock()
	o.sealers = slices.Clone(done.Sealers)
	o.mu.Unlock()
	if done.NotBackedUp {
		o.unbacked.Store(true)
	}
	if done.Wait > 0 && !wait.For(ctx, done.Wait) {
		return 0, fmt.Errorf("the change is committed, but may not have taken effect everywhere: %w", ctx.Err())
	}
	return done.Epoch, nil
}

// These errors mean that a change is in force, and that a recovery would not keep it.
var (
	ErrNotBackedUp = errors.New("the change is in force, but the archives have NOT backed it up, so a recovery would lose it")
	ErrNoArchive   = errors.New("there is no archive, so nothing is backed up for a recovery; 'shardroot invite --archive' adds one")
)

// AwaitBackup returns nil once a recovery would keep the changes so far, or if none of them matters to one.
// It waits only while no archive names a fault, and for backupPatience at most.
func (o *Operator) AwaitBackup(ctx context.Context) error {
	const backupPatience, backupPoll = 45 * time.Second, time.Second
	ctx, cancel := context.WithTimeout(ctx, backupPatience)
	defer cancel()
	for o.unbacked.Load() {
		roster, err := ask[*wire.Roster](ctx, o, new(wire.RosterRequest))
		if err == nil && roster.Chartered {
			break
		} else if err == nil && len(roster.Archives.All) == 0 {
			return ErrNoArchive
		} else if err != nil || !roster.Archives.AreBackingUp() || !wait.For(ctx, backupPoll) {
			return ErrNotBackedUp
		}
	}
	return nil
}

// AllowUnsigned lets publishers' certificates write unsigned. Many take several
// changes, so after an error the first of them may be allowed.
func (o *Operator) AllowUnsigned(ctx context.Context, certificates [][]byte) error {
	for len(certificates) > 0 {
		n := 1
		for size := len(certificates[0]); n < len(certificates) && size+len(certificates[n]) <= pki.MaxCertificateBytes; n++ {
			size += len(certificates[n])
		}
		if _, err := o.Amend(ctx, wire.Amendment{Unsigned: certificates[:n]}); err != nil {
			return err
		}
		certificates = certificates[n:]
	}
	return nil
}

// A Revocation names a holder's key, or all that have its name.
type Revocation struct {
	Fingerprint wire.Hash
	Holder      pki.Identity
}

// Revoke ends the rights of all. Many take several changes, and it reports each with its first
// epoch once the nodes know of it. The operator's own key goes last, since no change can follow that.
func (o *Operator) Revoke(ctx context.Context, all []Revocation, report func(done []Revocation, epoch uint64) error) error {
	if i := slices.IndexFunc(all, func(r Revocation) bool { return r.Fingerprint == o.key }); i >= 0 {
		all = slices.Concat(all[:i], all[i+1:], all[i:i+1])
	}
	// No change mixes the roles, since the sealers do more for one that is of operators.
	var parts [][]Revocation
	for _, operators := range []bool{false, true} {
		some := slices.DeleteFunc(slices.Clone(all), func(r Revocation) bool { return (r.Holder.Role == pki.Operator) != operators })
		parts = slices.AppendSeq(parts, slices.Chunk(some, maxFingerprints))
	}
	done := 0
	for _, part := range parts {
		change := wire.Amendment{OfOperators: part[0].Holder.Role == pki.Operator}
		for _, r := range part {
			change.Revoke = append(change.Revoke, r.Fingerprint)
		}
		epoch, err := o.Amend(ctx, change)
		if err == nil {
			done += len(part)
			err = report(part, epoch+1)
		}
		if err != nil && done > 0 {
			return fmt.Errorf("after %d of %d keys were revoked: %w", done, len(all), err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// Roster returns the sealers, the pins and one node, or with a zero node all of them.
func (o *Operator) Roster(ctx context.Context, node wire.Peer) (*wire.Roster, error) {
	roster, err := ask[*wire.Roster](ctx, o, &wire.RosterRequest{Node: node})
	if err != nil {
		return nil, err
	}
	roster.Revoked, err = wire.FetchRevoked(roster.Revoked, roster.Revocations, func(m wire.Message) (wire.Message, error) {
		return ask[*wire.Revoked](ctx, o, m)
	})
	return roster, err
}

// Releases returns the registry's format, and what each process runs.
func (o *Operator) Releases(ctx context.Context) (*wire.Releases, error) {
	return ask[*wire.Releases](ctx, o, &wire.ReleasesRequest{})
}

// LeaseEpoch keeps an epoch provable until release is called or ctx ends. If this
// process dies first, the sealers let the epoch go by themselves.
func (o *Operator) LeaseEpoch(ctx context.Context, epoch uint64) (release func(), err error) {
	holder := rand.Uint64() | 1
	lease := func(ctx context.Context, epochs uint32) error {
		_, err := o.Amend(ctx, wire.Amendment{Lease: &wire.Lease{Holder: holder, Epoch: epoch, Epochs: epochs}})
		return err
	}
	if err := lease(ctx, leaseEpochs); err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for wait.For(ctx, leaseRenewal) {
			_ = lease(ctx, leaseEpochs) // If every renewal fails, reads of the epoch will say that it is gone.
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
		defer cancel()
		_ = lease(ctx, 0)
	})
	return func() {
		stop()
		renewing.Wait()
	}, nil
}
