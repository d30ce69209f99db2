package cli

import (
	"encoding/hex"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sys/userfile"
)

func init() {
	register(groupOperate, archivesCommand)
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
			if len(status.Archives) > 0 {
				a.warnOfBareKeys(status.Archives)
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

// troubles says each of an archive's in words.
var troubles = map[string]string{
	"unfinished":     "the backup is not whole yet",
	"no_room":        "NO ROOM TO BACK UP THE EARLIER EPOCHS",
	"bucket_alters":  "THE BUCKET DOES NOT GIVE BACK WHAT IT IS GIVEN",
	"bucket_refuses": "THE BUCKET REFUSES REQUESTS, AND THE ARCHIVE'S LOG SAYS WHY",
	"bucket_silent":  "THE BUCKET DOES NOT ANSWER",
}

func describeBackup(b client.Backup) string {
	text, nothing := "backed up to a bucket", "nothing whole in its bucket yet"
	if !b.InBucket {
		text, nothing = "no bucket, so its backup is only on its own disk,", "no bucket, and nothing whole on its own disk yet"
	}
	if b.Epoch == nil {
		text = nothing
	} else {
		text += fmt.Sprintf(" as far as epoch %d, %v behind", *b.Epoch, time.Duration(b.AgeSeconds*float64(time.Second)).Round(time.Second))
	}
	if said := troubles[b.Trouble]; said != "" {
		return text + "; " + said
	} else if b.Trouble != "" {
		return text + "; THE BACKUP FAILS, AND THE ARCHIVE'S LOG SAYS WHY"
	}
	return text
}

// warnOfBareKeys names the keys for whose lack no recovery could succeed, whatever each archive has backed up.
func (a *app) warnOfBareKeys(archives []client.Archive) {
	var d wire.Archives
	for _, archive := range archives {
		var info wire.ArchiveInfo
		info.Keys.Lo, _ = hex.DecodeString(archive.LoHex) // A status is only a node's word in any case.
		info.Keys.Hi, _ = hex.DecodeString(archive.HiHex)
		info.Backup.InBucket = archive.Backup.InBucket
		d.All = append(d.All, info)
	}
	for _, keys := range d.NotBackedUp(func(*wire.ArchiveInfo) bool { return true }) {
		a.warn("%s: NOT backed up with the others, so the backup is not whole, and the registry cannot be recovered from it",
			a.describeKeys(hex.EncodeToString(keys.Lo), hex.EncodeToString(keys.Hi)))
	}
}

// invitedBucketFile lies beside the config, and has the bucket of the last archive that was invited with one.
const invitedBucketFile = "invited-bucket"

// compareBucket points out a slip in an invitation's bucket. Otherwise it would show only once that archive's backup is never whole.
func (a *app) compareBucket(url string) {
	config, err := a.configPath()
	if err != nil {
		return
	}
	path, url := filepath.Join(filepath.Dir(config), invitedBucketFile), strings.TrimSuffix(url, "/")
	if last, err := userfile.ReadText(path); err == nil && strings.TrimSpace(string(last)) != url {
		a.warn("the last archive was invited with %s, and this one with %s; a recovery reads one place, which must have every key",
			strings.TrimSpace(string(last)), url)
	}
	_ = userfile.Replace(path, []byte(url+"\n"), 0o600) // The folder may be read-only.
}
