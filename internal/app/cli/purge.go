package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/operator"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/wait"
	"github.com/shardroot/shardroot/verify"
)

// This file shortens the retention. Archives let an epoch expire only once it is too old both by its root's time and by the count
// of epochs, so that a wrong clock deletes nothing. After a pause of the roots the count is behind, and would keep what is to be purged.

const (
	// datingTimeout bounds the search of the roots, without which a retention is set all the same.
	datingTimeout = 15 * time.Second
	// clocksAgree is how far the newest root may be dated ahead of this machine's clock, for its date to be believed.
	clocksAgree = 10 * time.Second
	// longestPurge is the longest retention that goes by the roots' times alone. So it is the most that wrong dates can cost.
	longestPurge = time.Hour
	// reportPatience is how many epochs after a change each archive takes to report that it has backed up a later one.
	reportPatience = wire.ReportEpochs + 3
	rosterPoll     = 100 * time.Millisecond
)

// An expiry is what a shorter retention gives up.
type expiry struct {
	// first is the first epoch that stays, and since the time of its root.
	first uint64
	since time.Time
	// step, unless zero, is the retention that reaches first by the count of epochs.
	step time.Duration
	// undated says why first is only the latest that it can be.
	undated error
	// changed is the newest epoch as of the change, which was asked for at changedAt.
	changed   uint64
	changedAt time.Time
}

func (e *expiry) String() string {
	switch {
	case e.undated != nil:
		return fmt.Sprintf("the first epoch that stays is %d or an earlier one, since the roots' times could not be checked: %v", e.first, e.undated)
	case e.first == verify.LogStart(e.first):
		return "no epoch is that old, so all stay"
	}
	return fmt.Sprintf("the first epoch that stays is %d, of %s", e.first, e.since.UTC().Format(time.RFC3339))
}

// expiryUnder returns what a retention leaves now.
func (a *app) expiryUnder(ctx context.Context, d *wire.Archives, span time.Duration) *expiry {
	ctx, cancel := context.WithTimeout(ctx, datingTimeout)
	defer cancel()
	byCount := func(until uint64) uint64 {
		return max(wire.PastRetention{For: span, Until: until}.First(d.EpochInterval), verify.LogStart(until))
	}
	undated := func(err error) *expiry { return &expiry{first: byCount(d.Epoch), undated: err} }
	c, err := a.connect(client.Options{})
	if err != nil {
		return undated(err)
	}
	defer c.Close()
	latest, err := c.Root(ctx, client.MinEpoch(d.Epoch))
	if err != nil {
		return undated(err)
	} else if ahead := time.Until(latest.Time); ahead > clocksAgree {
		return undated(fmt.Errorf("the newest is %v ahead of this machine's clock", ahead.Round(time.Second)))
	}
	last, err := c.RootAt(ctx, latest.Time.Add(-span-time.Millisecond))
	if errors.Is(err, client.ErrOutsideWindow) || err == nil && verify.LogOf(last.Epoch) != verify.LogOf(latest.Epoch) {
		return &expiry{first: verify.LogStart(latest.Epoch)}
	} else if err != nil {
		return undated(err)
	}
	e := &expiry{first: min(last.Epoch+1, latest.Epoch)}
	if counted := byCount(latest.Epoch); e.first > counted && span <= longestPurge {
		e.step = max(time.Duration(latest.Epoch-e.first)*d.EpochInterval, time.Millisecond)
	} else {
		e.first = min(e.first, counted)
	}
	first, err := c.Root(ctx, client.AtEpoch(e.first))
	if err != nil {
		return undated(err)
	}
	e.since = first.Time
	return e
}

// retain changes the retention. If that becomes shorter, it returns what has expired.
func (a *app) retain(cmd *cobra.Command, change wire.Retention, ask bool) (e *expiry, _ error) {
	ctx := cmd.Context()
	op, err := a.operator(cmd)
	if err != nil {
		return nil, err
	}
	roster, err := op.Roster(ctx, 0)
	if err != nil {
		return nil, operatorError(err)
	}
	d := &roster.Archives
	if len(d.All) > 0 && change.For > 0 && (change.For < d.Retention.For || change.For == d.Retention.For && change.For <= longestPurge) {
		e = a.expiryUnder(ctx, d, change.For)
	}
	if losses := lossesBy(change, e, d); ask && len(losses) > 0 {
		if !a.agrees(ctx, strings.Join(losses, "\n")+"\nThat cannot be undone.") {
			return nil, errors.New("the retention stays as it was")
		}
		return a.retain(cmd, change, false) // Time has passed.
	}
	if e == nil {
		_, err = setRetention(ctx, op, change)
		return nil, operatorError(err)
	} else if e.changedAt = time.Now(); e.step == 0 {
		e.changed, err = setRetention(ctx, op, change)
		return e, operatorError(err)
	}
	// What the first change lets expire stays so. The second follows whatever happens, and its wait covers both.
	ctx = context.WithoutCancel(ctx)
	stepped := commitRetention(ctx, op, e.step)
	e.changed, err = setRetention(ctx, op, change)
	if err := errors.Join(operatorError(err), operatorError(stepped)); err != nil {
		return nil, fmt.Errorf("%w\nThe retention may have been left at %v, so run this again", err, e.step)
	}
	return e, nil
}

func setRetention(ctx context.Context, op *operator.Operator, r wire.Retention) (epoch uint64, _ error) {
	return op.Amend(ctx, wire.Amendment{Archive: &wire.ArchiveChange{Retain: &r}})
}

// commitRetention does not wait for the archives to hear of one, since each epoch that is sealed while it is in force costs another.
func commitRetention(ctx context.Context, op *operator.Operator, span time.Duration) error {
	ctx, stop := context.WithCancel(ctx)
	var watching errgroup.Group
	watching.Go(func() error {
		for wait.For(ctx, rosterPoll) {
			if roster, err := op.Roster(ctx, 0); err == nil && roster.Archives.Retention.For == span {
				stop()
				return nil
			}
		}
		return ctx.Err()
	})
	_, err := setRetention(ctx, op, wire.Retention{For: span, Hold: -1, DiskBytes: -1})
	if stop(); watching.Wait() == nil {
		return nil
	}
	return err
}

// isStuck reports whether an archive has yet to back up an epoch from after the change. Its earlier objects stay until then.
func (e *expiry) isStuck(archive wire.ArchiveInfo) bool { return archive.Backup.End <= e.changed+1 }

// awaitReports returns a roster in which each archive has had the time to show that it is not stuck.
// One that has just failed, or has just lost a shard, would pass for sound in an earlier one.
func (a *app) awaitReports(cmd *cobra.Command, e *expiry) (*wire.Roster, error) {
	for {
		roster, err := a.roster(cmd)
		if err != nil {
			return nil, err
		}
		d := &roster.Archives
		if e == nil || e.first == verify.LogStart(e.first) || !slices.ContainsFunc(d.All, e.isStuck) ||
			time.Since(e.changedAt) > reportPatience*d.EpochInterval+time.Second || !wait.For(cmd.Context(), d.EpochInterval/2) {
			return roster, nil
		}
	}
}

// lossesBy says which archived epochs a change gives up. e is nil unless it shortens the retention.
func lossesBy(change wire.Retention, e *expiry, d *wire.Archives) (losses []string) {
	var kept []wire.Epochs
	for _, archive := range d.All {
		kept = append(kept, archive.Kept...)
		if budget := change.DiskBytes; budget > 0 && budget < archive.Bytes && (d.Retention.DiskBytes == 0 || budget < d.Retention.DiskBytes) {
			losses = append(losses, fmt.Sprintf("%v takes %s, and will give up its oldest epochs to come near %s.",
				archive.ID, humanize.Bytes(uint64(archive.Bytes)), humanize.Bytes(uint64(budget))))
		}
	}
	if e != nil {
		if lost := wire.SetOf(kept...).Within(wire.Epochs{End: e.first}); len(lost) > 0 {
			losses = append(losses, fmt.Sprintf("The archives will keep only the last %s, and give up epochs %d to %d, for every key.",
				inWords(change.For), lost[0].First, lost[len(lost)-1].End-1))
		}
	}
	return losses
}

// inWords spells a unit out, since 6m may have been meant as months.
func inWords(d time.Duration) string {
	for _, unit := range []struct {
		name   string
		length time.Duration
	}{{"day", day}, {"hour", time.Hour}, {"minute", time.Minute}, {"second", time.Second}} {
		if d%unit.length == 0 {
			return count(int(d/unit.length), unit.name)
		}
	}
	return d.String()
}

// stillKept says where something of the expired epochs is left.
func (e *expiry) stillKept(roster *wire.Roster) (notes []string) {
	d, expired := &roster.Archives, wire.Epochs{First: verify.LogStart(e.first), End: e.first}
	note := func(holds bool, format string, args ...any) {
		if holds && expired.First < expired.End {
			notes = append(notes, fmt.Sprintf(format, args...))
		}
	}
	if verify.LogOf(e.first) > 0 {
		notes = append(notes, "the backup KEEPS the objects from before the registry was recovered, until you delete them")
	}
	note(d.WindowStart < e.first, "the nodes still prove the epochs from %d on, until their window or the hold has passed", d.WindowStart)
	note(slices.ContainsFunc(roster.Pins, func(p wire.Pin) bool { return p.Epoch < e.first }), "the nodes still prove earlier epochs that are pinned; 'shardroot pin' lists them")
	for _, leased := range d.Leased.Within(expired) {
		note(true, "epoch %d stays until its export or audit has ended", leased.First)
	}
	for _, archive := range d.All {
		b := archive.Backup
		switch {
		case !d.Up(&archive):
			note(true, "%v is down, and KEEPS those epochs on its disk and in its backup until it is back, or removed", archive.ID)
		case archive.Seen <= e.changed:
			note(true, "%v has fallen silent, and KEEPS those epochs on its disk and in its backup until it is back, or removed", archive.ID)
		case b.Trouble > wire.BackupUnfinished:
			note(true, "%v KEEPS objects of those epochs for as long as its backup fails", archive.ID)
		case e.isStuck(archive):
			note(true, "%v KEEPS objects of those epochs until a later backup is whole for every range, since the last whole one is never deleted", archive.ID)
		}
		note(archive.Full, "%v KEEPS those epochs until it has room to copy the later ones, or those have expired too", archive.ID)
		note(archive.DamagedVolumes > 0, "%v KEEPS those epochs in a damaged volume until it has copied the later ones, and serves them to nobody", archive.ID)
	}
	return notes
}

func (a *app) atTerminal() bool {
	input, _ := a.stdin.(io.Writer) // A terminal is a file.
	return isTerminal(input) && isTerminal(a.stderr)
}

// agrees puts a question to the user, who must answer yes.
func (a *app) agrees(ctx context.Context, warning string) bool {
	fmt.Fprintf(a.stderr, "%s Type yes to go on: ", warning)
	answer := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(a.stdin).ReadString('\n') // The end of the input is a no.
		answer <- line
	}()
	select {
	case line := <-answer:
		return strings.EqualFold(strings.TrimSpace(line), "yes")
	case <-ctx.Done():
		return false
	}
}
