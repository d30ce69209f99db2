package cli

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func init() { register(groupOperate, retainCommand) }

const day = 24 * time.Hour

// parseLongDuration reads what time.ParseDuration does, after any whole days, and nothing negative.
func parseLongDuration(text string) (d time.Duration, err error) {
	var days uint64
	digits, rest, hasDays := strings.Cut(text, "d")
	if !hasDays {
		rest = text
	} else if days, err = strconv.ParseUint(digits, 10, 16); err == nil && rest == "" {
		return time.Duration(days) * day, nil
	}
	if err == nil {
		d, err = time.ParseDuration(rest)
	}
	if total := d + time.Duration(days)*day; err == nil && d >= 0 && total >= 0 {
		return total, nil
	}
	return 0, fmt.Errorf("%q is not a length of time such as 30d, 12h or 90m", text)
}

func showLongDuration(d time.Duration) string {
	if d == wire.Forever {
		return "forever"
	} else if d >= day && d%day == 0 {
		return fmt.Sprintf("%dd", d/day)
	}
	return d.String()
}

func retainCommand(a *app) *cobra.Command {
	cmd := withOperator(&cobra.Command{
		Use:   "retain [TIME | forever]",
		Short: "Set or show how long the archives keep each epoch provable",
		Long: "Set how long the archives keep each epoch provable, with its values, deleted ones included. Once it\n" +
			"has returned, no archive serves what has expired, and that is gone for good. It takes about 15 seconds if an\n" +
			"archive is down. What is left out stays as it is.\n\n" +
			"In a TIME, m is for minutes and d for days. At a terminal it asks before it gives up archived epochs.",
		Example: "  shardroot retain 30d\n  shardroot retain forever --disk 4TB --hold 2h",
		Args:    cobra.MaximumNArgs(1),
	})
	change := wire.Retention{For: -1, Hold: -1, DiskBytes: -1}
	hold := cmd.Flags().String("hold", "", "lengthen the proof window by up to this `time` for an archive that is behind (at first 1h)")
	disk := cmd.Flags().String("disk", "", "let the oldest epochs go early once an archive has this `size`, or none (at first none)")
	yes := cmd.Flags().Bool("yes", false, "give up epochs without asking, as it does anyhow without a terminal")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if len(args) == 1 {
			if change.For, err = parseLongDuration(args[0]); args[0] == "forever" {
				change.For, err = wire.Forever, nil
			} else if err == nil && change.For == 0 {
				err = errors.New("a retention is longer than zero; 'shardroot remove' retires an archive")
			}
		}
		if *hold != "" && err == nil {
			if change.Hold, err = parseLongDuration(*hold); err == nil && change.Hold > wire.MaxHold {
				err = fmt.Errorf("--hold is at most %s", showLongDuration(wire.MaxHold))
			}
		}
		if *disk != "" && err == nil {
			change.DiskBytes, err = parseDiskBudget(*disk)
		}
		if err != nil {
			return withCode(exitUsage, err)
		}
		var expired *expiry
		if len(args) == 1 || *hold+*disk != "" {
			if expired, err = a.retain(cmd, change, !*yes && a.atTerminal()); err != nil {
				return err
			}
		}
		return a.printRetention(cmd, expired)
	}
	return cmd
}

// minDiskBudget refuses a size whose unit was left out, which would delete the history.
const minDiskBudget = 1e6

func parseDiskBudget(text string) (int64, error) {
	if text == "none" {
		return 0, nil
	}
	bytes, err := humanize.ParseBytes(text)
	if err != nil || bytes < minDiskBudget || bytes > math.MaxInt64 {
		return 0, fmt.Errorf("--disk takes none, or a size from 1MB on, such as 4TB, and not %q", text)
	}
	return int64(bytes), nil
}

func (a *app) printRetention(cmd *cobra.Command, expired *expiry) error {
	roster, err := a.awaitReports(cmd, expired)
	if err != nil {
		return err
	}
	r, budget := roster.Archives.Retention, "none"
	if r.DiskBytes > 0 {
		budget = humanize.Bytes(uint64(r.DiskBytes))
	}
	if len(roster.Archives.All) == 0 {
		a.warn("there is no archive, so only the proof window is kept; 'shardroot invite --archive' adds one")
	}
	object := map[string]any{"retain": showLongDuration(r.For), "hold": showLongDuration(r.Hold), "disk_bytes": r.DiskBytes}
	text := fmt.Sprintf("retention %s, hold %s, disk budget %s", object["retain"], object["hold"], budget)
	if expired == nil {
		return a.print(object, "%s", text)
	}
	object["first_epoch"] = expired.first
	err = a.print(object, "%s\n%v", text, expired)
	for _, note := range expired.stillKept(roster) {
		a.warn("%s", note)
	}
	return err
}
