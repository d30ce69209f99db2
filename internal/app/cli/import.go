package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/tools/importer"
)

// importPatience rides out a slow failover, which a long import is likely to meet.
const importPatience = 20 * time.Second

func init() { register(groupRecords, importCommand) }

func importCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import FILE",
		Short: "Load records from JSON Lines, CSV or TSV",
		Long: "Load records from JSON Lines, or from CSV or TSV with a header. The columns are key and\n" +
			"value, or key_hex and value_hex for raw bytes. FILE may be - for standard input.\n" +
			"What range --json and watch --json print can be imported as it is. A JSON line with a key,\n" +
			"no value and \"delete\":true deletes that record.\n\n" +
			"An import is not atomic. It goes on past a bad line, and names each line that did not\n" +
			"seal. Of lines with one key the last wins, unless an earlier one ended unknown. Running it\n" +
			"again is safe. From a pipe, the last line of a table needs its line end.\n\n" +
			"Among bad lines are those with two members for the key or value, a carriage return or NUL\n" +
			"outside quotes, text in an unnamed column that may be the rest of a value, or half of a UTF-16\n" +
			"character. What leaves later lines in doubt, such as a misplaced quote, stops the import.\n\n" +
			"Blank lines, empty rows and repeated headers are skipped, so a record whose key is \"key\" and\n" +
			"whose value is \"value\" needs JSON Lines. Spaces are data, unless the header has one after each\n" +
			"delimiter. --hex reads keys as hex, and refuses a JSON member called key.\n\n" +
			"A line that another writer superseded counts as sealed if a proof at that epoch shows the same\n" +
			"value.",
		Example: "  shardroot import packages.csv\n  zcat dump.jsonl.gz | shardroot import -",
		Args:    cobra.ExactArgs(1),
	}
	format := cmd.Flags().String("format", string(importer.Auto), "auto, jsonl, csv (fields may be quoted) or tsv (quotes are data)")
	keyColumn := cmd.Flags().String("key-column", "key", "the column or JSON member `NAME` that holds the keys")
	valueColumn := cmd.Flags().String("value-column", "value", "the column or JSON member `NAME` that holds the values")
	charset := cmd.Flags().String("encoding", "utf-8", "the `NAME` of the encoding of a file without a byte-order mark, such as windows-1252, macintosh or shift_jis")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !slices.Contains([]importer.Format{importer.Auto, importer.JSONL, importer.CSV, importer.TSV}, importer.Format(*format)) {
			return usageErrorf("--format is auto, jsonl, csv or tsv, not %q", *format)
		}
		options := importer.Options{Format: importer.Format(*format), KeyColumn: *keyColumn, ValueColumn: *valueColumn, HexKeys: a.hex}
		if named, err := htmlindex.Get(*charset); err != nil || named == encoding.Replacement {
			return usageErrorf("--encoding %q is not known; use a name that browsers know, such as windows-1252", *charset)
		} else if named != unicode.UTF8 {
			options.Encoding = named
		}
		return a.importFile(cmd.Context(), args[0], options)
	}
	return cmd
}

func (a *app) importFile(ctx context.Context, path string, options importer.Options) error {
	c, err := a.openTarget(a.connect)
	if err != nil {
		return err
	}
	defer c.Close()
	file, err := a.openInput(path)
	if err != nil {
		return err
	}
	defer file.Close()
	options.Piped = !isRegularFile(file)
	c.followWatches(ctx, &options)
	options.Stored = func(key []byte) ([]byte, error) {
		answer, err := c.Get(ctx, key)
		if err != nil {
			return nil, err
		}
		return answer.Value, nil
	}
	source, err := importer.Open(file, options)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	var summary importer.Summary
	if feed, isFeed := source.(importer.Feed); isFeed && options.Piped {
		defer a.onSignal(ctx, "importing until the watch ends")()
		ctx = a.pastSignal(ctx)
	} else {
		if isFeed {
			source = feed.Source // A file can be imported again.
		}
		trace := importer.LeaveTrace(c.confirmer.Folder, c.Key().Fingerprint())
		defer func() { trace.End(summary) }()
		source = trace.Guard(source, func() error { return c.AwaitEarlierWrites(ctx) }, func() {
			a.warn("a key has several lines, and an earlier import may have ended with writes under way; waiting about a minute, until those can no longer be applied")
		})
	}
	log := &importLog{app: a, progress: a.progress("Records sealed")}
	summary, err = importer.Run(ctx, c, source, importer.Events{
		BadLine: log.badLine, Unsealed: log.unsealed, Waits: a.warnOfWait,
		Progress: func(s importer.Summary) { log.progress.set(s.Sealed, 0) },
	})
	log.progress.clear()
	if advice := explainLack(ctx, c.Client.Client, log.lastReason); advice != "" {
		a.warn("%s", advice)
	}
	if err = cmp.Or(err, c.advise(c.confirmer.CheckLoss(), 0)); err != nil {
		err = stoppedImport(fmt.Errorf("%s: stopped before the end: %w", path, err), summary)
	}
	return cmp.Or(a.print(summary, "%s", describeImport(summary)), err, log.err, importError(summary))
}

func (a *app) warnOfWait(cause error) {
	a.warn("waiting for the registry that is to be written: %v", cause)
}

// stoppedImport gives the exit code of an import that did not come to its end. That of a
// refusal would say that the lines which it named are all that is missing.
func stoppedImport(err error, s importer.Summary) error {
	mayNotWrite := errors.Is(err, client.ErrReadOnly) && s.Sealed+s.Superseded+s.Unknown+s.BadLines == 0
	if mayNotWrite || errors.Is(err, client.ErrBadProof) {
		return clientError(err)
	}
	return err
}

// An importLog names the lines that did not seal: on standard error, and with
// --json also as objects.
type importLog struct {
	app        *app
	progress   *progress
	lastReason client.Reason
	err        error
}

func (l *importLog) badLine(bad *importer.LineError) {
	l.report(struct {
		Line  int    `json:"line"`
		Error string `json:"error"`
	}{bad.Line, bad.Err.Error()}, inline([]byte(bad.Error())))
}

func (l *importLog) unsealed(record importer.Record, result client.Result) {
	outcome := outcomeOf(result)
	if result.Reason != client.Canceled {
		l.lastReason = result.Reason
	}
	l.report(struct {
		Line int `json:"line"`
		recordJSON
		outcomeJSON
	}{record.Line, keyJSON(record.Key), outcome}, fmt.Sprintf("line %d: %s: %v", record.Line, inline(record.Key), outcome))
}

func (l *importLog) report(object any, text string) {
	l.progress.clear()
	_, err := fmt.Fprintln(l.app.stderr, text)
	if err == nil && l.app.json {
		err = l.app.print(object, "")
	}
	l.err = cmp.Or(l.err, err)
}

func describeImport(s importer.Summary) string {
	text := count(s.Sealed, "record") + " sealed"
	if s.Sealed > 0 {
		text += fmt.Sprintf(" by epoch %d", s.Epoch)
	}
	for _, other := range []struct {
		n    int
		what string
	}{
		{s.Replaced, "replaced by a later line"}, {s.Superseded, "superseded by another writer"},
		{s.Refused, "refused"}, {s.Unknown, "unknown"}, {s.BadLines, "unreadable"},
	} {
		if other.n > 0 {
			text += fmt.Sprintf("; %d %s", other.n, other.what)
		}
	}
	if s.Headers > 0 {
		text += "; " + count(s.Headers, "repeated header") + " skipped"
	}
	return text
}

// importError gives the exit code of the worst that happened to any line.
func importError(s importer.Summary) error {
	err := errors.New("not every line was imported")
	switch {
	case s.BadLines > 0:
		return err
	case s.Unknown > 0:
		return withCode(exitUnknown, err)
	case s.Refused > 0:
		return withCode(exitRefused, err)
	case s.Superseded > 0:
		return withCode(exitSuperseded, err)
	}
	return nil
}
