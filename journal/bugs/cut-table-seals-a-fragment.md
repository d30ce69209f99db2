# A table file that was visibly cut short overwrote a value with its fragment
State: fixed
Kind: wrong answer
Found by: a tester of the clients (a model)
Test: The case "CSV cut before its last column" in internal/tools/importer/source_test.go

**How it showed.** Under the header `key,value,note`, a file ended with `price/b,25` and no line end. `import` sealed 25 over 2500, and exited with 0.

**Cause.** A missing line end counted only in a pipe, and a row may lack the columns after those that are used.

**Fix.** A last row that shows both signs is a bad line. A file that is cut within its last column is [another case](cut-value-replaces-the-whole.md).

**Cost.** A whole file whose last row has neither its last columns nor a line end needs one added.
