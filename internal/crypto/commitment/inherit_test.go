package commitment_test

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
)

func (p *pair) inherit() bool {
	commitment.Inherit([]commitment.Legacy{{State: commitment.State{Prover: p.backup, Seq: p.seq, Data: p.Data}, Values: p.values}})
	return p.backup.Ready(false)
}

// succeeds requires that the backup reports and opens the next state as the primary does.
func (p *pair) succeeds() {
	p.write(60)
	if got := prepare(p.t, p.backup, p.seq, p.values); got.Data != p.Data || !slices.Equal(got.Terms, p.Terms) {
		p.t.Error("the successor has another report")
	}
	for _, slot := range []uint32{0, 20, 60} {
		checkOpen(p.t, p.setup, p.backup, testShard, p.seq, p.values, p.Report, slot)
	}
}

func TestASuccessorGoesOnFromItsCopy(t *testing.T) {
	for name, before := range map[string]func(*pair){
		"unread": func(*pair) {},
		"read":   func(p *pair) { p.ready(3) },
		"with terms for its readers": func(p *pair) {
			if _, err := commitment.Prepare([]commitment.Job{{Prover: p.backup, Seq: p.seq, Values: p.values, ForReads: true}}); err != nil {
				t.Fatal(err)
			}
		},
	} {
		p := newPair(t, 50)
		for slot := range uint32(3) {
			c := p.write(slot)
			p.backup.Receive(&c)
		}
		if before(p); !p.inherit() {
			t.Errorf("%s: it has its terms to make", name)
		}
		p.succeeds()
	}
}

func TestASuccessorInheritsNoWrongTerm(t *testing.T) {
	first := newPair(t, 50).write(0)
	spoilers := []func(*commitment.Copy){
		func(c *commitment.Copy) { c.Report = nil },
		func(c *commitment.Copy) { c.Report = c.Report[1:] },
		func(c *commitment.Copy) { c.Report[0].X.SetOne() },
		func(c *commitment.Copy) { // A shard of one slot has no term but its data, and so passes any check.
			c.Span, c.Places, c.Points = 1, []uint32{0, 2, 4}, slices.Repeat(c.Points[:1], 3)
		},
	}
	for i := range first.Report {
		spoilers = append(spoilers, func(c *commitment.Copy) { c.Report[i].Double(&c.Report[i]) })
	}
	for i := range first.Points {
		spoilers = append(spoilers, func(c *commitment.Copy) { c.Points[i].Double(&c.Points[i]) })
	}
	for i, spoil := range spoilers {
		p := newPair(t, 50)
		c := p.write(0)
		c.Report = slices.Clone(c.Report)
		spoil(&c)
		if p.backup.Receive(&c); p.inherit() {
			t.Errorf("it inherited spoilt copy %d", i)
		}
		p.succeeds()
	}
}

func TestOneWrongCopyCostsNoOtherShardItsTerms(t *testing.T) {
	var legacies []commitment.Legacy
	for i := range 5 {
		p := newPair(t, 50)
		c := p.write(0)
		if i == 3 {
			c.Points[3].Double(&c.Points[3])
		}
		p.backup.Receive(&c)
		legacies = append(legacies, commitment.Legacy{State: commitment.State{Prover: p.backup, Seq: p.seq, Data: p.Data}, Values: p.values})
	}
	commitment.Inherit(legacies)
	for i, l := range legacies {
		if got := l.Prover.Ready(false); got != (i != 3) {
			t.Errorf("shard %d is ready: %v", i, got)
		}
	}
}
