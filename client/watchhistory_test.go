package client

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/verify"
)

type recordSet map[string]string

func (s recordSet) asRange() *verify.Range {
	r := &verify.Range{Complete: true, Pages: []verify.Page{{Records: len(s)}}}
	for _, key := range slices.Sorted(maps.Keys(s)) {
		r.Records = append(r.Records, verify.Record{Key: []byte(key), Value: []byte(s[key]), ValueHash: sha256.Sum256([]byte(s[key]))})
	}
	return r
}

func (s recordSet) at(epoch uint64) *WatchState {
	return &WatchState{Signed: &verify.SignedRoot{Header: verify.Header{Epoch: epoch}}, pages: appendPages(nil, s.asRange())}
}

func TestAnAuditorSeesWhatTwoReplicasDoToAHistory(t *testing.T) {
	const gone = "gone"
	put := func(key string, epoch uint64) string { return string(kept.Stamp{Era: 1, Epoch: epoch}.Of([]byte(key))) }
	deleted := func(key string, epoch uint64) string {
		return string(kept.Stamp{Era: 1, Epoch: epoch, Deleted: true}.Of([]byte(key)))
	}
	earlier := string(kept.Stamp{Epoch: 900}.Of([]byte("k/a")))
	older := recordSet{"k/a": "2", put("k/a", 10): "2", put("k/a", 7): "1", earlier: "0", "x\x00": "1"}
	for name, test := range map[string]struct {
		changes       recordSet
		bad, badAlone bool
		lostAfter     uint64 // up to the older epoch
	}{
		"a put":                 {changes: recordSet{"k/a": "3", put("k/a", 20): "3"}},
		"a delete":              {changes: recordSet{"k/a": gone, deleted("k/a", 11): ""}},
		"a swap and back":       {changes: recordSet{put("k/a", 12): "evil", put("k/a", 13): "2"}},
		"a short life":          {changes: recordSet{put("k/b", 12): "", deleted("k/b", 13): ""}},
		"another prefix":        {changes: recordSet{"x\x00": "2"}},
		"a silent put":          {changes: recordSet{"k/a": "3"}, bad: true, badAlone: true},
		"a silent new key":      {changes: recordSet{"k/b": "3"}, bad: true, badAlone: true},
		"a silent first key":    {changes: recordSet{"k/": "3"}, bad: true, badAlone: true},
		"a silent delete":       {changes: recordSet{"k/a": gone}, bad: true, badAlone: true},
		"another value":         {changes: recordSet{"k/a": "3", put("k/a", 20): "4"}, bad: true, badAlone: true},
		"a version alone":       {changes: recordSet{put("k/a", 20): "4"}, bad: true, badAlone: true},
		"a version of nothing":  {changes: recordSet{put("k/a", 20): "2"}, bad: true},
		"an edit":               {changes: recordSet{put("k/a", 7): "9"}, bad: true},
		"an edit with its key":  {changes: recordSet{"k/a": "9", put("k/a", 10): "9"}, bad: true},
		"an edit of an old era": {changes: recordSet{earlier: "9"}, bad: true},
		"a removal":             {changes: recordSet{put("k/a", 7): gone}, bad: true},
		"backdating":            {changes: recordSet{put("k/a", 8): "9"}, bad: true},
		"postdating":            {changes: recordSet{"k/a": "3", put("k/a", 21): "3"}, bad: true, badAlone: true},
		"two in one epoch":      {changes: recordSet{deleted("k/a", 12): "", put("k/a", 12): "2"}, bad: true},
		"a delete with a value": {changes: recordSet{"k/a": gone, deleted("k/a", 11): "v"}, bad: true, badAlone: true},
		"rubbish":               {changes: recordSet{"k/a\x00": "1"}, bad: true, badAlone: true},

		"a loss":                    {lostAfter: 8, changes: recordSet{"k/a": "1", put("k/a", 10): gone}},
		"a loss and the same again": {lostAfter: 8, changes: recordSet{put("k/a", 10): gone, put("k/a", 20): "2"}},
		"a loss of the version":     {lostAfter: 8, changes: recordSet{put("k/a", 10): gone}, bad: true, badAlone: true},
		"a loss of too much":        {lostAfter: 8, changes: recordSet{"k/a": "0", put("k/a", 10): gone, put("k/a", 7): gone}, bad: true},
		"a loss with an edit":       {lostAfter: 8, changes: recordSet{"k/a": "9", put("k/a", 10): gone, put("k/a", 7): "9"}, bad: true},
		"a loss with backdating":    {lostAfter: 8, changes: recordSet{"k/a": "9", put("k/a", 10): gone, put("k/a", 8): "9"}, bad: true},
		"a loss with a lost put":    {lostAfter: 8, changes: recordSet{"k/a": "9", put("k/a", 10): "9"}, bad: true},
	} {
		newer := maps.Clone(older)
		maps.Copy(newer, test.changes)
		maps.DeleteFunc(newer, func(_, value string) bool { return value == gone })
		w := &Watcher{client: &Client{kept: kept.Prefixes{{Prefix: "k/", From: 5, Era: 1}}}, state: older.at(10)}
		if err := w.CheckHistory(); err != nil {
			t.Fatal(err)
		}
		a := audit{prefixes: w.client.kept, older: w.state, epoch: 20}
		if test.lostAfter > 0 {
			a.isLost = func(epoch uint64) bool { return test.lostAfter < epoch && epoch < 20 }
		}
		var err error
		for part := range slices.Chunk(differences(older.asRange().Records, newer.asRange().Records), 1) {
			err = cmp.Or(err, a.add(part))
		}
		if err = cmp.Or(err, a.end(newer.at(20), false)); errors.Is(err, ErrBadHistory) != test.bad {
			t.Errorf("%s: got %v", name, err)
		}
		if err := checkHeld(w.client.kept, newer.at(20)); (err != nil) != test.badAlone {
			t.Errorf("%s: a new auditor got %v", name, err)
		}
	}
}
