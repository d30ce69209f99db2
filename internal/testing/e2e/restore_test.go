package e2e

import (
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/tools/backup"
)

// The writes of a run that was killed are sealed after the next has counted them as missing.
func TestARestoreWithNothingLeftToWriteNamesAnEpochThatHasTheRecords(t *testing.T) {
	t.Parallel()
	const records = 20
	old, dir := Start(t), t.TempDir()
	seal(t, old.Client, 0, records)
	runBackup(t, old, 0, "export", dir)
	export, err := backup.Open(old.Client.Verifier(), dir)
	Check(t, err)
	spans, err := backup.Plan(export, nil)
	Check(t, err)
	old.Close()

	c := Start(t)
	target, ignore := Open(t, c.ConfigPath()), func(int, int) {}
	counted, resume, ended := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	var done backup.Restored
	go func() {
		var err error
		done, err = backup.Restore(t.Context(), target, spans, backup.History{}, backup.RestoreEvents{Written: ignore, Compared: ignore, Checked: func(n, all int) {
			if n == all {
				close(counted)
				<-resume
			}
		}})
		ended <- err
	}()
	select {
	case <-counted:
	case err := <-ended:
		t.Fatalf("the restore ended before it had counted: %v", err)
	}
	seal(t, c.Client, 0, records)
	// By a later epoch every node has the records.
	_, err = c.Client.Root(t.Context(), client.MinEpoch(newestEpoch(t, c.Client)+2))
	close(resume)
	Check(t, err)
	Check(t, <-ended)
	if got := len(contents(t, c.Client, client.AtEpoch(done.Epoch))); got != records {
		t.Errorf("got %+v, but that epoch has %d of the %d records", done, got, records)
	}
}
