package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/verify"
)

func init() { register(groupRecords, putCommand) }

const outcomesHelp = "Only 'sealed' (exit code 0) is an acknowledgement. The other outcomes are\n" +
	"'refused' (4), 'unknown' (6) and 'superseded' (7)."

func putCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "put KEY VALUE",
		Short:   "Write a record, wait for the seal and confirm it with a proof",
		Long:    "Write a record, wait for the seal and confirm it with a proof.\n" + outcomesHelp,
		Example: "  shardroot put pkg/left-pad 1.3.0 --if-absent\n  shardroot put logo --value-file logo.png",
		Args:    cobra.RangeArgs(1, 2),
	}
	flags := addWriteFlags(cmd)
	valueFile := cmd.Flags().String("value-file", "", "read the value from this `file` in place of VALUE; - is standard input")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		w, err := flags.write(a, args[0])
		switch {
		case err != nil:
		case (len(args) == 2) == cmd.Flags().Changed("value-file"):
			err = usageErrorf("give either VALUE or --value-file")
		case len(args) == 2:
			w.Value = []byte(args[1])
		default:
			w.Value, err = a.readValue(*valueFile)
		}
		if err != nil {
			return err
		}
		return a.writeAndConfirm(cmd.Context(), w, *flags.save)
	}
	return cmd
}

type writeFlags struct {
	cmd               *cobra.Command
	ifAbsent          *bool
	ifValueHash, save *string
	retryOf           func() (client.RequestID, error)
}

func addWriteFlags(cmd *cobra.Command) writeFlags {
	f := writeFlags{
		cmd:         cmd,
		ifAbsent:    cmd.Flags().Bool("if-absent", false, "only if the key has no record"),
		ifValueHash: cmd.Flags().String("if-value-hash", "", "only if the SHA-256 of the key's value is this, in `hex`"),
		retryOf:     addRetryFlag(cmd, "write"),
		save:        addSaveFlag(cmd),
	}
	cmd.MarkFlagsMutuallyExclusive("if-absent", "if-value-hash")
	return f
}

func (f writeFlags) write(a *app, key string) (w client.Write, err error) {
	w.IfAbsent = *f.ifAbsent
	// An empty hash, as from an unset variable, must not drop the condition.
	if f.cmd.Flags().Changed("if-value-hash") {
		hash, err := hex.DecodeString(*f.ifValueHash)
		if err != nil || len(hash) != sha256.Size {
			return w, usageErrorf("--if-value-hash takes a SHA-256 in %d hex digits", 2*sha256.Size)
		}
		w.IfValueHash = (*[sha256.Size]byte)(hash)
	}
	if w.RetryOf, err = f.retryOf(); err != nil {
		return w, err
	}
	w.Key, err = a.key(key)
	return w, err
}

// addRetryFlag returns the function that reads the flag. Without it, the id is zero.
func addRetryFlag(cmd *cobra.Command, noun string) func() (client.RequestID, error) {
	text := cmd.Flags().String("retry-of", "", "repeat the same "+noun+", whose outcome was unknown, under its request `id`")
	return func() (id client.RequestID, err error) {
		if !cmd.Flags().Changed("retry-of") {
			return id, nil
		}
		if id, err = client.ParseRequestID(*text); err != nil {
			return id, usageErrorf("--retry-of: %w", err)
		} else if id == (client.RequestID{}) {
			return id, usageErrorf("--retry-of: no write has an id of zeros")
		}
		return id, nil
	}
}

// isRegularFile reports whether the end of r is that of a file, and not of a pipe, socket or terminal.
func isRegularFile(r io.Reader) bool {
	file, ok := r.(*os.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular()
}

func (a *app) readValue(path string) ([]byte, error) {
	file, err := a.openInput(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	value, err := io.ReadAll(io.LimitReader(file, client.MaxValueBytes+1))
	if len(value) > client.MaxValueBytes {
		err = withCode(exitRefused, fmt.Errorf("%s has more than the %d bytes that a value may have", path, client.MaxValueBytes))
	}
	return value, err
}

var outcomeCodes = map[client.Outcome]int{
	client.Sealed: exitDone, client.Refused: exitRefused, client.Unknown: exitUnknown, client.Superseded: exitSuperseded,
}

// outcomeJSON is a client.Result. What an outcome lacks is null.
type outcomeJSON struct {
	Outcome string  `json:"outcome"`
	Epoch   *uint64 `json:"epoch"`
	Root    *string `json:"root"`
	Reason  string  `json:"reason"`
	Detail  string  `json:"detail,omitempty"`
	ID      string  `json:"id,omitempty"`
}

func outcomeOf(r client.Result) outcomeJSON {
	o := outcomeJSON{Outcome: r.Outcome.String(), Reason: string(r.Reason), Detail: r.Detail}
	if r.Epoch > 0 {
		o.Epoch = &r.Epoch
	}
	if r.Attempts > 0 || r.Outcome == client.Unknown {
		o.ID = r.ID.String()
	}
	return o
}

func (o outcomeJSON) String() string {
	text := o.Outcome
	if o.Epoch != nil {
		text += fmt.Sprintf(" in epoch %d", *o.Epoch)
	}
	if o.Root != nil {
		text += ", root " + *o.Root
	}
	for _, more := range []string{o.Reason, o.Detail} {
		if more != "" {
			text += ": " + inline([]byte(more))
		}
	}
	return text
}

// A change is a write or a transaction, as the command line sends and confirms it.
type change struct {
	noun    string
	retryOf client.RequestID
	send    func(*client.Client) (client.Result, error)
	// prove returns the receipt that shows the change in epoch, or errNotShown.
	prove func(c *client.Client, epoch uint64) (*verify.Receipt, client.Basis, error)
}

var errNotShown = fmt.Errorf("%w: the root of that epoch shows something else", client.ErrBadProof)

func shows(answer *verify.Answer, w client.Write) bool {
	return answer.Present != w.Delete && bytes.Equal(answer.Value, w.Value)
}

func (a *app) writeAndConfirm(ctx context.Context, w client.Write, save string) error {
	return a.sendAndConfirm(ctx, save, change{
		noun: "write", retryOf: w.RetryOf,
		send: func(c *client.Client) (client.Result, error) {
			results, err := c.Write(ctx, w)
			if err != nil {
				return client.Result{}, err
			}
			return results[0], nil
		},
		prove: func(c *client.Client, epoch uint64) (*verify.Receipt, client.Basis, error) {
			answer, err := c.Get(ctx, w.Key, client.AtEpoch(epoch))
			if err != nil {
				return nil, client.Basis{}, err
			} else if !shows(&answer.Answer, w) {
				return nil, client.Basis{}, errNotShown
			}
			return answer.Receipt(), answer.Basis, nil
		},
	})
}

// outcome returns an error only if the change was never sent, by this command or an earlier one.
func (h change) outcome(ctx context.Context, c *client.Client) (client.Result, error) {
	result, err := h.send(c)
	if err == nil {
		return result, nil
	}
	result = client.Result{Outcome: client.Refused, Reason: client.Unreachable, Detail: err.Error()}
	if errors.Is(err, client.ErrReadOnly) {
		result.Reason = client.Forbidden
	} else if ctx.Err() != nil {
		result.Reason = client.Canceled
	}
	if h.retryOf != (client.RequestID{}) {
		// That this attempt was not sent says nothing of the one that it repeats.
		result.Outcome, result.ID = client.Unknown, h.retryOf
	} else if result.Reason != client.Forbidden {
		return result, clientError(fmt.Errorf("nothing was written: %w", err))
	}
	return result, nil
}

func (a *app) sendAndConfirm(ctx context.Context, save string, h change) error {
	waits := &waitLog{app: a}
	c, err := a.connect(client.Options{OnWait: waits.note})
	if err != nil {
		return err
	}
	defer c.Close()
	result, err := h.outcome(ctx, c)
	if waits.end(); err != nil {
		return err
	}
	result.Detail = cmp.Or(explainLack(ctx, c, result.Reason), result.Detail)
	object, remark := outcomeOf(result), ""
	var failure error
	switch result.Outcome {
	case client.Sealed:
		receipt, at, err := h.prove(c, result.Epoch)
		if err != nil {
			failure = h.unconfirmed(err)
			break
		}
		object.Root = new(at.Root.String())
		failure = saveReceipt(ctx, c, save, receipt, at)
	case client.Unknown:
		remark = fmt.Sprintf("\nThe %s may have been applied, or may yet be. "+
			"To apply it at most once, repeat the command with --retry-of %v", h.noun, result.ID)
	case client.Superseded:
		remark = "\nA later write to the key landed in the same epoch."
	case client.Refused:
	}
	if result.Outcome != client.Sealed && result.Epoch > 0 {
		if signed, err := c.Root(ctx, client.AtEpoch(result.Epoch)); err == nil {
			object.Root = new(signed.Root.String())
		}
	}
	if err := cmp.Or(a.print(object, "%v%s", object, remark), failure); err != nil || result.Outcome == client.Sealed {
		return err
	}
	return withCode(outcomeCodes[result.Outcome], nil)
}

// unconfirmed never has the exit code of a refusal, which would say that the change was not applied.
func (h change) unconfirmed(err error) error {
	err = fmt.Errorf("the %s is sealed, but no read of that epoch has shown it: %w", h.noun, err)
	if errors.Is(err, client.ErrBadProof) {
		return withCode(exitBadProof, err)
	}
	return err
}
