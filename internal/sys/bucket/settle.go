package bucket

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file lets several writers agree on one object. Some servers refuse conditional puts, and some pass over the condition, so
// it rests only on this: a listing or a read shows what was put before it began. It is Disk Paxos, with the store as the one disk.
//
// A writer announces a ballot with an empty object, and then proposes under it the object of the highest earlier proposal, or else its
// own. If no higher ballot has been announced by then, every later proposal is that object, so it may be stored under its name.

const (
	// BallotsSuffix ends the name of the folder, beside the object, in which the writers meet.
	BallotsSuffix  = ".ballots"
	proposalSuffix = ".proposed"
	// A writer that was outbid waits up to this long, times the number of its tries.
	outbidPause = 500 * time.Millisecond
)

var errOutbid = errors.New("another writer has a higher ballot")

// Settle stores data under a name that is never replaced, unless another call's data is chosen. It returns the object, which
// is the same for all callers. After an error data may still be chosen, by a later call. mostBytes bounds what it reads.
func Settle(ctx context.Context, s Creator, name string, data []byte, mostBytes int64) ([]byte, error) {
	return SettleIf(ctx, s, name, data, mostBytes, func([]byte) error { return nil })
}

// SettleIf is Settle that ends with the error of mayAdopt, where it would finish another's proposal. That may be of any age.
func SettleIf(ctx context.Context, s Creator, name string, data []byte, mostBytes int64, mayAdopt func(proposal []byte) error) ([]byte, error) {
	e := &election{s, name, mostBytes, mayAdopt}
	for try := 1; ; try++ {
		if stored, err := Get(ctx, s, name, mostBytes); !errors.Is(err, fs.ErrNotExist) {
			return stored, err
		}
		stored, err := e.run(ctx, data)
		if !errors.Is(err, errOutbid) {
			return stored, err
		} else if !wait.For(ctx, mathrand.N(time.Duration(try)*outbidPause)) {
			return nil, ctx.Err()
		}
	}
}

type election struct {
	store     Creator
	name      string
	mostBytes int64
	mayAdopt  func([]byte) error
}

func (e *election) path(file string) string { return e.name + BallotsSuffix + "/" + file }

// look returns the highest ballot and the highest with a proposal. Their names sort as they do.
func (e *election) look(ctx context.Context) (announced, proposed string, all []Entry, err error) {
	all, err = e.store.List(ctx, e.name+BallotsSuffix)
	for _, entry := range all {
		ballot, isProposal := strings.CutSuffix(entry.Name, proposalSuffix)
		if roundOf(ballot) == 0 {
			continue
		} else if announced = max(announced, ballot); isProposal {
			proposed = max(proposed, ballot)
		}
	}
	return announced, proposed, all, err
}

// roundOf returns zero for a name that is no ballot's.
func roundOf(ballot string) uint64 {
	digits, _, _ := strings.Cut(ballot, "-")
	round, err := strconv.ParseUint(digits, 10, 32)
	if err != nil || len(digits) != 10 || strings.Contains(ballot, ".") {
		return 0
	}
	return round
}

// write puts one of a ballot's objects, and returns errOutbid unless that ballot is then the highest.
func (e *election) write(ctx context.Context, ballot, suffix string, data []byte) (proposed string, all []Entry, _ error) {
	if err := e.store.Put(ctx, e.path(ballot+suffix), bytes.NewReader(data)); err != nil {
		return "", nil, err
	}
	announced, proposed, all, err := e.look(ctx)
	if err == nil && announced != ballot { // A lower one means that a winner has cleared the folder.
		err = errOutbid
	}
	return proposed, all, err
}

func (e *election) run(ctx context.Context, data []byte) ([]byte, error) {
	highest, _, _, err := e.look(ctx)
	if err != nil {
		return nil, err
	}
	ballot := fmt.Sprintf("%010d-%s", roundOf(highest)+1, rand.Text())
	proposed, _, err := e.write(ctx, ballot, "", nil)
	if err == nil && proposed != "" {
		if data, err = Get(ctx, e.store, e.path(proposed+proposalSuffix), e.mostBytes); errors.Is(err, fs.ErrNotExist) {
			err = errOutbid
		} else if err == nil {
			err = e.mayAdopt(data)
		}
	}
	if err != nil {
		return nil, err
	}
	_, all, err := e.write(ctx, ballot, proposalSuffix, data)
	if err != nil {
		return nil, err
	}
	// Ballots are cleared only once the object is there. So if it is not, the listings above have missed none.
	stored, err := Get(ctx, e.store, e.name, e.mostBytes)
	if errors.Is(err, fs.ErrNotExist) {
		stored, err = e.publish(ctx, data)
	}
	if err != nil {
		return nil, err
	}
	for _, entry := range all {
		_ = e.store.Delete(ctx, e.path(entry.Name)) // One that stays does no harm.
	}
	_ = e.store.Delete(ctx, e.name+BallotsSuffix)
	return stored, nil
}

// publish stores the chosen object. The condition is for writers of release 17d23150, which go by that alone.
func (e *election) publish(ctx context.Context, chosen []byte) ([]byte, error) {
	err := e.store.Create(ctx, e.name, bytes.NewReader(chosen))
	if errors.Is(err, errors.ErrUnsupported) {
		err = e.store.Put(ctx, e.name, bytes.NewReader(chosen))
	}
	if err != nil && !errors.Is(err, ErrExists) {
		return nil, err
	}
	return Get(ctx, e.store, e.name, e.mostBytes)
}
