"""What a call can raise."""


class Error(Exception):
    """The base of every error of this package."""


class Unavailable(Error):
    """No node answered. Try again."""


class BadInput(Error, ValueError):
    """The config or the question is wrong."""


class BadProof(Error):
    """The bytes do not show what was asked."""


class OutsideWindow(Error):
    """The epoch is too old to prove."""


class FutureEpoch(Error):
    """The epoch is not sealed yet."""


class Stale(Error):
    """The newest root on offer is too old, or this machine's clock is wrong."""
