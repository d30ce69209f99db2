package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/verify"
)

func init() { register(groupRecords, verifyCommand) }

func verifyCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check a saved proof offline, and print what it proves",
		Long: "Check a proof that --save kept, and print what it proves. This needs no network, and\n" +
			"nothing of the config but the registry key and its kept prefixes. A proven absence exits with 3.",
		Args: cobra.ExactArgs(1),
	}
	rootText := cmd.Flags().String("root", "", "check against this root, in `hex`, in place of the signed one in FILE")
	rootEpoch := cmd.Flags().Uint64("epoch", 0, "the `epoch` of --root, which a listing of a kept prefix needs if FILE has no signature of that root")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var root *verify.Root
		if cmd.Flags().Changed("root") {
			parsed, err := parseRootFlag(*rootText)
			if err != nil {
				return err
			}
			root = &parsed
		}
		if !cmd.Flags().Changed("epoch") {
			return a.verifyFile(args[0], root, nil)
		} else if root == nil {
			return usageErrorf("--epoch needs --root")
		}
		return a.verifyFile(args[0], root, rootEpoch)
	}
	return cmd
}

func (a *app) verifyFile(path string, root *verify.Root, epoch *uint64) error {
	v, witnesses, err := a.offline()
	if err != nil {
		return err
	}
	file, err := a.openInput(path)
	if err != nil {
		return err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	receipt, claim, err := checkReceipt(v, data, root, epoch)
	if err == nil && root == nil {
		err = witnesses.Check(v.Key(), claim.Signed)
	}
	if err != nil {
		return withCode(exitBadProof, fmt.Errorf("%s: %w", path, err))
	}
	at, proofBytes := basisOf(claim.Root, claim.Signed), totalBytes(receipt.Proofs)
	if claim.Answers != nil {
		return a.showAnswers(receipt.Keys, claim.Answers, at, receipt.Parts)
	}
	if claim.Answer != nil {
		return a.showAnswer(receipt.Key, claim.Answer, at, proofBytes)
	}
	if claim.History != nil {
		return a.showHistory(claim.History, claim.Range.Complete, at, proofBytes)
	}
	printer := a.rangePrinter(receipt.Question)
	if err := printer.add(claim.Range.Records); err != nil {
		return err
	}
	return printer.finish(claim.Range, at, proofBytes)
}

func checkReceipt(v *verify.Verifier, data []byte, root *verify.Root, epoch *uint64) (*verify.Receipt, *verify.Claim, error) {
	receipt, err := verify.ParseReceipt(data)
	if err == nil && root != nil && len(receipt.SignedRoot) > 0 {
		// The claim does not rest on the saved signatures, but a damaged file should not pass.
		_, err = v.Key().CheckSignedRoot(receipt.SignedRoot)
	}
	var claim *verify.Claim
	switch {
	case err != nil:
	case root == nil:
		claim, err = v.CheckReceipt(receipt)
	case epoch == nil:
		claim, err = v.CheckReceiptAt(*root, receipt)
	default:
		claim, err = v.CheckReceiptAtEpoch(*epoch, *root, receipt)
	}
	return receipt, claim, err
}
