package cli

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// This file holds the rules that every command's flags keep, so that none is taken and then ignored.

const witnessFlag, neededFlag, relayFlag = "witness", "witnesses-needed", "witness-relay"

var (
	// witnessedCommands believe roots, or in the case of issue make a config that will.
	witnessedCommands = []string{
		"put", "delete", "get", "range", "root", "verify", "import", "audit", "watch", "status",
		"export", "verify-export", "restore", "issue", "bench", "record", "history", "keep-history",
	}
	// tunedCommands have flags that tune and ask nothing, so a script may override its own defaults.
	tunedCommands = []string{"dev", "init", "serve", "node", "sealer", "archive", "join", "chaos", "bench", "record", "ready"}
	// mayBeEmpty are the flags for which the empty string is a value like any other.
	mayBeEmpty = []string{"prefix", "bind"}

	padding = regexp.MustCompile(`^([-+]?)0[0_]*(\d[\d_]*)$`)
)

// A strictValue is a flag's value that refuses what would be lost or misread.
type strictValue struct {
	pflag.Value
	mayBeEmpty, mayRepeat bool
	checkPath             func(string) error
	given                 *string
}

// Set implements pflag.Value.
func (v *strictValue) Set(text string) error {
	// An unset variable in a script must not stand for leaving the flag out.
	if text == "" && !v.mayBeEmpty {
		return errors.New("it is empty")
	}
	if err := v.checkPath(text); err != nil {
		return err
	}
	// A padded number, as from a folder's name, is not octal.
	if strings.Contains(v.Type(), "int") {
		text = padding.ReplaceAllString(text, "$1$2")
	}
	if err := v.Value.Set(text); err != nil {
		return err
	}
	value := cmp.Or(v.String(), text) // A flag that calls a function shows no value.
	if v.given != nil && !v.mayRepeat && value != *v.given {
		return fmt.Errorf("it was already given as %q, and takes one value", *v.given)
	}
	v.given = &value
	return nil
}

// makeStrict applies the rules to cmd and its subcommands.
func makeStrict(cmd *cobra.Command) {
	wrap := func(f *pflag.Flag) {
		if _, isList := f.Value.(pflag.SliceValue); !isList {
			mayRepeat := f.Name == "config" || f.Name == "port" || slices.Contains(tunedCommands, cmd.Name()) && f.Name != "key"
			f.Value = &strictValue{Value: f.Value, mayBeEmpty: slices.Contains(mayBeEmpty, f.Name), mayRepeat: mayRepeat, checkPath: checkPathFlag(f)}
			if f.DefValue == "0s" {
				f.DefValue = "0" // Help leaves out a default of zero.
			}
		}
	}
	cmd.Flags().VisitAll(wrap)
	cmd.PersistentFlags().VisitAll(wrap)
	checkPathArgument(cmd)
	// Cobra would answer a mistyped subcommand with help, and exit with 0.
	if cmd.HasParent() && !cmd.Runnable() {
		cmd.Args = cobra.NoArgs
		cmd.RunE = func(*cobra.Command, []string) error { return usageErrorf("name a subcommand") }
	}
	for _, sub := range cmd.Commands() {
		makeStrict(sub)
	}
}

// checkWitnessFlags refuses them on a command that they would not guard.
func (a *app) checkWitnessFlags(cmd *cobra.Command, _ []string) error {
	_, name, _ := strings.Cut(cmd.CommandPath(), " ")
	for _, flag := range []string{witnessFlag, neededFlag, relayFlag} {
		if cmd.Flags().Changed(flag) && !slices.Contains(witnessedCommands, name) {
			return usageErrorf("%s checks no root, so --%s would guard nothing", name, flag)
		}
	}
	a.needGiven = cmd.Flags().Changed(neededFlag)
	return nil
}

// refuseFlags returns an error if any of the named flags has been given another value than its default.
func refuseFlags(cmd *cobra.Command, why string, names ...string) error {
	for _, name := range names {
		if f := cmd.Flag(name); f.Changed && f.Value.String() != f.DefValue {
			return usageErrorf("--%s has no effect %s", name, why)
		}
	}
	return nil
}
