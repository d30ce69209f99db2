package e2e

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/client"
)

func TestInputThatWasCutOffIsNotTakenForWhole(t *testing.T) {
	t.Parallel()
	c := Start(t)
	sh := shell{config: c.ConfigPath()}

	t.Run("a transaction whose producer died between lines", func(t *testing.T) {
		debit := `{"put":"account/a","value":"90"}` + "\n"
		c.Run(t, debit, "txn", "-").want(t, exitUsage, `lacks the last line {"end":true}`)
		sh.withTxn(`{"put":"account/a","value":"100","if_absent":true}`).last(t, 0, "txn", "-")
	})

	t.Run("a range that died between lines", func(t *testing.T) {
		epoch := sh.with("key,value\nr/1,a\nr/2,b\nr/3,c\n").last(t, 0, "import", "-").text("epoch")
		whole := c.Run(t, "", "range", "--prefix", "r/", "--epoch", epoch, "--json").want(t, 0, "").Stdout
		empty := c.Run(t, "", "range", "--prefix", "none/", "--json").want(t, 0, "").Stdout
		half := strings.Join(strings.SplitAfter(whole, "\n")[:2], "")
		c.Run(t, "", "import", "-").want(t, 1, "before its first line")
		for _, cut := range []string{half, half + whole, whole + half + empty} {
			c.Run(t, cut, "import", "-").want(t, 1, "records may be missing")
		}
		for _, input := range []string{empty, whole + empty + whole} {
			c.Run(t, input, "import", "-").want(t, 0, "sealed")
		}
	})

	t.Run("a file that was cut within its last value", func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "prices.csv")
		for _, try := range []struct {
			row  string
			code int
			then string
		}{{"2500", 0, "2500"}, {"25", 1, "2500"}, {"", 1, "2500"}, {"2500", 0, "2500"}, {"25\n", 0, "25"}, {`"2"`, 0, "2"}, {`"2""x"`, 0, `2"x`}, {`"2"`, 1, `2"x`}, {"3", 0, "3"}} {
			Check(t, os.WriteFile(path, []byte("key,value\nprice/a,1\nprice/b,"+try.row), 0o600))
			epoch := sh.last(t, try.code, "import", path).text("epoch")
			sh.last(t, 0, "get", "price/b", "--epoch", epoch).want(t, "value", try.then)
			// The next import may ask any holder for the value.
			_, holders := c.Holders(t, []byte("price/b"))
			for _, holder := range holders {
				Eventually(t, func() error {
					got, err := c.Client.Get(t.Context(), []byte("price/b"), client.FromNode(holder.URL))
					if err == nil && string(got.Value) != try.then {
						err = fmt.Errorf("%s has %q", holder.Name, got.Value)
					}
					return err
				})
			}
		}
	})
}

func TestAnImportOutlastsTheWritesOfOneThatWasKilled(t *testing.T) {
	t.Parallel()
	c, home := Start(t), t.TempDir()
	importing := func() *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), Binary(t), "--config", c.ConfigPath(), "import", "-")
		cmd.Env = append(cmd.Environ(), "HOME="+home)
		return cmd
	}
	const first, second = `{"key":"k","value":"1"}` + "\n", `{"key":"k","value":"2"}` + "\n"
	killed := importing()
	input, err := killed.StdinPipe()
	Check(t, err)
	Check(t, killed.Start())
	_, err = io.WriteString(input, first)
	Check(t, err)
	Eventually(t, func() error {
		answer, err := c.Client.Get(t.Context(), []byte("k"))
		if err == nil && !answer.Present {
			err = errors.New("the first line is not sealed")
		}
		return err
	})
	Check(t, killed.Process.Kill())
	_ = killed.Wait() // It was killed.

	for _, waits := range []bool{true, false} {
		again := importing()
		again.Stdin = strings.NewReader(first + second)
		out, err := again.CombinedOutput()
		if err != nil || strings.Contains(string(out), "can no longer be applied") != waits {
			t.Errorf("got %q and %v; want a wait: %v", out, err, waits)
		}
	}
}
