"""The calls of shardroot.h."""

import ctypes
import functools
import json
import weakref
from pathlib import Path
from typing import Any

from . import errors

JSON = dict[str, Any]

_ERRORS = {
    1: errors.Unavailable,
    2: errors.BadInput,
    3: errors.BadProof,
    4: errors.OutsideWindow,
    5: errors.FutureEpoch,
    6: errors.Stale,
}


@functools.cache
def _load() -> ctypes.CDLL:
    return ctypes.CDLL(str(Path(__file__).with_name("libshardroot.so")))


def _call(name: str, *arguments: object) -> JSON:
    library = _load()
    reply = ctypes.c_char_p()
    try:
        status = getattr(library, name)(*arguments, ctypes.byref(reply))
        text = reply.value or b""
    finally:
        library.shardroot_free(reply)
    if status != 0:
        raise _ERRORS[status](text.decode(errors="replace"))
    parsed: JSON = json.loads(text)
    return parsed


class Handle:
    """An open shardroot_registry, which is closed at the latest when it is collected."""

    def __init__(self, config: bytes) -> None:
        self._number = ctypes.c_uint64()
        _call("shardroot_open", ctypes.c_char_p(config), ctypes.c_size_t(len(config)), ctypes.byref(self._number))
        self.close = weakref.finalize(self, _load().shardroot_close, self._number)

    def check(self, **request: object) -> JSON:
        return _call("shardroot_check", self._number, json.dumps(request).encode())

    def fetch(self, **request: object) -> JSON:
        return _call("shardroot_fetch", self._number, json.dumps(request).encode())
