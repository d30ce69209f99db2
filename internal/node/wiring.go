package node

import (
	"github.com/shardroot/shardroot/internal/net/signing"
	"github.com/shardroot/shardroot/internal/node/aids"
	"github.com/shardroot/shardroot/internal/node/appeals"
	"github.com/shardroot/shardroot/internal/node/complaints"
	"github.com/shardroot/shardroot/internal/node/cores"
	"github.com/shardroot/shardroot/internal/node/heat"
	"github.com/shardroot/shardroot/internal/node/ids"
	"github.com/shardroot/shardroot/internal/node/intake"
	"github.com/shardroot/shardroot/internal/node/lagging"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/pipeline"
	"github.com/shardroot/shardroot/internal/node/readable"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/repair"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/replication"
	"github.com/shardroot/shardroot/internal/node/reshape"
	"github.com/shardroot/shardroot/internal/node/schedule"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/space"
	"github.com/shardroot/shardroot/internal/node/terms"
	"github.com/shardroot/shardroot/internal/node/timeline"
	"github.com/shardroot/shardroot/internal/node/txn"
	"github.com/shardroot/shardroot/internal/node/upkeep"
)

// This file builds the node's parts. Each is given only those that were built before it,
// but for the few calls that go the other way, through a closure or one of hosts.go.

// connect must follow the opening of the store and of the read path.
func (n *Node) connect(checker *signing.Checker) {
	n.delay = cores.NewDelay(n.env, &n.config.Settings)
	n.connectStorage()
	n.connectWrites(checker)
	n.connectCores()
	n.connectReports()
}

// connectStorage builds the parts that keep shards on the disk, and know how much room that leaves.
func (n *Node) connectStorage() {
	n.ids = ids.New(n.env, n.session, n.shards, n.store, n.peers.Sources)
	n.asides = repair.NewAsides(n.store, n.env.Now)
	n.log = pipeline.NewLog(n.env, n.session, n.shards, n.store, logHost{n})
	n.recovery = recovery.New(recovery.Config{
		Self: n.config.Self, Settings: n.config.Settings, Env: n.env, Host: recoveryHost{n}, Index: n.store,
		Cuts: n.reads.Cuts, Scarce: n.reads.Scarce, Counts: &n.recovered,
		Builder: &recovery.Builder{
			Self: n.config.Self, Env: n.env, Keys: n.config.Keys, Store: n.store, CopyBytes: n.shares.Relay, Asides: n.asides,
			LastResort: n.config.LastResort, OldestKeptID: n.ids.OldestKept, SkippedIDs: n.ids.StoreSkipped,
		},
	})
	n.recovery.Unreplayed.Log, n.recovery.Unreplayed.MemoryBytes = n.log.EachBatch, n.shares.Relay
	n.memory = space.NewMemory(n.shares, n.shards, n.store, n.termsBudget, n.reads, n.cache)
	n.allowance = intake.NewAllowance(n.session.Interval(), n.env.Cores(), n.shares.Batches)
	n.commits = pipeline.NewCommitter(pipeline.CommitterConfig{
		Log: n.log, Recovery: n.recovery, Allowance: n.allowance, MemoryBytes: n.shares.Batches.Least(), Failed: n.storeFailed, Light: n.peers.Light,
	})
	n.room = space.NewRoom(space.Config{
		Env: n.env, Session: n.session, Shards: n.shards, Peers: n.peers, Params: n.config.Keys.Manifest().Params, Store: n.store,
		Log: n.log, Commits: n.commits, Allowance: n.allowance, FS: n.fs, Dir: n.dir, StoreDir: n.fs.PathJoin(n.dir, StoreDir),
		MaxShardBytes: n.config.MaxShardBytes, Outgrown: n.config.Outgrown,
	})
	n.upkeep = upkeep.New(upkeep.Config{
		Env: n.env, Session: n.session, Shards: n.shards, Peers: n.peers, Recovery: n.recovery, IDs: n.ids,
		Store: n.store, Keys: n.config.Keys, Commits: n.commits, Log: n.log, Room: n.room,
	})
}

// connectWrites builds those that take a write as far as its batch, and that batch to the other holders.
func (n *Node) connectWrites(checker *signing.Checker) {
	n.signatures = intake.NewSignatures(n.delay.Timing(), n.session, n.shards, checker, n.reads.Newest, n.onChecked)
	n.aids = aids.NewExchange(n.env, n.session, n.shards, n.peers, n.store, n.allowance, loadHost{n})
	n.links = replication.New(replication.Config{
		Env: n.env, Session: n.session, Shards: n.shards, Peers: n.peers, Allowance: n.allowance, Room: n.room, Check: n.signatures.Add,
		Promise: n.aids.Promise, Shed: n.recovery.ShedLargest, UnstoredBytes: n.commits.Bytes, SlowDisk: n.log.Slow, Behind: n.delay.Behind, ShortOfMemory: n.memory.Short,
		Patient: func() bool { return n.schedule.Patient() },
	})
	n.reshapes = reshape.New(reshape.Config{
		Env: n.env, Session: n.session, Shards: n.shards, Store: n.store, Keys: n.config.Keys, HasRoom: n.room.HasRoomToSplit, Answer: n.Answer,
	})
	rounds := pace.NewRounds[*shards.Shard](n.allowance.Speed, n.config.Settings.SealGap(), n.config.Self.Number())
	n.parts = txn.NewFlow(txn.Config{
		Session: n.session, Shards: n.shards, Rounds: rounds, Cores: n.env.Cores(), Now: n.env.Now, Allowance: n.allowance,
		Reshapes: n.reshapes.Ready, Returning: func() bool { return n.intake.Returned() },
	})
	n.schedule = schedule.New(schedule.Config{
		Env: n.env, Session: n.session, Shards: n.shards, Rounds: rounds, Parts: n.parts, Reshapes: n.reshapes, Followers: n.links, Lasted: n.delay.Round,
	})
	n.intake = intake.New(intake.Config{
		Env: n.env, Session: n.session, Shards: n.shards, Signatures: n.signatures, Allowance: n.allowance, Room: n.room, Schedule: n.schedule,
		Appealed:      func(a intake.Appeal) bool { return n.appeals.Take(a) },
		UnstoredBytes: n.commits.Bytes, MemoryBytes: n.shares.Batches.Least(),
	})
	n.appeals = appeals.New(appeals.Config{
		Env: n.env, Session: n.session, Shards: n.shards, Intake: n.intake, Publisher: n.signatures.Publisher,
		PrimaryFails: func(s *shards.Shard) bool { return n.complaints.PrimaryFails(s) },
	})
}

// connectCores builds those that compute batches and serve readers, and share the cores between the two.
func (n *Node) connectCores() {
	n.terms = terms.NewSupply(n.env, n.shards, n.peers, loadHost{n})
	computer := pipeline.NewComputer(pipeline.ComputerConfig{
		Store: n.store, Keys: n.config.Keys, Terms: n.termsBudget, Recovery: n.recovery, Speed: n.allowance.Speed,
		Aids: n.aids, KeepsTerms: n.terms.Keeps, Computed: n.computed,
	})
	n.queue = cores.NewQueue(n.meter, n.shards, computer, n.delay)
	n.readers = readable.New(n.env, n.shards, n.config.Keys.Manifest().Params.Shards(), n.reads, n.published)
	n.heat = heat.New(heat.Config{
		Env: n.env, Session: n.session, Shards: n.shards, Reads: n.reads, Crowded: n.config.Crowded, Busy: n.config.Busy,
		Starting: func() bool { return n.recovery.Starting() }, Pressed: func() bool { return n.allowance.Pressed(n.env.Now()) },
	})
}

// connectReports builds those that only tell the sealers what the others see.
func (n *Node) connectReports() {
	n.complaints = complaints.New(complaints.Config{
		Env: n.env, Session: n.session, Peers: n.peers, Room: n.room, Appeals: n.appeals, Start: loadHost{n}, Late: n.delay.Behind, Delay: n.queue.Delay,
	})
	n.timeline = timeline.New(n.env, n.shards, n.delay.Usual)
	n.lags = lagging.NewMeter(n.env, n.session, n.shards, n.peers, n.recovery.PinTooLarge)
}

func (n *Node) newCopy(number uint32) *recovery.Copy {
	return n.recovery.Add(replica.New(replicaHost{n}, n.config.Self, n.session.Boot(), number))
}
