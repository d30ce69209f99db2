# After a recovery, revoking an operator no longer ends the unsigned writes that it allowed
State: fixed
Kind: security
Found by: a tester (a model), on real processes
Test: `TestRevokingAnOperatorEndsTheUnsignedWritesThatARecoveryKept`

**How it showed.** `revoke` said that the operator's permissions had ended, and 20 s later an unsigned write was sealed.

**Cause.** A charter has the certificates that may write unsigned, and not who allowed them. A revocation passed over a permission of unknown origin.

**Fix.** In a recovered registry, revoking any operator ends every such permission. `allow-unsigned` gives one an owner again, and the plan of a recovery says so.
The sealer that takes the request lists them among the lapsed ones, so sealers of the earlier release apply the same entry in the same way.

**Options.** The charter could name the operators. That is a new format, and every backup that exists would still need this rule.

**Cost.** A permission that another operator gave ends too, unless it has been given again since the recovery.
