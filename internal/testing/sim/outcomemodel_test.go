package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/signing"
	"github.com/shardroot/shardroot/internal/node"
	"github.com/shardroot/shardroot/internal/node/reads"
	"github.com/shardroot/shardroot/verify"
)

// This file holds the publishers that believe only proofs. Whatever a node proves must be the model's, for ever (O1 to O5).

// A claim is a write or a transaction with a bound id, and what has been proven of each of its keys.
type claim struct {
	w        *write // or else
	x        *txn
	deadline uint64
	verdicts []verify.Verdict
}

func (k *claim) String() string {
	if k.w != nil {
		return k.w.String()
	}
	return k.x.String()
}

func (k *claim) part() *wire.Txn {
	if k.w != nil {
		return k.w.AsPart()
	}
	return &k.x.Txn
}

func (k *claim) items() (items []httpwire.Inquired) {
	t := k.part()
	for _, op := range t.Ops {
		items = append(items, httpwire.Inquired{Key: op.Key, IDEpoch: t.ID.Epoch, Fingerprint: t.Fingerprint()})
	}
	return items
}

func (k *claim) verdict() verify.Verdict {
	if k.w != nil {
		return k.verdicts[0]
	}
	var conditional []bool
	for _, op := range k.x.Ops {
		conditional = append(conditional, op.Condition != wire.Always)
	}
	return verify.TxnVerdict(k.verdicts, conditional)
}

// fate returns the final verdict by the model, which is Unproven while no cut has decided it.
func (k *claim) fate() verify.Verdict {
	switch {
	case k.x != nil && k.x.epoch != 0:
		return verify.Verdict{Outcome: verify.Sealed, Epoch: k.x.epoch}
	case k.x != nil && len(k.x.failedIn) > 0:
		return verify.Verdict{Outcome: verify.ConditionFailed, Epoch: slices.Min(k.x.failedIn)}
	case k.x != nil:
		return verify.Verdict{}
	}
	outcomes := [...]verify.Outcome{wire.Sealed: verify.Sealed, wire.Superseded: verify.Superseded, wire.Refused: verify.ConditionFailed}
	return verify.Verdict{Outcome: outcomes[k.w.fate.Outcome], Epoch: k.w.fate.Epoch}
}

// claimWrite gives a new write a bound id, and signs it with the usual deadline.
func (c *cluster) claimWrite(w *write) *claim {
	delete(c.writes, w.Fingerprint())
	w.ID = c.signer.NewID(w.ID.Epoch, [8]byte(w.ID.Nonce[:]))
	c.writes[w.Fingerprint()] = w
	return c.signFor(&claim{w: w, verdicts: make([]verify.Verdict, 1)}, verify.DeadlineBeats)
}

// claimTxn is claimWrite for a transaction.
func (c *cluster) claimTxn(x *txn) *claim {
	delete(c.txns, x.Fingerprint())
	x.ID = c.signer.NewID(x.ID.Epoch, [8]byte(x.ID.Nonce[:]))
	c.txns[x.Fingerprint()] = x
	return c.signFor(&claim{x: x, verdicts: make([]verify.Verdict, len(x.Ops))}, verify.DeadlineBeats)
}

func (c *cluster) signFor(k *claim, beats uint64) *claim {
	if k.deadline = max(k.deadline, c.beat()+beats); k.w != nil {
		signing.SignGroup(c.signer, k.deadline, []*wire.Write{&k.w.Write}, k.w.ID.Nonce)
	} else {
		signing.SignGroup(c.signer, k.deadline, []*wire.Txn{&k.x.Txn}, k.x.ID.Nonce)
	}
	for i, v := range k.verdicts {
		if v.Outcome == verify.Expired {
			k.verdicts[i] = verify.Verdict{}
		}
	}
	return k
}

func (c *cluster) beat() uint64 {
	if c.epoch() == 0 {
		return 0
	}
	return c.beats[c.epoch()]
}

// believe checks a proof as a client does, and returns the claim's verdict after it.
func (c *cluster) believe(k *claim, proven httpwire.Proven) verify.Verdict {
	if len(proven.Proof) == 0 {
		return k.verdict()
	}
	statement, err := c.key.CheckStatement(proven.Statement)
	var outcomes *verify.Outcomes
	if err == nil {
		outcomes, err = statement.CheckOutcomes(proven.Proof)
	}
	if err != nil {
		c.Failf("O2: an honest node's proof for %v is bad: %v", k, err)
		return k.verdict()
	}
	for i, item := range k.items() {
		request := verify.Request{Key: item.Key, Fingerprint: item.Fingerprint, IDEpoch: item.IDEpoch, Deadline: k.deadline}
		k.verdicts[i] = k.verdicts[i].Or(outcomes.Verdict(request))
	}
	c.checkVerdict(k)
	return k.verdict()
}

// checkVerdict may be called again at any later time.
func (c *cluster) checkVerdict(k *claim) {
	got, fate := k.verdict(), k.fate()
	// One shard's word that it has not taken a transaction says nothing of the conditions in another.
	failedElsewhere := k.x != nil && fate.Outcome == verify.ConditionFailed
	right := got == fate
	switch got.Outcome {
	case verify.Unproven:
		right = true
	case verify.Pending:
		right = fate.Outcome == verify.Unproven || fate.Epoch > got.Epoch || failedElsewhere
	case verify.Expired:
		right = fate.Outcome == verify.Unproven || failedElsewhere
	case verify.Doomed:
		right = failedElsewhere && fate.Epoch <= got.Epoch
	}
	if !right {
		c.Failf("O4: %v is proven %v in epoch %d; the sealed history gives %v in %d", k, got.Outcome, got.Epoch, fate.Outcome, fate.Epoch)
	}
}

// inquiry returns the reading that asks a node about a claim.
func (c *cluster) inquiry(p *process, k *claim) reading {
	return func(*reads.Service) error {
		n := p.node()
		if n == nil {
			return fmt.Errorf("%v is down", p.ID)
		}
		proven, err := n.Outcomes().Inquire(k.items(), func() error { return nil })
		c.believe(k, proven)
		return err
	}
}

// awaitVerdict asks some nodes twice an epoch, until the claim has a final verdict.
func (c *cluster) awaitVerdict(k *claim, from ...*process) verify.Verdict {
	c.t.Helper()
	for end := c.Now() + patience; !k.verdict().Final(); c.Run(c.interval / 2) {
		for _, p := range from {
			if _ = c.ask(p, c.inquiry(p, k)); k.verdict().Final() {
				return k.verdict()
			}
		}
		if c.Now() > end {
			c.t.Fatalf("at %v: %v is still %v\n%s", c.Now(), k, k.verdict().Outcome, c.describe())
		}
	}
	return k.verdict()
}

// sendProving makes one attempt at each part, and takes the proofs that come with the answers.
func (c *cluster) sendProving(k *claim, proven func(verify.Verdict)) {
	prove := func(n *node.Node, decided func(int, wire.Result)) func(int, wire.Result) {
		return func(i int, r wire.Result) {
			if decided(i, r); r.Epoch != 0 {
				proven(c.believe(k, n.Outcomes().ProveDecided(k.items(), r.Epoch)))
			}
		}
	}
	for _, s := range c.current {
		if k.w != nil && s.Covers(k.w.Key) {
			c.submitBy(func(n *node.Node, w []wire.Write, decided func(int, wire.Result)) { n.Submit(w, prove(n, decided)) }, s.Primary, k.w)
		} else if k.x != nil && len(k.x.In(s.Lo, s.Hi)) > 0 {
			c.submitPartBy(func(n *node.Node, parts []wire.Txn, decided func(int, wire.Result)) {
				n.SubmitParts(parts, prove(n, decided))
			}, s.Primary, k.x, k.x.Part(s.Lo, s.Hi))
		}
	}
}

// sendLate has a primary order a claim whatever its deadline, as a dishonest one would. It gets a
// signature that never expires, and the backups must be given the one that the publisher made.
func (c *cluster) sendLate(k *claim, genuine map[[64]byte]*wire.Group) {
	own, deadline := *k.part().Proof.Group, k.deadline
	verdicts := slices.Clone(k.verdicts)
	c.signFor(k, 1<<20)
	genuine[k.part().Proof.Group.Signature] = &own
	c.sendProving(k, func(verify.Verdict) {})
	if k.deadline, k.verdicts = deadline, verdicts; k.w != nil {
		k.w.Proof.Group = new(own)
	} else {
		k.x.Proof.Group = new(own)
	}
}

// lateGroups has the network replace the signatures that sendLate has made up.
func (c *cluster) lateGroups() map[[64]byte]*wire.Group {
	genuine, sent := map[[64]byte]*wire.Group{}, c.Sent
	c.Sent = func(from, to wire.Peer, m wire.Message) {
		if r, ok := m.(*wire.Replicate); ok {
			for i := range r.Batches {
				for j, run := range r.Batches[i].Proofs.Runs {
					if g := genuine[run.Group.Signature]; g != nil {
						r.Batches[i].Proofs.Runs[j].Group = g
					}
				}
			}
		}
		sent(from, to, m)
	}
	return genuine
}

// startClaiming adds such publishers, until writeGap is zero. A primary drops a third of what they send.
func (c *cluster) startClaiming(claims *[]*claim) {
	if c.writeGap == 0 {
		return
	}
	k := c.claimWrite(c.randomWrite())
	if c.Chance(40) {
		k = c.claimTxn(c.randomTxn())
	}
	*claims = append(*claims, k)
	dropped, rounds := c.Chance(33), 0
	var round func()
	round = func() {
		if rounds++; rounds < 4 && k.verdict().Outcome != verify.Expired && c.Chance(30) {
			c.signFor(k, verify.DeadlineBeats)
		}
		if rounds == 1 && !dropped || c.Chance(15) {
			c.sendProving(k, func(verify.Verdict) {})
		}
		p := pick(c, c.nodes)
		if c.read(p, c.inquiry(p, k), func(error) {}); rounds < 16 {
			c.After(c.UpTo(4*c.interval), round)
		}
	}
	round()
	c.After(c.UpTo(c.interval), func() { c.startClaiming(claims) })
}

// mayLackIDs reports whether two disks have been harmed since a claim was made.
func (c *cluster) mayLackIDs(k *claim) bool {
	since, harmed := c.epochs[k.part().ID.Epoch].sealedAt, 0
	for _, p := range c.nodes {
		if c.rots(p.ID) || p.harmedAt != 0 && p.harmedAt >= since {
			harmed++
		}
	}
	return harmed >= 2
}

// The seeds take turns at merging shards and at keeping history, whose writes go as parts.
func TestOutcomeSeeds(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(3, *seeds/2); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := randomLayout(seed)
			if seed%3 == 1 {
				l = mergingLayout(seed)
				l.idLife = 24 * time.Second // An id must outlive its deadline and the lag.
			}
			var claims []*claim
			prelude := l.prelude
			l.prelude = func(c *cluster) {
				if prelude != nil {
					prelude(c)
				} else if seed%3 == 2 {
					c.keepHistory("k", 0)
					c.awaitKept("k")
				}
				c.startClaiming(&claims)
			}
			c := runLayout(t, seed, l)
			c.heal()
			c.seals(verify.DeadlineBeats + c.genesis.JudgedLag() + 1)
			counts := map[verify.Outcome]int{}
			for _, k := range claims {
				// Whatever the faults, a live id gets its verdict, unless harm to disks has taken every copy of some cut's ids.
				lives := k.part().ID.Epoch > c.stated[c.epoch()].OldestID+16
				if lives && !c.mayLackIDs(k) {
					c.awaitVerdict(k, c.nodes...)
				}
				c.checkVerdict(k)
				counts[k.verdict().Outcome]++
			}
			c.Run(0)
			t.Logf("%d epochs, %d shards, %d merges: %v", c.epoch(), len(c.current), c.merged, counts)
		})
	}
}
