"""The mark of a test that shows an open bug."""

import pytest

from tests.simulation.job import Violation


def still_open(reason, words=None, kind=Violation):
    """Only an error of that kind, whose text matches the `words`, is expected.

    The simulations raise a Violation for wrong bytes too, so the kind alone would excuse those.
    """
    raises = pytest.RaisesExc(kind, match=words)
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)
