"""The benchmark for real machines, on a made-up group."""

from types import SimpleNamespace

import numpy as np
import pytest

from timeweave.bench.payload import Payload, Traffic
from timeweave.bench.senders import Outcome
from timeweave.bench.standalone import _attempt
from timeweave.errors import CollectiveError, TimeweaveError


class LoneSender:
    """One rank, whose group breaks at the given call of those that surround the step."""

    def __init__(self, breaks_at, wrong):
        self.payload = Payload(Traffic("all-to-all", (1,), 64), [0], [0])
        self.prepare = self.payload.prepare
        self._calls_left, self._wrong = breaks_at, wrong
        calls = {"barrier": self._call, "all_gather": self._call}
        self.group = SimpleNamespace(generation=1, rank=0, ranks=(0,), size=1, **calls)

    def _call(self, *_):
        self._calls_left -= 1
        if not self._calls_left:
            raise CollectiveError("a host died")

    def run(self):
        self.payload.outs[0][:] = self.payload.datas[0] ^ np.uint8(self._wrong)
        return Outcome(0.0)

    def agent_peak_bytes(self):
        return 0


@pytest.mark.parametrize("breaks_at", [2, 3], ids=["before the check", "after it"])
def test_a_fault_just_after_a_step_does_not_hide_its_wrong_bytes(breaks_at):
    with pytest.raises(CollectiveError, match="a host died"):
        _attempt(LoneSender(breaks_at, wrong=False), 0)
    with pytest.raises(TimeweaveError, match="64 wrong bytes") as raised:
        _attempt(LoneSender(breaks_at, wrong=True), 0)
    assert not isinstance(raised.value, CollectiveError)  # which would only repeat the step
