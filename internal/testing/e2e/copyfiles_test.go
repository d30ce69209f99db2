package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/shardroot/shardroot/internal/app/registry"
)

// These tests keep a copy by printing each run of a watch into a file, and importing those.

// printFile changes a key of the file's name, and prints a run into that file.
func (c copier) printFile(flags, file string) {
	c.Helper()
	c.put(file, "1")
	c.want("", "--initial --json --state state", flags+" >"+file)
}

func TestAFileThatWasMissedStopsTheRunsThatFollowFiles(t *testing.T) {
	t.Parallel()
	from := Start(t, longWindow)
	for name, way := range map[string]string{"into": byInto, "pipe": byPipe} {
		t.Run(name, func(t *testing.T) {
			c := copier{T: t, from: from, to: Start(t, shortWindow).ConfigPath(), dir: t.TempDir()}
			c.printFile("", name+"1")
			c.wantImport("", name+"1")
			c.printFile("", name+"2")
			for range 2 {
				c.want("are known to be imported", "--state state", way)
			}
			c.wantImport("", name+"2")
			c.want("", "--state state", way)
			Check(t, c.differs())
		})
	}
}

func TestAFileOfAStateThatWasPutBackMayNotPassOverWhatTheCopyHas(t *testing.T) {
	t.Parallel()
	c := copier{T: t, from: Start(t, longWindow), to: Start(t, shortWindow).ConfigPath(), dir: t.TempDir()}
	c.printFile("--catch-up", "first")
	backup := readFile(t, filepath.Join(c.dir, "state"))
	c.printFile("--catch-up", "malware")
	c.printFile("--catch-up", "third")
	for _, file := range []string{"first", "malware", "third", "malware", "third"} {
		c.wantImport("", file)
	}
	c.put("malware", "")
	for _, try := range []struct{ flags, want string }{{"--catch-up", "has passed over epochs"}, {"", ""}} {
		Check(t, os.WriteFile(filepath.Join(c.dir, "state"), backup, 0o600))
		c.printFile(try.flags, "last")
		c.wantImport(try.want, "last")
	}
	Check(t, c.differs())
}

func TestFilesThatWereKeptMendACopyThatIsRecovered(t *testing.T) {
	t.Parallel()
	d := startDrill(t, quickBeats)
	d.appoint("k1")
	d.keepOffline()
	c := copier{T: t, from: Start(t, longWindow), to: d.kept(registry.ClientFile), dir: t.TempDir()}
	c.printFile("--catch-up", "stays")
	c.wantImport("", "stays")
	backedUp := d.open(nil).put(t, "other", "")
	d.loseLastEpochs(backedUp, func() {
		d.open(nil).get(t, "other", backedUp+16) // An object may have been on its way.
		c.printFile("--catch-up", "lost")
		c.wantImport("", "lost")
	})
	d.restore("second", "k1")
	d.serveAll()
	c.printFile("--catch-up", "next")
	c.wantImport("import that first", "next")
	c.wantImport("", "lost")
	c.wantImport("", "next")
	Check(t, c.differs())
}

// That release kept no bookmark of a file.
func TestFilesThatTheLastReleasePrintedThroughAPipeGoOn(t *testing.T) {
	t.Parallel()
	c := copier{T: t, from: Start(t, longWindow), to: Start(t, shortWindow).ConfigPath(), dir: t.TempDir()}
	released := c
	released.program = Release(t, "17d23150")
	released.printFile("| cat", "1")
	released.wantImport("", "1")
	for _, file := range []string{"2", "3", "4"} {
		c.printFile("| cat", file)
	}
	for _, step := range []struct{ file, want string }{{"2", ""}, {"4", "import that first"}, {"3", ""}, {"4", ""}} {
		c.wantImport(step.want, step.file)
	}
	Check(t, c.differs())
}
