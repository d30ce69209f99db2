# `init --sample` reads a file in UTF-16 as other keys, so all the real ones fall in one shard
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** A sample of 1,000 keys, saved as Windows PowerShell does, was taken without a word. All its keys fell in one of 8 shards, and shards never merge.

**Cause.** `specFlags.readSample` (`app/cli/spec.go`) decodes as UTF-8 whatever the byte order mark says. `import` reads UTF-16, and `get --keys-from` refuses it.

**Fix.** Each reader had its own rules. The importer's decoder moved to `sys/userfile`, through which configs, PEM files, `process.json`, lists of keys, traces and histories are now read too.
Files that are read whole also lose the marks of joined files, and may end their lines with CR. UTF-16 without a mark is refused, and so is a list of keys that is not UTF-8, whose keys used to be proven absent.
Values, receipts, watch states and exports are bytes, and are read as they are.

**Test.** `TestFilesAreReadAsPeopleSaveThem` and `TestTextIsTheSameHoweverItWasSaved`. The original case and its control pass.

**Cost.** A listed key that is not UTF-8, or starts or ends with NUL, needs `--hex`. The Go client imports `golang.org/x/text/transform`.
