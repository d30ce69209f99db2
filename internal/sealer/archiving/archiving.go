// Package archiving is a sealer's part in keeping archives whole (R18). It passes their reports to the log, and
// measures what the epochs that are held for them cost this sealer. On the leader, it alone decides whether
// a hold ends early. It also signs the charter for their backups.
package archiving

import (
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/signing"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// Config is what an Office needs of its sealer.
type Config struct {
	Self     wire.Peer
	Settings wire.Settings
	Signer   signing.Signer
	// OpeningKey is the hash of that key's manifest.
	OpeningKey wire.Hash
	// Dir is the sealer's folder in FS.
	FS  vfs.FS
	Dir string
	// TableBytes returns the room that the sealer's files take only because of the hold of a state. It is called in a job.
	TableBytes func(*ledger.State) int64
	// Leader returns the leading sealer, or zero.
	Leader func() wire.Peer
	// Amend offers a change to the log. It is called from any goroutine.
	Amend func(wire.Amendment)
	// Ask puts a request to a peer, or to this sealer. It is called in a job.
	Ask func(wire.Peer, wire.Message) (wire.Message, error)
}

// An Office belongs to a sealer's loop, but for TakeReport and SignCharter.
type Office struct {
	pressure
	env       machine.Env
	config    Config
	measuring bool
	asking    map[wire.Peer]bool // former lessors
	// reportedAt has the epoch in which each archive's report was last offered to the log.
	reportedAt sync.Map
}

// New returns an Office that has heard nothing.
func New(env machine.Env, config Config) *Office {
	return &Office{pressure: pressure{words: map[wire.Peer]*wire.HoldCost{}}, env: env, config: config, asking: map[wire.Peer]bool{}}
}

// TakeReport offers an archive's report to the log, and returns the list of archives. Any goroutine may call it.
func (o *Office) TakeReport(s *ledger.State, from wire.Peer, report *wire.ArchiveReport) (*wire.Archives, error) {
	d := s.Directory()
	if d.Find(from) == nil {
		return nil, wire.Failf(wire.Unavailable, "%v knows no archive called %v", o.config.Self, from)
	}
	// An archive is not trusted with more of the log than an entry an epoch.
	if last, _ := o.reportedAt.Swap(from, d.Epoch); last != d.Epoch {
		o.amend(wire.ArchiveChange{From: from, Report: report})
	}
	return d, nil
}

func (o *Office) amend(change wire.ArchiveChange) {
	change.EpochInterval = o.config.Settings.EpochInterval
	o.config.Amend(wire.Amendment{Archive: &change})
}

// Sealed is told of each new epoch. During a hold it measures what that costs this sealer, and tells the leader.
func (o *Office) Sealed(s *ledger.State) {
	if len(s.Terms) > 0 && o.config.Leader() == o.config.Self {
		o.followFormerLessors(s)
	}
	if s.HeldEpochs == 0 || o.measuring {
		return
	}
	o.measuring = true
	cost := &wire.HoldCost{Epochs: wire.Epochs{First: s.WindowStart(), End: s.WindowStart() + s.HeldEpochs}}
	o.env.Go(machine.Urgent, func() {
		cost.DiskBytes = o.config.TableBytes(s)
		// A file system that cannot say how much room it has sets no limit.
		if usage, err := o.config.FS.GetDiskUsage(o.config.Dir); err == nil {
			cost.FreeBytes = int64(min(usage.AvailBytes, math.MaxInt64))
			cost.Margins = []int64{cost.FreeBytes}
		}
	}, func() {
		switch o.measuring = false; o.config.Leader() {
		case 0:
		case o.config.Self:
			o.Hear(o.config.Self, cost)
		default:
			o.env.Send(o.config.Leader(), cost)
		}
	})
}

// ReviewHold is the leader's, before each regular seal. It ends the hold if it may or must, and returns the machines that need room.
func (o *Office) ReviewHold(s *ledger.State) map[wire.Peer]bool {
	why, cramped := o.review(s)
	switch why {
	case stays:
		return cramped
	case othersHaveIt:
		o.env.Log().Debug("ending a hold whose epochs other archives have, since a machine is nearly out of room", "epochs", s.HeldEpochs)
	case sealersNeedIt:
		o.env.Log().Error("giving up the epochs that were held for an archive, since the sealers' disks are full", "epochs", s.HeldEpochs)
	}
	o.amend(wire.ArchiveChange{Release: true})
	return cramped
}
