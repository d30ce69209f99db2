package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/tools/importer"
	"github.com/shardroot/shardroot/verify"
)

func init() { register(groupRecords, txnCommand) }

func txnCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "txn FILE",
		Short: "Write several records in one root or not at all, and confirm them with one proof",
		Long: "Write and check up to 128 keys in any shards, as one transaction: if every condition holds, one root\n" +
			"shows all the writes, and otherwise none does. FILE has one JSON object for each key, and - is\n" +
			"standard input. Each has put (with a value), delete or check, and may have if_absent or\n" +
			"if_value_hash. For raw bytes there are put_hex, delete_hex, check_hex and value_hex.\n" +
			`From a pipe, the last line must be {"end":true}, which shows that the producer did not die half way.` + "\n" +
			"Only 'sealed' (exit code 0) is an acknowledgement. The other outcomes are 'refused' (4) and 'unknown' (6).",
		Example: "  shardroot txn - --save txn.receipt <<END\n" +
			`  {"put":"release/zlib/1.3","value":"ab12","if_absent":true}` + "\n" +
			`  {"delete":"draft/zlib"}` + "\n" +
			`  {"check":"banned/zlib","if_absent":true}` + "\n" +
			`  {"end":true}` + "\n  END",
		Args: cobra.ExactArgs(1),
	}
	retryOf, save := addRetryFlag(cmd, "transaction"), addSaveFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		id, err := retryOf()
		if err != nil {
			return err
		}
		t, err := a.readTxn(args[0])
		if errors.Is(err, importer.ErrTxnTooLarge) {
			result := client.Result{Outcome: client.Refused, Reason: client.BadInput, Detail: err.Error(), ID: id}
			if id != (client.RequestID{}) {
				result.Outcome = client.Unknown
			}
			object := outcomeOf(result)
			return cmp.Or(a.print(object, "%v", object), withCode(outcomeCodes[result.Outcome], nil))
		} else if err != nil {
			return err
		}
		t.RetryOf = id
		return a.commitAndConfirm(cmd.Context(), t, *save)
	}
	return cmd
}

func (a *app) readTxn(path string) (client.Txn, error) {
	file, err := a.openInput(path)
	if err != nil {
		return client.Txn{}, err
	}
	defer file.Close()
	t, err := importer.ReadTxn(file, importer.Options{HexKeys: a.hex, Piped: !isRegularFile(file)})
	if err != nil && !errors.Is(err, importer.ErrTxnTooLarge) {
		if path == "-" {
			path = "standard input"
		}
		err = usageErrorf("nothing was written: %s: %w", path, err)
	}
	return t, err
}

func (a *app) commitAndConfirm(ctx context.Context, t client.Txn, save string) error {
	return a.sendAndConfirm(ctx, save, change{
		noun: "transaction", retryOf: t.RetryOf,
		send: func(c *client.Client) (client.Result, error) {
			result, err := c.Commit(ctx, t)
			if result.Reason == client.ConditionFailed {
				result.Detail = a.falseConditions(ctx, c, t, result.Epoch)
			}
			return result, err
		},
		prove: func(c *client.Client, epoch uint64) (*verify.Receipt, client.Basis, error) {
			return proveTxn(ctx, c, t, epoch)
		},
	})
}

func holds(check client.Check, answer *verify.Answer) bool {
	if check.ValueHash == nil {
		return !answer.Present
	}
	return answer.Present && sha256.Sum256(answer.Value) == *check.ValueHash
}

// proveTxn proves each write, and each key that is only checked, since nothing writes
// such a key between the test of its condition and the root.
func proveTxn(ctx context.Context, c *client.Client, t client.Txn, epoch uint64) (*verify.Receipt, client.Basis, error) {
	var keys [][]byte
	var checks []client.Check
	written := map[string]bool{}
	for _, w := range t.Writes {
		keys, written[string(w.Key)] = append(keys, w.Key), true
	}
	for _, check := range t.Checks {
		if !written[string(check.Key)] {
			keys, checks = append(keys, check.Key), append(checks, check)
		}
	}
	many, err := c.GetMany(ctx, keys, client.AtEpoch(epoch))
	if err != nil {
		return nil, client.Basis{}, err
	}
	for i := range many.Answers {
		answer, n := &many.Answers[i], len(t.Writes)
		if i < n && !shows(answer, t.Writes[i]) || i >= n && !holds(checks[i-n], answer) {
			return nil, client.Basis{}, errNotShown
		}
	}
	return many.Receipt(), many.Basis, nil
}

// falseConditions names the keys whose conditions the root of epoch does not meet, if they can be read.
func (a *app) falseConditions(ctx context.Context, c *client.Client, t client.Txn, epoch uint64) string {
	var keys [][]byte
	var checks []client.Check
	for _, w := range t.Writes {
		if w.IfAbsent || w.IfValueHash != nil {
			checks = append(checks, client.Check{Key: w.Key, ValueHash: w.IfValueHash})
		}
	}
	checks = append(checks, t.Checks...)
	for _, check := range checks {
		keys = append(keys, check.Key)
	}
	many, err := c.GetMany(ctx, keys, client.AtEpoch(epoch))
	if err != nil {
		return ""
	}
	var unmet []string
	for i, check := range checks {
		if !holds(check, &many.Answers[i]) {
			unmet = append(unmet, a.showKey(check.Key))
		}
	}
	if len(unmet) == 0 {
		return ""
	}
	return fmt.Sprintf("that root does not meet the condition on %s", strings.Join(unmet, ", "))
}
