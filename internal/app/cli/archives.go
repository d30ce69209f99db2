package cli

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
)

func init() {
	register(groupOperate, archivesCommand)
	register(groupOperate, retainCommand)
	register(groupOperate, func(a *app) *cobra.Command { return processCommand(a, pki.Archive) })
}

func archivesCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "archives",
		Short: "List the archives, with their keys, epochs, lag, gaps, bytes and backups",
		Long:  "List the archives as they last reported, which is a few epochs ago. This needs no credential.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := a.connect(client.Options{})
			if err != nil {
				return err
			}
			defer c.Close()
			status, err := c.Status(cmd.Context())
			if err != nil {
				return clientError(err)
			}
			if len(status.Archives) == 0 && !a.json {
				return a.print(nil, "there is no archive; 'shardroot invite --archive' adds one")
			}
			for _, archive := range status.Archives {
				if err := a.print(archive, "%-10s %-28s %s", inline([]byte(archive.Name)), inline([]byte(archive.URL)), a.describeArchive(archive)); err != nil {
					return err
				}
			}
			for _, r := range status.ThinRanges {
				a.warn("%s: followed in %s, and two would survive the loss of one", a.describeKeys(r.LoHex, r.HiHex), count(r.Copies, "failure domain"))
			}
			return nil
		},
	}
}

// describeArchives gives the line of 'status', if there are any.
func describeArchives(archives []client.Archive) string {
	var all []client.Process
	for _, archive := range archives {
		p := client.Process{Name: archive.Name, Up: archive.Up}
		switch {
		case archive.DiskFull:
			p.Trouble = "disk_full"
		case archive.DamagedVolumes > 0:
			p.Trouble = "damaged"
		case len(archive.Gaps) > 0:
			p.Trouble = "gaps"
		case archive.Backup.Trouble != "" && archive.Backup.Trouble != wire.BackupUnfinished.String():
			p.Trouble = "backup_fails"
		}
		all = append(all, p)
	}
	if len(all) == 0 {
		return ""
	}
	return "\narchives " + describeProcesses(all)
}

func (a *app) describeKeys(loHex, hiHex string) string {
	lo, _ := hex.DecodeString(loHex) // A status is only a node's word in any case.
	hi, _ := hex.DecodeString(hiHex)
	switch {
	case len(lo) == 0 && len(hi) == 0:
		return "all keys"
	case len(hi) == 0:
		return "keys from " + a.showKey(lo)
	case len(lo) == 0:
		return "keys before " + a.showKey(hi)
	}
	return fmt.Sprintf("keys from %s and before %s", a.showKey(lo), a.showKey(hi))
}

func (a *app) describeArchive(archive client.Archive) string {
	runs := func(all []client.EpochRun) string {
		texts := make([]string, len(all))
		for i, r := range all {
			texts[i] = fmt.Sprintf("%d to %d", r.First, r.Last)
		}
		return strings.Join(texts, ", ")
	}
	notes := []string{a.describeKeys(archive.LoHex, archive.HiHex)}
	note := func(holds bool, text string) {
		if holds {
			notes = append(notes, text)
		}
	}
	note(len(archive.Epochs) > 0, "epochs "+runs(archive.Epochs))
	note(len(archive.Epochs) == 0, "no epoch yet")
	notes = append(notes, "lag "+count(int(archive.LagEpochs), "epoch"), humanize.Bytes(uint64(archive.Bytes)))
	note(len(archive.Gaps) == 0, "no gaps")
	note(len(archive.Gaps) > 0, "GAPS "+runs(archive.Gaps))
	note(archive.DamagedVolumes > 0, strings.ToUpper(count(archive.DamagedVolumes, "damaged volume")))
	note(archive.DiskFull, "DISK FULL")
	note(archive.OverBudget, "THE DISK BUDGET CUTS THE RETENTION SHORT")
	notes = append(notes, describeBackup(archive.Backup))
	note(!archive.Up, "DOWN")
	return strings.Join(notes, "; ")
}

// archiveKeys returns the range that invite's flags give an archive.
func (a *app) archiveKeys(cmd *cobra.Command, start, end string) (keys wire.KeyRange, err error) {
	if err = refuseFlags(cmd, "with --archive", "replace", "sealer"); err == nil {
		keys.Lo, err = a.key(start)
	}
	if err == nil {
		keys.Hi, err = a.key(end)
	}
	if err == nil && !keys.Valid() {
		err = usageErrorf("--start must come before --end, and each has at most %d bytes", wire.MaxKeyBytes)
	}
	return keys, err
}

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
			"archive is down. What is left out stays as it is.",
		Example: "  shardroot retain 30d\n  shardroot retain forever --disk 4TB --hold 2h",
		Args:    cobra.MaximumNArgs(1),
	})
	change := wire.Retention{For: -1, Hold: -1, DiskBytes: -1}
	hold := cmd.Flags().String("hold", "", "lengthen the proof window by up to this `time` for an archive that is behind (at first 1h)")
	disk := cmd.Flags().String("disk", "", "let the oldest epochs go early once an archive has this `size`, or none (at first none)")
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
		if len(args) == 1 || *hold+*disk != "" {
			if _, err := a.amend(cmd, wire.Amendment{Archive: &wire.ArchiveChange{Retain: &change}}); err != nil {
				return err
			}
		}
		return a.printRetention(cmd)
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

func (a *app) printRetention(cmd *cobra.Command) error {
	roster, err := a.roster(cmd)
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
	return a.print(object, "retention %s, hold %s, disk budget %s", object["retain"], object["hold"], budget)
}
