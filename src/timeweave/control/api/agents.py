"""What the leader makes of an agent's heartbeats and of its ranks' requests to join."""

from __future__ import annotations

import asyncio
from collections.abc import Callable, Coroutine
from functools import lru_cache

import zstandard

from timeweave.control.groups.membership.requests import read_join
from timeweave.control.leader import Leader
from timeweave.control.state.changes import Change
from timeweave.errors import TimeweaveError
from timeweave.remote.connection import refusal_of
from timeweave.remote.credentials import grant_in, named_in
from timeweave.remote.grants import Holding, HoldingAnswer
from timeweave.remote.line import MAX_FRAME_BYTES, OK, Description, Joins, Register, Replies, Reply
from timeweave.remote.messages import Registration
from timeweave.remote.telemetry import Heartbeat, HeartbeatAnswer

KEPT_ANSWERS = 256  # compressed, for the other hosts that get the same one


def watch(
    leader: Leader, connection: asyncio.Task, agent: Registration, stopping: bool = False
) -> None:
    """`connection` is a task that lasts as long as the agent's connection."""
    deaths, line = leader.rendezvous.deaths, (agent.host, agent.incarnation, connection)
    known = leader.catalog.agents.get(agent.host, agent).incarnation
    if known != agent.incarnation and not deaths.has_stopped_in_order(known):
        leader.health.note_crash(agent.host, known)
    if deaths.hear_agent(*line, stopping):
        connection.add_done_callback(lambda _: deaths.note_closed(*line))


async def describe(leader: Leader, is_starting: bool) -> Description:
    described = Description((await leader.descriptions.outline(is_starting)).data)
    if is_starting:
        topology = leader.descriptions.topology(leader.cluster.file).data
        described.topology = topology if len(topology) < MAX_FRAME_BYTES // 2 else b""
        described.ticket = leader.changes.ticket()
    await leader.catalog.settle()
    return described


def register(
    leader: Leader, connection: asyncio.Task, agent: Registration, change: Change
) -> dict[str, int]:
    def apply() -> dict[str, int]:
        watch(leader, connection, agent)
        leader.cluster.register(agent)
        leader.planning.poke()
        return {"revision": leader.cluster.settings.revision}

    return change.once(f"the agent of {agent.host!r}", apply)


async def hear_register(
    leader: Leader, connection: asyncio.Task, request: Register, has_hung_up: Callable[[], bool]
) -> None:
    register(leader, connection, request.agent, leader.changes.begin(request.attempt, has_hung_up))
    await leader.catalog.settle()


def hear_heartbeat(
    leader: Leader, connection: asyncio.Task, heartbeat: Heartbeat
) -> HeartbeatAnswer | Coroutine[None, None, HeartbeatAnswer]:
    """Most are answered at once, with no task of their own."""
    agent, cluster = heartbeat.agent, leader.cluster
    watch(leader, connection, agent, heartbeat.stopping)
    if cluster.is_replaced(agent):  # it was held up on its way
        return HeartbeatAnswer([], False, cluster.settings.revision, places=cluster.places)
    if must_settle := cluster.register(agent):
        leader.planning.poke()
    leader.groups.note_launches(agent.host, heartbeat.launches)
    leader.rendezvous.note_holdings(agent.host, heartbeat.holdings)
    leader.health.hear(heartbeat)
    traces = leader.telemetry.hear(heartbeat)
    answer = HeartbeatAnswer(traces, leader.surveys.running, cluster.settings.revision)
    answer.file, answer.compare_grants = cluster.file, leader.grants.wants_word_from(agent)
    answer.places = cluster.places
    answer.unknown = leader.telemetry.memberships.ask(heartbeat.open_calls, leader.catalog.groups)
    return _once_settled(leader, answer) if must_settle else answer


async def _once_settled(leader: Leader, answer: HeartbeatAnswer) -> HeartbeatAnswer:
    await leader.catalog.settle()
    return answer


async def hear_holding(leader: Leader, holding: Holding) -> HoldingAnswer:
    """Only down a line, which opens within a term: so what it shows was held in this term."""
    answer = leader.grants.hear(holding)
    if answer.grants:
        await leader.catalog.settle()  # a deposed leader must not replace a later list
    return answer


async def hear_joins(leader: Leader, joins: Joins) -> Replies:
    """The agent has checked their credential, but may have yet to hear that it is revoked."""
    if grant := grant_in(joins.token):
        asking = (read_join(each, named_in(grant)) for each in joins.requests)
        await leader.grants.check(
            grant, lambda: joins.is_allowed and all(join.generation >= 0 for join in asking)
        )
    outcomes = await leader.rendezvous.join_all(joins.requests, named_in(joins.token), joins.hold_s)
    if not all(isinstance(each, bytes) for each in outcomes):
        await leader.catalog.settle()  # a deposed leader's refusal may be out of date
    numbers: dict[Reply, int] = {}
    places = [numbers.setdefault(_reply(each), len(numbers)) for each in outcomes]
    return Replies(list(numbers), places)


def _reply(outcome: bytes | TimeweaveError) -> Reply:
    if isinstance(outcome, bytes):
        return _compressed(outcome)
    return Reply(*refusal_of(outcome))


@lru_cache(KEPT_ANSWERS)
def _compressed(answer: bytes) -> Reply:
    return Reply(OK, zstandard.compress(answer, 1))
