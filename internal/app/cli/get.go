package cli

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/sys/userfile"
	"github.com/shardroot/shardroot/verify"
)

func init() { register(groupRecords, getCommand) }

func getCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "get KEY | --keys-from FILE",
		Short: "Prove a record or its absence",
		Long: "Prove a record or its absence. A proven absence exits with 3.\n" +
			"With --keys-from, prove many keys against one root; absences then do not change the exit code.",
		Example: "  shardroot get pkg/left-pad --save left-pad.receipt\n  shardroot get --keys-from names.txt --json",
		Args:    cobra.MaximumNArgs(1),
	}
	when := a.addWhenFlags(cmd, true)
	save := addSaveFlag(cmd)
	node := cmd.Flags().String("node", "", "ask only the own replica of the node at this `URL`")
	raw := cmd.Flags().Bool("raw", false, "write the value's bytes and nothing else")
	keysFrom := cmd.Flags().String("keys-from", "", "prove the keys in this `file`, one a line; - is standard input")
	asOf := cmd.Flags().Uint64("as-of", 0, "prove what a key whose history is kept was at this `epoch`, however old")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		options, err := when.options()
		if err != nil {
			return err
		}
		if cmd.Flags().Changed("node") {
			options = append(options, client.FromNode(*node))
		}
		switch many := cmd.Flags().Changed("keys-from"); {
		case many == (len(args) == 1), many && *raw:
			return usageErrorf("give a KEY, or --keys-from without --raw")
		case many && cmd.Flags().Changed("as-of"):
			return usageErrorf("--as-of takes one KEY")
		case many:
			return a.getMany(cmd.Context(), *keysFrom, options, *save)
		}
		key, err := a.key(args[0])
		if err != nil {
			return err
		}
		if err := verify.ValidateKey(key); err != nil {
			return usageErrorf("%w", err)
		}
		if *raw && (a.json || isTerminal(a.stdout)) {
			return usageErrorf("--raw writes to a file or a pipe, and not with --json")
		}
		if cmd.Flags().Changed("as-of") {
			return a.getAsOf(cmd.Context(), key, *asOf, options, *save, *raw)
		}
		c, err := a.connect(client.Options{})
		if err != nil {
			return err
		}
		defer c.Close()
		return a.get(cmd.Context(), c, key, options, *save, *raw)
	}
	return cmd
}

func (a *app) get(ctx context.Context, c *client.Client, key []byte, options []client.ReadOption, save string, raw bool) error {
	answer, err := c.Get(ctx, key, options...)
	if err != nil {
		return clientError(err)
	} else if err := saveReceipt(ctx, c, save, answer.Receipt(), answer.Basis); err != nil {
		return err
	} else if raw {
		return a.writeRaw(key, &answer.Answer)
	}
	return a.showAnswer(key, &answer.Answer, basisOfRead(answer.Basis), len(answer.Proof))
}

func (a *app) writeRaw(key []byte, answer *verify.Answer) error {
	if !answer.Present {
		return withCode(exitAbsent, fmt.Errorf("%s is proven absent", a.showKey(key)))
	}
	_, err := a.stdout.Write(answer.Value)
	return err
}

func isTerminal(w io.Writer) bool {
	f, ok := w.(*os.File)
	return ok && term.IsTerminal(int(f.Fd()))
}

func basisOfRead(at client.Basis) basis {
	b := basisOf(at.Root, at.Signed)
	b.Epoch = &at.Epoch
	return b
}

func addSaveFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("save", "", "keep the proof in this `file`, for 'shardroot verify'")
}

// saveReceipt writes receipt to path, unless that is empty. If the read was
// under a bare root, it adds that root's signatures when it can get them.
func saveReceipt(ctx context.Context, c *client.Client, path string, receipt *verify.Receipt, at client.Basis) error {
	if path == "" {
		return nil
	}
	if at.Signed == nil {
		options := []client.ReadOption{client.AtRoot(at.Epoch, at.Root)}
		if at.Node != "" {
			options = append(options, client.FromNode(at.Node))
		}
		if signed, err := c.Root(ctx, options...); err == nil {
			receipt.SignedRoot = signed.Bytes()
		}
	}
	if err := userfile.Write(path, receipt.Bytes(), 0o666); err != nil {
		return fmt.Errorf("save the receipt: %w", err)
	}
	return nil
}
