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
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var root *verify.Root
		if cmd.Flags().Changed("root") {
			parsed, err := parseRootFlag(*rootText)
			if err != nil {
				return err
			}
			root = &parsed
		}
		return a.verifyFile(args[0], root)
	}
	return cmd
}

func (a *app) verifyFile(path string, root *verify.Root) error {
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
	receipt, claim, err := checkReceipt(v, data, root)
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

func checkReceipt(v *verify.Verifier, data []byte, root *verify.Root) (*verify.Receipt, *verify.Claim, error) {
	receipt, err := verify.ParseReceipt(data)
	if err != nil {
		return nil, nil, err
	}
	if root == nil {
		claim, err := v.CheckReceipt(receipt)
		return receipt, claim, err
	}
	// The claim does not rest on the saved signatures, but a damaged file should not pass.
	var signed *verify.SignedRoot
	if len(receipt.SignedRoot) > 0 {
		if signed, err = v.Key().CheckSignedRoot(receipt.SignedRoot); err != nil {
			return nil, nil, err
		}
	}
	claim, err := v.CheckReceiptAt(*root, receipt)
	// Only the signatures say whether the root is of an epoch in which the prefix was kept.
	if err == nil && claim.Range != nil && signed != nil && signed.Root == *root {
		claim.History, err = v.HistoryOf(receipt.Question, claim.Range, signed.Epoch)
	}
	return receipt, claim, err
}
