package chaos

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/testing/e2e"
)

// These tests break the disk under the unchanged program, with strace and with a
// small file system in a mount namespace. They are skipped where that is not allowed.

// tamperWithFsync makes every fsync of p do as strace's injection says, until stop.
func (w *watched) tamperWithFsync(t *testing.T, p process, injection string) (stop func()) {
	t.Helper()
	cmd := exec.Command("strace", "-f", "-o", os.DevNull, "-e", "trace=fsync,fdatasync",
		"-e", "inject=fsync,fdatasync:"+injection, "-p", strconv.Itoa(p.PID))
	said, err := cmd.StderrPipe()
	e2e.Check(t, err)
	line := ""
	if err = cmd.Start(); err == nil {
		stop = func() {
			_ = cmd.Process.Kill()
			_ = cmd.Wait()
		}
		t.Cleanup(stop)
		line, err = bufio.NewReader(said).ReadString('\n')
	}
	if !strings.Contains(line, " attached") {
		w.finish(t)
		e2e.Lacks(t, "strace, and the right to attach it", fmt.Sprint(line, err))
	}
	return stop
}

func TestFailedFsyncEndsTheProcess(t *testing.T) {
	w := watch(t)
	_, holders := w.Holders(t, []byte("k"))
	victims := []process{holders[0], leader(t, w.Cluster)}
	for _, p := range victims {
		w.tamperWithFsync(t, p, "error=EIO")
		e2e.Eventually(t, func() error {
			if p.Running() {
				return fmt.Errorf("%s is running", p.Name)
			}
			return nil
		})
		if tail := p.LogTail(); !strings.Contains(tail, syscall.EIO.Error()) {
			t.Errorf("%s ended with %q, want the fsync's error", p.Name, tail)
		}
	}
	w.writeEverywhere(t)
	w.finish(t, victims...)
}

func TestHungFsyncMovesPrimariesAndLeadership(t *testing.T) {
	w := watch(t, withPartitions)
	_, holders := w.Holders(t, []byte("k"))
	sealer := leader(t, w.Cluster)
	const hang = "delay_enter=1000s"
	releaseNode, releaseSealer := w.tamperWithFsync(t, holders[0], hang), w.tamperWithFsync(t, sealer, hang)
	w.awaitNoPrimaryOn(t, holders[0])
	w.writeEverywhere(t)

	// With a second member down, only the hung disk could make a second copy.
	holders[1].Kill()
	w.demandFreeze(t, holders)
	releaseNode()
	releaseSealer()
	w.finish(t, holders[1])
}

// moveToSmallDisk restarts p with its data on a file system of its own, and
// returns a function that fills that, and one that frees it again.
func (w *watched) moveToSmallDisk(t *testing.T, p process) (fill, free func()) {
	t.Helper()
	mount := []string{"unshare", "--map-root-user", "--mount", "sh", "-c", `cd "$0" && mount -t tmpfs -o size=320m tmpfs "$0" && cp -a . "$0" && exec "$@"`}
	if out, err := exec.Command(mount[0], append(mount[1:], t.TempDir(), "true")...).CombinedOutput(); err != nil {
		if w.recorder != nil {
			w.finish(t)
		}
		e2e.Lacks(t, "the right to mount a small file system", fmt.Sprint(string(out), err))
	}
	p.Kill()
	p.Command = append(append(mount, p.DataDir), p.Command...)
	w.Restart(t, p)
	ballast := fmt.Sprintf("/proc/%d/root%s/ballast", p.PID, p.DataDir)
	fill = func() {
		f, err := os.Create(ballast)
		e2e.Check(t, err)
		defer f.Close()
		for block := make([]byte, 1<<20); err == nil; {
			_, err = f.Write(block)
		}
		if !errors.Is(err, syscall.ENOSPC) {
			t.Fatal(err)
		}
	}
	return fill, func() { e2e.Check(t, os.Remove(ballast)) }
}

func TestFullDiskRefusesAndPasses(t *testing.T) {
	w := watch(t, withPartitions)
	key := []byte("k")
	_, holders := w.Holders(t, key)
	fillFirst, freeFirst := w.moveToSmallDisk(t, holders[0])
	fillSecond, freeSecond := w.moveToSmallDisk(t, holders[1])
	fillFirst()
	w.awaitNoPrimaryOn(t, holders[0])
	w.writeEverywhere(t)

	fillSecond()
	w.demandFreeze(t, holders)
	e2e.Eventually(t, func() error {
		_, err := w.Client.Get(t.Context(), key, client.FromNode(holders[1].URL))
		return err
	})
	freeFirst()
	freeSecond()
	w.finish(t)
}

// supervise has a loop start p again whenever it ends. The loop stands for `serve`,
// and keeps a small file system from ending with the process.
func supervise(p process) {
	p.Command = append([]string{"sh", "-c", `while :; do setpriv --pdeathsig KILL "$@"; sleep 1; done`, "sh"}, p.Command...)
}

func awaitEndAndWaitForRoom(t *testing.T, p process) {
	t.Helper()
	e2e.Eventually(t, func() error {
		log, err := os.ReadFile(p.Log)
		_, after, _ := strings.Cut(string(log), syscall.ENOSPC.Error())
		if _, after, _ = strings.Cut(after, "the disk refuses writes, so the process waits for it"); err == nil && !strings.Contains(after, syscall.ENOSPC.Error()) {
			err = fmt.Errorf("%s has not yet ended for lack of room, and begun to wait for some", p.Name)
		}
		return err
	})
}

func TestSealerOnAFullDiskEndsAndReturns(t *testing.T) {
	w := watch(t)
	p := w.Sealers[0]
	supervise(p)
	fill, free := w.moveToSmallDisk(t, p)
	fill()
	awaitEndAndWaitForRoom(t, p)
	w.writeEverywhere(t)
	free()
	w.Restart(t)
	// From here on every root needs that sealer.
	w.Sealers[1].Kill()
	w.writeEverywhere(t)
	w.finish(t, w.Sealers[1])
}

func TestNodeStartsOnAFullDisk(t *testing.T) {
	w := watch(t)
	_, holders := w.Holders(t, []byte("k"))
	p := holders[0]
	supervise(p)
	fill, free := w.moveToSmallDisk(t, p)
	fill()
	child, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", p.PID))
	e2e.Check(t, err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(child)))
	e2e.Check(t, err)
	e2e.Check(t, syscall.Kill(pid, syscall.SIGKILL))
	// It was started by the test, on the small disk, and now on the full one.
	startsAndSeesTheDisk := func() error {
		log, err := os.ReadFile(p.Log)
		if runs := strings.Split(string(log), "msg=started"); err == nil && (len(runs) != 4 || !strings.Contains(runs[3], "full=true")) {
			err = fmt.Errorf("%s has started %d times, or does not know that its disk is full", p.Name, len(runs)-1)
		}
		return err
	}
	e2e.Eventually(t, startsAndSeesTheDisk)
	w.writeEverywhere(t)
	e2e.Check(t, startsAndSeesTheDisk())
	free()
	w.Restart(t)
	// From here on every write to their shards needs that node.
	holders[1].Kill()
	w.writeEverywhere(t)
	w.finish(t, holders[1])
}
