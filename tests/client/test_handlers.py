"""Which handlers of signals could make a call, and so keep a ring of waits from being failed."""

import logging
import sys
import threading
from functools import partial
from types import SimpleNamespace

import pytest

from timeweave.client.session.handlers import may_call

log, stop, group = logging.getLogger(__name__), threading.Event(), SimpleNamespace()


class Trainer:
    def note(self, number, frame):
        self.should_stop = True

    def tell(self, number, frame):
        self.group.barrier()


def log_and_stop(number, frame):
    log.warning(f"signal {number}")
    print("stopping", file=sys.stderr)
    stop.set()
    raise SystemExit(int(number))


def send(number, frame):
    group.barrier()


def by_import(number, frame):
    import torch

    torch.distributed.barrier()


@pytest.mark.parametrize("handler", [Trainer().note, log_and_stop, lambda *_: sys.exit(1)])
def test_one_that_sets_a_flag_or_logs_or_exits_cannot(handler):
    assert not may_call(handler)


@pytest.mark.parametrize(
    "handler",
    [
        Trainer().tell,
        send,
        by_import,
        partial(send),
        lambda *given: send(*given),
        lambda *_, call=send: call(),
        (lambda call: lambda *_: call())(send),
        lambda *_: [each.barrier() for each in (group,)],
    ],
)
def test_any_other_may(handler):
    assert may_call(handler)
