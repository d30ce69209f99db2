package node

import (
	"github.com/shardroot/shardroot/internal/node/cores"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// This file is the loop's pass, which hands each shard from one stage of a write to the next.

// pass does everything that the events since the last one made possible.
func (n *Node) pass() {
	n.advanceTouched()
	n.startJobs()
	n.sendToPeers()
	n.run(n.recovery.Start())
	n.session.Send(n.log.Slow())
	n.releaseAnswers()
	n.schedule.ReviewLeisure(n.session.Settled() && !n.heat.Any())
}

func (n *Node) advanceTouched() {
	for n.shards.AnyTouched() || n.intake.Returned() {
		for _, s := range n.shards.TakeTouched() {
			n.advance(s)
			n.timeline.Observe(s)
			n.peers.Advanced(s)
			n.parts.Count(s)
			n.links.CountFinished(s)
		}
		n.intake.AdmitReturned()
	}
}

// advance takes a shard as far as it can go without waiting.
func (n *Node) advance(s *shards.Shard) {
	if !s.Is(recovery.Damaged) {
		n.retire(s)
	}
	damaged := s.Is(recovery.Damaged)
	if n.recovery.Advance(s.Copy); damaged {
		s.Evict()
		return
	}
	if s.Leads() {
		n.schedule.CloseBatches(s)
	} else {
		s.Evict()
	}
	if n.aids.MayCompute(s) && s.Idle() && !s.Resting(n.env.Now()) {
		need := cores.Spare
		if s.AwaitsCommit() {
			need = cores.ForCommit
		} else if s.Active() && !n.aids.StandsBy(s) {
			need = cores.ForSeal
		}
		n.queue.Add(s, need)
	}
	if s.Active() && n.session.Informed() && n.log.Settled() {
		s.LogOutcomes(n.log.AddOutcomes)
		n.session.Report().Attestations = s.AttestUpTo(n.session.Report().Attestations, n.heat.Attestable(s))
	}
}

// retire sends every sealed cut that a shard has computed on to the store and the readers.
func (n *Node) retire(s *shards.Shard) {
	for !n.upkeep.AwaitsNumber(s) {
		r, half := n.commits.Retire(s)
		if r == nil {
			return
		}
		n.ids.Retired(s, r, half)
		n.links.KeepSealed(s, r.Raw)
		if half != nil {
			n.reshapes.Split(s, half)
		}
		n.readers.Offer(s)
	}
}

func (n *Node) sendToPeers() {
	// A batch that has the time waits for its aids and terms, so that all wake the backup once. None is attested before it has left.
	waits, holding := n.queue.Running() > 0 && n.schedule.Patient(), false
	for _, p := range n.peers.All() {
		if waits && n.links.Uncomputed(p) {
			holding = true
		} else {
			n.links.Flush(p)
		}
		n.aids.Flush(p)
		n.terms.Flush(p)
	}
	n.schedule.Holding(holding)
}

// startJobs has each stage start on what has gathered for it.
func (n *Node) startJobs() {
	if !n.schedule.Keeps(n.signatures.Patient()) {
		n.signatures.Start()
	}
	if !n.schedule.MoreToCome() || !n.log.PutOff() {
		n.log.Start()
	}
	n.queue.Start(n.schedule.Phase())
	n.allowance.Speed.Running(n.queue.Running(), n.env.Now())
	n.allowance.SizeWindow(n.commits.Bytes())
	if n.schedule.Ends() {
		n.terms.CheckEarly()
	}
	n.commits.Start()
}

// run starts jobs, and those that follow from them.
func (n *Node) run(jobs []recovery.Job) {
	for _, job := range jobs {
		n.env.Go(job.Class, job.Work, func() { n.run(job.Done()) })
	}
}

// releaseAnswers gives the answers out, unless an epoch is yet to be readable.
func (n *Node) releaseAnswers() {
	if !n.readers.Behind() {
		n.intake.Release()
		n.timeline.Readable()
	}
}
