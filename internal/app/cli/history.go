package cli

import (
	"bufio"
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/verify"
)

func init() { register(groupRecords, historyCommand) }

func historyCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "history KEY",
		Short: "Prove every value that a key has had",
		Long: "Prove every version of a key under a prefix that 'shardroot keep-history' was run for, newest first.\n" +
			"One root proves them all, however old they are. With --json there is one line for each version and no other,\n" +
			"so look at the exit code to know that none is missing.",
		Example: "  shardroot history keys/alice --since 1200 --save alice.receipt",
		Args:    cobra.ExactArgs(1),
	}
	when, save := a.addWhenFlags(cmd, true), addSaveFlag(cmd)
	since := cmd.Flags().Uint64("since", 0, "prove only the versions of this `epoch` and later ones")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		key, err := a.key(args[0])
		if err != nil {
			return err
		}
		options, err := when.options()
		if err != nil {
			return err
		}
		return a.proveHistory(cmd.Context(), key, *since, options, *save)
	}
	return cmd
}

// A versionRead is one read of a key's versions, with what its proofs come to.
type versionRead struct {
	*client.Client
	verify.History
	save       string
	receipt    verify.Receipt
	at         client.Basis
	proofBytes int
}

// readVersions connects for such a read. The caller closes it.
func (a *app) readVersions(key []byte, save string) (*versionRead, error) {
	c, err := a.connect(client.Options{})
	if err != nil {
		return nil, err
	}
	prefix, err := c.Verifier().KeptPrefixOf(key)
	if err != nil {
		c.Close()
		return nil, usageErrorf("%w; see 'shardroot keep-history --help'", err)
	}
	return &versionRead{Client: c, History: verify.History{Key: key, Prefix: prefix}, save: save}, nil
}

func (r *versionRead) add(s *client.Segment) {
	if r.at, r.proofBytes = s.Basis, r.proofBytes+len(s.Proof); r.save != "" {
		s.AddTo(&r.receipt)
	}
}

func (a *app) proveHistory(ctx context.Context, key []byte, since uint64, options []client.ReadOption, save string) error {
	r, err := a.readVersions(key, save)
	if err != nil {
		return err
	}
	defer r.Close()
	r.Since = since
	printer := a.historyPrinter(&r.History)
	defer printer.out.Flush()
	for version, err := range r.Client.History(ctx, key, since, append(options, client.OnSegment(r.add))...) {
		if err != nil {
			return clientError(err)
		} else if err := printer.add(version); err != nil {
			return err
		}
	}
	if err := saveReceipt(ctx, r.Client, save, &r.receipt, r.at); err != nil {
		return err
	}
	return printer.finish(true, basisOfRead(r.at), r.proofBytes)
}

func (a *app) getAsOf(ctx context.Context, key []byte, epoch uint64, options []client.ReadOption, save string, raw bool) error {
	r, err := a.readVersions(key, save)
	if err != nil {
		return err
	}
	defer r.Close()
	if epoch < r.Prefix.From {
		a.warn("the history of %s begins with epoch %d, so this is read as with --epoch", a.showKey([]byte(r.Prefix.Prefix)), r.Prefix.From)
		return a.get(ctx, r.Client, key, append(options, client.AtEpoch(epoch)), save, raw)
	}
	version, err := r.GetAsOf(ctx, key, epoch, append(options, client.OnSegment(r.add))...)
	if err != nil {
		return clientError(err)
	} else if err := saveReceipt(ctx, r.Client, save, &r.receipt, r.at); err != nil {
		return err
	} else if raw {
		return a.writeRaw(key, &verify.Answer{Present: !version.Deleted, Value: version.Value})
	}
	if r.AsOf = &epoch; version.Epoch != 0 {
		r.Versions = []verify.Version{version}
	}
	return a.showAsOf(&r.History, basisOfRead(r.at), r.proofBytes)
}

// showHistory prints what a receipt shows.
func (a *app) showHistory(h *verify.History, complete bool, at basis, proofBytes int) error {
	if h.AsOf != nil {
		return a.showAsOf(h, at, proofBytes)
	}
	printer := a.historyPrinter(h)
	for _, version := range h.Versions {
		if err := printer.add(version); err != nil {
			return err
		}
	}
	if err := printer.finish(complete, at, proofBytes); err != nil || !a.json {
		return err
	}
	// A receipt chooses its own question, so whoever checks one must be told which.
	return a.print(struct {
		recordJSON
		Since    uint64 `json:"since"`
		Complete bool   `json:"complete"`
		Versions int    `json:"versions"`
		basis
		ProofBytes int `json:"proof_bytes"`
	}{keyJSON(h.Key), h.Since, complete, len(h.Versions), at, proofBytes}, "")
}

// showAsOf is showAnswer for what a key was at an earlier epoch.
func (a *app) showAsOf(h *verify.History, at basis, proofBytes int) error {
	var object struct {
		answerJSON
		AsOf         uint64  `json:"as_of"`
		VersionEpoch *uint64 `json:"version_epoch,omitempty"`
		Era          *uint8  `json:"era,omitempty"`
	}
	var answer verify.Answer
	text, state := "", "to have had no record by"
	if len(h.Versions) > 0 {
		v := &h.Versions[0]
		if object.VersionEpoch = &v.Epoch; v.Era != h.Prefix.Era {
			object.Era = &v.Era
		}
		answer, state = verify.Answer{Present: !v.Deleted, Value: v.Value}, "absent"
		if answer.Present {
			text, state = strings.TrimSuffix(block(v.Value), "\n")+"\n", "present"
		}
		state += fmt.Sprintf(" from %s to", appendWhen(nil, v, h.Prefix.Era))
	}
	object.answerJSON, object.AsOf = answerOf(h.Key, &answer, at, proofBytes), *h.AsOf
	err := a.print(object, "%s%s is proven %s epoch %d, %v; proof of %d bytes", text, a.showKey(h.Key), state, *h.AsOf, at, proofBytes)
	if err == nil && !answer.Present {
		return withCode(exitAbsent, nil)
	}
	return err
}

// appendWhen names a version's epoch for people, in a registry whose prefix is in the given era.
func appendWhen(out []byte, v *verify.Version, era uint8) []byte {
	if out = strconv.AppendUint(append(out, "epoch "...), v.Epoch, 10); v.Era != era {
		out = fmt.Appendf(out, " (%s ago)", count(int(era-v.Era), "restore"))
	}
	return out
}

func appendVersion(out []byte, v *verify.Version, era uint8) []byte {
	if out = appendWhen(out, v, era); v.Deleted {
		return append(out, "\tdeleted"...)
	}
	return append(append(out, "\tput\t"...), inline(v.Value)...)
}

// appendVersionMembers appends a version's members of a JSON object.
func appendVersionMembers(out []byte, v *verify.Version, era uint8) []byte {
	if out = strconv.AppendUint(append(out, `"epoch":`...), v.Epoch, 10); v.Era != era {
		out = fmt.Appendf(out, `,"era":%d`, v.Era)
	}
	if v.Deleted {
		return append(out, `,"deleted":true`...)
	}
	return appendMember(append(out, ','), "value", v.Value)
}

// A historyPrinter prints a key's versions as they are proven.
type historyPrinter struct {
	app *app
	*verify.History
	out      *bufio.Writer
	versions int
}

func (a *app) historyPrinter(h *verify.History) *historyPrinter {
	return &historyPrinter{app: a, History: h, out: bufio.NewWriterSize(a.stdout, 1<<16)}
}

func (p *historyPrinter) add(v verify.Version) error {
	line := p.out.AvailableBuffer()
	if p.versions++; p.app.json {
		line = append(appendVersionMembers(append(line, '{'), &v, p.Prefix.Era), '}')
	} else {
		line = appendVersion(line, &v, p.Prefix.Era)
	}
	_, err := p.out.Write(append(line, '\n'))
	return err
}

// finish tells people what the versions amount to.
func (p *historyPrinter) finish(complete bool, at basis, proofBytes int) error {
	if err := p.out.Flush(); err != nil || p.app.json {
		return err
	}
	which := "all"
	if !complete {
		which = "the newest"
	}
	var since string
	if complete && (p.Since > 0 || p.Prefix.Era == 0) {
		since = fmt.Sprint(" since epoch ", max(p.Since, p.Prefix.From))
	}
	return p.app.print(nil, "%s proven to be %s of %s%s, %v; proof of %d bytes",
		count(p.versions, "version"), which, p.app.showKey(p.Key), since, at, proofBytes)
}
