package e2e

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/client"
)

func TestAWatchFirstPrintsThePresentRecordsOnce(t *testing.T) {
	t.Parallel()
	c := Start(t)
	sh, random, state := shell{config: c.ConfigPath()}, rand.New(rand.NewPCG(5, 6)), filepath.Join(t.TempDir(), "state")
	first := churn(t, c.Client, random, 300)
	last := churn(t, c.Client, random, 300)
	watch := []string{"watch", "--prefix", watched, "--initial", "--state", state, fmt.Sprint("--since=", first)}

	mirror := map[string]string{}
	lines := sh.lines(t, 0, append(watch, fmt.Sprint("--until=", first))...)
	replay(t, mirror, lines[:len(lines)-1], nil)
	lines[len(lines)-1].want(t, "event", "initial", "epoch", first, "records", len(mirror))
	if want := watchedAt(t, c.Client, first); !maps.Equal(mirror, want) {
		t.Fatalf("at first: got %v, want %v", mirror, want)
	}
	replay(t, mirror, sh.lines(t, 0, append(watch, fmt.Sprint("--until=", last))...), func(object, uint64) {})
	if want := watchedAt(t, c.Client, last); !maps.Equal(mirror, want) {
		t.Errorf("at last: got %v, want %v", mirror, want)
	}
	sh.text(t, exitUsage, "watch", "--initial")
}

func TestAWatcherTakesMissedValuesAFewAtATime(t *testing.T) {
	t.Parallel()
	c := Start(t, shortWindow)
	w, err := c.Client.Watch(t.Context(), client.WatchOptions{Prefix: []byte(watched)})
	Check(t, err)
	// Small and empty values come first, and tell nothing about the size of the others.
	want := map[string]string{}
	var writes []client.Write
	for i := range 300 {
		key, value := fmt.Sprintf("%s%03d", watched, i), strings.Repeat(fmt.Sprint(i), i%3+i/200*80_000)
		want[key], writes = value, append(writes, client.Write{Key: []byte(key), Value: []byte(value)})
	}
	_, err = c.Client.Write(t.Context(), writes...)
	Check(t, err)
	root, err := c.Client.Root(t.Context())
	Check(t, err)
	awaitForgotten(t, c, root.Epoch)

	got := map[string]string{}
	var keys []string
	for last := pinnedWrite(t, c, "other", "1"); w.State().Signed.Epoch < last; {
		taken := map[uint64][]client.Change{}
		update, err := w.NextInParts(t.Context(), last, func(epoch uint64, part []client.Change) error {
			size := 0
			for _, change := range part {
				size += len(change.Value)
			}
			if taken[epoch] = append(taken[epoch], part...); size > 8<<20 {
				t.Errorf("a part has %d bytes", size)
			}
			return nil
		})
		Check(t, err)
		for _, change := range taken[update.Signed.Epoch] {
			got[string(change.Key)], keys = string(change.Value), append(keys, string(change.Key))
		}
	}
	if !maps.Equal(got, want) || !slices.Equal(keys, slices.Sorted(maps.Keys(want))) {
		t.Errorf("got the keys %q, want all %d in order with their values", keys, len(want))
	}
}
