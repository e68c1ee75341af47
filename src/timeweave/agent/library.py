"""Loads the C of native/. No call into it holds Python's lock."""

from __future__ import annotations

import ctypes
from pathlib import Path

native = ctypes.CDLL(str(Path(__file__).with_name("native.so")))
native.packets_send.restype = native.process_drain.restype = native.process_touch.restype = None
native.spin_serve.argtypes = ctypes.c_char_p, ctypes.c_double, ctypes.c_double, ctypes.c_int
native.process_touch.argtypes = (ctypes.c_size_t,) * 3
