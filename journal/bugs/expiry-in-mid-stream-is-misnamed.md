# Writes that a credential's expiry overtakes are refused with "may write any key"
State: fixed
Kind: broken promise
Found by: letting a publisher's certificate expire during an import

**How it showed.** `import` printed `refused: forbidden: acme may write any key` for the writes that were on their way when the certificate expired. Its counts were right.

**Cause.** A stream's refusal has no text, and the Go client explained each `forbidden` by the credential's prefixes.

**Fix.** It names the expiry, if that has passed.

**Cost.** None.

**Test.** `TestARefusalByANodeBlamesNoRightsThatAllowTheWrite`.
