# `--epoch 0_10` was read as 8, and some flags took the last of two values
State: fixed
Kind: wrong answer
Found by: a tester (a model), by reading
Test: `TestEveryNumericFlagReadsLeadingZerosAsDecimal`, `TestFlagsThatWouldBeIgnoredAreRefused`

**How it showed.** Every integer flag read `0_10` as octal. `--if-absent --if-absent=false` was taken, and so was `export --share 1/2 --share 2/2`.

**Cause.** Padding was stripped only before a digit. Switches were left out of the rule against two values, and a flag that calls a function showed that rule no value to compare.

**Fix.** Padding may hold underscores, and the rule covers both kinds of flag. `0x10` and `100_000` mean what they did. Arguments, sizes and shares were decimal already.

**Cost.** A script that overrides a switch, as in `--json --json=false`, is now wrong usage.
