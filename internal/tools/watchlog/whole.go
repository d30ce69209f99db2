package watchlog

import (
	"bytes"
	"crypto/sha256"
	"os"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
)

// A watch that has ended leaves a client.WatchState. One of format 3 or earlier that had steps to print left
//
//	stepsMagic, the steps that lead to the state, the state, the SHA-256 of all that, and a dot
//
// followed by one printedMark for each of the steps that had since been printed.
const (
	stepsMagic  = "shardroot watch 2\n"
	printedMark = "+"
)

// loadWhole reads a file that is no log. If that has steps, it makes a log of it.
func (l *Log) loadWhole() error {
	l.closeFile()
	data, err := os.ReadFile(l.path)
	if err != nil {
		return err
	}
	if !bytes.HasPrefix(data, []byte(stepsMagic)) {
		l.state, err = client.ParseWatchState(data)
		return err
	}
	steps, data, err := cutSteps(data)
	if err != nil {
		return err
	}
	if l.state, err = client.ParseWatchState(data); err != nil {
		return err
	}
	data, l.stateBytes = newLog(l.state)
	for _, e := range steps {
		e.step.Changes, e.step.start = len(e.changes), len(data)
		for i := range e.changes {
			data = frame.Append(data, &entry{kind: kindPart, changes: e.changes[i : i+1]})
		}
		e.step.end = len(data)
		data = frame.Append(data, &entry{kind: kindStep, step: e.step})
		l.unprinted = append(l.unprinted, e.step)
	}
	return l.replace(data)
}

// cutSteps returns the steps that are yet to be printed, each with its changes.
func cutSteps(data []byte) (steps []entry, state []byte, err error) {
	// A mark that a power cut left as a zero was being written, so its step was printed too.
	end := len(bytes.TrimRight(data, printedMark+"\x00")) - 1
	body, sum, printed := data[:max(0, end-sha256.Size)], data[max(0, end-sha256.Size):end], len(data)-end-1
	if want := sha256.Sum256(body); !bytes.Equal(sum, want[:]) {
		return nil, nil, errDamaged
	}
	err = codec.Decode(body, codec.Func(func(c *codec.C) {
		c.Magic(stepsMagic)
		codec.Each(c, &steps, func(c *codec.C, e *entry) {
			walkStep(c, &e.step)
			walkChanges(c, &e.changes)
		})
		c.Bytes(&state)
	}))
	if err != nil || printed > len(steps) {
		return nil, nil, errDamaged
	}
	return steps[printed:], state, nil
}
