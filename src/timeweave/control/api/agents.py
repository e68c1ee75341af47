"""What the leader makes of an agent's heartbeats and of its ranks' requests to join."""

from __future__ import annotations

import asyncio
from functools import lru_cache

import zstandard

from timeweave.control.leader import Leader
from timeweave.errors import TimeweaveError
from timeweave.remote.connection import Refused, refusal_of
from timeweave.remote.credentials import named_in, revoked
from timeweave.remote.line import OK, Joins, Replies, Reply
from timeweave.remote.messages import Registration
from timeweave.remote.telemetry import Heartbeat, HeartbeatAnswer

KEPT_ANSWERS = 256  # compressed, for the other hosts that get the same one


def watch(
    leader: Leader, connection: asyncio.Task, agent: Registration, stopping: bool = False
) -> None:
    """`connection` is a task that lasts as long as the agent's connection."""
    deaths, line = leader.rendezvous.deaths, (agent.host, agent.incarnation, connection)
    if deaths.hear_agent(*line, stopping):
        connection.add_done_callback(lambda _: deaths.note_closed(*line))


def hear_heartbeat(
    leader: Leader, connection: asyncio.Task, heartbeat: Heartbeat
) -> tuple[HeartbeatAnswer, bool]:
    """Returns the answer, and whether the catalog must settle before it is sent."""
    agent, cluster = heartbeat.agent, leader.cluster
    watch(leader, connection, agent, heartbeat.stopping)
    if cluster.is_replaced(agent):  # it was held up on its way
        return HeartbeatAnswer([], False, cluster.settings.revision), False
    if must_settle := cluster.register(agent):
        leader.planning.poke()
    leader.groups.note_launches(agent.host, heartbeat.launches)
    leader.rendezvous.note_holdings(agent.host, heartbeat.holdings)
    traces = leader.telemetry.hear(heartbeat)
    answer = HeartbeatAnswer(traces, leader.surveys.running, cluster.settings.revision)
    answer.file = cluster.file
    answer.unknown = leader.telemetry.memberships.ask(heartbeat.open_calls, leader.catalog.groups)
    if (revocations := leader.revocations).names and heartbeat.revoked != revocations.tag:
        answer.revoked, must_settle = (revocations.tag, dict(revocations.names)), True
    return answer, must_settle


async def hear_joins(leader: Leader, joins: Joins) -> Replies:
    """The agent has checked their credential, but may have yet to hear that it is revoked."""
    if refusal := revoked(joins.token, leader.revocations.names):
        raise Refused(refusal, 403)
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
