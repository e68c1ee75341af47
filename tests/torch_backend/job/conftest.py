import pytest

from tests.torch_backend.job.launches import TOPOLOGY
from timeweave.testbed import api


@pytest.fixture(scope="module")
def bed(tmp_path_factory):
    with api.up(TOPOLOGY, tmp_path_factory.mktemp("state"), shaped=False, workers=1) as bed:
        yield bed
