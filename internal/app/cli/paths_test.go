package cli

import (
	"os"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/sys/bucket"
)

func TestARemoteNameIsNoPath(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, name := range []string{"s3://backups/monday", "gs://b", "file:///tmp/b", "vault:/backups", "me@vault.example:backups"} {
		for _, command := range []string{
			"export _", "verify-export _", "restore _ --from old.json", "import _", "record _", "get k --save _", "watch --state _",
			"init --dir _ a b c", "dev --dir _", "issue publisher p --out _", "status --config _",
		} {
			if takesBuckets := strings.Contains(command, "export") || strings.HasPrefix(command, "restore"); takesBuckets && bucket.IsURL(name) {
				continue
			}
			var out strings.Builder
			args := strings.Fields(strings.Replace(command, "_", name, 1))
			if code := Main(args, strings.NewReader(""), &out, &out); code != exitUsage || !strings.Contains(out.String(), "names a remote place") {
				t.Errorf("%v: got %d %q, want a refusal of the name", args, code, out.String())
			}
		}
	}
	for _, name := range []string{"vault:backups/monday", "remote:bucket", "nas01:2027", "nas:", "[2001:db8::1]:/b", "sftp:me@vault:/b", `\\nas\share`} {
		for _, args := range [][]string{{"export", name}, {"init", "--dir", name, "a", "b", "c"}} {
			var out strings.Builder
			if code := Main(args, strings.NewReader(""), &out, &out); code != exitUsage || !strings.Contains(out.String(), "names a remote place") {
				t.Errorf("%v: got %d %q, want a refusal of the name", args, code, out.String())
			}
		}
	}
	if made, err := os.ReadDir("."); err != nil || len(made) > 0 {
		t.Errorf("the commands left %v (%v)", made, err)
	}
	for _, path := range []string{"./s3://backups", "/mnt/a:/b", "2027-01-10T01:00:00", "2027-01-10T01:00:00/parts", "2027-01-10T01:00:00+01:00", "backup-03:00/a", "backups/a:b", "me@home/backups", "-"} {
		if err := checkLocal(path, true); err != nil {
			t.Error(err)
		}
	}
}
