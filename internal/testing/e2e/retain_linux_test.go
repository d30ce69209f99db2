package e2e

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shardroot/shardroot/client"
)

// typedAtTerminal runs the program at one, with an answer typed ahead. All that it has shown is in Stdout.
func typedAtTerminal(t *testing.T, answer string, args ...string) Output {
	t.Helper()
	keyboard, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		Lacks(t, "a pseudo-terminal", err)
	}
	defer keyboard.Close()
	Check(t, unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(keyboard.Fd()), unix.TIOCGPTN)
	Check(t, err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	Check(t, err)
	cmd := exec.CommandContext(t.Context(), Binary(t), args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = terminal, terminal, terminal
	Check(t, cmd.Start())
	Check(t, terminal.Close())
	_, err = io.WriteString(keyboard, answer)
	Check(t, err)
	shown, _ := io.ReadAll(keyboard) // It ends with an error once the program has.
	_ = cmd.Wait()                   // The code tells.
	return Output{Stdout: string(shown), Code: cmd.ProcessState.ExitCode()}
}

func TestRetainAsksAtATerminalBeforeItGivesUpThePast(t *testing.T) {
	t.Parallel()
	c := Start(t, withArchives(1))
	written := sealOne(t, c, client.Write{Key: []byte("key"), Value: []byte("v")})
	awaitArchived(t, c, written)
	retain := func(answer string, args ...string) Output {
		return typedAtTerminal(t, answer, append([]string{"retain", "--config", c.ConfigPath()}, args...)...)
	}
	if out := retain("\n", "10d").want(t, 0, "all stay"); strings.Contains(out.Stdout, "yes") {
		t.Errorf("it has asked, with nothing to give up: %s", out.Stdout)
	}
	retain("\n", "1s").want(t, 1, "will keep only the last 1 second, and give up epochs")
	c.Run(t, "", "retain").want(t, 0, "retention 10d")
	Check(t, askDirectly(c.Archives[0], written))
	retain("yes\n", "2s").want(t, 0, "the first epoch that stays is")
	retain("\n", "1s", "--yes").want(t, 0, "retention 1s")
}
