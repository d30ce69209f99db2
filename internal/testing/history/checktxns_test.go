package history

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/testing/e2e"
)

func TestAReplayThatForgetsAFailedConditionIsAFailureOfService(t *testing.T) {
	r := &run{checker: new(checker), writes: map[int]*write{}, keys: map[string]*story{}}
	e2e.Check(t, r.takeTxn(&SentTxn{Writes: []Sent{{Key: Hex("m"), IfAbsent: true}}}, 0))
	r.writes[0].txn.contended = true
	e2e.Check(t, r.takeResult(&Result{Outcome: "refused", Reason: client.ConditionFailed, Epoch: 2}, 0))
	e2e.Check(t, r.takeResult(&Result{Outcome: "refused", Reason: client.Conflict, GaveUp: true}, 0))
	if len(r.service.failures) != 1 {
		t.Errorf("got %d failures, want 1", len(r.service.failures))
	}
}

func TestTransactionsAreWholeAndSerializable(t *testing.T) {
	const none = 0 // a balance of nothing is no record
	encode := func(n int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(n)) }
	put := func(key string, n int64) Sent { return Sent{Key: Hex(key), Value: encode(n)} }
	absent := func(s Sent) Sent { s.IfAbsent = true; return s }
	type txn struct {
		writes, checks []Sent // the first write is the marker
		result         Result
	}
	sealedIn := func(epoch uint64) Result { return Result{Outcome: "sealed", Epoch: epoch} }
	failedIn := func(epoch uint64) Result {
		return Result{Outcome: "refused", Reason: client.ConditionFailed, Epoch: epoch}
	}
	transfer := func(result Result) txn {
		return txn{writes: []Sent{put("m", 7), absent(put("a", -1)), absent(put("b", 1))}, result: result}
	}
	guarded := func(written, checked string, result Result) txn {
		return txn{[]Sent{put(written, 7)}, []Sent{absent(Sent{Key: Hex(checked)})}, result}
	}
	unknown := Result{Outcome: "unknown"}
	type root = map[string]int64
	empty, whole := root{"m": none, "a": none, "b": none}, root{"m": 7, "a": -1, "b": 1}
	for _, test := range []struct {
		name  string
		txns  []txn
		shown map[uint64]root
		want  []Kind
	}{
		{"sealed", []txn{transfer(sealedIn(2))}, map[uint64]root{1: empty, 2: whole}, nil},
		{"half is late", []txn{transfer(sealedIn(2))}, map[uint64]root{2: {"a": -1, "b": none}, 3: whole}, []Kind{LostWrite, Torn}},
		{"half is early", []txn{transfer(sealedIn(2))}, map[uint64]root{1: {"a": -1}, 2: whole}, []Kind{Order}},
		{"superseded", []txn{transfer(Result{Outcome: "superseded", Epoch: 2})}, nil, []Kind{Order, Torn}},
		{"in doubt, and applied", []txn{transfer(unknown)}, map[uint64]root{3: empty, 4: whole}, nil},
		{"in doubt, and not applied", []txn{transfer(unknown)}, map[uint64]root{9: empty}, nil},
		{"in doubt, and only the marker", []txn{transfer(unknown)}, map[uint64]root{4: {"m": 7}, 5: {"b": none}}, []Kind{Order}},
		{"in doubt, and all but the marker", []txn{transfer(unknown)}, map[uint64]root{4: {"b": 1}, 5: {"m": none}}, []Kind{Order}},
		{"in doubt, and only the sum tells", []txn{transfer(unknown)}, map[uint64]root{4: {"a": -1, "b": none}}, []Kind{Torn}},
		{"half of a failed one", []txn{transfer(failedIn(2))}, map[uint64]root{2: {"a": -1}}, []Kind{RefusedAppeared}},
		{"true conditions fail", []txn{transfer(failedIn(2))}, map[uint64]root{1: empty}, []Kind{Order}},
		{"a rival wins", []txn{transfer(failedIn(2)), {writes: []Sent{put("n", 7), put("b", 0)}, result: sealedIn(2)}}, map[uint64]root{1: empty}, nil},
		{"two checks of one key", []txn{guarded("x", "z", sealedIn(2)), guarded("y", "z", sealedIn(2))}, nil, nil},
		{"a check, and then a write", []txn{guarded("x", "y", sealedIn(2)), guarded("y", "z", sealedIn(3))}, nil, nil},
		{"each writes what the other checks", []txn{guarded("x", "y", sealedIn(2)), guarded("y", "x", sealedIn(2))}, nil, []Kind{Order}},
		{"a false check", []txn{guarded("x", "y", sealedIn(3)), guarded("y", "z", sealedIn(2))}, map[uint64]root{3: {"y": 7}}, []Kind{Order}},
	} {
		r := &run{checker: new(checker), writes: map[int]*write{}, keys: map[string]*story{}}
		r.dates = dates{sentMs: map[uint64]int64{}}
		r.takeBank([]Hex{Hex("a"), Hex("b")})
		for i, x := range test.txns {
			e2e.Check(t, r.takeTxn(&SentTxn{Op: i, Writes: x.writes, Checks: x.checks}, 0))
		}
		for i, x := range test.txns {
			x.result.Op = i
			e2e.Check(t, r.takeResult(&x.result, 0))
		}
		for epoch, records := range test.shown {
			for key, n := range records {
				seen, s := sighting{epoch: epoch}, r.story([]byte(key))
				if n != none {
					seen.value = sha256.Sum256(encode(n))
				}
				s.sightings = append(s.sightings, seen)
			}
		}
		if r.checkKeys(); !slices.Equal(slices.Sorted(maps.Keys(r.kinds)), test.want) {
			t.Errorf("%s: got %+v, want %v", test.name, r.Found, test.want)
		}
	}
}
