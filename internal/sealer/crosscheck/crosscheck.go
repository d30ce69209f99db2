// Package crosscheck compares the signed roots that nodes show with the sealers' log.
//
// The keepers stop sealers that have lost part of their log (R14). If too many of those have gone back as well,
// only the signed roots that nodes hold can show it.
package crosscheck

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/verify"
)

const (
	// maxSuspects bounds the shown roots that wait to be checked.
	maxSuspects = 64
	// lostAfter is how long a leader lacks a shown root before it stops. A leader
	// that is merely deposed finds that out well before.
	lostAfter = 10 * time.Second
	// spreadInterval is how often a root that this sealer lacks is passed on.
	spreadInterval = 500 * time.Millisecond
)

// ErrHistoryLost means that a node holds a signed root that the sealers' log
// does not. To go on would give an epoch two roots. Bring back the sealers' newer
// disks, or restore the registry from an export.
var ErrHistoryLost = errors.New("the sealers have lost part of their history")

// Config is where a Checker finds the sealer's own history.
type Config struct {
	// Key returns the registry key with every succession that the sealer knows. It is called in jobs.
	Key func() *verify.RegistryKey
	// Recent returns what the log has lately made of an epoch, or nil.
	Recent func(epoch uint64) *ledger.Head
	// Stored reads an epoch's root from the chronicle. It is called in jobs.
	Stored func(epoch uint64) (wire.LoggedRoot, error)
}

// A Checker belongs to the sealer's loop. It ends the sealer with ErrHistoryLost.
type Checker struct {
	env    machine.Env
	config Config

	suspects  [][]byte
	verifying bool

	// newest is the newest good signed root that was shown, or nil.
	newest      *verify.SignedRoot
	newestBytes []byte
	newestEpoch uint64
	spreadAt    time.Duration
	lackedSince time.Duration // zero unless this sealer leads and lacks it
}

// New returns a Checker that has been shown nothing.
func New(env machine.Env, config Config) *Checker { return &Checker{env: env, config: config} }

// ListenFor returns how long a start gives nodes to show their roots before its first seal.
func ListenFor(epochInterval time.Duration) time.Duration { return max(epochInterval, time.Second) }

// Take compares a signed root that anyone may have made up with the log.
func (c *Checker) Take(signedRoot []byte) {
	if len(signedRoot) == 0 {
		return
	}
	shown, err := verify.ParseSignedRoot(signedRoot)
	if err != nil {
		return
	}
	if c.config.Recent(shown.Epoch) != nil && !c.contradicts(shown) {
		return
	}
	if bytes.Equal(signedRoot, c.newestBytes) {
		return
	}
	if len(c.suspects) < maxSuspects && !slices.ContainsFunc(c.suspects, func(b []byte) bool { return bytes.Equal(b, signedRoot) }) {
		c.suspects = append(c.suspects, bytes.Clone(signedRoot))
	}
	c.verifySuspects()
}

// contradicts reports whether the log has lately given the epoch of shown another root.
func (c *Checker) contradicts(shown *verify.SignedRoot) bool {
	head := c.config.Recent(shown.Epoch)
	return head != nil && !bytes.Equal(head.Header().Leaf(), shown.Leaf())
}

func errOtherRoot(epoch uint64) error {
	return fmt.Errorf("%w: a node holds another signed root for epoch %d", ErrHistoryLost, epoch)
}

func (c *Checker) verifySuspects() {
	if c.verifying || len(c.suspects) == 0 {
		return
	}
	suspects := c.suspects
	c.suspects, c.verifying = nil, true
	good := make([]*verify.SignedRoot, len(suspects))
	var conflict error
	c.env.Go(machine.Urgent, func() {
		for i, suspect := range suspects {
			shown, err := c.config.Key().CheckSignedRoot(suspect)
			if err != nil {
				continue
			}
			good[i] = shown
			own, err := c.config.Stored(shown.Epoch)
			if err == nil && (own.Root != wire.Hash(shown.Root) || own.UnixMilli != shown.Time.UnixMilli()) {
				conflict = errOtherRoot(shown.Epoch)
			}
		}
	}, func() {
		if conflict != nil {
			c.env.Fail(conflict)
			return
		}
		for i, shown := range good {
			if shown != nil && shown.Epoch > c.newestEpoch {
				c.newestBytes, c.newest, c.newestEpoch = suspects[i], shown, shown.Epoch
			}
		}
		c.verifying = false
		c.verifySuspects()
	})
}

// Beyond reports whether a good signed root lies beyond a log that ends with epoch. Nothing may be proposed to that.
func (c *Checker) Beyond(epoch uint64) bool { return c.newestEpoch > epoch }

// Tick takes the log's newest epoch. It returns a warning for the other sealers of a root that this one lacks,
// or nil, and stops a leader that does not get that root.
func (c *Checker) Tick(epoch uint64, leading bool) (warning wire.Message) {
	now := c.env.Now()
	if c.Beyond(epoch) && now >= c.spreadAt {
		c.spreadAt = now + spreadInterval
		warning = &wire.Relay{ShownRoot: c.newestBytes}
	}
	switch {
	case c.newest != nil && c.contradicts(c.newest): // It was shown before the log got there.
		c.env.Fail(errOtherRoot(c.newestEpoch))
	case !c.Beyond(epoch) || !leading:
		c.lackedSince = 0
	case c.lackedSince == 0:
		c.lackedSince = now
	case now-c.lackedSince > lostAfter:
		c.env.Fail(fmt.Errorf("%w: a node holds the signed root of epoch %d, and their log ends with epoch %d",
			ErrHistoryLost, c.newestEpoch, epoch))
	}
	return warning
}
