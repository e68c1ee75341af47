"""The leader's part of the HTTP API."""

from __future__ import annotations

import asyncio
import re
from collections.abc import Awaitable, Callable
from contextvars import ContextVar
from dataclasses import dataclass
from typing import TypeVar

import msgspec
from aiohttp import web

from timeweave.control.api import moves
from timeweave.control.api.agents import hear_heartbeat, register
from timeweave.control.api.why import explain
from timeweave.control.groups.metrics.telemetry import MAX_UPLOAD_BYTES
from timeweave.control.leader import Leader
from timeweave.control.planning.jobs import subject_of
from timeweave.control.state.changes import Change
from timeweave.errors import InputError
from timeweave.model.documents import require
from timeweave.model.limits import MAX_TEXT_BYTES
from timeweave.model.membership import Membership
from timeweave.model.topology_file import decode_topology
from timeweave.remote import admin, grants, health, messages, rendezvous, survey, telemetry
from timeweave.remote.changes import TICKET_PATH
from timeweave.remote.connection import Refused
from timeweave.remote.credentials import foreign, grant_in, named_in

MAX_BODY_BYTES = 4 << 20
PROMPT_BODY_BYTES = 64 << 10  # it comes with its headers, unless something has held it up
CHANGE: ContextVar[Change] = ContextVar("change")  # while a changing request is being handled
STATUS_BOUNDS_S = 3.0  # for which a status waits for its jobs' bounds

T = TypeVar("T")
Handler = Callable[[Leader, web.Request], Awaitable[object]]


@dataclass(frozen=True)
class Endpoint:
    method: str
    path: str
    handler: Handler
    settles: bool  # its answer waits until the catalog is durable and the lead is confirmed
    for_launches: bool  # a granted credential is enough
    resumes: bool  # there is more to do after its change, so a further try must run it too


ENDPOINTS: list[Endpoint] = []


def endpoint(
    method: str, path: str, settles: bool = True, for_launches: bool = False, resumes: bool = False
) -> Callable[[Handler], Handler]:
    def register(handler: Handler) -> Handler:
        ENDPOINTS.append(Endpoint(method, path, handler, settles, for_launches, resumes))
        return handler

    return register


def token_of(request: web.Request) -> str:
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    return token if scheme == "Bearer" and token.isascii() else ""


def name_of(request: web.Request) -> str:
    """Who sent it: the name of its grant, which has been checked, or "" for the administrator."""
    return named_in(token_of(request))


def _user_of(request: web.Request) -> str:
    """Whose jobs it may change. The credential of one launch is nobody's."""
    if (name := name_of(request)) and not grant_in(token_of(request)):
        raise Refused(f"the credential {name!r} may launch and look, but not do this", 403)
    return name


async def _read(request: web.Request, limit_bytes: int = MAX_BODY_BYTES) -> bytes:
    too_large = Refused(f"the request is larger than the limit of {limit_bytes >> 20} MiB", 413)
    if (request.content_length or 0) > limit_bytes:
        raise too_large
    pieces, size_bytes = [], 0
    async for piece in request.content.iter_any():
        pieces.append(piece)
        if (size_bytes := size_bytes + len(piece)) > limit_bytes:
            raise too_large
    if (change := CHANGE.get(None)) and size_bytes <= PROMPT_BODY_BYTES:
        change.arrived()
    return b"".join(pieces)


async def _body(request: web.Request, into: type[T], limit_bytes: int = MAX_BODY_BYTES) -> T:
    return _decode(await _read(request, limit_bytes), into)


def _decode(data: bytes, into: type[T]) -> T:
    try:
        body = msgspec.json.decode(data or b"{}", type=into)
        msgspec.msgpack.encode(body)  # as records and tasks are, so that they can hold it
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise InputError(f"bad request body: {error}") from None
    except OverflowError:
        raise InputError("bad request body: an integer is past the limit of 64 bits") from None
    return body


@endpoint("GET", TICKET_PATH, settles=False, for_launches=True)
async def get_ticket(leader: Leader, request: web.Request) -> object:
    return leader.changes.ticket()


@endpoint("POST", "/v1/agents")
async def register_agent(leader: Leader, request: web.Request) -> object:
    """From an agent of an earlier release, during an upgrade."""
    agent = await _body(request, messages.Registration)
    return register(leader, request.task, agent, CHANGE.get())


@endpoint("POST", "/v1/agents/heartbeat", settles=False)
async def hear_agent(leader: Leader, request: web.Request) -> object:
    """From an agent of the release before lines, during an upgrade."""
    heartbeat = await _body(request, telemetry.Heartbeat)
    answer = hear_heartbeat(leader, request.task, heartbeat)
    return answer if isinstance(answer, telemetry.HeartbeatAnswer) else await answer


@endpoint("POST", "/v1/groups/members", settles=False)
async def learn_members(leader: Leader, request: web.Request) -> object:
    leader.telemetry.memberships.take(await _body(request, list[Membership]))
    return {}


@endpoint("GET", "/v1/surveys/ground")
async def get_ground(leader: Leader, request: web.Request) -> object:
    cluster = await leader.cluster.describe(None) if leader.cluster.settings.wirings else None
    return survey.Ground(cluster, len(leader.groups.running()))


@endpoint("POST", "/v1/surveys", settles=False)
async def order_survey(leader: Leader, request: web.Request) -> object:
    live = [host.name for host in leader.cluster.hosts() if host.state != "silent"]
    return await leader.surveys.order(await _body(request, survey.Round, MAX_TEXT_BYTES), live)


@endpoint("POST", "/v1/surveys/poll", settles=False)
async def poll_survey(leader: Leader, request: web.Request) -> object:
    return await leader.surveys.poll(await _body(request, survey.Poll))


@endpoint("GET", "/v1/trace", settles=False, for_launches=True)
async def get_trace(leader: Leader, request: web.Request) -> object:
    hosts = leader.cluster.heard_hosts()
    return await leader.telemetry.trace(request.query.get("job", ""), hosts)


@endpoint("GET", "/v1/why", settles=False, for_launches=True)
async def explain_step(leader: Leader, request: web.Request) -> object:
    step = request.query.get("step", "")
    require(re.fullmatch(r"[0-9]{0,19}", step), f"{step[:40]!r} is not a step's number")
    since = request.query.get("since_s", "600")
    is_time = re.fullmatch(r"[0-9]{1,9}(\.[0-9]*)?", since) and float(since) > 0
    require(is_time, f"since_s is {since[:40]!r}, not a number of seconds above 0")
    job = request.query.get("job", "")
    return await explain(leader, job, int(step) if step else None, float(since))


@endpoint("POST", "/v1/traces/{id}", settles=False)
async def upload_trace(leader: Leader, request: web.Request) -> object:
    upload = await _body(request, telemetry.TraceUpload, MAX_UPLOAD_BYTES)
    leader.telemetry.take(request.match_info["id"], upload, request.content.total_bytes)
    return {}


@endpoint("GET", "/v1/cluster")
async def get_cluster(leader: Leader, request: web.Request) -> object:
    if "outline" in request.query:
        return await leader.descriptions.outline(is_starting="starting" in request.query)
    return await leader.cluster.describe(request.query.get("wiring"))


@endpoint("GET", "/v1/topologies/{id}", settles=False)
async def get_topology(leader: Leader, request: web.Request) -> object:
    return leader.descriptions.topology(request.match_info["id"])


@endpoint("POST", rendezvous.PATH, settles=False, for_launches=True)
async def join_group(leader: Leader, request: web.Request) -> object:
    """From a rank whose agent is gone or silent. All others ask through its line."""
    body, owner = await _read(request), name_of(request)
    leader.grants.require_allowed(grant_in(token_of(request)))  # the body may have been slow
    return msgspec.Raw(await leader.rendezvous.join(body, owner, request.task))


@endpoint("GET", rendezvous.LAUNCHES_PATH, settles=False, for_launches=True)
async def list_launches(leader: Leader, request: web.Request) -> object:
    """A launch's id admits a replacement, so a granted user sees only that user's own."""
    owner, launches = name_of(request), await leader.rendezvous.launches()
    return [it for it in launches if not foreign(owner, it.group)]


@endpoint("POST", rendezvous.PRESENCE_PATH, settles=False)
async def note_presence(leader: Leader, request: web.Request) -> object:
    return leader.rendezvous.note_presence(await _body(request, rendezvous.Presence))


@endpoint("POST", "/v1/groups/sync")
async def sync_group(leader: Leader, request: web.Request) -> object:
    return await leader.orders.sync(await _body(request, messages.GroupReport))


@endpoint("POST", "/v1/groups/reports")
async def report_groups(leader: Leader, request: web.Request) -> object:
    return leader.orders.hear(await _body(request, list[messages.GroupReport]))


@endpoint("POST", "/v1/groups/orders")
async def poll_orders(leader: Leader, request: web.Request) -> object:
    return await leader.orders.poll(await _body(request, messages.Poll))


@endpoint("POST", "/v1/links")
async def report_links(leader: Leader, request: web.Request) -> object:
    report = await _body(request, messages.LinkReport)
    leader.planning.poke()

    def believe() -> object:
        worked = leader.cluster.factors > 0
        leader.cluster.believe(report)
        if (topology := leader.cluster.topology).wiring == report.wiring:
            dead = (k for k, factor in report.factors.items() if worked[k] and not factor)
            leader.telemetry.slowness.note_dead(map(topology.link_name, dead))
            losses = ((k, it) for k, it in report.losses.items() if 0 <= k < len(worked))
            leader.telemetry.slowness.note_losses({topology.link_name(k): it for k, it in losses})
        return {}

    return CHANGE.get().once("", believe)


@endpoint("GET", "/v1/topology", for_launches=True)
async def get_live_topology(leader: Leader, request: web.Request) -> object:
    return leader.live_topology(request.query.get("job", ""))


@endpoint("PUT", "/v1/topology")
async def apply_topology(leader: Leader, request: web.Request) -> object:
    topology = await asyncio.to_thread(decode_topology, await _read(request, MAX_TEXT_BYTES))
    base = request.query.get("address_base") or None
    applied = leader.check(topology, base)
    await leader.groups.require_hosts_kept(topology)
    if "check" in request.query:
        return applied
    return await leader.apply(topology, base, CHANGE.get())


@endpoint("POST", "/v1/drains")
async def drain(leader: Leader, request: web.Request) -> object:
    body = await _body(request, admin.Drain)
    return CHANGE.get().once(f"the drain of {body.target!r}", lambda: leader.drain(body))


async def _change_grants(leader: Leader, change: Callable[[], None]) -> object:
    """A further try changes nothing, and tells how the list stands now."""
    await leader.grants.until_heard()
    if CHANGE.get().outcome is None:
        CHANGE.get().once("the grants", change)
    return leader.grants.info()


@endpoint("GET", grants.PATH)
async def list_grants(leader: Leader, request: web.Request) -> object:
    await leader.grants.until_heard()
    return leader.grants.info()


@endpoint("POST", grants.PATH, resumes=True)
async def allow_grant(leader: Leader, request: web.Request) -> object:
    body = await _body(request, grants.Allow)
    return await _change_grants(leader, lambda: leader.grants.allow(body))


@endpoint("PUT", grants.PATH, resumes=True)
async def apply_grants(leader: Leader, request: web.Request) -> object:
    body = await _body(request, grants.Apply)
    return await _change_grants(leader, lambda: leader.grants.apply(body))


@endpoint("POST", grants.REVOCATIONS_PATH, resumes=True)
async def revoke(leader: Leader, request: web.Request) -> object:
    body = await _body(request, grants.Revoke)
    return await _change_grants(leader, lambda: leader.grants.revoke(body))


@endpoint("POST", grants.HOSTS_DOWN_PATH, resumes=True)
async def note_hosts_down(leader: Leader, request: web.Request) -> object:
    return await _change_grants(leader, leader.grants.note_silent_hosts_down)


@endpoint("GET", "/v1/jobs", for_launches=True)
async def list_jobs(leader: Leader, request: web.Request) -> object:
    return leader.jobs.all()


@endpoint("PUT", "/v1/jobs/{name}", for_launches=True, resumes=True)
async def submit_job(leader: Leader, request: web.Request) -> object:
    name, user = request.match_info["name"], _user_of(request)
    data = await _read(request, admin.MAX_UPLOAD_BYTES)
    if data.count(b",") > admin.MAX_JOB_ITEMS:  # a matrix is one item, since base64 has no commas
        raise Refused(f"the job's lists pass the limit of {admin.MAX_JOB_ITEMS:,} items", 413)
    job = _decode(data, admin.JobRequest)
    del data  # the answer may be minutes away
    if user and name not in leader.catalog.jobs:  # a name stays in use between launches
        launches = await leader.rendezvous.launches()
        if any(it.job == name and foreign(user, it.group) for it in launches):
            raise Refused(f"the job {name!r} does not belong to {user!r}", 403)
    return await leader.submits.submit(name, job, CHANGE.get(), user)


@endpoint("POST", "/v1/jobs/{name}/moves", for_launches=True)
async def move_job(leader: Leader, request: web.Request) -> object:
    user, asked = _user_of(request), await _body(request, health.MoveRequest)
    return await moves.order(leader, request.match_info["name"], asked, user, CHANGE.get())


@endpoint("GET", "/v1/moves", settles=False, for_launches=True)
async def get_moves(leader: Leader, request: web.Request) -> object:
    return await moves.progress(leader, request.query.get("launch", ""), name_of(request))


@endpoint("GET", "/v1/jobs/{name}", for_launches=True)
async def get_job(leader: Leader, request: web.Request) -> object:
    return leader.jobs.info(request.match_info["name"])


@endpoint("GET", "/v1/jobs/{name}/bounds", for_launches=True)
async def get_bounds(leader: Leader, request: web.Request) -> object:
    return await leader.jobs.bounds(request.match_info["name"])


@endpoint("GET", "/v1/jobs/{name}/revisions", for_launches=True)
async def list_revisions(leader: Leader, request: web.Request) -> object:
    return leader.versions.revisions(request.match_info["name"])


@endpoint("DELETE", "/v1/jobs/{name}", for_launches=True)
async def remove_job(leader: Leader, request: web.Request) -> object:
    name, user = request.match_info["name"], _user_of(request)
    return CHANGE.get().once(subject_of(name), lambda: {"removed": leader.jobs.remove(name, user)})


@endpoint("GET", "/v1/schedules")
async def list_schedules(leader: Leader, request: web.Request) -> object:
    return leader.versions.all()


@endpoint("POST", "/v1/schedules")
async def publish_schedule(leader: Leader, request: web.Request) -> object:
    schedule = await _read(request, admin.MAX_UPLOAD_BYTES)
    return await leader.choices.publish(request.query.get("job", ""), schedule, CHANGE.get())


@endpoint("POST", "/v1/schedules/rollback", resumes=True)
async def roll_back(leader: Leader, request: web.Request) -> object:
    body = await _body(request, admin.Rollback)
    if "previous" in request.query:
        raise Refused("`?previous` has gone: send only the `job`, to undo its last change", 400)
    return await leader.choices.roll_back(body, leader.submits, CHANGE.get())


@endpoint("POST", "/v1/schedules/collect")
async def collect(leader: Leader, request: web.Request) -> object:
    body = await _body(request, admin.Collect)
    answer = CHANGE.get().once("", lambda: {"collected": leader.versions.collect(body)})
    await leader.catalog.sweep()
    return answer


@endpoint("GET", "/v1/schedules/{version}")
async def get_schedule(leader: Leader, request: web.Request) -> object:
    plan = leader.versions.find(request.match_info["version"])
    return await leader.catalog.blobs.get(plan.version)


@endpoint("GET", "/v1/status", for_launches=True)
async def get_status(leader: Leader, request: web.Request) -> object:
    status = leader.status()
    if "bounds" in request.query:
        await leader.jobs.appraisals.add_to(status.jobs, STATUS_BOUNDS_S)
    return status
