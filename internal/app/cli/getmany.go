package cli

import (
	"bufio"
	"context"
	"fmt"
	"strings"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/verify"
)

// getMany is get --keys-from.
func (a *app) getMany(ctx context.Context, path string, options []client.ReadOption, save string) error {
	keys, err := a.readKeys(path)
	if err != nil {
		return err
	}
	c, err := a.connect(client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	many, err := c.GetMany(ctx, keys, options...)
	if err != nil {
		return clientError(err)
	}
	if err := saveReceipt(ctx, c, save, many.Receipt(), many.Basis); err != nil {
		return err
	}
	return a.showAnswers(keys, many.Answers, basisOfRead(many.Basis), many.Parts)
}

// readKeys reads one key from each line that is not blank.
func (a *app) readKeys(path string) (keys [][]byte, err error) {
	lines, err := a.readLines(path)
	if err != nil {
		return nil, err
	}
	for i, line := range lines {
		if strings.Trim(line, " \t") == "" {
			continue
		}
		key, err := a.key(line)
		if err == nil {
			err = verify.ValidateKey(key)
		}
		if err != nil {
			return nil, usageErrorf("%s, line %d: %w", path, i+1, err)
		}
		keys = append(keys, key)
	}
	if len(keys) == 0 {
		return nil, usageErrorf("%s has no keys", path)
	}
	return keys, nil
}

// showAnswers prints a line for each key. Keys share their proofs, so each is
// given an even share of its part's bytes.
func (a *app) showAnswers(keys [][]byte, answers []verify.Answer, at basis, parts []verify.Part) error {
	shares, total, present := make([]int, len(keys)), 0, 0
	for _, part := range parts {
		total += len(part.Proof)
		for j, i := range part.Indexes {
			shares[i] = (len(part.Proof) + j) / len(part.Indexes)
		}
	}
	// A write for each line would take longer than the proofs did.
	out, buffered := bufio.NewWriterSize(a.stdout, 1<<16), *a
	buffered.stdout = out
	for i, key := range keys {
		answer := &answers[i]
		text := "absent\t" + a.showKey(key)
		if answer.Present {
			text, present = fmt.Sprintf("present\t%s\t%s", a.showKey(key), inline(answer.Value)), present+1
		}
		if err := buffered.print(answerOf(key, answer, at, shares[i]), "%s", text); err != nil {
			return err
		}
	}
	if err := out.Flush(); err != nil || a.json {
		return err
	}
	return a.print(nil, "%s proven, %d present and %d absent, %v; proof of %d bytes", count(len(keys), "key"), present, len(keys)-present, at, total)
}
