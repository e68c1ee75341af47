"""Which call `counted` is about, when a later call could not start behind a failed one."""

import threading

import pytest

from tests.client.test_channel import agent, buffers, reform, state  # noqa: F401
from timeweave import CollectiveError, OutcomeUnknown
from timeweave.agent import ipc

# ruff: noqa: F811


def expect_both_verdicts(agent, state, first):
    with pytest.raises(OutcomeUnknown) as raised:
        first.wait()
    outcome = reform(agent, state, 0)[0]
    with pytest.raises(OutcomeUnknown, match="may mean several calls"):
        bool(outcome.counted)
    assert raised.value.counted is True


@pytest.mark.parametrize("is_awaited", [True, False])
def test_it_is_neither_true_nor_false_once_the_failed_call_has_raised_too(agent, state, is_awaited):
    out, data = buffers()
    first = agent.group.start.all_to_all(out, data)
    agent.hold()
    let_end = first.let_end

    def fail_meanwhile():
        threading.Thread(target=agent.send, args=[ipc.Failed("host b is dead", False)]).start()
        let_end()

    first.let_end = fail_meanwhile
    with pytest.raises(CollectiveError, match="earlier call on the same buffer"):
        agent.group.start.all_to_all(buffers()[0], out)
    if is_awaited:
        expect_both_verdicts(agent, state, first)
    else:
        assert reform(agent, state, 0)[0].counted is False


def test_so_it_is_when_a_later_start_has_raised_since_the_group_was_broken(agent, state):
    first = agent.group.start.all_to_all(*buffers())
    agent.hold()
    agent.send(ipc.Failed("host b is dead", False))
    assert first.join(10)
    with pytest.raises(CollectiveError):
        agent.group.start.all_to_all(*buffers())
    expect_both_verdicts(agent, state, first)
