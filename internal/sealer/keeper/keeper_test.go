package keeper_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/keeping"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

const path = "data/" + keeper.FileName

func mark(ballot, index uint64) *wire.KeeperMark {
	return &wire.KeeperMark{Mark: wire.SignedMark{LogMark: wire.LogMark{Ballot: wire.Ballot{Count: ballot}, Index: index}}}
}

func prepare(ballot uint64) *wire.KeeperPrepare {
	return &wire.KeeperPrepare{Prepared: mark(ballot, 0).Mark}
}

func TestAKeeperTakesNothingBelowItsPromise(t *testing.T) {
	var r wire.Register
	for i, step := range []struct {
		request                wire.Message
		promise, ballot, index uint64
	}{
		{&wire.KeeperSurvey{}, 0, 0, 0},
		{mark(1, 5), 1, 1, 5},
		{mark(1, 4), 1, 1, 5},
		{prepare(3), 3, 1, 5},
		{mark(1, 6), 3, 1, 5},
		{prepare(2), 3, 1, 5},
		{mark(2, 9), 3, 1, 5},
		{mark(3, 2), 3, 3, 2},
		{mark(4, 1), 4, 4, 1},
		{mark(3, 7), 4, 4, 1},
	} {
		keeper.Step(&r, step.request)
		if r.Promise().Count != step.promise || r.Mark.LogMark != mark(step.ballot, step.index).Mark.LogMark {
			t.Fatalf("step %d: promise %v and mark %v, want %+v", i, r.Promise(), r.Mark.LogMark, step)
		}
	}
}

// A bench is one keeper on a simulated disk, and what it last told a sealer.
type bench struct {
	*sim.World
	*sim.Process
	t      *testing.T
	answer *wire.KeeperAnswer
	exit   error
}

func newBench(t *testing.T, seed uint64) *bench {
	b := &bench{World: sim.New(t, seed), t: t}
	b.Process = b.Add(1, func(env machine.Env, fs vfs.FS) (machine.Machine, error) { return keeping.Open(env, fs, "data") })
	b.Exited = func(err error) { b.exit = err }
	b.Outside = func(_, _ wire.Peer, m wire.Message) { b.answer = m.(*wire.KeeperAnswer) }
	b.start()
	return b
}

func (b *bench) start() {
	b.Start()
	b.Run(time.Second)
}

// ask returns the index that the keeper then shows, or -1 if it is silent.
func (b *bench) ask(m wire.Message) int {
	b.answer = nil
	b.Send(wire.Sealer(1), 1, m)
	if b.Run(time.Second); b.answer == nil {
		return -1
	}
	return int(b.answer.Mark.Index)
}

func (b *bench) want(m wire.Message, index int) {
	b.t.Helper()
	if got := b.ask(m); got != index {
		b.t.Fatalf("it shows index %d, want %d (-1 is silence); it ended with %v", got, index, b.exit)
	}
}

var survey = &wire.KeeperSurvey{Round: 1}

func TestNoCrashTakesBackAnAnswer(t *testing.T) {
	for seed := range uint64(40) {
		b := newBench(t, seed)
		shown := 0
		for index := range uint64(30) {
			if b.Chance(40) {
				b.Disk.CrashAfter(1+b.Rand.IntN(4), []func(){b.Kill, b.CutPower}[b.Rand.IntN(2)])
			}
			b.Disk.FailSync = b.Chance(10)
			shown = max(shown, b.ask(mark(1, index+1)))
			if b.Disk = (sim.Disk{Files: b.Disk.Files}); b.Chance(30) {
				b.CutPower()
			}
			b.start()
			got := b.ask(survey)
			if got < shown {
				t.Fatalf("seed %d: it shows index %d after %d", seed, got, shown)
			}
			shown = got
		}
	}
}

func TestAKeeperNeedsNoRoomAndOutlastsDamage(t *testing.T) {
	for seed := range uint64(40) {
		b := newBench(t, seed)
		b.Disk.Full = true
		for index := range 3 + int(seed%2) {
			b.want(mark(1, uint64(index+1)), index+1)
		}
		b.CutPower()
		data, err := durable.ReadFile(b.Disk.Files.FS(), path)
		data[int(seed/2%4)*len(data)/4+b.Rand.IntN(200)] ^= 1
		if err := errors.Join(err, durable.WriteFile(b.Disk.Files.FS(), path, data)); err != nil {
			t.Fatal(err)
		}
		b.start()
		b.want(survey, 3+int(seed%2))
	}
}

func TestAKeeperThatCannotReadIsSilentAndForgetsNothing(t *testing.T) {
	for _, failing := range []sim.Call{sim.Open, sim.Read} {
		b := newBench(t, 1)
		b.want(mark(2, 7), 7)
		b.CutPower()
		b.Disk.Fault = func(call sim.Call, name string) error {
			if call == failing && name == path {
				return syscall.EIO
			}
			return nil
		}
		b.start()
		b.want(survey, -1)
		b.want(mark(1, 9), -1)
		b.Disk.Fault = nil
		b.ask(survey)
		b.want(survey, 7)
	}
}

func TestAKeeperStartsOnAnEmptyDiskWhoseReadsFail(t *testing.T) {
	b := newBench(t, 1)
	b.CutPower()
	b.Disk = sim.Disk{Files: sim.NewFiles(), Fault: func(call sim.Call, name string) error {
		if call == sim.Open && name == path {
			return syscall.EIO
		}
		return nil
	}}
	b.start()
	b.Disk.Fault = nil
	b.ask(survey)
	b.want(mark(1, 1), 1)
}

func TestAKeeperWhoseDiskHangsAnswersNoSurvey(t *testing.T) {
	b := newBench(t, 1)
	b.Disk.Stalled = true
	b.want(mark(1, 1), -1)
	b.want(survey, -1)
	b.Disk.Stalled = false
	b.want(survey, 1)
}

func TestAKeeperWritesADeletedFileAnew(t *testing.T) {
	b := newBench(t, 1)
	if err := b.Disk.Files.FS().Remove(path); err != nil {
		t.Fatal(err)
	}
	b.want(mark(1, 1), 1)
	b.CutPower()
	b.start()
	b.want(survey, 1)
}

func TestOnlyASealerIsHeeded(t *testing.T) {
	b := newBench(t, 1)
	b.Send(2, 1, mark(9, 9))
	b.want(survey, 0)
}

func TestAFileOfALaterVersionStopsTheStart(t *testing.T) {
	b := newBench(t, 1)
	b.CutPower()
	later := frame.Append(nil, codec.Func(func(c *codec.C) { c.Version(255) }))
	if err := durable.WriteFile(b.Disk.Files.FS(), path, later); err != nil {
		t.Fatal(err)
	}
	if b.start(); !errors.Is(b.exit, codec.ErrVersion) {
		t.Errorf("it ended with %v, want %v", b.exit, codec.ErrVersion)
	}
}

// A node that has never been a keeper writes a root only now and then, and has the later ones once its WAL is replayed.
func TestTheNewestRootIsShownFromTheStart(t *testing.T) {
	for marked, rest := range []time.Duration{3 * time.Minute, time.Second} {
		b := newBench(t, 1)
		if marked > 0 {
			b.want(mark(1, 1), 1)
		}
		for epoch, root := range []string{"", "one", "two", "three"} {
			service := b.Machine.(*keeping.Service)
			service.Store(keeping.Root{Epoch: uint64(epoch), Signed: []byte(root)})
			service.Logged(uint64(epoch))
			b.Run(rest)
		}
		b.CutPower()
		b.start()
		if b.want(survey, marked); string(b.answer.Root) != "three" {
			t.Errorf("with roots %v apart it shows the root %q, want the third", rest, b.answer.Root)
		}
	}
}

func FuzzFile(f *testing.F) {
	f.Add(frame.Append(nil, codec.Func(func(c *codec.C) { c.Version(1) })))
	f.Fuzz(func(t *testing.T, data []byte) {
		b := newBench(t, 1)
		b.CutPower()
		if err := durable.WriteFile(b.Disk.Files.FS(), path, append([]byte(nil), data...)); err != nil {
			t.Fatal(err)
		}
		if b.start(); b.ask(survey) < 0 && !errors.Is(b.exit, codec.ErrVersion) {
			t.Errorf("it is silent, and ended with %v", b.exit)
		}
	})
}
