package replica

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// An empty queue with room for more than idleWrites is let go, or every
// shard that was ever busy would keep that room.
const idleWrites = 128

type queued struct {
	write    *wire.Write
	ticket   Ticket
	appealed bool
}

// A writeQueue has writes that wait for a batch, oldest first. The later ones have been put off until the next epoch.
type writeQueue struct {
	waiting, later    []queued
	bytes, laterBytes int
}

func (q *writeQueue) add(w queued) {
	if len(q.waiting) == cap(q.waiting) { // Growing by quarters would copy it five times.
		q.waiting = slices.Grow(q.waiting, len(q.waiting)+1)
	}
	q.waiting, q.bytes = append(q.waiting, w), q.bytes+w.write.Size()
}

// addFirst puts writes ahead of all but the appealed ones that lead the queue.
func (q *writeQueue) addFirst(writes []queued) {
	at := 0
	for at < len(q.waiting) && q.waiting[at].appealed {
		at++
	}
	q.waiting = slices.Insert(q.waiting, at, writes...)
	for _, w := range writes {
		q.bytes += w.write.Size()
	}
}

// remove drops some that wait. The caller has counted their bytes out.
func (q *writeQueue) remove(from, to int) {
	if q.waiting = slices.Delete(q.waiting, from, to); len(q.waiting) == 0 && cap(q.waiting) > idleWrites {
		q.waiting = nil
	}
}

// putOff takes a write that has left the waiting ones.
func (q *writeQueue) putOff(w queued) {
	q.later, q.laterBytes = append(q.later, w), q.laterBytes+w.write.Size()
}

func (q *writeQueue) putOffAll() {
	q.later, q.laterBytes = append(q.later, q.waiting...), q.laterBytes+q.bytes
	q.waiting, q.bytes = nil, 0
}

// resume ends the wait of the later ones.
func (q *writeQueue) resume() {
	q.addFirst(q.later)
	q.later, q.laterBytes = nil, 0
}

func (q *writeQueue) takeAll() []queued {
	q.resume()
	all := q.waiting
	*q = writeQueue{}
	return all
}
