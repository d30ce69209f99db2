package node

import (
	"errors"
	"time"

	"github.com/shardroot/shardroot/internal/net/signing"
	"github.com/shardroot/shardroot/internal/node/appeals"
	"github.com/shardroot/shardroot/internal/node/intake"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/pipeline"
	"github.com/shardroot/shardroot/internal/node/reshape"
	"github.com/shardroot/shardroot/internal/node/schedule"
	"github.com/shardroot/shardroot/internal/node/space"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/txn"
	"github.com/shardroot/shardroot/internal/sys/durable"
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
	computer   computer
	commits    *pipeline.Committer
}

// connectPipeline gives each stage what it works with. The store must be open.
func (n *Node) connectPipeline(checker *signing.Checker) {
	interval, cores := n.config.Settings.EpochInterval, n.env.Cores()
	n.memory = space.NewMemory(n.shares, n.shards, n.store, n.terms, n.reads)
	n.allowance = intake.NewAllowance(interval, cores, n.shares.Batches, n.memory.ShortBytes())
	n.commits = pipeline.NewCommitter(pipeline.CommitterConfig{
		Log: n.log, Recovery: n.recovery, Allowance: n.allowance, MemoryBytes: n.shares.Batches, Failed: n.storeFailed,
	})
	n.room = space.NewRoom(space.Config{
		Env: n.env, Session: n.session, Shards: n.shards, Peers: n.peers, Params: n.config.Keys.Manifest().Params, Store: n.store,
		Log: n.log, Commits: n.commits, Allowance: n.allowance, FS: n.fs, Dir: n.dir, StoreDir: n.fs.PathJoin(n.dir, StoreDir),
		MaxShardBytes: n.config.MaxShardBytes, Outgrown: n.config.Outgrown,
	})
	n.reshapes = reshape.New(reshape.Config{
		Env: n.env, Session: n.session, Shards: n.shards, Store: n.store, Keys: n.config.Keys, HasRoom: n.room.HasRoomToSplit, Answer: n.Answer,
	})
	rounds := pace.NewRounds[*shard](n.allowance.Speed)
	n.parts = txn.NewFlow(txn.Config{
		Session: n.session, Shards: n.shards, Rounds: rounds, Cores: cores, Allowance: n.allowance,
		Reshapes: n.reshapes.Ready, Returning: func() bool { return n.intake.Returned() },
	})
	n.schedule = schedule.New(schedule.Config{
		Env: n.env, Session: n.session, Shards: n.shards, Rounds: rounds, Parts: n.parts, Reshapes: n.reshapes, Followers: followers{n},
	})
	n.signatures = intake.NewSignatures(n.env, n.session, n.shards, checker, n.reads.Newest, n.onChecked)
	n.intake = intake.New(intake.Config{
		Env: n.env, Session: n.session, Shards: n.shards, Signatures: n.signatures, Allowance: n.allowance, Room: n.room, Schedule: n.schedule,
		Appealed:      func(a intake.Appeal) bool { return n.appeals.Hold(a) },
		UnstoredBytes: func() int64 { return n.commits.Bytes() }, MemoryBytes: n.shares.Batches,
	})
	n.appeals = appeals.New(appeals.Config{
		Env: n.env, Session: n.session, Shards: n.shards, Intake: n.intake, Publisher: n.signatures.Publisher, PrimaryFails: n.primaryFails,
	})
	n.computer = computer{
		env: n.env, shards: n.shards, store: n.store, keys: n.config.Keys, terms: n.terms,
		keepsTerms: n.keepsTerms, class: n.batchClass, planAids: n.planAids, finished: n.finishTask,
	}
}

// startJobs has each stage start on what has gathered for it.
func (n *Node) startJobs() {
	n.signatures.Start()
	n.computer.setPhase(n.schedule.Phase())
	if !n.schedule.Gathering() {
		n.log.Start()
		n.computer.start()
	}
	n.tellCopies()
	n.allowance.Speed.Running(n.computer.running, n.env.Now())
	n.allowance.SizeWindow(n.commits.Bytes())
	if n.schedule.Ends() {
		n.checkTermsEarly()
	}
	n.commits.Start()
}

// keepsTerms reports whether s is computed with its opening terms. Other
// members are sent them, but the preferred one is about to be handed the shard.
func (n *Node) keepsTerms(s *shard) bool {
	return s.Leads() || s.Mirrored() || s.Listed() && s.Preferred() || n.readSteadily(s)
}

// finishTask takes what a job computed for a shard.
func (n *Node) finishTask(t *task) {
	switch s := t.shard; {
	case t.err != nil:
		n.recovery.Failed(s.Copy, t.err)
	default:
		for i, batch := range t.batches {
			if batch.Computed = t.results[i]; !t.long { // Its time was not counted either.
				n.allowance.Speed.Computed(batch.Work(), t.attests)
			}
		}
		n.finishAids(t)
		n.appeals.Computed(t.shard, t.batches)
		n.parts.Offered(s, &t.offering)
		n.giveRefunds(s, t.batches)
		n.sendTerms(s, t.batches[len(t.batches)-1].Seq)
		n.openAhead(t.batches[len(t.batches)-1])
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
func (h logHost) Notices() []byte           { return h.n.noticesToLog() }
func (h logHost) NeedsMend(s *shard) bool   { return h.n.peers.MayNeedMend(s) }
func (h logHost) Logged(took time.Duration) { h.n.schedule.Logged(took) }
func (h logHost) Noticed(err error)         { h.n.noticed.Add(err) }
