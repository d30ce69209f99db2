package ledger

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/shardtree"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// This file makes the statement of each epoch (S1 to S4). It is made as the seal is applied, and kept in the state,
// because the entries between two seals change the archives, and a sealer may start from a snapshot of any moment.

// MaxSteps bounds the listed steps of the clocks. Past that the oldest is dropped, and no time before it can be searched for.
const MaxSteps = 4096

// Stating is the part of a State that is kept for statements. What it refers to is replaced and never changed.
type Stating struct {
	// Beat counts the regular seals. A registry of an earlier format starts with the number of its last epoch.
	Beat uint64
	// judgedFrom is the oldest epoch that a batch of any later seal may have been judged by.
	judgedFrom uint64

	// Steps has every step of the clocks after the epoch StepsFrom. StepsOwed
	// says that the earlier ones are of an earlier format, and have yet to be listed.
	Steps     []verify.ClockStep
	StepsFrom uint64
	StepsOwed bool

	// Terms has the lists of lessors that could still give an archive a lease, oldest first.
	Terms []Term

	statement *verify.Statement // without its tree; nil until a seal of format 6
	annex     []byte
}

// Walk implements codec.Walker.
func (s *Stating) Walk(c *codec.C) {
	codec.Uint(c, &s.Beat)
	codec.Uint(c, &s.judgedFrom)
	codec.List(c, &s.Steps)
	codec.Uint(c, &s.StepsFrom)
	c.Bool(&s.StepsOwed)
	codec.List(c, &s.Terms)
	codec.Optional(c, &s.statement)
	c.Bytes(&s.annex)
}

// SealTerms is the part of a Seal that is there for its statement.
type SealTerms struct {
	// JudgedLag and IDSeals are those of the Settings, with which no ledger is founded. A lag of zero ends no batch.
	JudgedLag, IDSeals uint64
	// Step is how much further the dates have moved since the last root than the sealers'
	// timers, or zero if that is too little to tell. Untimed says that no timer has run since then.
	Step    time.Duration
	Untimed bool
	// OldSteps are all up to the ledger's StepsFrom, if HasOldSteps.
	OldSteps    []verify.ClockStep
	HasOldSteps bool
}

func (e *Seal) walkStating(c *codec.C) {
	codec.Uint(c, &e.JudgedLag)
	codec.Uint(c, &e.IDSeals)
	codec.Int(c, &e.Step)
	c.Bool(&e.Untimed)
	codec.List(c, &e.OldSteps)
	c.Bool(&e.HasOldSteps)
	for i := range e.Cuts {
		codec.Uint(c, &e.Cuts[i].Judged)
		codec.Uint(c, &e.Cuts[i].Date)
	}
}

// A Stated is an epoch's statement, with all that it names by a hash.
type Stated struct {
	verify.Statement
	AnnexBytes []byte
	Tree       *shardtree.Tree
}

// Stated returns the statement of the newest epoch, or nil if that was not sealed in format 6.
// It hashes every shard. Only a seal changes their leaves, so the result is the same until the next.
func (s *State) Stated() *Stated {
	if s.statement == nil {
		return nil
	}
	leaves := make([]verify.ShardLeaf, 0, len(s.Shards)-len(s.Spare))
	for _, shard := range s.Shards {
		if shard.InRoot() {
			leaves = append(leaves, shard.Leaf())
		}
	}
	stated := &Stated{Statement: *s.statement, AnnexBytes: s.annex, Tree: shardtree.New(leaves)}
	stated.ShardSlots, stated.Shards = stated.Tree.Root()
	return stated
}

// beginStating converts the state of an earlier format.
func (l *Ledger) beginStating() {
	l.Beat, l.StepsFrom, l.StepsOwed = l.Epoch, l.Epoch, l.Epoch > 0
}

// state ends a seal, which has followed the root dated before.
func (l *Ledger) state(e *Seal, before *Head) {
	if !e.Interim {
		l.Beat++
	}
	if e.JudgedLag != 0 {
		l.judgedFrom = max(l.judgedFrom, l.Interims.Back(l.Epoch, e.JudgedLag))
	}
	l.listSteps(e, before)
	// A merge hides the ids of the shard that it absorbs, and M1 has those older than l.IDSeals.
	idSeals := e.IDSeals
	if l.Merges() {
		idSeals = min(idSeals, l.IDSeals)
	}
	directory := l.Directory()
	s := &verify.Statement{
		Log: verify.LogOf(l.Epoch), Recovery: verify.RecoveryHash(l.RecoveryKeys),
		Epoch: l.Epoch, Time: l.Header().Time, Checkpoint: l.Checkpoint(),
		Beat: l.Beat, JudgedFromBeat: l.Interims.BeatOf(l.judgedFrom, l.Epoch, l.Beat), OldestID: l.Interims.Back(l.Epoch, idSeals),
		WindowStart: directory.WindowStart, Expired: directory.Expired(), ArchivedFrom: directory.ArchivedFrom(),
	}
	if l.statement != nil {
		s.JudgedFromBeat, s.Annex = max(s.JudgedFromBeat, l.statement.JudgedFromBeat), l.statement.Annex
	}
	lists := directory.Annex()
	lists.StepsFrom, lists.Steps, lists.Lessors = l.StepsFrom, l.Steps, l.nameLessors()
	if annex := lists.Bytes(); !bytes.Equal(annex, l.annex) {
		l.annex, s.Annex = annex, sha256.Sum256(annex)
	}
	l.statement = s
}

func (l *Ledger) listSteps(e *Seal, before *Head) {
	if e.HasOldSteps && l.StepsOwed {
		l.Steps, l.StepsFrom, l.StepsOwed = slices.Concat(e.OldSteps, l.Steps), 0, false
	}
	// The first epoch of a root log has no date of its own.
	if wire.IsSealed(before.Epoch) && (e.Untimed || e.Step != 0 || l.UnixMilli < before.UnixMilli) {
		step := verify.ClockStep{Epoch: l.Epoch, Before: before.Header().Time.UTC(), After: l.Header().Time.UTC(), Timed: !e.Untimed}
		if step.Timed {
			step.Took = max(0, step.After.Add(-e.Step).Sub(step.Before)).Truncate(time.Millisecond)
		}
		l.Steps = with(l.Steps, step)
	}
	if extra := len(l.Steps) - MaxSteps; extra > 0 {
		l.Steps, l.StepsFrom, l.StepsOwed = l.Steps[extra:], l.Steps[extra-1].Epoch, false
	}
}
