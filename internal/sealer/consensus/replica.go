// Package consensus keeps the sealers' replicated log (R14). Raft orders it, and never trusts a disk.
//
// A group is one instance of Raft, whose members are boots, so none can have forgotten a vote or an entry. What a
// group commits is applied only once it is kept: keepers have recorded its index and hash. A sealer that starts is
// swapped into its seat by the leader, or founds a new group on the highest mark that the keepers show.
//
//	logfile    the log in memory and on disk
//	quorum     what the keepers have answered, and whether that is enough
//	founding   when to start a new group, and from where
//
// A Replica is part of a machine.Machine, and all its methods run on the loop.
package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/consensus/founding"
	"github.com/shardroot/shardroot/internal/sealer/consensus/logfile"
	"github.com/shardroot/shardroot/internal/sealer/consensus/quorum"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// A State is what the log replicates. An error from it ends the process.
type State interface {
	// Apply takes the next entry that is kept.
	Apply(entry []byte) error
	// Restore replaces the state with a snapshot.
	Restore(snapshot []byte) error
	// Snapshot returns the state as Restore takes it, or else as Config.Inherit does.
	Snapshot() []byte
	// Committee returns the keepers that the state names.
	Committee() keeper.Committee
	// Locate tells the transport where some keepers are, as far as the state knows. It must be quick.
	Locate(keepers []wire.Peer)
	// Lacks reports whether any of some signed roots is genuine, and of a later epoch than the
	// state would have after some more entries.
	Lacks(entries, signedRoots [][]byte) bool
	// HasSealed reports whether the state would have sealed an epoch after some more entries.
	HasSealed(entries [][]byte) bool
	// Upgrade returns the entry that names the first keepers, to follow the entries of a release that had none.
	Upgrade(entries [][]byte) ([]byte, error)
}

// Config names the sealers.
type Config struct {
	Self    wire.Peer
	Sealers []wire.Peer // by seat; see AddSeats
	// Lost is the operator's word that these are gone for good. A node then counts as a keeper that agrees
	// to everything, for as long as it is silent. A sealer is left out when an upgrade compares the logs.
	Lost []wire.Peer
	// FirstStart says whether this sealer may help to seal the registry's first epoch. It must be quick.
	// It is nil for a sealer without a folder, as in a simulation, which always may.
	FirstStart func() wire.FirstStart
	// Unheeding, unless nil, says what the sealer waits for before it gives the log the others' messages, as Waiting does.
	Unheeding func() (string, []wire.Peer)
	// Notary signs this sealer's ballots and marks.
	Notary *keeper.Notary
	// Exchange returns the committee that an entry proposes, or nil. It must be quick.
	Exchange func(entry []byte) *keeper.Committee
	// Inherit, unless nil, runs before a snapshot takes the place of the log.
	Inherit Inheritor
	// Checks are run on the stored log before anything is written.
	Checks logfile.Checks
	// Accepted, unless nil, is called once Open has not refused the log, before it writes or restores anything.
	Accepted func() error
}

// Check refuses a Config with which no group could work.
func (c *Config) Check() error {
	if !slices.Contains(c.Sealers, c.Self) {
		return fmt.Errorf("%v is not one of this registry's sealers", c.Self)
	}
	if len(c.Sealers) > wire.MaxSealers {
		return fmt.Errorf("a registry has at most %d sealers", wire.MaxSealers)
	}
	for _, p := range c.Lost {
		if p == c.Self {
			return fmt.Errorf("%v is called lost, but is the sealer that starts here", p)
		} else if p.IsSealer() && !slices.Contains(c.Sealers, p) {
			return fmt.Errorf("%v is called lost, but is not one of this registry's sealers", p)
		}
	}
	left := slices.DeleteFunc(slices.Clone(c.Sealers), func(p wire.Peer) bool { return slices.Contains(c.Lost, p) })
	if len(left) < keeper.Majority(len(c.Sealers)) {
		return fmt.Errorf("only %d of %d sealers are not called lost, and a root needs most of them", len(left), len(c.Sealers))
	}
	return nil
}

// A Replica is one boot's part in the replicated log. It outlasts the groups that it enters.
type Replica struct {
	Config
	env   machine.Env
	state State
	boot  wire.Boot

	// log is as far as this sealer has it, and state holds it up to applied.
	log     *logfile.Log
	applied uint64
	disk    disk

	group   *group // nil until this boot enters one
	timing  timing
	current bool
	leads   uint64 // how often this boot has become the leader

	keeper   *keeper.Keeper // each sealer is one too
	keepers  *quorum.Tracker
	founder  *founding.Founder
	surveys  surveys
	asked    wire.LogMark // what the keepers were last asked to mark
	askAgain time.Duration
	tried    []wire.Peer // nodes that are asked too while this sealer leads, though they are no keepers

	busy     bool // advance is on the stack
	applying bool // so is State.Apply
	failed   bool
}

// Create writes the log of a new registry's sealer, whose state is snapshot (R13). It refuses to replace a log.
func Create(fs vfs.FS, dir string, snapshot []byte) error {
	return logfile.In(fs, dir).Create(snapshot)
}

// Open reads the log in dir, and restores state from its snapshot. The sealer starts outside any group.
func Open(env machine.Env, fs vfs.FS, dir string, config Config, state State) (*Replica, error) {
	if err := config.Check(); err != nil {
		return nil, err
	}
	if config.FirstStart == nil {
		config.FirstStart = func() wire.FirstStart { return wire.FirstStartAllowed }
	}
	seat := slices.Index(config.Sealers, config.Self)
	r := &Replica{Config: config, env: env, state: state, boot: newBoot(env.Rand().Uint64(), seat)}
	r.disk.file, r.timing = logfile.In(fs, dir), newTiming(env, seat, len(r.Sealers))
	r.keepers, r.surveys.displacements = quorum.New(r.Sealers, r.Lost), map[wire.Boot]int{}
	r.founder = founding.New(r.Self, (*foundersLog)(r), r.keepers, env.Rand())

	reading, err := r.disk.file.Read(r.Checks)
	if err == nil && r.Accepted != nil {
		err = r.Accepted()
	}
	if err != nil {
		return nil, err
	}
	if reading.Flaw != nil {
		env.Log().Warn("the sealer's log is missing, unreadable or damaged; it stays as it is until the others give this sealer theirs", "err", reading.Flaw.Error())
	}
	if err := r.adopt(reading); err != nil {
		return nil, err
	}
	if r.keeper, err = keeper.Open(env, fs, dir, nil); err != nil {
		return nil, err
	}
	return r, nil
}

// AddSeats takes the sealers, after an entry that was kept has added to them. The sealer need not have applied
// that, and others may not know yet. This is safe because seats are added one at a time, and a majority of
// either count shares two with all of the other. A new seat has no member until its boot is swapped in.
func (r *Replica) AddSeats(sealers []wire.Peer) {
	r.Sealers, r.timing.seats = sealers, len(sealers)
	r.keepers.SetSealers(sealers)
}

// Close releases the files. No job may be running.
func (r *Replica) Close() error { return errors.Join(r.disk.file.Close(), r.keeper.Close()) }

// Boot returns the random name of this run of the sealer.
func (r *Replica) Boot() wire.Boot { return r.boot }

// Leader returns the sealer that this one follows or is, or zero.
func (r *Replica) Leader() wire.Peer {
	if r.group == nil || r.group.leader() == 0 || !r.group.leads() && r.leaderless() {
		return 0
	}
	return r.Sealers[seatOf(r.group.leader())]
}

// Leading returns a number for this stretch of leadership, once the sealer has applied
// everything that earlier leaders committed, and otherwise zero.
func (r *Replica) Leading() uint64 {
	if r.group == nil || !r.group.leads() || !r.group.appliedFromLeader() {
		return 0
	}
	return r.leads
}

// Current reports whether the state holds everything that was kept before
// this process started. Until then it must be shown to nobody (R14).
func (r *Replica) Current() bool { return r.current }

// Applied returns the index of the last entry that the state holds.
func (r *Replica) Applied() uint64 { return r.applied }

// Unapplied returns the entries that follow the state in the log, which need not be committed.
func (r *Replica) Unapplied() [][]byte { return r.log.Entries(r.applied, r.log.Last()) }

// LastCommittee returns the keepers that the whole log names, though its end need not be committed. An empty log names none.
func (r *Replica) LastCommittee() keeper.Committee {
	if r.log.Empty() {
		return keeper.Committee{}
	}
	return r.committeeAt(r.log.Last())
}

// Propose offers an entry, which must not be empty. It reports whether this
// sealer put it in its log; if so it is applied unless the leadership ends.
func (r *Replica) Propose(entry []byte) bool { return r.Leading() != 0 && r.ProposeAhead(entry) }

// ProposeAhead is Propose from the moment of an election. The entry may then follow others that the state lacks.
func (r *Replica) ProposeAhead(entry []byte) bool {
	// Nodes repeat what they ask for, so a log that took it all would grow for as long as the keepers are away.
	if r.group == nil || !r.group.leads() || r.stalled() {
		return false
	}
	defer r.advance()
	return r.group.raft.Propose(entry) == nil
}

// Receive takes a message, and reports whether it is of a kind that is meant for the log.
func (r *Replica) Receive(from wire.Peer, m wire.Message) bool {
	answer, isAnswer := m.(*wire.KeeperAnswer)
	consensus, isConsensus := m.(*wire.Consensus)
	if !isAnswer && !isConsensus && !keeper.IsRequest(m) {
		return false
	}
	r.timing.run()
	switch {
	case r.failed:
	case isAnswer:
		r.hearKeeper(from, answer)
	case from == r.Self || !slices.Contains(r.Sealers, from):
	case isConsensus:
		r.hearSealer(from, consensus)
	default:
		r.keeper.Receive(from, m)
	}
	r.advance()
	return true
}

func (r *Replica) hearSealer(from wire.Peer, m *wire.Consensus) {
	switch m.Kind {
	case wire.Survey:
		r.hearStance(from, m)
	case wire.RaftLog, wire.RaftSignal:
		r.hearRaft(from, m)
	case wire.Resigned:
		if r.group != nil && r.group.ballot == m.Ballot {
			r.PeerDown(from)
		}
	}
	r.hearKept(m.Kept)
}

func (r *Replica) send(to wire.Peer, m *wire.Consensus) {
	if r.group != nil {
		m.Ballot, m.Kept = r.group.ballot, r.log.Mark(r.log.Kept())
	}
	r.env.Send(to, m)
}

// Tick lets time pass.
func (r *Replica) Tick() {
	if r.failed {
		return
	}
	r.timing.tick()
	r.reread()
	switch {
	case r.group == nil:
	case r.group.leads():
		r.lead()
	case r.timing.campaignDue():
		r.campaign()
	}
	r.advance()
}

// TickDue returns the Env.Now before which no Tick is needed.
func (r *Replica) TickDue() time.Duration {
	if r.Leader() == 0 || r.troubled() {
		return 0
	}
	return r.timing.tickDue(r.group.leads())
}

// advance does whatever has become possible. Each step may enable the others.
func (r *Replica) advance() {
	if r.busy {
		return
	}
	r.busy = true
	for moved := true; moved && !r.failed; {
		moved = r.takeReady() || r.flush() || r.mark() || r.applyKept() || r.found()
	}
	r.busy = false
}

// fail ends the process, and takes no further part if Fail returns.
func (r *Replica) fail(err error) {
	r.failed = true
	r.env.Fail(err)
}
