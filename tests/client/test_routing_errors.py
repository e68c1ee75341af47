"""What a dispatch raises if the outcome of its routing step is unknown."""

from unittest.mock import Mock

import numpy as np
import pytest

from timeweave.client.experts.calls import TokenCalls
from timeweave.client.session.ledger import Ledger
from timeweave.client.subgroups.family import Family
from timeweave.errors import CollectiveError
from timeweave.model.cause import Cause


@pytest.mark.parametrize("is_under_run", [False, True])
def test_it_is_a_plain_failure_that_names_its_cause(is_under_run):
    family, ledger, calls = Family(), Ledger(-1), Mock()
    family.is_under_run = is_under_run
    ledger.cause, ledger.unknown = Cause("dead", (1,), ("b",)), [Mock()]
    errors = ledger.errors(ledger.unknown, "host b died", family.in_doubt)
    calls._start.return_value.wait.side_effect = errors
    tokens = TokenCalls(calls, ("a", "b"), (0,))
    given = np.ones((1, 1)), np.zeros((1, 1), int), None, 2, None, None, False, None
    with pytest.raises(CollectiveError, match=r"^host b died$") as raised:
        tokens.call(TokenCalls.dispatch, *given)
    assert (raised.type, raised.value.kind, raised.value.ranks) == (CollectiveError, "dead", (1,))
