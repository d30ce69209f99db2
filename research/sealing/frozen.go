package model

import pb "go.etcd.io/raft/v3/raftpb"

// This file has a sealer that is frozen while the other machines lose their disks, and the keeper's rule for that.

// take is Step, but a first mark leaves the keeper emptied unless its node has had a notice.
func (k *Keeper) take(ask Register) {
	blank := k.memory.Mark == Mark{}
	k.memory = k.memory.Step(ask)
	if k.w.EmptyNodes != 0 && k.w.Flaw != MarkRefills && blank && !k.noticed && k.memory.Mark.Index > k.w.genesis.Index {
		k.memory.Emptied = true
	}
}

// sendNotices tells the nodes of an applied seal. It counts for those that ran when it was proposed,
// which stands for the entry that registers a boot.
func (s *Sealer) sendNotices(e *pb.Entry) {
	at, isSeal := s.w.proposedAt[string(e.GetData())]
	if !isSeal || s.w.EmptyNodes == 0 {
		return
	}
	for _, twins := range s.w.keepers {
		if k := twins[0]; k.startedAt < at {
			s.send(k.process, func() { k.noticed, k.memory.Emptied, k.disk.Emptied = true, false, false })
		}
	}
}

type pause struct {
	since    int
	buffered []func() // the messages that were on their way
}

// thaw wakes the sealer, whose clock leaves the pause out. Each buffered message comes within the given time.
func (s *Sealer) thaw(within int) {
	for _, at := range []*int{&s.since, &s.ledAt, &s.campaignAt, &s.proposeAt, &s.snapshotAt, &s.prepareAt} {
		*at += s.w.now - s.pause.since
	}
	for id := range s.heard {
		s.heard[id] += s.w.now - s.pause.since
	}
	for _, deliver := range s.pause.buffered {
		s.w.after(s.w.rand.IntN(within), func() {
			if !s.down {
				deliver()
			}
		})
	}
	s.pause = nil
}

// FrozenHistory freezes a machine, most often while its sealer founds a group or waits for marks. The others go on,
// and then all lose their disks. The sealer wakes, and may restart. It returns the failure, if there is one.
func (w *World) FrozenHistory() string {
	r := w.rand
	w.run(8000)
	founds := r.IntN(2) == 0
	if founds {
		for i, s := range w.sealers {
			w.restartSealer(i, s[0].disk)
		}
	}
	s := w.sealers[r.IntN(w.Sealers)][0]
	for end := w.now + 2000; w.now < end && s.phase < preparing && (founds || len(s.pending) == 0); {
		w.run(1)
	}
	w.run(r.IntN(150))
	node := w.keepers[s.seat][0]
	s.pause, s.side, node.side = &pause{since: w.now}, 1, 1
	w.run(15000)
	for i := range w.sealers {
		if i != s.seat {
			w.restartSealer(i, Disk{})
		}
	}
	for i := range w.keepers {
		if i != s.seat {
			w.restartNode(i, Register{})
		}
	}
	w.run(1000)
	s.side, node.side = 0, 0
	s.thaw(3 * tick)
	if w.run(r.IntN(3000)); r.IntN(2) == 0 {
		w.restartSealer(s.seat, s.disk)
	}
	w.run(15000)
	return w.Failure
}
