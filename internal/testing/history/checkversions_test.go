package history

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/testing/e2e"
)

func TestVersionsMustAgreeWithWritesAndProofs(t *testing.T) {
	var absent value
	a, b := value{1}, value{2}
	v := func(value value, epoch uint64) sighting { return sighting{value: value, epoch: epoch} }
	swapped := []*write{{value: a, fate: sealed, epoch: 2}, {value: absent, fate: sealed, epoch: 4}}
	inDoubt := []*write{{value: a, floor: 1}}
	for _, test := range []struct {
		name      string
		writes    []*write
		shown     []sighting
		pedigrees []pedigree
		want      []Kind
	}{
		{"all", swapped, nil, []pedigree{{epoch: 3, versions: []sighting{v(a, 2)}}, {epoch: 9, versions: []sighting{v(absent, 4), v(a, 2)}}}, nil},
		{"a change and its undoing are hidden", swapped, nil, []pedigree{{epoch: 9}}, []Kind{WrongHistory}},
		{"a version is late", swapped, nil, []pedigree{{epoch: 9, versions: []sighting{v(absent, 4), v(a, 3)}}}, []Kind{WrongHistory}},
		{"a version changes nothing", swapped, nil, []pedigree{{epoch: 3, versions: []sighting{v(a, 3), v(a, 2)}}}, []Kind{WrongHistory}},
		{"nobody wrote it", swapped, nil, []pedigree{{epoch: 3, versions: []sighting{v(b, 3), v(a, 2)}}}, []Kind{Order}},
		{"a write in doubt", inDoubt, []sighting{v(a, 6)}, []pedigree{{epoch: 9, versions: []sighting{v(a, 5)}}}, nil},
		{"a proof differs", inDoubt, []sighting{v(a, 4)}, []pedigree{{epoch: 9, versions: []sighting{v(a, 5)}}}, []Kind{WrongHistory}},
		{"a version goes", inDoubt, nil, []pedigree{{epoch: 6, versions: []sighting{v(a, 5)}}, {epoch: 9}}, []Kind{WrongHistory}},
	} {
		r := &run{checker: new(checker), keys: map[string]*story{"k": {writes: test.writes, sightings: test.shown, pedigrees: test.pedigrees}}}
		if r.checkKeys(); !slices.Equal(slices.Sorted(maps.Keys(r.kinds)), test.want) {
			t.Errorf("%s: got %+v, want %v", test.name, r.Found, test.want)
		}
	}
}

func TestTheVersionsOfARealClusterAreChecked(t *testing.T) {
	c := e2e.Start(t)
	if out := c.Run(t, "", "keep-history", "kept/"); out.Code != 0 {
		t.Fatalf("keep-history: %+v", out)
	}
	config, err := client.LoadConfig(c.ConfigPath())
	e2e.Check(t, err)
	options, out := DefaultOptions(), new(bytes.Buffer)
	options.Rate, options.Kept = 30, &config.History[0]
	r, err := Record(t.Context(), config, out, options)
	e2e.Check(t, err)
	k := &key{bytes: keptKey("kept/")}
	r.keys.update(func() { r.keys.all = append(r.keys.all, k) })
	for range 2 {
		r.insist(t.Context(), func() bool { return r.put(t.Context(), r.patient, k) == client.Sealed })
	}
	r.Finish(t.Context())
	e2e.Check(t, r.Close())

	doctored := parse(t, out.Bytes())
	report, err := Check(out)
	e2e.Check(t, err)
	if report.Violations > 0 || report.Versions < 2 {
		t.Fatalf("the true history: got %+v, want versions and no violation", report)
	}
	for _, e := range doctored {
		if e.Sent != nil && bytes.Equal(e.Sent.Key, k.bytes) {
			e.Sent.Value = []byte("another")
		}
	}
	report, err = Check(doctored.reader(t))
	e2e.Check(t, err)
	if report.kinds[WrongHistory] == 0 {
		t.Errorf("other values than the versions have: got %v, want %s", report.kinds, WrongHistory)
	}
}
