package cli

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/sys/lockfile"
	"github.com/shardroot/shardroot/internal/sys/userfile"
	"github.com/shardroot/shardroot/verify"
)

// The file of watch --state is a client.WatchState, unless it also has steps to print. Then it is
//
//	watchStepsMagic, the steps that lead to the state, the state, the SHA-256 of all that, and a dot
//
// followed by one more byte for each of the steps that has since been printed.
const (
	watchStepsMagic = "shardroot watch 2\n"
	watchStepsEnd   = '.'
	printedMark     = "+"
)

// A watchPlace is an epoch, and how many records the prefix had in it.
type watchPlace struct {
	signed  *verify.SignedRoot
	records int
}

// A watchStep is all that is printed for one client.Update.
type watchStep struct {
	from     watchPlace
	to       *verify.SignedRoot
	changes  []client.Change
	keysOnly bool
}

func walkStep(c *codec.C, s *watchStep) {
	walkSignedRoot(c, &s.from.signed)
	codec.Int(c, &s.from.records)
	walkSignedRoot(c, &s.to)
	c.Bool(&s.keysOnly)
	codec.Each(c, &s.changes, func(c *codec.C, change *client.Change) {
		c.Bytes(&change.Key)
		c.Bool(&change.Deleted)
		c.Fixed(change.ValueHash[:])
		c.Bytes(&change.Value)
	})
}

func walkSignedRoot(c *codec.C, signed **verify.SignedRoot) {
	var data []byte
	if !c.Decoding() {
		data = (*signed).Bytes()
	}
	if c.Bytes(&data); c.Decoding() {
		var err error
		if *signed, err = verify.ParseSignedRoot(data); err != nil {
			c.Fail("not a signed root")
		}
	}
}

func stepsAndState(steps *[]watchStep, state *[]byte) codec.Walker {
	return codec.Func(func(c *codec.C) {
		c.Magic(watchStepsMagic)
		codec.Each(c, steps, walkStep)
		c.Bytes(state)
	})
}

// A watchFile is one watch's own until it is closed.
type watchFile struct {
	path string
	lock *lockfile.Held
}

func openWatchFile(path string) (*watchFile, error) {
	lock, err := lockfile.LockFile(userfile.Target(path))
	if err != nil {
		return nil, err
	}
	_ = userfile.Tidy(path) // What stays costs only room.
	return &watchFile{path, lock}, nil
}

func (f *watchFile) close() { _ = f.lock.Close() }

// read returns the saved state, or nil if there is none, and the steps that are yet to be printed.
func (f *watchFile) read() (*client.WatchState, []watchStep, error) {
	data, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	var steps []watchStep
	if bytes.HasPrefix(data, []byte(watchStepsMagic)) {
		// A mark that a power cut left as a zero was being written, so its step was printed too.
		end := len(bytes.TrimRight(data, printedMark+"\x00")) - 1
		body, sum, printed := data[:max(0, end-sha256.Size)], data[max(0, end-sha256.Size):end], len(data)-end-1
		if want := sha256.Sum256(body); !bytes.Equal(sum, want[:]) || codec.Decode(body, stepsAndState(&steps, &data)) != nil || printed > len(steps) {
			return nil, nil, fmt.Errorf("%s: the state file is damaged", f.path)
		}
		steps = steps[printed:]
	}
	state, err := client.ParseWatchState(data)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", f.path, err)
	}
	return state, steps, nil
}

func (f *watchFile) write(state *client.WatchState, unprinted []watchStep) error {
	data := state.Bytes()
	if len(unprinted) > 0 {
		data = codec.Append(nil, stepsAndState(&unprinted, new(data)))
		sum := sha256.Sum256(data)
		data = append(append(data, sum[:]...), watchStepsEnd)
	}
	return userfile.Write(f.path, data, 0o666)
}

// notePrinted durably strikes off the first step that is left.
func (f *watchFile) notePrinted() error {
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString(printedMark)
	return errors.Join(err, file.Sync(), file.Close())
}
