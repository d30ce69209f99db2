# From a seal to its notices

## What failed
