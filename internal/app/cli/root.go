// Package cli is the shardroot command line. Each command has a file, which
// calls register from an init function.
package cli

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/sys/priority"
	"github.com/shardroot/shardroot/internal/sys/userfile"
)

// An app holds what every command shares: the streams and the global flags.
type app struct {
	stdin          io.Reader
	stdout, stderr io.Writer

	config    string
	json      bool
	hex       bool
	witnesses client.Witnesses // in place of the config's
	needGiven bool             // witnesses.Need is too, even if it is 0

	// abort ends the command with an error, whatever it returns itself, and ends unaborted. Both are nil in an app that Main has not made.
	abort     func(error)
	unaborted context.Context
	lookout   *lookout // nil in an app that Main has not made
}

// The groups under which help lists commands.
const (
	groupStart   = "start"
	groupRecords = "records"
	groupOperate = "operate"
)

var commands []func(*app) *cobra.Command

// register adds a command to a group of the help text.
func register(group string, build func(*app) *cobra.Command) {
	commands = append(commands, func(a *app) *cobra.Command {
		cmd := build(a)
		cmd.GroupID = group
		return cmd
	})
}

// Main runs one command and returns its exit code. The first SIGINT or SIGTERM
// ends the command's context, and the second ends the process.
func Main(args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	a := &app{stdin: stdin, stdout: stdout, stderr: stderr, lookout: new(lookout)}
	userfile.WarnOfLacks(func(message string) { a.warn("%s", message) })
	root := a.rootCommand()
	if cmd, _, err := root.Find(args); err == nil && cmd.Annotations[runsProcess] != "" {
		priority.RelaxTimers() // It could lose a signal that had been caught.
	}
	a.unaborted, a.abort = context.WithCancelCause(context.Background())
	defer a.abort(nil)
	ctx, stop := signal.NotifyContext(a.unaborted, os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)

	root.SetArgs(args)
	cmd, err := root.ExecuteContextC(ctx)
	if cause, aborted := errors.AsType[*exitError](context.Cause(a.unaborted)); aborted {
		err = cause
	}
	if a.awaitLookout(); err == nil {
		return exitDone
	}
	// Every error from a command's own work has a code, so one without is cobra's.
	exit := &exitError{code: exitUsage, err: err}
	errors.As(err, &exit)
	if exit.err != nil {
		a.warn("shardroot: %v", err)
	}
	if exit.code == exitUsage {
		a.warn("Run '%s --help' for usage.", cmd.CommandPath())
	}
	return exit.code
}

func (a *app) rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "shardroot",
		Short: "A sharded state store whose every answer is checked against one 32-byte root",
		Long: "A sharded state store whose every answer is checked against one 32-byte root.\n\n" +
			"Exit codes: 0 done; 1 failed; 2 wrong usage; 3 proven absent; 4 refused;\n" +
			"5 a proof did not verify; 6 outcome unknown; 7 superseded.",
		PersistentPreRunE: a.checkWitnessFlags,
		SilenceErrors:     true,
		SilenceUsage:      true,
	}
	root.Version = release.Name()
	root.SetIn(a.stdin)
	root.SetOut(a.stdout)
	root.SetErr(a.stderr)
	flags := root.PersistentFlags()
	flags.StringVar(&a.config, "config", "", "the client's config `file` (default $SHARDROOT_CONFIG, else that of the default dev folder)")
	flags.BoolVar(&a.json, "json", false, "print one JSON object a line")
	flags.BoolVar(&a.hex, "hex", false, "read keys as hex")
	flags.StringArrayVar(&a.witnesses.Keys, witnessFlag, nil, "accept only roots that the witness with this verifier `key` cosigned; may be repeated")
	flags.IntVar(&a.witnesses.Need, neededFlag, 0, "require only `N` of the witnesses (default all)")
	flags.StringArrayVar(&a.witnesses.Relays, relayFlag, nil, "fetch cosignatures from this `URL`; may be repeated")
	root.AddGroup(
		&cobra.Group{ID: groupStart, Title: "Try it:"},
		&cobra.Group{ID: groupRecords, Title: "Write, prove and verify:"},
		&cobra.Group{ID: groupOperate, Title: "Run a registry:"},
	)
	for _, build := range commands {
		root.AddCommand(withExitCodes(build(a)))
	}
	makeStrict(root)
	return root
}

// withExitCodes makes the plain errors of cmd and its subcommands mean "failed".
func withExitCodes(cmd *cobra.Command) *cobra.Command {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			err := run(cmd, args)
			if _, coded := errors.AsType[*exitError](err); err != nil && !coded {
				return withCode(exitFailed, err)
			}
			return err
		}
	}
	for _, sub := range cmd.Commands() {
		withExitCodes(sub)
	}
	return cmd
}

// defaultDevDir returns the folder that dev uses when it is given none.
func defaultDevDir() (string, error) {
	home, err := os.UserHomeDir()
	if err != nil {
		return "", fmt.Errorf("find the default dev folder: %w", err)
	}
	return filepath.Join(home, ".shardroot", "dev"), nil
}

// namedConfig returns the path that the flag or the environment gives, or "".
func (a *app) namedConfig() string { return cmp.Or(a.config, os.Getenv("SHARDROOT_CONFIG")) }

// configPath returns where the client's config file should be.
func (a *app) configPath() (string, error) {
	if path := a.namedConfig(); path != "" {
		return path, nil
	}
	dir, err := defaultDevDir()
	return filepath.Join(dir, "client.json"), err
}

// key returns the bytes that an argument stands for, as --hex says.
func (a *app) key(arg string) ([]byte, error) {
	if !a.hex {
		return []byte(arg), nil
	}
	key, err := hex.DecodeString(arg)
	if err != nil {
		return nil, usageErrorf("%q is not hex: %w", arg, err)
	}
	return key, nil
}

// print writes one result: object as a line of JSON with --json, and otherwise
// the formatted text and a newline.
func (a *app) print(object any, format string, args ...any) error {
	if !a.json {
		_, err := fmt.Fprintln(a.stdout, inert(fmt.Sprintf(format, args...)))
		return err
	}
	var line strings.Builder
	encoder := json.NewEncoder(&line)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(object); err != nil {
		return err
	}
	_, err := io.WriteString(a.stdout, inertJSON(line.String()))
	return err
}
