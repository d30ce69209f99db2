package cli

import (
	"fmt"
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/shardroot/shardroot/internal/sys/bucket"
)

// This file refuses the name of a remote place where a path is meant. To the system
// it is a relative path, so a backup would seem to succeed, and stay on this machine.

var (
	// remoteName matches s3://bucket/name, host:/path and user@host:path.
	remoteName = regexp.MustCompile(`^([A-Za-z0-9][\w.+-]*:/|[\w.+-]+@[\w.-]+:)`)
	// remoteFolder also matches host:path, [::1]:/path and \\host\share. A file may well have such a name, if it is called after a key.
	remoteFolder = regexp.MustCompile(`^([^/]*:|\\\\)`)
	// timeOfDay matches the colons in a folder that is named after a time.
	timeOfDay = regexp.MustCompile(`(^|[^\d.])\d\d?(:\d\d)+($|\D)`)
	// pathFirst matches the usage of a command whose first argument is a path.
	pathFirst = regexp.MustCompile(`^\S+ (FOLDER|FILE|DIR)\b`)
)

func checkLocal(path string, isFolder bool) error {
	// Twice, since a time's zone begins with the character that ends it.
	untimed := timeOfDay.ReplaceAllString(timeOfDay.ReplaceAllString(path, "$1$3"), "$1$3")
	if remoteName.MatchString(path) || isFolder && remoteFolder.MatchString(untimed) {
		return fmt.Errorf("%q names a remote place, and only paths on this machine are supported; "+
			"use a local or mounted one, or if it is one, put ./ before it", path)
	}
	return nil
}

// checkPlace is checkLocal for a folder that may be a bucket instead.
func checkPlace(name string) error {
	if bucket.IsURL(name) {
		_, _, err := bucket.ParseURL(name)
		return err
	}
	return checkLocal(name, true)
}

func checkPlaceArgument(_ *cobra.Command, args []string) error { return checkPlace(args[0]) }

// checkPathFlag goes by the name that a flag's help gives its value.
func checkPathFlag(f *pflag.Flag) func(value string) error {
	name, _ := pflag.UnquoteUsage(f)
	return func(value string) error {
		if name == "place" {
			return checkPlace(value)
		} else if name != "file" && name != "folder" {
			return nil
		}
		return checkLocal(value, name == "folder")
	}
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
		return checkLocal(args[0], pathFirst.FindStringSubmatch(cmd.Use)[1] != "FILE")
	})
}
