package cli

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/conns"
	"github.com/shardroot/shardroot/internal/node/api"
	"github.com/shardroot/shardroot/internal/sys/memory"
	"github.com/shardroot/shardroot/internal/sys/openfiles"
	"github.com/shardroot/shardroot/internal/tools/witness"
)

const relayKeyFlag, relayKeyFile = "key", "relay-key.pem"

func init() {
	register(groupOperate, func(a *app) *cobra.Command {
		cmd := &cobra.Command{Use: "witness", Short: "Have outside witnesses cosign the root log"}
		cmd.PersistentFlags().String(relayKeyFlag, "", "the relay's key `file`, which is made if it is missing (default "+relayKeyFile+" beside the config)")
		cmd.AddCommand(witnessKeysCommand(a), witnessRelayCommand(a))
		return cmd
	})
}

// connectUnwitnessed is for the commands that cosignatures come from.
func (a *app) connectUnwitnessed() (*client.Client, error) {
	config, err := a.clientConfig()
	if err != nil {
		return nil, err
	}
	config.Witnesses = client.Witnesses{}
	// While sealing stands, the last root is the one that readers of named epochs need cosigned.
	return client.New(config, client.Options{MaxRootAge: -1})
}

// relayKey returns the key by which witnesses know the log.
func (a *app) relayKey(cmd *cobra.Command) (ed25519.PrivateKey, error) {
	path := cmd.Flag(relayKeyFlag).Value.String()
	if path == "" {
		config, err := a.configPath()
		if err != nil {
			return nil, err
		}
		path = filepath.Join(filepath.Dir(config), relayKeyFile)
	}
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if _, err := registry.NewSigningKey(path); err != nil {
			return nil, fmt.Errorf("make the relay's key, or name a place for it with --%s: %w", relayKeyFlag, err)
		}
		a.warn("made the relay's key in %s; witnesses must be given what 'witness keys' prints with that file", path)
	}
	return registry.ReadSigningKey(path)
}

func witnessKeysCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "keys",
		Short: "Print the log's origin, and then the relay's key, for a witness's operator",
		Args:  cobra.NoArgs,
	}
	sealers := cmd.Flags().Bool("sealers", false, "print the keys of all sealers, past and present, which a witness must not trust")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := a.connectUnwitnessed()
		if err != nil {
			return err
		}
		defer c.Close()
		key := c.Verifier().Key()
		var signers []ed25519.PublicKey
		var relay ed25519.PrivateKey
		if *sealers {
			signers, err = allSealers(cmd.Context(), c)
		} else if relay, err = a.relayKey(cmd); err == nil {
			signers = append(signers, relay.Public().(ed25519.PublicKey))
		}
		if err != nil {
			return err
		}
		keys := make([]string, len(signers))
		for i, signer := range signers {
			if keys[i], err = rootlog.VerifierKey(key, signer); err != nil {
				return err
			}
		}
		return a.print(map[string]any{"origin": key.Origin(), "keys": keys}, "%s\n%s", key.Origin(), strings.Join(keys, "\n"))
	}
	return cmd
}

// allSealers returns the key of each sealer that the registry has ever had.
func allSealers(ctx context.Context, c *client.Client) ([]ed25519.PublicKey, error) {
	root, err := c.Root(ctx)
	if err != nil {
		return nil, clientError(err)
	}
	key, err := c.Verifier().Key().Follow(root.Successions)
	if err != nil {
		return nil, err
	}
	all := slices.Clone(key.Sealers(0))
	for _, succession := range key.Successions() {
		all = append(all, succession.Sealers...)
	}
	slices.SortFunc(all, slices.Compare)
	return slices.CompactFunc(all, slices.Equal), nil
}

func witnessRelayCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "relay [KEY URL]...",
		Short: "Offer each checkpoint to witnesses, and serve their cosignatures to clients",
		Long: "Offer each checkpoint to the witnesses with these verifier keys and URLs, and serve their\n" +
			"cosignatures to clients. It prints a line starting 'ready' with its URL. A relay needs a\n" +
			"reader's config, and the key by which the witnesses know the log. Clients do not trust it.\n\n" +
			"It also serves the root log, signed with that key, to tools that take one key. That needs no witness.",
	}
	listen := cmd.Flags().String("listen", ":7390", "the `address` on which to serve clients")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args)%2 != 0 || len(args) > 2*httpwire.MaxWitnesses {
			return usageErrorf("give a verifier key and a URL for each of at most %d witnesses", httpwire.MaxWitnesses)
		}
		var witnesses []witness.Endpoint
		for pair := range slices.Chunk(args, 2) {
			w, err := witness.ParseEndpoint(pair[0], pair[1])
			if err != nil {
				return withCode(exitUsage, err)
			}
			witnesses = append(witnesses, w)
		}
		signer, err := a.relayKey(cmd)
		if err != nil {
			return err
		}
		return a.runRelay(cmd.Context(), *listen, signer, witnesses)
	}
	return cmd
}

func (a *app) runRelay(ctx context.Context, address string, signer ed25519.PrivateKey, witnesses []witness.Endpoint) error {
	c, err := a.connectUnwitnessed()
	if err != nil {
		return err
	}
	defer c.Close()
	config, err := a.clientConfig()
	if err != nil {
		return err
	}
	sources := config.Seeds
	if config.Front != "" {
		sources = []string{config.Front}
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	log := a.logger(slog.LevelInfo)
	relay := witness.NewRelay(c, signer, log)
	defer listener.Close()
	const connectionBytes = 256 << 20
	limits := conns.Limits{Connections: openfiles.Node().PublicPort, Memory: memory.Fixed(connectionBytes)}
	serving, stop := context.WithCancelCause(ctx)
	go func() { stop(api.Serve(listener, relay.WithLog(sources), log, limits)) }()
	fmt.Fprintf(a.stdout, "ready: http://%s\n", listener.Addr())
	if relay.Run(serving, witnesses); ctx.Err() != nil {
		return nil
	}
	return errors.Join(errors.New("the relay stopped serving"), context.Cause(serving))
}
