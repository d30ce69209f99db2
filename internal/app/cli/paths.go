package cli

import (
	"fmt"
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// This file refuses the name of a remote place where a path is meant. To the system
// it is a relative path, so a backup would seem to succeed, and stay on this machine.

var (
	// remoteName matches s3://bucket/name, host:/path and user@host:path.
	remoteName = regexp.MustCompile(`^([A-Za-z0-9][\w.+-]*:/|[\w.+-]+@[\w.-]+:)`)
	// pathFirst matches the usage of a command whose first argument is a path.
	pathFirst = regexp.MustCompile(`^\S+ (FOLDER|FILE|DIR)\b`)
)

func checkLocal(path string) error {
	if remoteName.MatchString(path) {
		return fmt.Errorf("%q names a remote place, and only paths on this machine are supported; "+
			"use a local or mounted one, or if it is one, put ./ before it", path)
	}
	return nil
}

// takesPath goes by the name that a flag's help gives its value.
func takesPath(f *pflag.Flag) bool {
	name, _ := pflag.UnquoteUsage(f)
	return name == "file" || name == "folder"
}

// checkPathArgument has cmd refuse a remote name for its first argument, if that is a path.
func checkPathArgument(cmd *cobra.Command) {
	if cmd.Args == nil || !pathFirst.MatchString(cmd.Use) {
		return
	}
	cmd.Args = cobra.MatchAll(cmd.Args, func(_ *cobra.Command, args []string) error {
		if len(args) == 0 {
			return nil
		}
		return checkLocal(args[0])
	})
}
