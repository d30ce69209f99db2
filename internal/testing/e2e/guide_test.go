package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/app/devcluster"
)

// guide returns the blocks of the guide in one language.
func guide(t *testing.T, language string) (text string) {
	page := readFile(t, filepath.Join("..", "..", "..", "docs", "building-a-registry.md"))
	for _, block := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllSubmatch(page, -1) {
		text += string(block[1])
	}
	return text
}

func runGuide(t *testing.T, c *Cluster, source, want string) {
	program := filepath.Join(t.TempDir(), "main.go")
	Check(t, os.WriteFile(program, []byte(source), 0o600))
	shell{config: c.ConfigPath()}.text(t, 0, "keep-history", "pkg/")
	printed, err := exec.CommandContext(t.Context(), "go", "run", program, c.ConfigPath()).CombinedOutput()
	if err != nil || string(printed) != want {
		t.Errorf("got %v and\n%s\nwant\n%s", err, printed, want)
	}
}

func TestRegistryGuideRunsAsWritten(t *testing.T) {
	t.Parallel()
	// With so short a window, only the archive has the lockfile's epoch.
	c := Start(t, func(o *devcluster.Options) { o.Archives, o.Spec.WindowEpochs = 1, 4 })
	runGuide(t, c, guide(t, "go"), guide(t, "text"))
}

// rivals has one change come between another's reads and its commit.
const rivals = `
var between func()

func interrupted(c *client.Client, txn client.Txn) (client.Result, error) {
	if rival := between; rival != nil {
		between = nil
		rival()
	}
	return c.Commit(ctx, txn)
}

func main() {
	c := must(client.Open(os.Args[1]))
	defer c.Close()
	must(0, publish(c, "a", "1.0.0", ""))
	must(0, publish(c, "a", "2.0.0", ""))
	between = func() { must(0, publish(c, "a", "1.0.1", "")) }
	fmt.Println(yank(c, "a", "2.0.0"), string(must(c.Get(ctx, latestKey("a"))).Value))
	between = func() { must(0, takeDown(c, "a", "spam")) }
	fmt.Println(yank(c, "a", "1.0.1"), must(c.Get(ctx, latestKey("a"))).Present)
	fmt.Println(publish(c, "zero\x00", "1.0.0", ""))
}
`

func TestRegistryGuideIsRightBesideASecondWriter(t *testing.T) {
	t.Parallel()
	source := strings.NewReplacer("func main()", "func guide()", "c.Commit(ctx, ", "interrupted(c, ").Replace(guide(t, "go"))
	runGuide(t, Start(t), source+rivals, "<nil> 1.0.1\na was taken down: spam false\nrefused: bad_input\n")
}
