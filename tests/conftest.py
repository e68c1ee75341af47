"""Keeps the outcome of a run independent of chance and of how pytest was started."""

import os
import signal

import pytest
from hypothesis import HealthCheck, settings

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
def pytest_make_collect_report():
    return _refuse_skip((yield))
