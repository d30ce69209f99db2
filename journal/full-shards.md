# The curve's work on full shards
