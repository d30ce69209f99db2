package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/userfile"
)

// This file holds the publisher's side of a credential whose key the operator never sees.

// The files that 'credential request' makes.
const ownKeyFile, requestFile = "key.pem", "request.pem"

func requestCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "request FOLDER",
		Short: "Make a publisher's own key, and a request to have it certified",
		Long: "Make a key in a new folder, and a request to send to the registry's operator, who answers with\n" +
			"'issue --request'. The key never leaves the folder. This needs no config and no connection.",
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			key, err := pki.NewKey()
			if err != nil {
				return err
			}
			request, err := key.Request()
			if err != nil {
				return err
			}
			_, fingerprint, err := pki.CheckRequest(request)
			if err != nil {
				return err
			}
			if err := durable.MakeEmpty(args[0]); err != nil {
				return err
			}
			path := filepath.Join(args[0], requestFile)
			err = errors.Join(userfile.Write(filepath.Join(args[0], ownKeyFile), key.PEM(), 0o600), userfile.Write(path, pki.RequestPEM(request), 0o644))
			if err != nil {
				return err
			}
			return a.print(map[string]any{"request": path, "fingerprint": fingerprint}, "fingerprint %x\nsend %s to the registry's operator", fingerprint, path)
		},
	}
}

func acceptCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "accept FOLDER ANSWER",
		Short: "Complete a requested credential with the operator's answer",
		Long: "Join the key in a folder that 'credential request' made with the client.json that the operator sent\n" +
			"back. The folder then holds a credential like any other. A renewed one is accepted the same way,\n" +
			"and changes only the credential in the folder's client.json, which also gains any newly kept prefix.",
		Args: cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, args []string) error {
			key, err := userfile.ReadText(filepath.Join(args[0], ownKeyFile))
			if err != nil {
				return err
			}
			config, err := client.LoadConfig(args[1])
			if err == nil {
				config, err = renewed(filepath.Join(args[0], registry.ClientFile), config)
			}
			if err != nil {
				return err
			}
			pair := pki.KeyPair{Certificate: []byte(config.Certificate), Key: key}
			credential, err := pki.NewCredential([]byte(config.CA), pair.PEM())
			if err != nil {
				return fmt.Errorf("%s does not answer the request in %s: %w", args[1], args[0], err)
			}
			path, err := saveCredential(args[0], config, pki.Publisher, pair)
			if err != nil {
				return err
			}
			id, expires := credential.Identity(), credential.Certificate().NotAfter
			return a.print(map[string]any{"name": id.Name, "config": path, "expires": expires}, "publisher %s may write %s until %s\nrun: shardroot --config %s ...",
				id.Name, a.describeRights(id), expires.Format(time.DateOnly), path)
		},
	}
}

// renewed returns the config at path with the answer's certificate, or the answer if there is none.
// The operator is whom a publisher's witnesses and registry key guard against, so those stay.
func renewed(path string, answer client.Config) (client.Config, error) {
	own, err := client.LoadConfig(path)
	if errors.Is(err, fs.ErrNotExist) {
		return answer, nil
	} else if err != nil {
		return own, err
	}
	ours, err := own.Verifier()
	if err != nil {
		return own, err
	}
	theirs, err := answer.Verifier()
	if err != nil {
		return own, err
	}
	if ours.Key().Fingerprint() != theirs.Key().Fingerprint() {
		return own, fmt.Errorf("the answer has the registry key %s, and %s has %s; to move to another registry, delete that file first",
			theirs.Key().Fingerprint(), path, ours.Key().Fingerprint())
	}
	if own.Certificate, own.CA = answer.Certificate, cmp.Or(own.CA, answer.CA); len(own.Witnesses.Keys) == 0 {
		own.Witnesses = answer.Witnesses
	}
	// The prefixes that it lists stay too, since a later first epoch would hide their earlier versions.
	for _, prefix := range answer.History {
		if more := append(own.History, prefix); kept.Prefixes(more).Validate() == nil {
			own.History = more
		}
	}
	return own, nil
}
