package model

import "math"

// This file has reads that do not wait for a founding. The first three nodes are the members of one shard.
const members = 3

// A replica is a node's copy of the shard, at some root.
type replica struct {
	root    State
	serving bool
	// floor is the oldest root that another member had when this run began. It must serve none before that.
	floor uint64
}

// notify sends the members a root that this sealer has applied.
func (s *Sealer) notify(root State) {
	for _, twins := range s.w.keepers[:members] {
		k := twins[0]
		s.send(k.process, func() {
			if k.root.Index < root.Index {
				k.root = root
			}
		})
	}
}

// recover starts a node that had root when it stopped. One that has gone back has lost it.
func (k *Keeper) recover(root State, goneBack bool) {
	if k.machine >= members {
		return
	}
	if !goneBack {
		k.root = root
	}
	k.floor = math.MaxUint64
	for _, other := range k.others() {
		k.floor = min(k.floor, other.root.Index)
		if goneBack {
			other.floor = 0 // It may now learn from this one, which is a second fault in one shard.
		}
	}
	if k.w.Flaw == ServeOwnDisk {
		k.serve(k.root)
	}
	k.askMembers()
}

func (k *Keeper) others() (others []*Keeper) {
	for i, twins := range k.w.keepers[:members] {
		if i != k.machine {
			others = append(others, twins[0])
		}
	}
	return others
}

func (k *Keeper) askMembers() {
	if k.down || k.serving {
		return
	}
	for _, other := range k.others() {
		k.send(other.process, func() {
			root := other.root
			other.send(k.process, func() { k.serve(root) })
		})
	}
	k.w.after(2*tick, k.askMembers)
}

// serve catches up with another member's root, if that is newer, and checks what readers then get.
func (k *Keeper) serve(root State) {
	if k.serving = true; k.root.Index < root.Index {
		k.root = root
	}
	if k.root.Index < k.floor || k.root.Index > 0 && k.w.history[k.root.Index] != k.root.Hash {
		k.w.Failure = "STALE"
	}
}
