package history

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/testing/e2e"
	"github.com/shardroot/shardroot/verify"
)

func TestMain(m *testing.M) { e2e.Main(m) }

// A tape is a history that a test can doctor.
type tape []*Event

func parse(t *testing.T, data []byte) (all tape) {
	for e, err := range events(bytes.NewReader(data)) {
		e2e.Check(t, err)
		all = append(all, e)
	}
	return all
}

func (p tape) reader(t *testing.T) io.Reader {
	var out bytes.Buffer
	for _, e := range p {
		e2e.Check(t, json.NewEncoder(&out).Encode(e))
	}
	return &out
}

func (p tape) index(t *testing.T, match func(*Event) bool) int {
	t.Helper()
	i := slices.IndexFunc(p, match)
	if i < 0 {
		t.Fatal("the history has no such event")
	}
	return i
}

func (p tape) demand(t *testing.T, kind Duty) (*Demand, int) {
	i := p.index(t, func(e *Event) bool { return e.Demand != nil && e.Demand.Kind == kind })
	return p[i].Demand, i
}

// probe returns the first write to the first key of a demand, and the index of its result.
func (p tape) probe(t *testing.T, kind Duty) (*Sent, int) {
	d, _ := p.demand(t, kind)
	sent := p[p.index(t, func(e *Event) bool { return e.Sent != nil && bytes.Equal(e.Sent.Key, d.Keys[0]) })].Sent
	return sent, p.index(t, func(e *Event) bool { return e.Result != nil && e.Result.Op == sent.Op })
}

func (p tape) proof(t *testing.T, ofRange bool) *Read {
	return p[p.index(t, func(e *Event) bool {
		return e.Read != nil && e.Read.Proof != nil && e.Read.Keys == nil && (e.Read.Range != nil) == ofRange
	})].Read
}

// record starts to record a cluster.
func record(t *testing.T, c *e2e.Cluster) (*Recorder, *bytes.Buffer) {
	config, err := client.LoadConfig(c.ConfigPath())
	e2e.Check(t, err)
	options, out := DefaultOptions(), new(bytes.Buffer)
	options.Rate, options.FullAudit = 30, true
	options.Local = Local{Dir: t.TempDir(), EpochInterval: c.Spec.EpochInterval, WindowEpochs: c.Spec.WindowEpochs}
	r, err := Record(t.Context(), config, out, options)
	e2e.Check(t, err)
	return r, out
}

// recordOutage records a real cluster that loses two nodes and gets them back. It has no
// spare node, which would give the shards their quorum back at once.
func recordOutage(t *testing.T) (*e2e.Cluster, []byte) {
	c := e2e.Start(t, func(o *devcluster.Options) { o.Nodes, o.Spec.WindowEpochs = 3, 10_000 })
	r, out := record(t, c)
	release := r.DemandService(0)
	r.DemandWrites(t.Context(), maxShards)
	r.readMany(t.Context(), nil, 0, []byte("k"))
	release()
	_, holders := c.Holders(t, []byte("k"))
	holders[0].Kill()
	holders[1].Kill()
	if r.DemandFreeze(t.Context(), []string{holders[0].URL, holders[1].URL}) == 0 {
		t.Fatal("no shard stayed without a quorum")
	}
	c.Restart(t, holders[:2]...)
	r.Finish(t.Context())
	e2e.Check(t, r.Close())
	return c, out.Bytes()
}

// signAgain returns a root that the real sealers' keys sign, in a log of its own.
func signAgain(t *testing.T, c *e2e.Cluster, header verify.Header) []byte {
	var stored []tlog.Hash
	hashes := tlog.HashReaderFunc(func(indexes []int64) (out []tlog.Hash, _ error) {
		for _, i := range indexes {
			out = append(out, stored[i])
		}
		return out, nil
	})
	size := int64(header.Epoch + 1)
	for n := range size {
		more, err := tlog.StoredHashes(n, header.Leaf(), hashes)
		e2e.Check(t, err)
		stored = append(stored, more...)
	}
	top, err := tlog.TreeHash(size, hashes)
	e2e.Check(t, err)
	signed := verify.SignedRoot{Header: header, Checkpoint: verify.Checkpoint{Size: uint64(size), Hash: top}}
	signed.Inclusion, err = tlog.ProveRecord(size, size-1, hashes)
	e2e.Check(t, err)
	for i, p := range c.Sealers {
		signer, err := p.Folder.Signer()
		e2e.Check(t, err)
		text := c.Client.Verifier().Key().CheckpointText(signed.Checkpoint)
		signed.Signatures = append(signed.Signatures, verify.Signature{Sealer: uint8(i), Bytes: [64]byte(ed25519.Sign(signer, text))})
	}
	return signed.Bytes()
}

func TestCheckerPassesTheTruthAndFailsEachForgery(t *testing.T) {
	cluster, truth := recordOutage(t)
	report, err := Check(bytes.NewReader(truth))
	e2e.Check(t, err)
	if report.Violations > 0 || report.Sealed == 0 || report.Refused == 0 || report.Proofs < 2*report.Sealed || report.ShardsRecounted < cluster.Spec.Shards {
		t.Fatalf("the true history: got %+v, want no violation, and some of everything", report)
	}

	original := parse(t, truth)
	sent, acknowledged := original.probe(t, MustSeal)
	epoch := original[acknowledged].Result.Epoch
	ofKey := func(e *Event) bool {
		return e.Read != nil && (e.Read.Range != nil || e.Read.Keys != nil || bytes.Equal(e.Read.Key, sent.Key))
	}
	twin := func(t *testing.T, change func(*verify.Header)) *Event {
		root := original[original.index(t, func(e *Event) bool { return e.Root != nil && e.Root.Epoch == epoch })].Root
		signed, err := verify.ParseSignedRoot(root.Signed)
		e2e.Check(t, err)
		change(&signed.Header)
		return &Event{Root: &Root{Epoch: epoch, Signed: signAgain(t, cluster, signed.Header)}}
	}
	for _, test := range []struct {
		name   string
		want   Kind
		doctor func(t *testing.T, p *tape)
	}{
		{"a write that no proof shows at its epoch", Unproven, func(_ *testing.T, p *tape) {
			*p = slices.DeleteFunc(*p, func(e *Event) bool { return ofKey(e) && e.Read.Epoch == epoch })
		}},
		{"a write that one node alone proves", OneCopy, func(_ *testing.T, p *tape) {
			for _, e := range *p {
				if ofKey(e) {
					e.Read.Node = "the same"
				}
			}
		}},
		{"a copy that is gone at the end", OneCopy, func(t *testing.T, p *tape) {
			_, from := p.demand(t, MustHold)
			*p = append((*p)[:from], slices.DeleteFunc((*p)[from:], ofKey)...)
		}},
		{"another value than was acknowledged", LostWrite, func(t *testing.T, p *tape) {
			sent, _ := p.probe(t, MustSeal)
			sent.Value = []byte("another")
		}},
		{"an acknowledged write that goes missing", Order, func(t *testing.T, p *tape) {
			_, at := p.demand(t, MustFreeze)
			later := (*p)[at+(*p)[at:].index(t, func(e *Event) bool { return e.Audit != nil })].Audit.Epoch
			*p = slices.Insert(*p, acknowledged+1,
				&Event{Sent: &Sent{Op: -1, Key: sent.Key, Value: []byte("lost")}},
				&Event{Result: &Result{Op: -1, Outcome: "sealed", Epoch: later}})
			*p = slices.DeleteFunc(*p, func(e *Event) bool { return ofKey(e) && e.Read.Epoch == later })
		}},
		{"a refused write that appears", RefusedAppeared, func(_ *testing.T, p *tape) {
			*(*p)[acknowledged].Result = Result{Op: sent.Op, Outcome: "refused", Reason: client.NoQuorum}
		}},
		{"a retry that is applied again", AppliedTwice, func(_ *testing.T, p *tape) {
			*p = slices.Insert(*p, acknowledged+1, &Event{Result: &Result{Op: sent.Op, Outcome: "sealed", Epoch: epoch + 1}})
		}},
		{"a write sealed before it was sent", Order, func(t *testing.T, p *tape) {
			i := p.index(t, func(e *Event) bool { return e.Sent != nil && e.Sent.Op == sent.Op })
			*p = slices.Insert(slices.Delete(*p, i, i+1), acknowledged-1, &Event{Sent: sent})
			root := (*p)[p.index(t, func(e *Event) bool { return e.Root != nil && e.Root.Epoch == epoch })]
			*p = slices.Insert(*p, acknowledged-1, root)
		}},
		{"a read that goes back in time", Order, func(t *testing.T, p *tape) { p.proof(t, false).MinEpoch = 1 << 40 }},
		{"two roots for one epoch", Fork, func(t *testing.T, p *tape) {
			*p = append(*p, twin(t, func(h *verify.Header) { h.Root = verify.Root{0x40} }))
		}},
		{"two root logs", Fork, func(t *testing.T, p *tape) { *p = append(*p, twin(t, func(*verify.Header) {})) }},
		{"a root that is older than the one before", Fork, func(t *testing.T, p *tape) {
			*p = slices.DeleteFunc(*p, func(e *Event) bool { return e.Root != nil && (e.Root.Epoch == epoch || e.Root.OldSize > 0) })
			*p = append(*p, twin(t, func(h *verify.Header) { h.Time = h.Time.Add(-time.Hour) }))
		}},
		{"roots that are all dated ahead", Misdated, func(_ *testing.T, p *tape) { (*p)[0].Start.Time = (*p)[0].Start.Time.Add(-time.Hour) }},
		{"roots that are all dated behind", Misdated, func(_ *testing.T, p *tape) { (*p)[0].Start.Time = (*p)[0].Start.Time.Add(time.Hour) }},
		{"a root log that does not extend", Fork, func(_ *testing.T, p *tape) {
			for _, e := range *p {
				if e.Root != nil && len(e.Root.Consistency) > 0 {
					e.Root.Consistency[0][0] ^= 1
				}
			}
		}},
		{"an epoch without a root", Gap, func(_ *testing.T, p *tape) {
			*p = slices.DeleteFunc(*p, func(e *Event) bool { return e.Root != nil && e.Root.Epoch == epoch+1 })
		}},
		{"commitments of another epoch", WrongSum, func(_ *testing.T, p *tape) {
			last := slices.DeleteFunc(slices.Clone(*p), func(e *Event) bool { return e.Audit == nil })
			last[len(last)-1].Audit.Epoch = epoch
		}},
		{"a record that its commitment lacks", WrongSum, func(t *testing.T, p *tape) {
			i := p.index(t, func(e *Event) bool { return e.Pages != nil && e.Pages.Last && len(e.Pages.Pages[0].Records) > 0 })
			(*p)[i].Pages.Pages[0].Records[0].Value[0] ^= 1
		}},
		{"a shard that moves without a quorum", Guessed, func(t *testing.T, p *tape) {
			// The demand is kept until the end, when every shard has been written.
			d, _ := p.demand(t, MustFreeze)
			*p = append(slices.DeleteFunc(*p, func(e *Event) bool { return e.Release != nil && e.Release.ID == d.ID }), &Event{Release: &Release{ID: d.ID}})
		}},
		{"a shard that takes a write without a quorum", Guessed, func(t *testing.T, p *tape) {
			_, i := p.probe(t, MustFreeze)
			(*p)[i].Result.Outcome = "unknown"
		}},
		{"a damaged proof", BadProof, func(t *testing.T, p *tape) { p.proof(t, false).Proof[40] ^= 1 }},
		{"a damaged range", BadProof, func(t *testing.T, p *tape) { p.proof(t, true).Proof[40] ^= 1 }},
		{"a damaged proof of many keys", BadProof, func(t *testing.T, p *tape) {
			(*p)[p.index(t, func(e *Event) bool { return e.Read != nil && e.Read.Keys != nil })].Read.Proof[40] ^= 1
		}},
		{"a proof for another epoch", BadProof, func(t *testing.T, p *tape) { p.proof(t, false).At = new(uint64(1 << 40)) }},
		{"a root without signatures", BadProof, func(_ *testing.T, p *tape) { *p = append(*p, &Event{Root: &Root{Epoch: epoch}}) }},
		{"an answer that the client rejected", BadProof, func(_ *testing.T, p *tape) { *p = append(*p, &Event{Lie: "lied"}) }},
		{"a registry that refuses everything", NoProgress, func(_ *testing.T, p *tape) {
			*p = slices.DeleteFunc(*p, func(e *Event) bool { return e.Read != nil || e.Demand != nil })
			for _, e := range *p {
				if e.Result != nil {
					*e.Result = Result{Op: e.Result.Op, Outcome: "refused", Reason: client.Overloaded}
				}
			}
		}},
		{"a healthy shard that takes no write", NoProgress, func(_ *testing.T, p *tape) { (*p)[acknowledged].Result.Outcome = "unknown" }},
		{"roots that stop for one shard", NoProgress, func(_ *testing.T, p *tape) {
			*p = slices.DeleteFunc(*p, func(e *Event) bool { return e.Audit != nil || e.Pages != nil })
		}},
		{"a crash", NoProgress, func(_ *testing.T, p *tape) { *p = append(*p, &Event{Failure: "crashed"}) }},
		{"a recording that was cut short", NoProgress, func(_ *testing.T, p *tape) { *p = (*p)[:len(*p)/2] }},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			doctored := parse(t, truth)
			test.doctor(t, &doctored)
			report, err := Check(doctored.reader(t))
			e2e.Check(t, err)
			if report.kinds[test.want] == 0 {
				t.Errorf("got violations %v, want one of kind %s", report.kinds, test.want)
			}
		})
	}

	t.Run("service", func(t *testing.T) { testService(t, cluster, truth) })
	t.Run("a transaction whose write no root shows", func(t *testing.T) {
		doctored := parse(t, truth)
		everyShard := func(e *Event) bool { return e.Txn != nil && len(e.Txn.Writes) > cluster.Spec.Shards }
		doctored[doctored.index(t, everyShard)].Txn.Writes[1].Value = []byte("other")
		report, err := Check(doctored.reader(t))
		if e2e.Check(t, err); report.kinds[Torn] == 0 || report.Transactions.Sums == 0 {
			t.Errorf("got %+v, want a torn transaction and some sums", report)
		}
	})
	t.Run("two recorders that saw different roots", func(t *testing.T) {
		other := tape{original[0], twin(t, func(h *verify.Header) { h.Root = verify.Root{0x40} })}
		report, err := Check(bytes.NewReader(truth), other.reader(t))
		e2e.Check(t, err)
		if report.kinds[Fork] == 0 {
			t.Errorf("got violations %v, want a fork", report.kinds)
		}
	})
}

func TestOrderOfOneKey(t *testing.T) {
	var absent value
	a, b, c := value(sha256.Sum256([]byte("a"))), value(sha256.Sum256([]byte("b"))), value(sha256.Sum256([]byte("c")))
	put := func(v value, f fate, epoch uint64) *write { return &write{value: v, fate: f, epoch: epoch} }
	putIf := func(old, v value, f fate, epoch uint64) *write {
		return &write{value: v, requires: &old, fate: f, epoch: epoch}
	}
	doubt := func(v value, floor uint64) *write { return &write{value: v, floor: floor} }
	type shown = map[uint64]value
	for _, test := range []struct {
		name   string
		writes []*write
		shown  shown
		want   Kind
	}{
		{"old epochs show old values", []*write{put(a, sealed, 2), put(absent, sealed, 4)}, shown{1: absent, 3: a, 5: absent}, ""},
		{"a value before its epoch", []*write{put(a, sealed, 2)}, shown{1: a}, Order},
		{"a value that nobody wrote", nil, shown{1: a}, Order},
		{"a deleted value returns", []*write{put(a, sealed, 2), put(absent, sealed, 4)}, shown{5: a}, Order},
		{"one of an epoch's writes wins", []*write{put(b, sealed, 2), put(a, superseded, 2)}, shown{2: b}, ""},
		{"two of an epoch's writes win", []*write{put(b, sealed, 2), put(a, sealed, 2)}, nil, Order},
		{"superseded by nothing", []*write{put(a, superseded, 2), put(b, sealed, 3)}, nil, Order},
		{"superseded by a write in doubt", []*write{put(a, superseded, 2), doubt(b, 1)}, shown{2: b}, ""},
		{"a chain of conditions in one epoch", []*write{putIf(a, b, sealed, 2), putIf(absent, a, superseded, 2)}, shown{2: b}, ""},
		{"two writes pass one condition", []*write{putIf(absent, a, sealed, 2), putIf(absent, b, sealed, 3)}, nil, Order},
		{"a true condition fails", []*write{put(a, sealed, 2), putIf(a, b, conditionFailed, 3)}, nil, Order},
		{"a condition fails after the winner", []*write{put(a, sealed, 2), putIf(absent, b, conditionFailed, 2)}, shown{2: a}, ""},
		{"a failed condition appears", []*write{put(a, sealed, 2), putIf(c, b, conditionFailed, 3)}, shown{4: b}, RefusedAppeared},
		{"a write in doubt lands late", []*write{doubt(a, 1), put(b, sealed, 3)}, shown{3: b, 9: a}, ""},
		{"a write in doubt never lands", []*write{doubt(a, 1)}, shown{9: absent}, ""},
		{"a write in doubt lands too early", []*write{doubt(a, 4)}, shown{4: a}, Order},
		{"a write in doubt lands twice", []*write{doubt(a, 1), put(b, sealed, 3)}, shown{2: a, 4: a}, Order},
	} {
		s := &story{writes: test.writes}
		for epoch, v := range test.shown {
			s.sightings = append(s.sightings, sighting{epoch: epoch, value: v})
		}
		if got := s.judge(); got.Kind != test.want {
			t.Errorf("%s: got %+v, want kind %q", test.name, got, test.want)
		}
	}
}

func TestCheckRefusesWhatIsNoHistory(t *testing.T) {
	for _, text := range []string{"", "{", `{"end":true}`, `{"start":{"version":99}}`, `{"start":{"version":1}}`} {
		if report, err := Check(strings.NewReader(text)); err == nil {
			t.Errorf("%q: got %+v, want an error", text, report)
		}
	}
}
