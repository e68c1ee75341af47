"""Real clients, agents and controllers keep every promise through a minute of faults."""

import pytest

from tests.promises import checker, driver, record
from tests.promises.history import History
from timeweave.control.storage.replicated.etcd_process import find_etcd
from timeweave.errors import InputError
from timeweave.testbed.api import CannotShape


def run(settings, folder):
    try:
        find_etcd()
    except InputError as error:
        pytest.skip(str(error))
    try:
        driver.run(settings, folder)
    except CannotShape as error:
        pytest.skip(str(error))


@pytest.mark.cluster
@pytest.mark.parametrize(
    "settings",
    [
        driver.Settings(hosts=8, faults=18, seed=1),
        driver.Settings(hosts=8, faults=7, seed=1, restarts=True, launches=True),
    ],
    ids=["faults", "restarts and launches"],
)
def test_no_promise_is_broken(tmp_path, settings):
    run(settings, tmp_path)

    history = History(record.Reader(tmp_path).new_events())
    assert checker.violations(history) == {}, f"the record and the logs are in {tmp_path}"
    assert len(history.outages) >= settings.faults
    assert {"returned", "failed"} <= {call.outcome for call in history.calls}
    assert any(asked.version for asked in history.all(record.Asked))
    assert all(map(history.all, (record.Finished, record.TooLate, record.Intruded)))
    assert any(join.counted is not None for join in history.all(record.Joined))


@pytest.mark.cluster
def test_no_promise_is_broken_by_relays_of_tokens(tmp_path):
    run(driver.Settings(hosts=8, faults=6, seed=1, skip=2, experts=True), tmp_path)

    history = History(record.Reader(tmp_path).new_events())
    assert checker.violations(history) == {}, f"the record and the logs are in {tmp_path}"
    assert any(call.raised for call in history.calls)
    assert {call.called.kind for call in history.calls if call.outcome == "returned"} == {
        "all-gather",  # of a step's update
        "dispatch",
        "combine",
    }
