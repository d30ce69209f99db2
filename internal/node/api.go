package node

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/node/ids"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/reads"
)

// This file is what the rest of the process uses of a running node. Any goroutine may call these.

// Window returns how many bytes of undecided writes, by Write.Size, the node wants
// to hold now. Senders should wait for room in it, and may be refused when they hold
// twice as much.
func (n *Node) Window() int64 { return n.allowance.Window() }

// Credit returns the Window as its senders share it.
func (n *Node) Credit() *pace.Credit { return n.allowance.Credit }

// Rest returns the time until the next round, if that can take all the writes until then,
// and otherwise zero.
func (n *Node) Rest() time.Duration { return n.schedule.Rest() }

// Leeway returns how long the answers of the last seal may still wait.
func (n *Node) Leeway() time.Duration { return n.schedule.Leeway() }

// Postpone implements machine.Postponer.
func (n *Node) Postpone(m wire.Message) time.Duration {
	if notice, ok := m.(*wire.Notice); ok && !n.reads.Waiting() {
		return n.schedule.Postpone(notice)
	}
	return 0
}

// Submit offers writes to the shards that this node leads. It does not block,
// and keeps the writes, which it may change. It calls decided at most once for each, perhaps on the
// loop; a write that is never sealed nor known to be dead gets no call.
func (n *Node) Submit(writes []wire.Write, decided func(i int, r wire.Result)) {
	n.intake.Submit(writes, decided)
}

// SubmitParts is Submit for parts of transactions. A part gets NotPrimary unless it is for
// exactly the keys that its transaction has in a shard that this node leads.
func (n *Node) SubmitParts(parts []wire.Txn, decided func(i int, r wire.Result)) {
	n.intake.SubmitParts(parts, decided)
}

// Appeal is Submit that also takes a few writes for the shards of which this node is a backup.
func (n *Node) Appeal(writes []wire.Write, decided func(i int, r wire.Result)) {
	n.intake.Appeal(writes, decided)
}

// AppealParts is Appeal for parts of transactions.
func (n *Node) AppealParts(parts []wire.Txn, decided func(i int, r wire.Result)) {
	n.intake.AppealParts(parts, decided)
}

// MustSign reports whether the node knows that the sealers do not list a certificate, given by its SHA-256, for unsigned writes.
func (n *Node) MustSign(certificate wire.Hash) bool { return n.signatures.MustSign(certificate) }

// Reads returns the node's read path.
func (n *Node) Reads() *reads.Service { return n.reads }

// Outcomes returns what proves the outcomes of writes.
func (n *Node) Outcomes() *ids.Prover { return n.ids.Prover() }

// Revocations returns what the sealers had revoked by the node's newest epoch.
func (n *Node) Revocations() *pki.Revocations { return n.session.Revocations() }

// Ask sends a request to the sealers. It blocks, and must not be called on the loop.
func (n *Node) Ask(request wire.Message) (wire.Message, error) { return n.session.Ask(request) }

// OutsideBytes returns the memory that the node holds outside Go's heap.
func (n *Node) OutsideBytes() int64 { return n.store.OutsideBytes() }

// LeapBytes is [space.Memory.LeapBytes].
func (n *Node) LeapBytes() int64 { return n.memory.LeapBytes() }

// Squeeze is [space.Memory.Squeeze].
func (n *Node) Squeeze(overBytes, slackBytes int64) (spareBytes int64) {
	return n.memory.Squeeze(overBytes, slackBytes)
}

// FixedBaseBytes returns the memory of the tables that make busy shards quicker to move.
func (n *Node) FixedBaseBytes() int64 { return n.termsBudget.FixedBaseBytes() }
