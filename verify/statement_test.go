package verify_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/crypto/shardtree"
	"github.com/shardroot/shardroot/verify"
)

const statementVectorPath = vectorDir + "/statements/statements.json"

// The layout of these types is described in testdata/vectors/README.md.
type (
	statementFile struct {
		RegistryKey hexBytes          `json:"registry_key"`
		Vectors     []statementVector `json:"vectors"`
	}
	statementVector struct {
		Name        string           `json:"name"`
		RegistryKey hexBytes         `json:"registry_key,omitempty"`
		Statement   hexBytes         `json:"statement"`
		Leaf        *leafVector      `json:"leaf,omitempty"`
		Annex       hexBytes         `json:"annex,omitempty"`
		Kept        *keptVector      `json:"kept,omitempty"`
		Want        *statementResult `json:"want"`
	}
	leafVector struct {
		Shard    uint32     `json:"shard"`
		Lo       hexBytes   `json:"lo"`
		Hi       hexBytes   `json:"hi"`
		IDs      hexBytes   `json:"ids"`
		CutEpoch uint64     `json:"cut_epoch"`
		Path     []hexBytes `json:"path"`
	}
	keptVector struct {
		Lo   hexBytes `json:"lo"`
		Hi   hexBytes `json:"hi"`
		From uint64   `json:"from"`
	}
	statementResult struct {
		Epoch          uint64     `json:"epoch"`
		TimeMillis     int64      `json:"time_ms"`
		Beat           uint64     `json:"beat"`
		JudgedFromBeat uint64     `json:"judged_from_beat"`
		OldestID       uint64     `json:"oldest_id"`
		WindowStart    uint64     `json:"window_start"`
		Steps          [][2]int64 `json:"steps,omitempty"`
		NextKept       uint64     `json:"next_kept,omitempty"`
	}
)

func (c statementVector) run(key *verify.RegistryKey) (*statementResult, error) {
	if c.RegistryKey != nil {
		key = must(verify.ParseRegistryKey(c.RegistryKey))
	}
	s, err := key.CheckStatement(c.Statement)
	if err != nil {
		return nil, err
	}
	r := resultOfStatement(&s.Statement)
	if l := c.Leaf; l != nil {
		var path []tlog.Hash
		for _, h := range l.Path {
			path = append(path, tlog.Hash(h))
		}
		leaf := verify.ShardLeaf{Shard: verify.Shard{Number: l.Shard, Lo: l.Lo, Hi: l.Hi}, IDs: [32]byte(l.IDs), CutEpoch: l.CutEpoch}
		if err := s.CheckShard(&leaf, path); err != nil {
			return nil, err
		}
	}
	if c.Annex == nil {
		return r, nil
	}
	a, err := s.CheckAnnex(c.Annex)
	if err != nil {
		return nil, err
	} else if c.Kept != nil {
		r.NextKept = s.NextKept(a, c.Kept.Lo, c.Kept.Hi, c.Kept.From)
		return r, nil
	}
	for _, step := range a.Steps {
		r.Steps = append(r.Steps, [2]int64{int64(step.Epoch), step.By().Milliseconds()})
	}
	return r, nil
}

func resultOfStatement(s *verify.Statement) *statementResult {
	return &statementResult{Epoch: s.Epoch, TimeMillis: s.Time.UnixMilli(), Beat: s.Beat, JudgedFromBeat: s.JudgedFromBeat, OldestID: s.OldestID, WindowStart: s.WindowStart}
}

// Shard 1 has been absorbed, and 4 was never used.
var statedLeaves = []verify.ShardLeaf{
	{Shard: verify.Shard{Number: 0, Hi: []byte("g")}, IDs: seed("ids", 0), CutEpoch: 4},
	{Shard: verify.Shard{Number: 2, Lo: []byte("t")}},
	{Shard: verify.Shard{Number: 3, Lo: []byte("g"), Hi: []byte("m")}, IDs: seed("ids", 3), CutEpoch: 3},
	{Shard: verify.Shard{Number: 5, Lo: []byte("m"), Hi: []byte("t")}, IDs: seed("ids", 3), CutEpoch: 3},
}

// No archive has the keys from "t" on.
var statedAnnex = verify.Annex{
	Lessors:       []byte("for servers"),
	EpochInterval: 2 * time.Second, Retention: math.MaxInt64,
	Shorter: []verify.PastRetention{{For: 4 * time.Second, Until: 4}},
	Leased:  []verify.Run{{First: 1, End: 2}},
	Archived: []verify.Piece{
		{Runs: []verify.Run{{End: 4}, {First: 6, End: 7}, {First: 8}}},
		{Lo: []byte("g"), Runs: []verify.Run{{First: 3, End: 6}, {First: 7}}},
		{Lo: []byte("t")},
	},
	Steps: []verify.ClockStep{
		{Epoch: 1, Before: time.UnixMilli(0), After: time.UnixMilli(1800000002123)},
		{Epoch: 5, Before: time.UnixMilli(1800000008123), After: time.UnixMilli(1800003610123), Timed: true, Took: 2 * time.Second},
		{Epoch: 7, Before: time.UnixMilli(1800003612123), After: time.UnixMilli(1800000014123), Timed: true, Took: 2001 * time.Millisecond},
	},
}

func (h *history) statement(epoch uint64) *verify.Statement {
	s := &verify.Statement{
		Epoch: epoch, Time: h.header(epoch).Time, Checkpoint: must(rootlog.Head(epoch+1, h.log)),
		Beat: epoch - 1, JudgedFromBeat: epoch - 4, OldestID: epoch - 3, WindowStart: epoch - 2, Expired: 1, ArchivedFrom: 2,
		Annex: sha256.Sum256(statedAnnex.Bytes()),
	}
	s.ShardSlots, s.Shards = shardtree.New(statedLeaves).Root()
	return s
}

// stated returns s as it is signed by those whom key takes for its sealers.
func stated(key *verify.RegistryKey, s *verify.Statement) *verify.SignedStatement {
	var signatures []verify.Signature
	for n := 1; n <= 9; n++ {
		if signature, err := rootlog.SignStatement(key, privateKey(n), s); err == nil {
			signatures = append(signatures, signature)
		}
	}
	return must(rootlog.AssembleStatement(key, s, signatures))
}

func statementVectors() []statementVector {
	h := newHistory()
	// signed changes the statement of epoch 12 before the sealers sign it, and forged that of any epoch afterwards.
	signed := func(name string, good bool, edit func(*verify.Statement)) statementVector {
		s := h.statement(12)
		edit(s)
		v := statementVector{Name: name, Statement: stated(h.latest, s).Bytes()}
		if good {
			v.Want = resultOfStatement(s)
		}
		return v
	}
	forged := func(name string, epoch uint64, edit func(*verify.SignedStatement)) statementVector {
		s := stated(h.latest, h.statement(epoch))
		edit(s)
		return statementVector{Name: name, Statement: s.Bytes()}
	}
	plain := func(name string, good bool) statementVector { return signed(name, good, func(*verify.Statement) {}) }
	leaf := func(name string, i int, good bool, edit func(*leafVector)) statementVector {
		v, l := plain(name, good), statedLeaves[i]
		v.Leaf = &leafVector{Shard: l.Number, Lo: l.Lo, Hi: l.Hi, IDs: l.IDs[:], CutEpoch: l.CutEpoch}
		for _, hash := range shardtree.New(statedLeaves).Path(l.Number) {
			v.Leaf.Path = append(v.Leaf.Path, hash[:])
		}
		edit(v.Leaf)
		return v
	}
	annex := func(name string, good bool, data []byte) statementVector {
		v := signed(name, good, func(s *verify.Statement) { s.Annex = sha256.Sum256(data) })
		v.Annex = data
		return v
	}
	kept := func(name string, a verify.Annex, lo, hi string, from, want uint64) statementVector {
		v := annex(name, true, a.Bytes())
		v.Kept, v.Want.NextKept = &keptVector{[]byte(lo), []byte(hi), from}, want
		return v
	}
	steps := annex("the clocks' steps", true, statedAnnex.Bytes())
	steps.Want.Steps = [][2]int64{{1, 1800000002123}, {5, 3600000}, {7, -3600001}}
	otherAnnex := plain("another statement's annex", false)
	otherAnnex.Annex = new(verify.Annex).Bytes()
	otherRegistry := newWorld("another registry", smallShape).key
	asIs := func(*leafVector) {}

	return []statementVector{
		{Name: "the founders' statement", Statement: stated(h.key, h.statement(4)).Bytes(), Want: resultOfStatement(h.statement(4))},
		plain("a statement after two successions", true),
		signed("a later release names its recovery keys", true, func(s *verify.Statement) { s.Recovery = seed("appointment") }),
		signed("a later release says more", true, func(s *verify.Statement) { s.Later = []byte("more") }),
		signed("another log's number", false, func(s *verify.Statement) { s.Log = 1 }),
		signed("a later log without its hand-over", false, func(s *verify.Statement) {
			s.Log, s.Epoch, s.Checkpoint.Size = 1, s.Epoch+verify.LogEpochs, s.Checkpoint.Size+verify.LogEpochs
		}),
		signed("a later log's epoch without its number", false, func(s *verify.Statement) { s.Epoch += 1 << 40 }),
		signed("more beats than epochs", false, func(s *verify.Statement) { s.Beat = 13 }),
		signed("a window that starts after the epoch", false, func(s *verify.Statement) { s.WindowStart = 13 }),
		{Name: "another registry with the same sealers", Statement: stated(otherRegistry, h.statement(4)).Bytes()},
		{Name: "retired sealers state on", RegistryKey: h.latest.Bytes(), Statement: stated(h.key, h.statement(7)).Bytes()},
		{Name: "a trailing byte", Statement: append(stated(h.key, h.statement(4)).Bytes(), 0)},
		{Name: "a signed root", Statement: h.signed(4, 5).Bytes()},
		forged("the signatures of the checkpoint", 4, func(s *verify.SignedStatement) { s.Signatures = h.signed(4, 5).Signatures }),
		forged("a minority", 4, func(s *verify.SignedStatement) { s.Signatures = s.Signatures[:1] }),
		forged("one sealer twice", 4, func(s *verify.SignedStatement) { s.Signatures[1] = s.Signatures[0] }),
		forged("a succession left out", 7, func(s *verify.SignedStatement) { s.Successions = nil }),
		forged("a later window", 4, func(s *verify.SignedStatement) { s.WindowStart++ }),
		forged("a later judged beat", 4, func(s *verify.SignedStatement) { s.JudgedFromBeat++ }),
		forged("more than was signed", 4, func(s *verify.SignedStatement) { s.Later = []byte{0} }),

		leaf("the first shard", 0, true, asIs),
		leaf("a shard without a cut", 1, true, asIs),
		leaf("the last shard", 3, true, asIs),
		leaf("a wider range", 2, false, func(l *leafVector) { l.Hi = []byte("t") }),
		leaf("another chain", 0, false, func(l *leafVector) { l.IDs = statedLeaves[2].IDs[:] }),
		leaf("an earlier cut", 0, false, func(l *leafVector) { l.CutEpoch-- }),
		leaf("an absorbed shard's number", 0, false, func(l *leafVector) { l.Shard = 1 }),
		leaf("a number past the tree", 3, false, func(l *leafVector) { l.Shard = 6 }),
		leaf("a path cut short", 2, false, func(l *leafVector) { l.Path = l.Path[1:] }),

		steps,
		otherAnnex,
		annex("an annex with a trailing byte", false, append(statedAnnex.Bytes(), 0)),
		annex("a step before 1970", false, (&verify.Annex{Steps: []verify.ClockStep{{Epoch: 1}}}).Bytes()),
		kept("no archives", verify.Annex{}, "", "", 3, 10),
		kept("in the window", verify.Annex{}, "", "", 11, 11),
		kept("expired", statedAnnex, "a", "g", 1, 2),
		kept("archived", statedAnnex, "a", "g", 3, 3),
		kept("a gap in the archive", statedAnnex, "a", "g", 4, 6),
		kept("the second archive", statedAnnex, "g", "t", 4, 4),
		kept("before the second archive", statedAnnex, "a", "h", 2, 3),
		kept("gaps that take turns", statedAnnex, "a", "h", 4, 8),
		kept("keys that no archive has", statedAnnex, "g", "", 4, 10),
	}
}

func TestStatementVectors(t *testing.T) {
	key := smallWorld().key
	made := append(must(json.MarshalIndent(statementFile{key.Bytes(), statementVectors()}, "", " ")), '\n')
	if *update {
		must(0, os.WriteFile(statementVectorPath, made, 0o600))
	}
	if !bytes.Equal(must(os.ReadFile(statementVectorPath)), made) {
		t.Errorf("%s is not what the code makes today; if that is meant, run this test with -update", statementVectorPath)
	}
	for _, c := range statementVectors() {
		got, err := c.run(key)
		if got, want := must(json.Marshal(got)), must(json.Marshal(c.Want)); !bytes.Equal(got, want) || err != nil && !errors.Is(err, verify.ErrInvalid) {
			t.Errorf("%s: got %s (error %v), want %s", c.Name, got, err, want)
		}
	}
}

func TestAStatementsSignaturesPassForNothingElse(t *testing.T) {
	h := newHistory()
	s, root := stated(h.key, h.statement(4)), h.signed(4, 5)
	root.Signatures = s.Signatures
	if _, err := h.key.CheckSignedRoot(root.Bytes()); err == nil {
		t.Error("they pass for the checkpoint's")
	}
	// Whatever follows its first line, the text is none of these.
	line, _, _ := bytes.Cut(h.key.StatementText(&s.Statement), []byte("\n"))
	for _, other := range [][]byte{h.key.CheckpointText(root.Checkpoint), []byte("cosignature/v1\n"), h.key.SuccessionText(6, []ed25519.PublicKey{})} {
		if first, _, _ := bytes.Cut(other, []byte("\n")); bytes.Equal(first, line) {
			t.Errorf("%q starts as a statement does", other)
		}
	}
}

func FuzzStatement(f *testing.F) {
	var genuine [][]byte
	h := newHistory()
	for _, c := range statementVectors() {
		f.Add([]byte(c.Statement))
		if s, err := verify.ParseStatement(c.Statement); err == nil && (c.Want != nil || c.Leaf != nil || c.Annex != nil || c.RegistryKey != nil) {
			genuine = append(genuine, h.key.StatementText(&s.Statement))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := verify.ParseStatement(data); err == nil {
			wantCanonical(t, s.Bytes(), data)
		}
		if s, err := h.key.CheckStatement(data); err == nil &&
			!slices.ContainsFunc(genuine, func(text []byte) bool { return bytes.Equal(text, h.key.StatementText(&s.Statement)) }) {
			t.Errorf("got the false statement %+v", s.Statement)
		}
	})
}

func FuzzAnnex(f *testing.F) {
	f.Add(statedAnnex.Bytes(), []byte("a"), []byte("h"), uint64(4))
	f.Fuzz(func(t *testing.T, data, lo, hi []byte, from uint64) {
		s := verify.Statement{WindowStart: 10, ArchivedFrom: 2, Annex: sha256.Sum256(data)}
		a, err := s.CheckAnnex(data)
		if err != nil {
			return
		}
		wantCanonical(t, a.Bytes(), data)
		if got := s.NextKept(a, lo, hi, from); got < from || got > max(from, s.WindowStart) {
			t.Errorf("from %d, the next kept epoch is %d", from, got)
		}
	})
}
