# `import --encoding` garbled the lines that were in UTF-8
State: fixed
Kind: wrong answer
Found by: a tester (a model)
Test: `TestANamedEncodingIsDecodedExactly`

**How it showed.** A table has some lines in UTF-8 and some in Windows-1252. `import` loads the first kind, and advises `--encoding` for the rest. The second run then wrote `cafÃ©` over `café`, and exited with 0.
If a file with a byte-order mark had been joined on, its header also became a record, with the key `ï»¿key`.

**Cause.** The whole input was decoded before it was cut into lines, so nothing saw a line's own bytes.

**Fix.** Each line is decoded by itself. The import stops at one that starts with a byte-order mark, or that is UTF-8 beyond ASCII where Windows-1252 was named.

**A wrong guess.** The second rule was first for every encoding with one byte to a character. But Ukrainian `Ні` in Windows-1251 and French `l’école` in the Macintosh encoding are valid UTF-8 too.
So under those encodings a line without a mark is read as its user says.
