"""Wherever a signal's handler interrupts a call, it can make one in another group."""

import contextlib
import sys
import threading

import pytest

from tests.client.test_watchdogs import Bark, bark  # noqa: F401
from tests.torch_backend import test_queued
from tests.torch_backend.test_in_flight import agent, direct, filled, group, other_agent  # noqa: F401
from tests.torch_backend.test_queued import other  # noqa: F401
from timeweave.client.buffers import memory
from timeweave.client.session.deadline import Deadline

torch = pytest.importorskip("torch")

pytestmark = test_queued.pytestmark
# ruff: noqa: F811


@contextlib.contextmanager
def at_each_new_line(action):
    """Of the client, on this thread. A handler runs between any two."""
    seen = set()

    def trace(frame, event, _):
        if not frame.f_globals.get("__name__", "").startswith("timeweave.client."):
            return None
        if (place := (frame.f_code, frame.f_lineno)) not in seen:
            seen.add(place)
            action(place)
        return trace

    sys.settrace(trace)
    try:
        yield seen
    finally:
        sys.settrace(None)


@pytest.mark.parametrize("profiled", [False, True])
def test_another_groups_threads_need_no_lock_that_a_call_holds(
    agent, group, other_agent, other, monkeypatch, profiled
):
    from timeweave.client.torch.ordering.operands import Operands

    monkeypatch.setattr(memory, "INDEX_WAIT_S", 0.01)
    # A scripted agent sends no beats, and on busy cores the first call stays open for over 20 s.
    monkeypatch.setattr(Deadline, "note_silence", lambda *_: False)

    def call_the_other():
        """On a thread, as the handler's messages and queued calls are."""
        other.timeweave.empty(8)
        other.timeweave._channel.programs.clear()
        other.timeweave.start.all_to_all(filled(0).numpy(), filled(1).numpy()).add_done_callback(id)
        assert not Operands([filled(0)], ()).clashes(Operands((), [filled(1)]))

    def handler(place):
        if stuck:
            return
        (thread := threading.Thread(target=call_the_other, daemon=True)).start()
        thread.join(5)
        if not thread.is_alive():
            other_agent.commit()
            work = direct(other, filled(0), filled(1))
            future = work.get_future()
            other_agent.commit()
            future.add_done_callback(lambda _: ended.release())
        if thread.is_alive() or not ended.acquire(timeout=5):
            stuck.append(place)

    stuck, ended = [], threading.Semaphore(0)
    direct(group, filled(0), filled(1))  # so that calls compare their tensors
    profiler = torch.profiler.profile() if profiled else contextlib.nullcontext()
    with profiler, at_each_new_line(handler) as lines:
        group.timeweave.empty(8)
        work = direct(group, filled(0), filled(1))
        work.get_future()
        agent.commit()
        agent.commit()
        work.wait()
    assert not stuck and len(lines) > 300


@pytest.mark.parametrize("place", ["all_to_all_single", "wait"])
def test_a_watchdogs_error_keeps_its_type(agent, group, bark, place, monkeypatch):
    from timeweave.client.session.pending import Pending
    from timeweave.client.torch.backend.collectives import Collectives

    with monkeypatch.context() as patch, pytest.raises(Bark):
        patch.setattr(Pending if place == "wait" else Collectives, place, bark)
        work = direct(group, out := filled(0), filled(1))
        agent.commit()
        work.wait()
    if place == "wait":
        assert work.wait() and out.tolist() == [7] * 8
    else:
        assert "interrupted by Bark" in group.timeweave.failure
