package sim_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/signing"
	"github.com/shardroot/shardroot/internal/node"
)

const (
	// maxAttempts is how often a client sends one write.
	maxAttempts = 6
	// tagBytes is how much of a write's nonce starts its value, so that a search of
	// a disk finds the write in a batch, in a record or in a table of ids.
	tagBytes = 8
)

type writers struct {
	signer *signing.Signer
	writes map[wire.Fingerprint]*write
	// acknowledged counts the writes that were answered with Sealed.
	acknowledged int
	// writeGap is the mean time between two groups of writes; zero stops them.
	writeGap time.Duration
}

// A write is what a client knows of one write, and what the model does.
type write struct {
	wire.Write
	bornAt, answeredAt time.Duration
	attempts, refusals int
	answers            int
	last               wire.Result
	answer             wire.Result // the first that decided it, or else the last
	sent               wire.Write  // the node's copy in the last attempt

	fate     wire.Result // its Epoch is zero until the write is in a sealed cut
	sealedBy *batch
}

func (w *write) String() string { return fmt.Sprintf("write %x to %s", w.ID.Nonce[:tagBytes], w.Key) }

func (w *write) decided() bool { return w.answer.Epoch != 0 }

// newWrite returns a put of a value that no other write has. Each change is made
// before it is signed.
func (c *cluster) newWrite(key []byte, changes ...func(*wire.Write)) *write {
	w := &write{Write: wire.Write{ID: wire.RequestID{Epoch: c.epoch()}, Key: key}, bornAt: c.Now()}
	binary.LittleEndian.PutUint64(w.ID.Nonce[:], c.Rand.Uint64())
	w.Value = append(bytes.Clone(w.ID.Nonce[:tagBytes]), make([]byte, c.Rand.IntN(100))...)
	for _, change := range changes {
		change(&w.Write)
	}
	c.sign(&w.Write)
	c.writes[w.Fingerprint()] = w
	return w
}

// sign signs writes as the publisher who may write every key. The salt is made of a
// nonce, so that a seed gives the same bytes every time.
func (c *cluster) sign(writes ...*wire.Write) { c.signer.SignGroup(writes, writes[0].ID.Nonce) }

func (c *cluster) randomWrite() *write {
	return c.newWrite(keyName(c.busyKey(c.Rand.IntN(keyCount))), func(w *wire.Write) {
		if c.Chance(25) {
			w.Delete, w.Value = true, nil
		}
		if value, ok := c.epochs[c.epoch()].records[string(w.Key)]; ok && c.Chance(20) {
			w.Condition, w.ValueHash = wire.IfValueHash, sha256.Sum256(value)
		} else if c.Chance(15) {
			w.Condition = wire.IfAbsent
		}
	})
}

// startWriting has clients write until writeGap is zero.
func (c *cluster) startWriting(gap time.Duration) {
	c.writeGap = gap
	var next func()
	next = func() {
		if c.writeGap == 0 {
			return
		}
		for range 1 + c.Rand.IntN(8) {
			c.persist(c.randomWrite())
		}
		c.After(c.UpTo(2*c.writeGap), next)
	}
	next()
}

// persist sends a write, and again with the same id until it is decided. Some
// clients are impatient, lose the answer, or ask a node that no longer leads.
func (c *cluster) persist(w *write) {
	to := shardOf(c.current, w.Key).Primary
	if to == 0 || c.Chance(20) {
		to = pick(c, c.nodes).ID
	}
	if c.submit(to, w); w.attempts == 3 {
		c.appeal(w, shardOf(c.current, w.Key).Members...)
	}
	if w.attempts < maxAttempts {
		c.After(c.UpTo(4*c.interval), func() {
			if !w.decided() || c.Chance(10) {
				c.persist(w)
			}
		})
	}
}

// submit makes one attempt.
func (c *cluster) submit(to wire.Peer, w *write) { c.submitBy((*node.Node).Submit, to, w) }

func (c *cluster) submitBy(send func(*node.Node, []wire.Write, func(int, wire.Result)), to wire.Peer, w *write) {
	w.attempts++
	p := c.Find(to)
	if p == nil {
		w.refusals++
		return
	}
	sent := w.Write
	sent.Key, sent.Value = bytes.Clone(sent.Key), bytes.Clone(sent.Value)
	w.sent = sent
	answered := false
	send((&process{Process: p}).node(), []wire.Write{sent}, func(_ int, r wire.Result) {
		if answered {
			c.Failf("%v answered one attempt at %v twice", to, w)
		}
		if answered = true; p.Machine != nil {
			c.checkAnswer(to, w, r)
		}
	})
}

func (c *cluster) checkAnswer(from wire.Peer, w *write, r wire.Result) {
	c.Record([]byte{byte(r.Outcome), byte(r.Reason), byte(r.Epoch)})
	switch {
	case r.Reason == wire.IDTooOld && !c.expired(w):
		c.Failf("R7: %v calls the id of %v too old, which is of epoch %d, in epoch %d", from, w, w.ID.Epoch, c.epoch())
	case r.Outcome == wire.Unknown:
	case r.Outcome == wire.Refused && r.Reason != wire.ConditionFailed:
		if w.refusals++; w.refusals == w.attempts && w.fate.Epoch != 0 {
			c.Failf("R6: %v is in epoch %d, though every attempt was refused", w, w.fate.Epoch)
		}
	case r != w.fate:
		c.Failf("promise 1, R5: %v answered %v with %+v; the sealed history gives %+v", from, w, r, w.fate)
	case r.Outcome == wire.Sealed && !w.decided():
		c.acknowledged++
		c.checkDurable(w, promised{w.Key, w.ID, w.Fingerprint(), w.bornAt, w.fate.Epoch, w.sealedBy})
	}
	if w.answers, w.last = w.answers+1, r; !w.decided() {
		w.answer, w.answeredAt = r, c.Now()
	}
}

// expired reports whether the two minutes of a write's id may be over.
func (c *cluster) expired(w *write) bool {
	return c.epoch() > w.ID.Epoch+c.genesis.IDSeals()
}

// A promised is an acknowledged write, or one operation of a transaction.
type promised struct {
	key         []byte
	id          wire.RequestID
	fingerprint wire.Fingerprint
	bornAt      time.Duration
	epoch       uint64
	sealedBy    *batch
}

// checkDurable requires that an acknowledged write is on two disks at this moment
// (promise 1). A member that attested it also counts if its disk has since been
// harmed on purpose, or if later cuts may have replaced it there.
func (c *cluster) checkDurable(name fmt.Stringer, w promised) {
	replaced := shardOf(c.current, w.key).CutEpoch > w.epoch
	// The WAL has the write with its nonce. The store has its fingerprint, in the step that follows its rows.
	var holders []wire.Peer
	for _, p := range c.nodes {
		_, attested := w.sealedBy.attested[p.ID]
		if attested && (replaced || p.harmedAt >= w.bornAt || c.rots(p.ID)) ||
			c.holdsDurably(p.ID, w.id.Nonce[:tagBytes]) || c.holdsDurably(p.ID, w.fingerprint[:tagBytes]) {
			holders = append(holders, p.ID)
		}
	}
	if len(holders) < 2 {
		c.Failf("promise 1: %v is acknowledged, and durable only on %v", name, holders)
	}
}

// holdsDurably reports whether a node's disk, or its twin's, has the given bytes.
func (c *cluster) holdsDurably(id wire.Peer, data []byte) bool {
	return slices.ContainsFunc([]*process{c.process(id), c.twin}, func(p *process) bool {
		return p != nil && p.ID == id && p.Disk.Files.HoldsDurably(data)
	})
}

// put writes to each key until that is acknowledged, and returns the writes.
func (c *cluster) put(keys ...[]byte) []*write {
	c.t.Helper()
	writes := make([]*write, len(keys))
	var nextTry time.Duration
	c.await(fmt.Sprintf("writes to %s", keys), func() bool {
		retry, done := c.Now() >= nextTry, true
		for i, w := range writes {
			if w != nil && w.answer.Outcome == wire.Sealed {
				continue
			}
			done = false
			if primary := shardOf(c.current, keys[i]).Primary; retry && primary != 0 {
				if w == nil || w.decided() || c.expired(w) {
					writes[i] = c.newWrite(keys[i])
				}
				c.submit(primary, writes[i])
				nextTry = c.Now() + c.interval/2
			}
		}
		return done
	})
	return writes
}
