import pytest

from tests.client.ranks import star
from timeweave.testbed import api


@pytest.fixture(scope="module")
def bed(tmp_path_factory):
    """Five hosts on the loopback, with room for the ranks that any test wants."""
    topology = star(*[64] * 5)
    with api.up(topology, tmp_path_factory.mktemp("bed"), shaped=False, workers=1) as testbed:
        yield testbed
