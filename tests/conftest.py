"""Keeps a run's outcome independent of chance and of how pytest was started, and orders it."""

import gc
import os
import signal
import sys

import pytest
from hypothesis import HealthCheck, settings

# These take a minute or more. One that is missing here can only make a run end later.
LONGEST = (
    "tests/promises/test_short_run.py",
    "tests/simulation/test_histories.py::test_no_history_breaks_a_promise[24]",
    "tests/test_sanitized_libraries.py",
    "tests/torch_backend/test_compiled_experts.py",
    "tests/torch_backend/job/test_models.py",
    "tests/torch_backend/job/test_programs.py",
    "tests/torch_backend/job/test_unnamed_state.py",
)

settings.register_profile(
    "repeatable", derandomize=True, deadline=None, suppress_health_check=[HealthCheck.too_slow]
)
settings.load_profile("repeatable")

# A script's background job ignores Ctrl-C, and so would every process that a test sends it to.
if signal.getsignal(signal.SIGINT) == signal.SIG_IGN:
    signal.signal(signal.SIGINT, signal.default_int_handler)


def _refuse_skip(report):
    """With TIMEWEAVE_NO_SKIPS, a missing etcd, browser, PyTorch or testbed is a failure."""
    if report.skipped and not hasattr(report, "wasxfail") and os.environ.get("TIMEWEAVE_NO_SKIPS"):
        report.outcome, report.longrepr = "failed", f"no test may skip: {report.longrepr[-1]}"
    return report


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport():
    return _refuse_skip((yield))


@pytest.hookimpl(wrapper=True)
def pytest_make_collect_report(collector):
    report = yield
    if report.skipped and isinstance(collector, pytest.Module):
        # pytest keeps the half that ran. A file that imports from this one must skip as well.
        sys.modules.pop(collector.nodeid.removesuffix(".py").replace("/", "."), None)
    return _refuse_skip(report)


def _fails_on_any_warning(item):
    return item and any("error" in mark.args for mark in item.iter_markers("filterwarnings"))


def pytest_runtest_teardown(item, nextitem):
    """A file that an earlier test left open warns when it is freed, which must not fail another."""
    if _fails_on_any_warning(nextitem) and not _fails_on_any_warning(item):
        gc.collect()


def _shares_a_fixture_with_its_file(item):
    fixtures = item._fixtureinfo.name2fixturedefs.values()
    return any(overrides[-1].scope in ("module", "class") for overrides in fixtures)


def pytest_collection_modifyitems(config, items):
    """Long tests start first, and `--dist loadgroup` keeps those that share a testbed together."""
    if not hasattr(config, "workerinput"):
        return
    for item in filter(_shares_a_fixture_with_its_file, items):
        item.add_marker(pytest.mark.xdist_group(item.nodeid.partition("::")[0]))
    if config.getoption("loadgroup"):
        items.sort(key=lambda item: not item.get_closest_marker("xdist_group"))
    items.sort(key=lambda item: not item.nodeid.startswith(LONGEST))
