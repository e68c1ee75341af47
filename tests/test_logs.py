"""What a service does with its settings for logs."""

import os
import subprocess
import sys


def test_an_unknown_level_is_refused_by_name(tmp_path):
    command = [sys.executable, "-m", "timeweave", "agent", "--dir", tmp_path]
    environment = os.environ | {"TIMEWEAVE_LOG": "verbose"}
    done = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert done.returncode == 1
    assert done.stderr.startswith("Error: TIMEWEAVE_LOG is 'verbose'")
