"""What decides the last bits of a step, which a resumed worker must have as the original did."""

from __future__ import annotations

import sys
from collections.abc import Sequence
from contextlib import suppress
from functools import cache
from typing import Any

import torch

from timeweave.client.elastic.recovery import digest_of
from timeweave.client.torch.backend import host_sums

# A process's first such call now and then gives other bits if threads share it: journal/resume.md.
torch.ones(1, dtype=torch.float32, device="cpu").exp()


class Arithmetic:
    """`threads` is the number that this rank had at `Job()`, in the launch's first process."""

    def __init__(self, threads: int) -> None:
        _set_threads(threads)
        self._overruled = 0  # the threads that the setup has chosen here, if not the rank's own
        self._is_ours = self._is_asked_for = False  # PyTorch's deterministic algorithms
        switch = torch._C._set_deterministic_algorithms

        def note_programs_wish(mode: bool, *given: Any, **named: Any) -> None:
            """It may ask for just what the Job has set, so the flags cannot tell."""
            caller = sys._getframe(1).f_back  # of `torch.use_deterministic_algorithms`
            package = caller and str(caller.f_globals.get("__name__")).partition(".")[0]
            if package not in ("torch", "timeweave"):
                self._is_asked_for = mode
            switch(mode, *given, **named)

        torch._C._set_deterministic_algorithms = note_programs_wish

    def take_threads(self, threads: int) -> None:
        """Those of the worker that saved the image, whatever the setup has chosen on this host."""
        self._overruled = torch.get_num_threads() * (torch.get_num_threads() != threads)
        _set_threads(threads)

    def be_deterministic(self, is_needed: bool, first_hosts: Sequence[int]) -> None:
        """The check compares bits. What the program itself has asked for stays."""
        if is_needed and not torch.are_deterministic_algorithms_enabled():
            torch.use_deterministic_algorithms(True, warn_only=True)
            torch.utils.deterministic.fill_uninitialized_memory = False
            self._is_ours = True
        elif self._is_ours and not (is_needed or self._is_asked_for):
            torch.use_deterministic_algorithms(False)
            self._is_ours = False
        host_sums.first_hosts = first_hosts if self._is_ours else ()

    def digest(self) -> int:
        """Kernels choose their instructions by the processor, and split sums among threads."""
        threads = self._overruled or torch.get_num_threads()
        kind = _processor(), torch.backends.cpu.get_cpu_capability(), threads
        return digest_of(repr(kind).encode()) | 1


def _set_threads(threads: int) -> None:
    if threads != torch.get_num_threads():
        torch.set_num_threads(threads)


@cache
def _processor() -> str:
    with suppress(OSError), open("/proc/cpuinfo") as lines:
        return next((it for it in lines if it.startswith(("model name", "CPU part"))), "")
    return ""
