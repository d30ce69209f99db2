// Package keeper records the end of the sealers' log outside the sealers' disks (R14).
//
// A keeper stores a promise and a mark. Nothing in the log is applied until enough keepers have marked it, and
// no group is founded until enough keepers have promised to mark nothing more for the earlier ones. The two
// quorums meet, so a founder learns of all that was ever applied, whatever its own disk has forgotten.
//
// [Keeper] is the side that answers, [Notary] signs what sealers ask and checks the answers, and [Committee]
// says whose answers are enough.
package keeper

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/consensus/logfile"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// maxWaiting bounds the requests that wait for the disk. Sealers repeat theirs, so the oldest are dropped.
const maxWaiting = 32

// Step is the rule of a keeper. It ignores a request below its promise, and a mark that leaves the log which
// the same group has marked. Otherwise it keeps the higher ballot, mark or warning. It reports whether m is a request to a keeper at all.
func Step(r *wire.Register, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.KeeperSurvey:
	case *wire.KeeperWarning:
		if r.Leaving.Number < m.Number {
			r.Leaving = m.Leaving
		}
	case *wire.KeeperPrepare:
		if r.Promise().Less(m.Prepared.Ballot) {
			r.Prepared = m.Prepared
		}
	case *wire.KeeperMark:
		if !m.Mark.Ballot.Less(r.Promise()) && r.Mark.Less(m.Mark.LogMark) && !m.Trail.Contradicts(m.Mark.LogMark, r.Mark.LogMark) {
			r.Mark, r.Trail = m.Mark, m.Trail
		}
	default:
		return false
	}
	return true
}

// StepBeforeNotice is Step while the keeper's node has had no notice in this boot. A mark alone does not show that
// its group still lives, so one that comes to a keeper without any leaves that keeper visibly emptied. A notice ends
// that, since the log has then registered the boot, and so has been kept past all that the keeper can have forgotten.
func StepBeforeNotice(r *wire.Register, m wire.Message) bool {
	blank := r.Mark.Index == 0
	isRequest := Step(r, m)
	// Every keeper is blank at a registry's first start, which has rules of its own.
	if blank && r.Mark.Index != 0 && !logfile.IsFirst(r.Mark.LogMark) {
		r.Emptied = true
	}
	return isRequest
}

// IsRequest reports whether m is meant for a keeper.
func IsRequest(m wire.Message) bool { return Step(new(wire.Register), m) }

// Answer returns what a keeper says to a request, once r is on its disk. root is its node's newest signed root.
func Answer(r wire.Register, request wire.Message, root []byte) *wire.KeeperAnswer {
	switch request := request.(type) {
	case *wire.KeeperSurvey:
		return &wire.KeeperAnswer{Register: r, Round: request.Round, Root: root}
	case *wire.KeeperWarning:
		return &wire.KeeperAnswer{Register: r, Round: request.Round, Root: root}
	case *wire.KeeperPrepare:
		return &wire.KeeperAnswer{Register: r, Round: request.Round, Root: root}
	}
	return &wire.KeeperAnswer{Register: r}
}

// A Keeper answers sealers from a register on disk. Its methods run on the loop of its Env.
type Keeper struct {
	env  machine.Env
	file *file
	root func() []byte

	wanted, stored wire.Register
	waiting        []waiter
	read           bool // stored is what the file had; until then the keeper is silent
	busy           bool // a job is using the file
	failing        bool // the last one failed
	awaitsNotice   bool
}

type waiter struct {
	request wire.Message
	reply   func(*wire.KeeperAnswer)
}

// Open reads the register in dir, and blocks. root, unless nil, returns the node's newest signed root.
func Open(env machine.Env, fs vfs.FS, dir string, root func() []byte) (*Keeper, error) {
	k := &Keeper{env: env, file: &file{fs: fs, dir: dir}, root: root}
	if root == nil {
		k.root = func() []byte { return nil }
	}
	if err := k.opened(k.file.open()); err != nil {
		return nil, errors.Join(err, k.Close())
	}
	return k, nil
}

// opened takes the outcome of an attempt to read the file, and returns an error that must end the process.
func (k *Keeper) opened(stored wire.Register, err error) error {
	if err != nil && (errors.Is(err, errSync) || !durable.IsUnreadable(err) && !durable.IsShortage(err)) {
		return err
	}
	if err != nil && !k.failing {
		k.env.Log().Warn("the keeper is silent until it can read its file; if this disk alone fails for good, delete that",
			"error", err.Error())
	}
	k.wanted, k.stored, k.read, k.failing = stored, stored, err == nil, err != nil
	return nil
}

func (k *Keeper) readAgain() {
	if k.busy {
		return
	}
	var stored wire.Register
	var err error
	k.busy = true
	k.env.Go(machine.Urgent, func() { stored, err = k.file.open() }, func() {
		k.busy = false
		if err := k.opened(stored, err); err != nil {
			k.env.Fail(err)
		}
	})
}

// Close releases the file, after the loop and its jobs have stopped.
func (k *Keeper) Close() error { return k.file.close() }

// Stored returns the register as it is on the disk.
func (k *Keeper) Stored() wire.Register { return k.stored }

// AwaitNotice has a node's keeper go by [StepBeforeNotice] until HadNotice is called.
func (k *Keeper) AwaitNotice() { k.awaitsNotice = true }

// HadNotice takes the word that a sealer has sent a notice to this boot of the node.
func (k *Keeper) HadNotice() {
	if k.awaitsNotice = false; k.wanted.Emptied {
		k.Ask(new(wire.KeeperSurvey), func(*wire.KeeperAnswer) {}) // It must be on the disk before the power fails.
	}
}

// Receive takes a stream message, and answers it if it is a sealer's request to a keeper.
func (k *Keeper) Receive(from wire.Peer, m wire.Message) {
	if from.IsSealer() {
		k.Ask(m, func(a *wire.KeeperAnswer) { k.env.Send(from, a) })
	}
}

// Ask takes a request, and calls reply once its effect is on the disk: at once, later or never. A survey waits
// for earlier writes too, so that no founder counts on a keeper whose disk is stuck.
func (k *Keeper) Ask(request wire.Message, reply func(*wire.KeeperAnswer)) {
	if !IsRequest(request) {
		return
	} else if !k.read {
		k.readAgain()
		return
	}
	if k.awaitsNotice {
		StepBeforeNotice(&k.wanted, request)
	} else {
		Step(&k.wanted, request)
		k.wanted.Emptied = false
	}
	k.waiting = append(slices.Delete(k.waiting, 0, max(0, len(k.waiting)+1-maxWaiting)), waiter{request, reply})
	k.flush()
}

func (k *Keeper) flush() {
	if k.busy || len(k.waiting) == 0 {
		return
	}
	register, batch := k.wanted, k.waiting
	if k.waiting = nil; register == k.stored && k.file.ready() {
		k.answer(batch)
		return
	}
	var err error
	k.busy = true
	k.env.Go(machine.Urgent, func() { err = k.file.write(register) }, func() {
		if errors.Is(err, errSync) {
			k.env.Fail(err)
			return
		}
		if err != nil && !k.failing {
			k.env.Log().Warn("the keeper cannot write its file, and is silent until it can", "error", err.Error())
		}
		if k.busy, k.failing = false, err != nil; err == nil {
			k.stored = register
			k.answer(batch)
		}
		k.flush()
	})
}

func (k *Keeper) answer(batch []waiter) {
	for _, w := range batch {
		w.reply(Answer(k.stored, w.request, k.root()))
	}
}
