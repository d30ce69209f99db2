package cli

import (
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// run runs a command whose config is missing, so one that gets past its flags fails with 1.
func run(t *testing.T, args ...string) (code int, stderr string) {
	t.Setenv("SHARDROOT_CONFIG", filepath.Join(t.TempDir(), "missing.json"))
	var said strings.Builder
	return Main(args, strings.NewReader(""), io.Discard, &said), said.String()
}

func TestFlagsThatWouldBeIgnoredAreRefused(t *testing.T) {
	for _, c := range []struct {
		want string
		args []string
	}{
		{"it is empty", []string{"root", "--config", ""}},
		{"it is empty", []string{"get", "k", "--save", ""}},
		{"it is empty", []string{"watch", "--state="}},
		{"it is empty", []string{"init", "--key="}},
		{"it is empty", []string{"issue", "publisher", "p", "--request="}},
		{"takes one value", []string{"revoke", "--file=a", "--file=b"}},
		{"takes one value", []string{"range", "--prefix=a", "--prefix=b"}},
		{"takes one value", []string{"put", "k", "v", "--if-value-hash=a", "--if-value-hash=b"}},
		{"would guard nothing", []string{"pin", "--witness=w"}},
		{"would guard nothing", []string{"witness", "keys", "--witness=w"}},
		{"would guard nothing", []string{"ceremony", "verify", "key", "--witness=w"}},
		{"would guard nothing", []string{"serve", "folder", "--witnesses-needed=1"}},
		{"unknown command", []string{"credential", "revoke", "p"}},
		{"at least 1", []string{"issue", "publisher", "p", "--all-keys", "--out=o", "--rate=0"}},
		{"no effect", []string{"bench", "--trace=-", "--prefix=p"}},
		{"no effect", []string{"bench", "--zipf"}},
		{"after --until", []string{"watch", "--since=010", "--until=9"}},
		{"after --until", []string{"watch", "--since=0_10", "--until=9"}},
		{"takes one value", []string{"put", "k", "v", "--if-absent", "--if-absent=false"}},
		{"takes one value", []string{"export", "folder", "--share=1/2", "--share=2/2"}},
	} {
		if code, said := run(t, c.args...); code != exitUsage || !strings.Contains(said, c.want) {
			t.Errorf("%q: got exit code %d and %q, want wrong usage and %q", c.args, code, said, c.want)
		}
	}
	for _, args := range [][]string{
		{"range", "--prefix="}, {"root", "--epoch=7", "--epoch=007"}, {"bench", "--rate=1", "--rate=2", "--epochs=1"}, {"root", "--witness=a", "--witness=b"},
		{"put", "k", "v", "--if-absent", "--if-absent=true"},
	} {
		if code, said := run(t, args...); !strings.Contains(said, "no client config") {
			t.Errorf("%q: got exit code %d and %q, want the flags taken", args, code, said)
		}
	}
}

func TestTheRulesNameCommandsThatExist(t *testing.T) {
	all := new(app).rootCommand().Commands()
	for _, name := range slices.Concat(witnessedCommands, tunedCommands) {
		if !slices.ContainsFunc(all, func(cmd *cobra.Command) bool { return cmd.Name() == name }) {
			t.Errorf("there is no command %s", name)
		}
	}
}

func TestEveryNumericFlagReadsLeadingZerosAsDecimal(t *testing.T) {
	for _, text := range []string{"010", "0010", "0_10", "0_0_10", "+010"} {
		numeric := 0
		for commands := []*cobra.Command{new(app).rootCommand()}; len(commands) > 0; commands = commands[1:] {
			cmd := commands[0]
			commands = append(commands, cmd.Commands()...)
			cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
				if kind := f.Value.Type(); !strings.Contains(kind, "int") && kind != "float64" {
					return
				} else if numeric++; f.Value.Set(text) == nil && f.Value.String() != "10" {
					t.Errorf("%s --%s=%s: got %s, want 10", cmd.CommandPath(), f.Name, text, f.Value)
				}
			})
		}
		if numeric == 0 {
			t.Fatal("found no numeric flag")
		}
	}
}
