package client

import (
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/client/outcomes"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// This file turns nodes' answers into outcomes. Only a proof decides a write. Without one, an answer
// merely says whether to try again, and gives the reason if the write is later proven refused.

var unconfirmed = verdict{reason: Unconfirmed, detail: "a node called it decided, and gave no proof"}

// A stage is how far a write has come after its last attempt.
type stage uint8

const (
	attempting stage = iota
	appealed         // it has been brought to the backups, or has missed its turn for that
	inquired         // nothing more can be learned of it
)

// verdictFrom returns a proven outcome as a verdict, which is empty unless that decides the request id.
func verdictFrom(v verify.Verdict) verdict {
	switch v.Outcome {
	case verify.Sealed:
		return verdict{outcome: Sealed, epoch: v.Epoch, proven: true}
	case verify.Superseded:
		return verdict{outcome: Superseded, epoch: v.Epoch, proven: true}
	case verify.ConditionFailed:
		return verdict{outcome: Refused, reason: ConditionFailed, epoch: v.Epoch, proven: true}
	default:
		return verdict{}
	}
}

// provenBy returns the decision on p that a proof shows, if any. It never finds p expired, since p may be signed again.
func (p *pending) provenBy(proof *outcomes.Proof) verdict {
	if p.isPart() {
		return verdictFrom(p.part.of.learn(proof))
	}
	return verdictFrom(proof.Verdict(verify.Request{Key: p.Key, Fingerprint: p.Fingerprint(), IDEpoch: p.ID.Epoch}))
}

// open returns what a proof from the node at a write URL shows. A false one shows nothing.
func (w *writer) open(url string, proven httpwire.Proven) *outcomes.Proof {
	proof, err := w.statements.Open(proven)
	if report := w.client.options.OnBadAnswer; err != nil && report != nil {
		report(url, fmt.Errorf("%w: from %s: %w", ErrBadProof, url, err))
	}
	return proof
}

// conclude settles writes that nodes have answered. A proof may have left some out, so those are asked for before they are sent again.
func (w *writer) conclude(answers []answer) {
	var unproven []*outcomes.Case[*pending]
	answered := answers[0].writes[:0]
	for _, a := range answers {
		for _, p := range a.writes {
			if p.last.claims() {
				if p.last = p.provenBy(a.proof); !p.decided() {
					p.last, unproven = unconfirmed, append(unproven, p.asCase())
					continue
				}
			}
			answered = append(answered, p)
		}
	}
	w.settle(answered)
	if len(unproven) > 0 {
		w.inquirer.Add(unproven...)
	}
}

// asCase returns the question of what has become of p, or of its transaction. It has no deadline.
func (p *pending) asCase() *outcomes.Case[*pending] {
	if p.isPart() {
		return p.part.of.asCase(p)
	}
	return &outcomes.Case[*pending]{
		Owner: p, Request: verify.Request{Fingerprint: p.Fingerprint(), IDEpoch: p.ID.Epoch},
		Keys: [][]byte{slices.Clone(p.Key)}, Conditional: []bool{false}, Verdicts: make([]verify.Verdict, 1),
	}
}

// pursue takes over a write that has had its last attempt and no decision, or the part that speaks for such a
// transaction. It reports false if there is nothing more to do. The key is of the shard that it has failed at.
func (w *writer) pursue(p *pending, key []byte, why Reason) bool {
	if p.stage == inquired || w.abandoned(p) {
		return false
	}
	if p.stage == attempting {
		if p.stage = appealed; !p.decided() && w.startAppeal(p, key, why) {
			return true
		}
	}
	var live bool
	var deadline uint64
	p.withTerm(func(t *term) {
		if live = t.live; live {
			t.pin(w.statements.Date())
			deadline = t.highest(p.id())
		}
	})
	if p.stage = inquired; live {
		c := p.asCase()
		c.Request.Deadline, c.Likely = deadline, p.inDoubt
		w.inquirer.Add(c)
	}
	return live
}

// hearCases takes the ends of inquiries.
func (w *writer) hearCases(cases []*outcomes.Case[*pending]) {
	var again, renewed, final []*pending
	for _, c := range cases {
		p, whole := c.Owner, c.Verdict()
		if p.isPart() {
			whole = p.part.of.merge(c.Verdicts)
		}
		if v := verdictFrom(whole); v.proven {
			p.last = v
		} else if whole.Outcome == verify.Expired {
			p.withTerm(func(t *term) { t.live = false })
		} else if p.stage == inquired {
			p.doubt = w.whyUnknown(p, c)
		}
		switch {
		case p.stage == attempting:
			again = append(again, p)
		case whole.Outcome == verify.Expired && p.outlastsID:
			// Nothing can come of the old id, so it is safe to go on under a new one.
			p.stage, p.left, p.hopeless, p.outlastsID, p.term = attempting, false, false, false, term{deadline: p.term.deadline}
			renewed = append(renewed, p)
		default:
			final = append(final, p)
		}
	}
	if len(renewed) > 0 {
		w.route(renewed)
	}
	w.settle(again)
	w.finish(final)
}

// whyUnknown returns what the result of a case that was given up says in place of its last attempt's reason, if anything.
func (w *writer) whyUnknown(p *pending, c *outcomes.Case[*pending]) Reason {
	date := w.statements.Date()
	switch {
	case w.abandoned(p):
		return Canceled
	case c.Lapsed && date.Forgets(c.Request.IDEpoch):
		return IDTooOld
	case !date.Fresh:
		return NoRoot
	case c.Request.Deadline != 0 && p.last.reason == IDTooOld: // Callers act on that, so a node's word is not enough.
		return Unconfirmed
	}
	return ""
}

// holdersOf serves the inquirer.
func (w *writer) holdersOf(key []byte) (uint32, []*remote.Node) {
	route := w.client.router.Table().Find(key)
	holders := slices.Clone(route.Holders)
	remote.PutLast(holders, (*remote.Node).Quiet) // A write that has failed may have met silent ones.
	return route.Shard, holders
}

// explainWait tells the caller why some write is taking long.
func (w *writer) explainWait(v verdict) {
	if tell := w.client.options.OnWait; tell != nil && v.reason != "" && v.reason != Canceled {
		tell(v.reason, v.detail)
	}
}
