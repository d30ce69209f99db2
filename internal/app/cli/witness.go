package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/conns"
	"github.com/shardroot/shardroot/internal/node/api"
	"github.com/shardroot/shardroot/internal/sys/openfiles"
	"github.com/shardroot/shardroot/internal/tools/witness"
)

func init() {
	register(groupOperate, func(a *app) *cobra.Command {
		cmd := &cobra.Command{Use: "witness", Short: "Have outside witnesses cosign the root log"}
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
	return client.New(config, client.Options{})
}

func witnessKeysCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "keys",
		Short: "Print the log's origin, and then its current sealers' keys, for a witness's operator",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := a.connectUnwitnessed()
			if err != nil {
				return err
			}
			defer c.Close()
			root, err := c.Root(cmd.Context())
			if err != nil {
				return clientError(err)
			}
			key, err := c.Verifier().Key().Follow(root.Successions)
			if err != nil {
				return err
			}
			var keys []string
			for _, sealer := range key.Sealers(root.Epoch) {
				text, err := rootlog.VerifierKey(key, sealer)
				if err != nil {
					return err
				}
				keys = append(keys, text)
			}
			return a.print(map[string]any{"origin": key.Origin(), "keys": keys}, "%s\n%s", key.Origin(), strings.Join(keys, "\n"))
		},
	}
}

func witnessRelayCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "relay KEY URL [KEY URL]...",
		Short: "Offer each checkpoint to witnesses, and serve their cosignatures to clients",
		Long: "Offer each checkpoint to the witnesses with these verifier keys and URLs, and serve their\n" +
			"cosignatures to clients. It prints a line starting 'ready' with its URL. A relay needs only a\n" +
			"reader's config, stores nothing, and is not trusted.",
	}
	listen := cmd.Flags().String("listen", ":7390", "the `address` on which to serve clients")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) == 0 || len(args)%2 != 0 || len(args) > 2*httpwire.MaxWitnesses {
			return usageErrorf("give a verifier key and a URL for each of 1 to %d witnesses", httpwire.MaxWitnesses)
		}
		var witnesses []witness.Endpoint
		for pair := range slices.Chunk(args, 2) {
			w, err := witness.ParseEndpoint(pair[0], pair[1])
			if err != nil {
				return withCode(exitUsage, err)
			}
			witnesses = append(witnesses, w)
		}
		return a.runRelay(cmd.Context(), *listen, witnesses)
	}
	return cmd
}

func (a *app) runRelay(ctx context.Context, address string, witnesses []witness.Endpoint) error {
	c, err := a.connectUnwitnessed()
	if err != nil {
		return err
	}
	defer c.Close()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	log := a.logger(slog.LevelInfo)
	relay := witness.NewRelay(c, log)
	defer listener.Close()
	const connectionBytes = 256 << 20
	limits := conns.Limits{Connections: openfiles.Node().PublicPort, MemoryBytes: connectionBytes}
	serving, stop := context.WithCancelCause(ctx)
	go func() { stop(api.Serve(listener, relay, log, limits)) }()
	fmt.Fprintf(a.stdout, "ready: http://%s\n", listener.Addr())
	if relay.Run(serving, witnesses); ctx.Err() != nil {
		return nil
	}
	return errors.Join(errors.New("the relay stopped serving"), context.Cause(serving))
}
