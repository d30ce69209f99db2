package recovery

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/store"
)

// The jobs' own work is tested in package sim. Here each test says how a job ends.

const self wire.Peer = 1

// A fake is a node with one copy, of shard 0. A call of any method that it lacks panics.
type fake struct {
	vital      bool
	provers    map[uint32]int // by shard
	peersCheck bool
	Host
	Index
	*Manager
	t    *testing.T
	copy *Copy

	now         time.Duration
	epoch       uint64
	state       wire.ShardState
	hearsay     bool
	full        bool
	delivering  bool
	steps       []uint64 // the batches that the store has
	open, ended bool     // readers are let in; the process has failed
	running     []Job
	pieces      []Job // of checks
}

type replicaHost struct{ replica.Host }

func newFake(t *testing.T) *fake {
	f := &fake{t: t, now: time.Second, state: wire.ShardState{Members: []wire.Peer{2, self, 3}}}
	f.Manager = New(Config{
		Self: self, Settings: wire.Settings{WindowEpochs: 10}, Env: f, Host: f, Index: f, Builder: &Builder{}, Counts: &Counts{},
	})
	f.copy = f.Add(replica.New(replicaHost{}, self, 1, 0))
	return f
}

func (f *fake) Now() time.Duration { return f.now }
func (f *fake) Log() *slog.Logger  { return slog.New(slog.DiscardHandler) }
func (f *fake) Cores() int         { return 1 }
func (f *fake) Post(do func())     { do() }
func (f *fake) Fail(error)         { f.ended = true }

func (f *fake) Vital(*Copy) bool                             { return f.vital }
func (f *fake) Sources(*Copy) []Source                       { return nil }
func (f *fake) Delivering(*Copy, time.Duration, uint64) bool { return f.delivering }
func (f *fake) Provers(c *Copy) int                          { return f.provers[c.Shard()] }
func (f *fake) PeersCheck() bool                             { return f.peersCheck }
func (f *fake) Opened(*Copy)                                 { f.open = true }
func (f *fake) MayRepair(*Copy) bool                         { return !f.full }
func (f *fake) Reserve(*Copy) Reservation                    { return unlimited{} }
func (f *fake) OldestID() uint64                             { return 0 }
func (f *fake) Touch(*Copy)                                  {}
func (f *fake) Repairing(*Copy)                              {}
func (f *fake) Based(*Copy, bool)                            {}
func (f *fake) Withdrawn(*Copy)                              { f.open = false }

func (f *fake) Has(_ uint32, seq uint64) bool                          { return slices.Contains(f.steps, seq) }
func (f *fake) Gaps(_ uint32, _ uint64, _ func(uint64, uint64)) uint64 { return 0 }
func (f *fake) StoredSeq(uint32) (uint64, bool) {
	if len(f.steps) == 0 {
		return 0, false
	}
	return slices.Max(f.steps), true
}

type unlimited struct{ Reservation }

func (unlimited) End(bool) {}

// seal gives notice of an epoch whose cut is the given batch.
func (f *fake) seal(seq uint64, pins ...uint64) {
	f.epoch++
	f.state.Cut.Seq, f.state.CutEpoch = seq, f.epoch
	if f.hearsay {
		f.Heard(f.epoch, 0, pins)
	} else {
		f.Sealed(f.epoch, 0, pins)
	}
	f.copy.List()
	f.copy.SetState(&f.state, f.epoch)
}

// finish ends the running job, after edit has seen its attempt.
func (f *fake) finish(err error, edit func(*attempt)) {
	if len(f.running) != 1 {
		f.t.Fatalf("%d jobs are running, want one", len(f.running))
	}
	f.build = func(attempts []*attempt) error {
		a := attempts[0]
		if a.chore == repairing && err == nil {
			f.steps = append(f.steps, a.state.Cut.Seq)
		}
		a.storedSeq, a.stored = f.StoredSeq(0)
		a.err, a.base = err, &replica.Batch{Position: wire.Position{Seq: a.storedSeq}, Computed: replica.Computed{Version: new(store.Version)}}
		if edit != nil {
			edit(a)
		}
		return nil
	}
	job := f.running[0]
	job.Work()
	f.running = job.Done()
}

// finishPiece ends the running piece of a check.
func (f *fake) finishPiece(next []byte, err error) {
	if len(f.pieces) != 1 {
		f.t.Fatalf("%d pieces are running, want one", len(f.pieces))
	}
	f.checkSome = func(*store.Version, []byte, int) ([]byte, error) { return next, err }
	f.pieces[0].Work()
	f.pieces = f.pieces[0].Done()
}

var errNoPeer = errors.New("no peer has it")

var events = map[string]func(*fake){
	"found":             func(f *fake) { f.steps = []uint64{5}; f.copy.FoundStored(5) },
	"seal4":             func(f *fake) { f.seal(4) },
	"seal5":             func(f *fake) { f.seal(5) },
	"seal6":             func(f *fake) { f.seal(6) },
	"replaced":          func(f *fake) { f.state.Members, f.state.Leaving = []wire.Peer{2, 3, 4}, []wire.Peer{self} },
	"unlisted":          func(f *fake) { f.epoch++; f.Sealed(f.epoch, 0, nil); f.copy.Unlist() },
	"hearsay":           func(f *fake) { f.hearsay = true },
	"full":              func(f *fake) { f.full = true },
	"delivering":        func(f *fake) { f.delivering = true },
	"1s":                func(f *fake) { f.now += time.Second },
	"20s":               func(f *fake) { f.now += 20 * time.Second },
	"ok":                func(f *fake) { f.finish(nil, nil) },
	"fails":             func(f *fake) { f.finish(errNoPeer, nil) },
	"piece":             func(f *fake) { f.finishPiece([]byte("next"), nil) },
	"checked":           func(f *fake) { f.finishPiece(nil, nil) },
	"bad-page":          func(f *fake) { f.finishPiece(nil, store.ErrDamaged) },
	"no-files-to-check": func(f *fake) { f.finishPiece(nil, syscall.EMFILE) },
	"aside":             func(f *fake) { f.SetUnread(true, true) },
	"early":             func(f *fake) { f.finish(errNoPeer, func(a *attempt) { a.early = true }) },
	"pin-only":          func(f *fake) { f.finish(errNoPeer, func(a *attempt) { a.partly = true }) },
	"corrupt":           func(f *fake) { f.finish(store.ErrDamaged, nil) },
	"no-files":          func(f *fake) { f.finish(syscall.EMFILE, nil) },
	"newer":             func(f *fake) { f.finish(codec.ErrVersion, nil) },
	"too-large":         func(f *fake) { f.finish(ErrOversized, nil) },
	"bad-read":          func(f *fake) { f.FoundDamaged(0, store.ErrDamaged) },
	"commit":            func(f *fake) { f.copy.Commits++ },
	"committed":         func(f *fake) { f.copy.Commits-- },
	"erase":             func(f *fake) { f.steps = nil; f.Erase(f.copy) },
}

// play follows each event of a story with what a node's pass and review do.
func (f *fake) play(story string) {
	for name := range strings.FieldsSeq(story) {
		events[name](f)
		f.Advance(f.copy)
		f.Review(f.copy)
		f.pieces = append(f.pieces, f.startChecks()...)
		f.running = append(f.running, f.Start()...)
	}
}

const serving = "found ok seal5 checked "

func TestTransitions(t *testing.T) {
	for _, test := range []struct {
		name, story string
		state       State
		chore       chore
	}{
		{"a stored copy is loaded before any notice", "found", Stored, loading},
		{"it attests only after a notice", "found ok checked", Replaying, idle},
		{"but needs no check for that", "found ok seal5", Current, idle},
		{"unless it is suspect", "aside found ok seal5", Replaying, checking},
		{"and then serves", "aside found ok seal5 ok", Current, idle},
		{"a load outlasts a shortage", "found no-files 1s", Stored, loading},
		{"so does a check", "found ok seal5 no-files-to-check 1s checked", Current, idle},
		{"and that of a suspect", "aside found ok seal5 no-files 1s", Replaying, checking},
		{"a failed load is repaired", "found corrupt seal5 1s", Unusable, repairing},
		{"so is a failed check", "found ok seal5 bad-page", Unusable, repairing},
		{"and that of a suspect", "aside found ok seal5 corrupt", Unusable, repairing},
		{"a copy that is behind is repaired", "found ok seal6 1s ok", Current, idle},
		{"a new copy is repaired", "seal5", Absent, repairing},
		{"and then serves", "seal5 ok", Current, idle},
		{"unless the shard has moved on", "seal5 seal6 ok", Replaying, idle},
		{"a full node repairs nothing", "full seal5", Absent, idle},
		{"a failed repair rests", "seal5 fails", Absent, idle},
		{"an early one keeps its turn", "seal5 early", Absent, repairing},
		{"a pin alone is something stored", "seal5 pin-only", Unusable, idle},
		{"an oversized one rests for long", "seal5 too-large 1s", Absent, idle},
		{"and is then tried again", "seal5 too-large 20s", Absent, repairing},
		{"missing batches get some time", serving + "seal6", Current, idle},
		{"and more while they are coming", serving + "delivering seal6 20s", Current, idle},
		{"a copy serves while it is repaired", serving + "seal6 1s", Behind, repairing},
		{"and afterwards", serving + "seal6 1s ok", Current, idle},
		{"repair never goes back", "found ok seal4 20s", Replaying, idle},
		{"hearsay leads to repairs too", "hearsay found ok seal6 1s ok", Current, idle},
		{"a copy that is ahead of it is checked, and serves", "hearsay found ok seal4 checked", Current, idle},
		{"and is not repaired, even if it is damaged", "hearsay found corrupt seal4 20s", Unusable, idle},
		{"damage waits for the jobs", serving + "commit bad-read", Damaged, idle},
		{"and is then repaired", serving + "commit bad-read committed", Unusable, repairing},
		{"damage outlasts a repair under way", serving + "seal6 1s bad-read ok", Unusable, repairing},
		{"a reader cannot damage what it cannot read", "found ok bad-read", Replaying, idle},
		{"without a peer it goes back to its store", serving + "bad-read fails 20s fails 1s", Stored, loading},
		{"but only if that leads to the cut", serving + "seal6 1s fails 20s fails", Behind, idle},
		{"a former holder serves what it has", "found ok replaced seal6 checked", Current, idle},
		{"and is never repaired", "found corrupt replaced seal6 20s", Unusable, idle},
		{"an unlisted copy is left as it is", "found ok unlisted 20s", Replaying, idle},
		{"an erased one is copied anew", serving + "seal6 erase", Absent, repairing},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFake(t)
			f.play(test.story)
			if c := f.copy; c.state != test.state || c.chore != test.chore || f.open != c.Serves() || f.ended {
				t.Errorf("%s: got %v with chore %d, open %v, ended %v; want %v with chore %d",
					test.story, c.state, c.chore, f.open, f.ended, test.state, test.chore)
			}
		})
	}
}

func TestACopyServesOnlyOnceEveryPageIsHashed(t *testing.T) {
	for story, want := range map[string]bool{
		"found ok seal5":                                false,
		"found ok seal5 piece":                          false,
		"found ok seal5 piece checked":                  true,
		"found ok checked seal5":                        true,
		"found ok seal6 piece 1s ok":                    false, // Catching up hashes only what has changed.
		"found ok seal6 piece 1s ok checked":            true,
		"found ok seal5 bad-page ok":                    true, // Any other repair hashes all.
		"found ok seal5 bad-read checked":               false,
		"found ok seal5 bad-read fails 20s fails 1s ok": false,
		"found ok seal5 erase checked":                  false,
	} {
		f := newFake(t)
		if f.play(story); f.open != want || f.copy.Serves() != want || f.copy.Whole() != want {
			t.Errorf("%s: open=%v and serves=%v, want %v", story, f.open, f.copy.Serves(), want)
		}
	}
}

func TestARepairAfterDamageSkipsNoPage(t *testing.T) {
	f := newFake(t)
	f.play(serving + "seal6 1s bad-read ok")
	f.finish(nil, func(a *attempt) {
		if a.sound {
			t.Error("the repair trusts what is stored")
		}
	})
}

func TestACopyOfALaterReleaseEndsTheProcess(t *testing.T) {
	f := newFake(t)
	if f.play("found newer"); !f.ended {
		t.Error("the process goes on")
	}
}

func TestAHalfIsUncheckedIfItsParentIs(t *testing.T) {
	for story, want := range map[string]trust{"aside found ok": suspect, "found ok": unchecked, serving: checked} {
		f := newFake(t)
		f.play(story)
		half, split := f.Add(replica.New(replicaHost{}, self, 1, 1)), &replica.Retirement{Child: &replica.Batch{}}
		if !f.Adopt(half, f.copy, split) || half.trust != want {
			t.Errorf("%s: got %v, want %v", story, half.trust, want)
		}
		if f.Adopt(half, f.copy, split) {
			t.Errorf("%s: a half that has a base took another", story)
		}
	}
}

func TestWhatACopySaysOfAPin(t *testing.T) {
	const proves, lacks, unsure = "proves", "lacks", "unsure"
	for _, test := range []struct {
		name, story string
		pinnedSeq   uint64 // zero if the sealers have not named the cut
		doubted     bool
		want        string
	}{
		{"the store has it", serving, 5, false, proves},
		{"its cut is not known", serving, 0, false, unsure},
		{"the store lacks it", serving, 3, false, lacks},
		{"a read of it failed", serving, 5, true, lacks},
		{"the copy is not checked", "found ok", 5, false, unsure},
		{"there is no copy", "full", 5, false, lacks},
		{"a former holder has not checked its doubt", serving + "replaced", 5, true, unsure},
		{"a damaged former holder has its step", "found corrupt replaced", 5, false, unsure},
		{"a damaged former holder lacks its step", "found corrupt replaced", 3, false, lacks},
	} {
		f := newFake(t)
		f.play(test.story)
		if f.seal(5, 1); test.pinnedSeq != 0 {
			f.place(1, []uint32{0}, []wire.SealedShard{{ShardState: wire.ShardState{Cut: wire.Position{Seq: test.pinnedSeq}}}})
		}
		if test.doubted {
			f.DoubtPin(0, test.pinnedSeq)
		}
		got := proves
		for _, gap := range f.Manager.Gaps() {
			if gap.Pinned {
				got = map[bool]string{false: lacks, true: unsure}[gap.Unsure]
			}
		}
		if got != test.want {
			t.Errorf("%s: got %s, want %s", test.name, got, test.want)
		}
	}
}
