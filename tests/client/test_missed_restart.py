"""What a rank is told if word of an orderly restart has not reached its agent."""

import pytest

from tests.client.test_channel import agent, state  # noqa: F401
from timeweave.agent import ipc
from timeweave.client.session import joining
from timeweave.errors import CollectiveError
from timeweave.model.cause import Cause


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its agent's first words stand")
def test_an_agent_that_stopped_in_order_is_not_called_dead(agent, monkeypatch):  # noqa: F811
    """The words are those of real agents whose root was cut off for 17 s."""

    def refuse(*_):
        raise CollectiveError("host a did not answer while the agent of host b is restarting")

    monkeypatch.setattr(joining.Joiner, "inquire", lambda *_: True)
    monkeypatch.setattr(joining.Joiner, "join", refuse)
    monkeypatch.setattr(joining.Joiner, "depart", lambda *_: None)
    pending, cause = agent.group.start.barrier(), Cause("dead", (1,), ("b",))
    agent.send(ipc.Failed("host b is dead: its agent has stopped", agent_gone=True, cause=cause))
    with pytest.raises(CollectiveError) as caught:
        pending.wait()
    assert "is dead" not in str(caught.value) and caught.value.kind != "dead"
