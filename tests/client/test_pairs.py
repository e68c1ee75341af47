"""Messages between two ranks."""

import gc
import random
import threading
import time
import weakref

import numpy as np
import pytest

from tests.client.ranks import Job, everywhere, run_checked, same_bits, star, succeed, values
from tests.waiting import eventually
from timeweave import CollectiveError, InputError
from timeweave.client.buffers import memory
from timeweave.client.messages import pairs
from timeweave.client.messages.route import INLINE_BYTES, MAX_FORESEEN_BYTES, Forecast, Route
from timeweave.client.messages.transfer import Transfer
from timeweave.model.faults import Fault
from timeweave.remote.rendezvous import renumber
from timeweave.testbed import api


@pytest.mark.cluster
def test_messages_of_any_length_match_by_tag_and_then_in_order(bed):
    """Every rank sends to every rank, and receives its tags in an order of its own."""
    edge = INLINE_BYTES // 4
    lengths = [0, 1, edge - 1, edge, edge + 1, *[70_001] * 4, 3, 300_007, *[5, 900] * 4, 901]

    def message(source, target, number):
        return values(10 * source + target, number, lengths[number])

    def work(group):
        numbered = [(peer, n) for peer in range(group.size) for n in range(len(lengths))]
        sends = [group.isend(message(group.rank, peer, n), peer, n % 3) for peer, n in numbered]
        tags = random.Random(group.rank).sample(range(3), 3)
        for peer, number in sorted(numbered, key=lambda each: tags[each[1] % 3]):
            group.recv(out := np.empty(lengths[number], np.int32), peer, number % 3)
            assert same_bits(out, message(peer, group.rank, number))
        assert all(send.wait().version for send in sends if send.peer != group.rank)

    with Job(bed, [2, 1]).groups() as groups:
        succeed(work, groups)
        run_checked(groups, "all-gather", 0)


@pytest.mark.cluster
def test_a_length_that_repeats_takes_one_step(bed):
    with Job(bed, [1, 1]).groups() as (first, second):
        steps = []
        for number in range(5):
            data, out = values(0, number, 20_000).reshape(100, -1).T, np.empty((200, 100), np.int32)
            sending = first.isend(data, 1)
            steps.append(len(second.recv(out, 0).versions))
            assert np.array_equal(out, data) and sending.wait()
    assert steps == [2, 2, 2, 1, 1]


@pytest.mark.cluster
def test_a_receive_from_any_rank_outlives_ranks_that_have_finished(bed, monkeypatch):
    monkeypatch.setattr(pairs, "DEPARTURE_GRACE_S", 0.1)
    with Job(bed, [1, 1, 1]).groups() as (server, quick, slow):
        out = np.zeros(1, int)
        for worker in quick, slow:
            receive = server.irecv(out)
            time.sleep(1.0 * (worker is slow))
            assert not receive.done()
            worker.send(np.array([10 * worker.rank]), 0)
            receive.wait()
            assert (receive.peer, out[0]) == (worker.rank, 10 * worker.rank)
            worker.close()
        with pytest.raises(CollectiveError, match="no more messages"):
            server.recv(out)


@pytest.mark.cluster
def test_two_ranks_go_on_after_a_third_has_left(bed):
    with Job(bed, [1, 1, 1]).groups() as (first, second, third):
        first.close()
        receive = third.irecv(out := np.zeros(2), 1)
        time.sleep(1.5)
        assert third.failure and not receive.done()
        second.send(np.ones(2), 2)
        assert receive.wait() and out.tolist() == [1, 1]


@pytest.mark.cluster
def test_a_message_of_another_length_breaks_the_group_until_it_reforms(bed):
    with Job(bed, [1, 1, 1]).groups() as groups:
        bystander = groups[0].irecv(np.zeros(1), 1)
        groups[1].isend(np.ones(3), 2)
        with pytest.raises(CollectiveError, match=r"rank 1 on host h1 sent 24 .* rank 2 .* 16"):
            groups[2].recv(out := np.zeros(2), 1)
        assert np.isnan(out).all()
        with pytest.raises(CollectiveError, match="counts do not match"):
            bystander.wait()
        with pytest.raises(CollectiveError, match="until reform"):
            groups[2].isend(np.ones(1), 0)
        outcome = succeed(lambda group: group.reform(), groups)[2]
        assert not outcome.counted and outcome.unreceived == ((1, 0, np.ones(3).tobytes()),)
        sending = groups[1].isend(np.ones(2), 2)
        assert groups[2].recv(out, 1) and sending.wait() and out.tolist() == [1, 1]


@pytest.mark.cluster
def test_the_reform_gives_up_messages_that_were_sent_and_never_received(bed):
    with Job(bed, [1, 1, 1]).groups() as (leaving, sender, receiver):
        waiting = receiver.irecv(np.zeros(1), 1, tag=9)
        datas = [values(1, tag, length) for tag, length in enumerate([3, 70_001, 0])]
        for tag, data in enumerate(datas):
            sender.send(data, 2, tag)
        receiver.recv(np.empty(0), 1, tag=2)
        leaving.abort()
        with pytest.raises(CollectiveError):
            waiting.wait()
        outcomes = succeed(lambda group: group.reform(), [leaving, sender, receiver])
        wanted = tuple((1, tag, data.tobytes()) for tag, data in enumerate(datas[:2]))
        assert [each.unreceived for each in outcomes] == [(), (), wanted]


@pytest.mark.cluster
@pytest.mark.parametrize(
    ("call", "cause"),
    [
        (lambda group: group.send(np.ones(1), 2), "destination is 2"),
        (lambda group: group.send(np.ones(1), None), "not a rank"),
        (lambda group: group.send(np.ones(1), 1, tag="x"), "tag is 'x'"),
        (lambda group: group.recv(np.broadcast_to(1, 2), 1), "read-only"),
        (lambda group: group.recv([0.0], 1), "numpy array"),
    ],
)
def test_bad_arguments_are_refused_and_the_peer_hears(bed, call, cause):
    with Job(bed, [1, 1]).groups() as (first, second):
        receive = second.irecv(np.zeros(1), 0)
        with pytest.raises(InputError, match=cause):
            call(first)
        with pytest.raises(CollectiveError, match=cause):
            receive.wait()


@pytest.mark.cluster
def test_a_late_peer_is_named_once_the_wait_is_over(bed):
    with Job(bed, [1, 1]).groups() as (first, _):
        first.arrival_timeout_s = 0.5
        receive = first.irecv(np.zeros(1), 1, tag=7)
        time.sleep(1)
        assert not receive.done()
        with pytest.raises(CollectiveError, match="late: the receive from rank 1 on host h1"):
            receive.wait()


@pytest.mark.cluster
def test_a_lost_peer_is_reported_within_30_s_whatever_the_timeout(bed):
    """Rank 3 leaves and rank 4's host freezes, each before its first message."""
    job = Job(bed, [1] * 5, arrival_timeout_s=1800)
    with job.groups() as first, Job(bed, [1] * 5, arrival_timeout_s=1800).groups() as second:
        first[3].close()
        bed.fault(Fault("pause-host", host="h4"))
        start_s = time.monotonic()
        calls = [
            lambda: first[0].send(np.ones(1), 3),
            lambda: first[1].recv(np.ones(1), 3),
            lambda: second[0].send(np.ones(1), 4),
            lambda: second[1].recv(np.ones(1), 4),
            lambda: second[2].recv(np.ones(1)),
        ]
        try:
            errors = everywhere(lambda call: call(), calls)
        finally:
            bed.heal()
        assert time.monotonic() - start_s < 30
    for error, host in zip(errors, ["h3", "h3", "h4", "h4", "h4"], strict=True):
        assert isinstance(error, CollectiveError) and host in str(error)


@pytest.mark.cluster
def test_messages_go_on_through_an_orderly_restart_of_either_agent(bed):
    """One route is waiting for its first message, and the other is in use."""
    with Job(bed, [1, 1]).groups() as (first, second):
        receive = first.irecv(last := np.zeros(3), 1)
        for number, host in enumerate(["h0", "h1"] * 2):
            data, out = values(0, number, 50_000), np.empty(50_000, np.int32)
            sending = first.isend(data, 1)
            if number % 3:
                bed.fault(Fault("restart-agent", host=host))
            assert second.recv(out, 0) and sending.wait() and same_bits(out, data)
        second.send(np.ones(3), 0)
        assert receive.wait() and last.tolist() == [1, 1, 1]


def test_a_forecast_learns_a_cycle_of_lengths():
    forecast, expected = Forecast(), []
    for length in [5000, 8, 7000] * 4:
        expected.append(forecast.expected_bytes)
        forecast.note(length)
    assert expected[:6] == [INLINE_BYTES] * 6
    assert expected[-3:] == [5000, 8, 7000]


def test_ranks_in_a_message_are_renumbered():
    text = renumber("rank 1 on host b, but ranks 0, 2-3 called; rank 9", [4, 7, 5, 6])
    assert text == "rank 7 on host b, but ranks 4-6 called; rank 9"


@pytest.mark.cluster
def test_a_message_that_is_moving_is_not_late(tmp_path):
    """Each takes about 2 s. The receive is from any rank, and the last is a request."""

    def work(group):
        data = np.random.default_rng(0).integers(256, size=5_000_000, dtype=np.uint8)  # won't pack
        group.barrier()
        group.arrival_timeout_s = 1.0
        for _ in range(4):
            group.recv(data) if group.rank else group.send(data, 1)
        if group.rank:
            group.recv(data)
            group.send(np.ones(1), 0)
        else:
            group.isend(data, 1)
            group.recv(np.ones(1), 1)

    with (
        api.up(star(1, 1), tmp_path, slowdown=5000, workers=1) as slow,
        Job(slow, [1, 1]).groups() as groups,
    ):
        succeed(work, groups)


@pytest.mark.cluster
def test_a_long_messages_memory_is_given_back(bed, monkeypatch):
    monkeypatch.setattr(pairs, "SWEEP_S", 0.05)
    monkeypatch.setattr(Route.release_memory, "__defaults__", (0.2,))

    def long_segments():
        gc.collect()
        return [each for each in memory._living() if each.length > MAX_FORESEEN_BYTES]

    with Job(bed, [1, 1]).groups() as (first, second):
        before, data = len(long_segments()), np.ones(2 * MAX_FORESEEN_BYTES, np.uint8)
        listening = second.irecv(np.zeros(1), 0, tag=9)
        first.send(data, 1)
        second.recv(data, 0)
        eventually(lambda: len(long_segments()) <= before)
        first.send(np.ones(1), 1, tag=9)
        listening.wait()


@pytest.mark.cluster
def test_routes_that_were_listening_go_with_their_subgroup(bed):
    def work(group):
        with group.subgroup(range(3)) as subgroup:
            if group.rank == 1:
                subgroup.send(np.ones(1), 0)
            elif group.rank == 0:
                subgroup.recv(np.ones(1))
                routes.extend(
                    weakref.ref(r.group._channel) for r in subgroup._pairs._routes.values()
                )
            else:
                group.barrier()
        if group.rank < 2:
            group.barrier()
        group.subgroup([group.rank]).close()  # a parent keeps its closed subgroups until the next

    routes = []
    with Job(bed, [1, 1, 1]).groups() as groups:
        succeed(work, groups)
        assert len(routes) == 2
        eventually(lambda: gc.collect() >= 0 and not any(each() for each in routes))


@pytest.mark.cluster
def test_transfers_that_two_threads_start_at_once_have_their_own_verdicts(bed, monkeypatch):
    together, start = threading.Barrier(2), Transfer.__init__
    monkeypatch.setattr(Transfer, "__init__", lambda *given: (start(*given), together.wait())[0])
    with Job(bed, [1, 1]).groups() as groups:
        group = groups[0]
        calls = [lambda: group.isend(np.ones(1), 0), lambda: group.irecv(np.ones(1), 1)]
        sent, lost = succeed(lambda call: call(), calls)
        sent.wait()
        group.abort()
        succeed(lambda each: each.reform(), groups)
        verdicts = [each._pairs.verdict(each.number) for each in (sent, lost)]
        assert verdicts == [True, False]
