"""`timeweave init`."""

import pytest
from click.testing import CliRunner

from timeweave.cli import main


@pytest.mark.parametrize(("port", "code"), [(65533, 0), (65534, 1)])
def test_replicated_controllers_need_two_more_ports_to_exist(tmp_path, port, code):
    addresses = [f"127.0.0.{host}:{port}" for host in (1, 2, 3)]
    done = CliRunner().invoke(main, ["init", "--dir", str(tmp_path), *addresses])
    assert done.exit_code == code, done.output
    assert (tmp_path / "secret").exists() == (not code)
