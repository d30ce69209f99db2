package importer

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/client"
)

func TestAFeedOutlastsAnOutageOfItsTarget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines, gap, downFrom, downUntil = 12, 20 * time.Second, 30 * time.Second, 150 * time.Second
		line, start := 0, time.Now()
		feed := Feed{Source: sourceFunc(func() (Record, error) {
			if line++; line > lines {
				return Record{}, io.EOF
			}
			time.Sleep(gap)
			return Record{Line: line, Key: fmt.Append(nil, line)}, nil
		})}
		r := &registry{decide: func(client.Write) client.Result {
			if age := time.Since(start); downFrom < age && age < downUntil {
				return client.Result{Outcome: client.Refused, Reason: client.Unreachable}
			}
			return sealed
		}}
		if s, _, err := r.load(t.Context(), feed); err != nil || s.Sealed != lines {
			t.Errorf("%d of %d lines were sealed, and %d refused", s.Sealed, lines, s.Refused)
		}
	})
}

func TestAFeedStopsAtAChangeThatCannotBeWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := 0
		feed := Feed{Source: sourceFunc(func() (Record, error) {
			if line++; line > 1 {
				select {
				case <-t.Context().Done():
				case <-time.After(time.Hour):
				}
				return Record{}, io.EOF
			}
			return Record{Line: line, Key: []byte("a")}, nil
		})}
		r := &registry{decide: func(client.Write) client.Result {
			return client.Result{Outcome: client.Refused, Reason: client.Forbidden}
		}}
		if s, _, err := r.load(t.Context(), feed); err == nil || s.Refused != 1 {
			t.Errorf("got %+v and %v, want it stopped at the refusal", s, err)
		}
	})
}

// The line is sent in epoch 1, and then no answer comes until its id has expired.
func TestALineInDoubtIsSettledByProofs(t *testing.T) {
	for name, test := range map[string]struct {
		values       map[uint64]string // from each epoch on
		oldestEpoch  uint64
		laterRefusal client.Reason
		want         Summary
		wantIDs      int
	}{
		"applied":                {values: map[uint64]string{3: "mine"}, want: Summary{Sealed: 1}, wantIDs: 1},
		"applied, then deleted":  {values: map[uint64]string{3: "mine", 4: ""}, want: Summary{Sealed: 1}, wantIDs: 1},
		"never applied":          {values: map[uint64]string{0: "old"}, want: Summary{Sealed: 1}, wantIDs: 2},
		"another's write":        {values: map[uint64]string{3: "theirs"}, want: Summary{Unknown: 1}, wantIDs: 1},
		"those epochs are gone":  {oldestEpoch: 10, want: Summary{Unknown: 1}, wantIDs: 1},
		"the credential expires": {laterRefusal: client.Forbidden, want: Summary{Unknown: 1}, wantIDs: 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, ids := &registry{start: time.Now()}, 0
				r.valueAt = func(epoch uint64) (value string, _ error) {
					if epoch < test.oldestEpoch {
						return "", client.ErrOutsideWindow
					}
					for e := range epoch + 1 {
						if v, changed := test.values[e]; changed {
							value = v
						}
					}
					return value, nil
				}
				r.decide = func(w client.Write) client.Result {
					result := client.Result{Outcome: client.Unknown, Reason: client.Unreachable, ID: client.RequestID{Epoch: 1}}
					if w.RetryOf != result.ID {
						ids++
					}
					if ids > 1 && w.IfValueHash == nil {
						t.Error("the line got a new id, and no condition")
					}
					if ids > 1 {
						return sealed
					} else if r.epoch() > 75 {
						result.Reason = cmp.Or(test.laterRefusal, client.IDTooOld)
					}
					return result
				}
				source, _ := Open(strings.NewReader("key,value\na,mine\n"), Options{})
				got, _, _ := r.load(t.Context(), Feed{Source: source, GoesOn: true})
				if got.Epoch = 0; got != test.want || ids != test.wantIDs {
					t.Errorf("got %+v under %d ids, want %+v under %d", got, ids, test.want, test.wantIDs)
				}
			})
		})
	}
}

func TestALineInDoubtKeepsItsIDWhileNoEpochPasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, ids := time.Now(), 0
		r := &registry{decide: func(w client.Write) client.Result {
			if w.RetryOf == (client.RequestID{}) {
				ids++
			}
			if time.Since(start) < time.Hour {
				return client.Result{Outcome: client.Unknown, Reason: client.NoRoot, ID: client.RequestID{Epoch: 1}}
			}
			return sealed
		}}
		source, _ := Open(strings.NewReader("key,value\na,1\n"), Options{})
		if got, _, err := r.load(t.Context(), Feed{Source: source, GoesOn: true}); err != nil || got.Sealed != 1 || ids != 1 {
			t.Errorf("got %+v and %v under %d ids, want it sealed under one", got, err, ids)
		}
	})
}

func TestAWatchsFileIsReadWhereverARunWasCutOff(t *testing.T) {
	const run = `{"event":"start","records":0,"epoch":1,"root":""}` + "\n" + `{"event":"put","epoch":2,"key":"a","value":"é"}` + "\n"
	badLines := func(file string) (bad int) {
		source, err := Open(strings.NewReader(file), Options{})
		for err == nil || errors.As(err, new(*LineError)) {
			if _, err = source.Next(); err != nil && !isEnd(err) {
				bad++
			}
		}
		if !isEnd(err) {
			t.Fatalf("%q: %v", file, err)
		}
		return bad
	}
	for cut := range len(run) {
		for _, file := range []string{run[:cut] + run, run + run[:cut] + run[:cut] + run, run + run[:cut] + "\x00\x00" + run, run[:cut] + "\x00\x00" + run} {
			if got := badLines(file); got != 0 {
				t.Errorf("%q has %d bad lines, want none", file, got)
			}
		}
	}
	if zeros := strings.Repeat("\x00", maxLineBytes+1); badLines(zeros+run+run[:20]+zeros+run) != 0 {
		t.Error("more zeros than a line may have made a bad line")
	}
	for _, file := range []string{run[:len(run)-3], run + `{"key":"mine","val` + run} {
		if got := badLines(file); got != 1 {
			t.Errorf("%q has %d bad lines, want one", file, got)
		}
	}
}

func TestAnImportOfHashesStopsAtAWatchThatPrintsValues(t *testing.T) {
	const run = `{"event":"start","records":0,"epoch":1,"root":""}` + "\n" + `{"event":"delete","epoch":2,"key":"a"}` + "\n"
	if got := readWith(run, Options{ValueColumn: hashMember}); !strings.HasPrefix(got, "stop line 1: it starts a watch without --keys-only") {
		t.Errorf("got %s", got)
	}
}

func TestALineInDoubtIsNeitherRefusedNorReplacedWhenNoMoreCanBeSent(t *testing.T) {
	for lines, want := range map[string]Summary{"a,mine\n": {Unknown: 1}, "a,mine\na,later\n": {Unknown: 1, Refused: 1}} {
		synctest.Test(t, func(t *testing.T) {
			r := new(registry)
			r.decide = func(client.Write) client.Result {
				r.refusal = client.ErrReadOnly
				return client.Result{Outcome: client.Unknown, Reason: client.Unreachable, ID: client.RequestID{Epoch: 1}}
			}
			source, _ := Open(strings.NewReader("key,value\n"+lines), Options{})
			if got, _, err := r.load(t.Context(), Feed{Source: source, GoesOn: true}); got != want || err == nil {
				t.Errorf("%q: got %+v and %v, want %+v", lines, got, err, want)
			}
		})
	}
}

func TestAStepIsConfirmedOnlyOnceItAndAllBeforeAreSealed(t *testing.T) {
	for name, c := range map[string]struct {
		third string
		want  uint64
	}{
		"all is sealed":      {`{"event":"put","key":"c","value":"3"}`, 40},
		"a line is refused":  {`{"event":"put","key":"forbidden","value":"3"}`, 2},
		"a line is not read": {`{"event":"put","key":`, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			lines := []string{`{"event":"start","epoch":0,"root":"","confirm":{}}`}
			for epoch := 1; epoch <= 40; epoch++ {
				if epoch == 3 {
					lines = append(lines, c.third)
				}
				lines = append(lines, fmt.Sprintf(`{"event":"put","key":"k%d","value":"v"}`, epoch), fmt.Sprintf(`{"event":"epoch","epoch":%d,"root":""}`, epoch))
			}
			r := &registry{decide: func(w client.Write) client.Result {
				if string(w.Key) == "forbidden" {
					return client.Result{Outcome: client.Refused, Reason: client.Forbidden}
				}
				return sealed
			}}
			var confirmed uint64
			source, err := Open(strings.NewReader(strings.Join(lines, "\n")), Options{Register: func(json.RawMessage) (func(uint64) error, error) {
				return func(epoch uint64) error {
					r.mu.Lock()
					defer r.mu.Unlock()
					if confirmed++; epoch != confirmed || r.records[fmt.Sprint("k", epoch)] == "" {
						t.Errorf("%s: epoch %d was confirmed out of turn, or before its record was sealed", name, epoch)
					}
					return nil
				}, nil
			}})
			if err != nil {
				t.Fatal(err)
			}
			if _, _, _ = r.load(t.Context(), source); confirmed != c.want {
				t.Errorf("%s: got epoch %d confirmed, want %d", name, confirmed, c.want)
			}
		})
	}
}
