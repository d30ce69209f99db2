package node

import (
	"errors"
	"time"

	"github.com/shardroot/shardroot/internal/net/signing"
	"github.com/shardroot/shardroot/internal/node/aids"
	"github.com/shardroot/shardroot/internal/node/appeals"
	"github.com/shardroot/shardroot/internal/node/complaints"
	"github.com/shardroot/shardroot/internal/node/cores"
	"github.com/shardroot/shardroot/internal/node/heat"
	"github.com/shardroot/shardroot/internal/node/intake"
	"github.com/shardroot/shardroot/internal/node/lagging"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/pipeline"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/replication"
	"github.com/shardroot/shardroot/internal/node/reshape"
	"github.com/shardroot/shardroot/internal/node/schedule"
	"github.com/shardroot/shardroot/internal/node/space"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/terms"
	"github.com/shardroot/shardroot/internal/node/txn"
	"github.com/shardroot/shardroot/internal/node/upkeep"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// retryWait is the wait before any job that failed is tried again.
const retryWait = 300 * time.Millisecond

// The stages are those that a write passes, in order.
//
//	writes ──> rounds ──┬──> log ───────┬──> attested, sealed ──> commits
//	                    └──> computer ──┘
//
// Each stage owns its queue and its jobs. When it is done with a shard it puts that
// on the agenda, and [Node.advance] hands it to the next. A backup's batches
// pass signatures, and enter at the fork.
type stages struct {
	allowance  *pace.Allowance
	intake     *intake.Intake
	signatures *intake.Signatures
	schedule   *schedule.Schedule
	parts      *txn.Flow
	reshapes   *reshape.Plans
	log        *pipeline.Log
	queue      *cores.Queue[*pipeline.Task]
	aids       *aids.Exchange
	terms      *terms.Supply
	commits    *pipeline.Committer
}

// connectPipeline gives each stage what it works with. The store must be open.
func (n *Node) connectPipeline(checker *signing.Checker) {
	interval := n.session.Interval()
	n.memory = space.NewMemory(n.shares, n.shards, n.store, n.termsBudget, n.reads)
	n.allowance = intake.NewAllowance(interval, n.env.Cores(), n.shares.Batches, n.memory.ShortBytes())
	n.commits = pipeline.NewCommitter(pipeline.CommitterConfig{
		Log: n.log, Recovery: n.recovery, Allowance: n.allowance, MemoryBytes: n.shares.Batches, Failed: n.storeFailed,
	})
	n.room = space.NewRoom(space.Config{
		Env: n.env, Session: n.session, Shards: n.shards, Peers: n.peers, Params: n.config.Keys.Manifest().Params, Store: n.store,
		Log: n.log, Commits: n.commits, Allowance: n.allowance, FS: n.fs, Dir: n.dir, StoreDir: n.fs.PathJoin(n.dir, StoreDir),
		MaxShardBytes: n.config.MaxShardBytes, Outgrown: n.config.Outgrown,
	})
	n.signatures = intake.NewSignatures(n.env, n.session, n.shards, checker, n.reads.Newest, n.onChecked)
	n.aids = aids.NewExchange(n.env, n.session, n.shards, n.peers, n.store, n.allowance, load{n})
	n.links = replication.New(replication.Config{
		Env: n.env, Session: n.session, Shards: n.shards, Peers: n.peers, Allowance: n.allowance, Room: n.room, Check: n.signatures.Add,
		Promise: n.aids.Promise, Shed: n.recovery.ShedLargest, UnstoredBytes: n.commits.Bytes, SlowDisk: n.log.Slow, ShortOfMemory: n.memory.Short,
	})
	n.reshapes = reshape.New(reshape.Config{
		Env: n.env, Session: n.session, Shards: n.shards, Store: n.store, Keys: n.config.Keys, HasRoom: n.room.HasRoomToSplit, Answer: n.Answer,
	})
	rounds := pace.NewRounds[*shard](n.allowance.Speed)
	n.parts = txn.NewFlow(txn.Config{
		Session: n.session, Shards: n.shards, Rounds: rounds, Cores: n.env.Cores(), Allowance: n.allowance,
		Reshapes: n.reshapes.Ready, Returning: func() bool { return n.intake.Returned() },
	})
	n.schedule = schedule.New(schedule.Config{
		Env: n.env, Session: n.session, Shards: n.shards, Rounds: rounds, Parts: n.parts, Reshapes: n.reshapes, Followers: n.links,
	})
	n.intake = intake.New(intake.Config{
		Env: n.env, Session: n.session, Shards: n.shards, Signatures: n.signatures, Allowance: n.allowance, Room: n.room, Schedule: n.schedule,
		Appealed:      func(a intake.Appeal) bool { return n.appeals.Hold(a) },
		UnstoredBytes: n.commits.Bytes, MemoryBytes: n.shares.Batches,
	})
	n.appeals = appeals.New(appeals.Config{
		Env: n.env, Session: n.session, Shards: n.shards, Intake: n.intake, Publisher: n.signatures.Publisher,
		PrimaryFails: func(s *shard) bool { return n.complaints.PrimaryFails(s) },
	})
	n.terms = terms.NewSupply(n.env, n.shards, n.peers, load{n})
	computer := pipeline.NewComputer(pipeline.ComputerConfig{
		Store: n.store, Keys: n.config.Keys, Terms: n.termsBudget, Recovery: n.recovery, Speed: n.allowance.Speed,
		Aids: n.aids, KeepsTerms: n.terms.Keeps, Computed: n.computed,
	})
	n.queue = cores.NewQueue(n.env, n.shards, computer, func() machine.Class { return n.strain.BatchClass(n.recovery.Busy()) })
	n.complaints = complaints.New(complaints.Config{
		Env: n.env, Session: n.session, Peers: n.peers, Room: n.room, Appeals: n.appeals, Late: n.strain.Late, Delay: n.queue.Delay,
	})
	n.lags = lagging.NewMeter(n.env, n.session, n.shards, n.peers, n.recovery.PinTooLarge)
	n.upkeep = upkeep.New(upkeep.Config{
		Env: n.env, Session: n.session, Shards: n.shards, Peers: n.peers, Recovery: n.recovery, IDs: n.ids,
		Store: n.store, Keys: n.config.Keys, Commits: n.commits, Log: n.log, Room: n.room,
	})
	n.heat = heat.New(heat.Config{
		Meter: n.meter, Session: n.session, Shards: n.shards, Peers: n.peers, Reads: n.reads, Allowance: n.allowance,
		Outlasts: n.queue.Outlasts, Crowded: n.config.Crowded, Busy: n.config.Busy, CPU: n.config.CPU,
	})
}

// startJobs has each stage start on what has gathered for it.
func (n *Node) startJobs() {
	n.signatures.Start()
	if !n.schedule.Gathering() {
		n.log.Start()
		n.queue.Start(n.schedule.Phase())
	}
	n.strain.TellCopies(n.schedule.Near(), n.queue.Running())
	n.allowance.Speed.Running(n.queue.Running(), n.env.Now())
	n.allowance.SizeWindow(n.commits.Bytes())
	if n.schedule.Ends() {
		n.terms.CheckEarly()
	}
	n.commits.Start()
}

// computed follows the computing of some batches of a shard, before they are attested.
func (n *Node) computed(s *shard, batches []*replica.Batch, offering *txn.Offering) {
	last := batches[len(batches)-1]
	n.appeals.Computed(s, batches)
	n.parts.Offered(s, offering)
	n.links.GiveRefunds(s, batches)
	n.terms.Send(s, last.Seq)
	if n.schedule.Phase() == pace.Closing { // A batch of the main round is usually the cut.
		n.heat.OpenAhead(last)
	}
}

// storeFailed ends the process (R13), unless the store only lacks room or descriptors.
func (n *Node) storeFailed(err error) {
	if errors.Is(err, store.ErrDiskFull) {
		n.room.NoteDiskFull()
	} else if !durable.IsShortage(err) {
		n.env.Fail(err)
	}
}

// logHost is the node as its log sees it.
type logHost struct{ n *Node }

func (h logHost) Stuck() bool               { return h.n.room.Stuck() }
func (h logHost) Notices() []byte           { return h.n.hearsay.ForLog() }
func (h logHost) NeedsMend(s *shard) bool   { return h.n.peers.MayNeedMend(s) }
func (h logHost) Logged(took time.Duration) { h.n.schedule.Logged(took) }
func (h logHost) Noticed(err error)         { h.n.noticed.Add(err) }

// load is how busy the node is, for the parts that fit their work to that.
type load struct{ n *Node }

func (h load) BatchesWait() bool        { return h.n.queue.Waiting() }
func (h load) Phase() pace.Phase        { return h.n.schedule.Phase() }
func (h load) SealedAt() time.Duration  { return h.n.schedule.SealedAt() }
func (h load) Overrun() bool            { return h.n.heat.Overrun() }
func (h load) Paced() bool              { return h.n.reads.Paced() }
func (h load) KeepsTerms(s *shard) bool { return h.n.terms.Keeps(s) }
func (h load) SlowDisk() bool           { return h.n.log.Slow() }
func (h load) BusyPercent() uint8       { return h.n.meter.Pace().BusyPercent }
