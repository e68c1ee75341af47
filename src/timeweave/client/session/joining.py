"""The client's side of the rendezvous: get into a group's next generation."""

from __future__ import annotations

import contextlib
import math
import secrets
import time
from collections.abc import Callable

from msgspec.structs import replace

from timeweave.agent import ipc
from timeweave.client.session.agent_socket import AgentSocket, NoAgent
from timeweave.client.session.asking import Asker
from timeweave.client.session.environment import Identity, this_process
from timeweave.client.session.rejoining import Rejoining
from timeweave.client.subgroups.offspring import Offspring
from timeweave.errors import (
    CollectiveError,
    OutcomeUnknown,
    TimeweaveError,
    Unavailable,
)
from timeweave.model.cause import Cause
from timeweave.model.custody import Custody
from timeweave.model.membership import Departure, Membership
from timeweave.remote.rendezvous import (
    MAX_UNASKED_HOSTS,
    POLL_S,
    Anchor,
    Answer,
    Awaited,
    Join,
    name_ranks,
    shorten,
)
from timeweave.signals import raise_if_handlers

DECISION_S = 10.0  # a member's time for the grace and a failover, beyond its wait for others
GREETING_S = 1.0
ANSWER_S = 0.5  # for a request and its answer to travel
AWAY_S = 3.0  # for which a rank renews its sign of life after its agent has stopped in order
PAUSED_S = 16.0  # or while it is silent, since a pause of 15 s must pass
IN_CONTACT_S = 8.0  # more than the age of what is known of hosts that reach each other
REFUSED_PAUSE_S = 0.1  # so that a program which just asks again does not flood the controllers

Admission = tuple[AgentSocket, Answer]


def _without_lists(request: Join) -> Join:
    """For the agent, whose messages are short."""
    return replace(
        request, messages=(), doubts=(), unused=(), subgroups=(), questions=(), cause=None
    )


def _latest(known_s: float | None, now_s: float, ago_s: float | None) -> float | None:
    return known_s if ago_s is None else max(now_s - ago_s, known_s or -math.inf)


class Joiner:
    def __init__(self, identity: Identity, sibling: Joiner | None = None) -> None:
        self.waiting = "no controller answered"
        self.has_agent, self._away_until_s = True, 0.0
        self._silent_s = math.inf  # since when its agent has been
        self.alive_s: float | None = None  # when all whom a resumption lacks last were
        self.contact_s: float | None = None  # when all of its hosts last reached each other
        self.cut_off: tuple[str, ...] = ()  # those that now cannot
        self.dead_agents: tuple[int, ...] = ()
        self.answer = Answer()  # the latest
        self._has_waited = False  # as in `Join`
        self.on_answer: Callable[[Answer], None] | None = None  # in `join`, which it may end
        self.rejoining: Rejoining | None = None  # likewise
        self.crash_notice: Join | None = None  # of its agent, repeated in case the leader is new
        self.noted: tuple[int, ...] | None = ()  # the last `unused` that the controllers have
        self._identity, self._sign_ticket = identity, secrets.token_hex(6)
        self._asker: Asker = Asker(identity, sibling._asker if sibling else None)
        self._attempt = ("", 0)  # a ticket that may yet be admitted, and its agent's incarnation
        self._has_asked = False
        self._agent: AgentSocket | None = None  # that such a ticket names

    def join(
        self,
        request: Join,
        stop: Callable[[], bool] | None = None,
        offspring: Offspring | None = None,
    ) -> Admission:
        """Block until a generation admits this process. Raises CollectiveError if none does.

        It gives up after the request's patience, or, if there is a `stop`, once that says so.
        Until `enter`, asking again repeats the same attempt. The `offspring` may grow meanwhile.
        """
        if request.ticket and not self._has_asked:  # see `with_open_attempt`
            self._attempt = request.ticket, request.incarnation
        start_s, self._has_asked = time.monotonic(), True
        deadline = math.inf if stop else start_s + request.patience_s
        try_s, guess = request.patience_s + DECISION_S, request.anchor
        request = replace(request, process=this_process(), protocol=ipc.PROTOCOL)
        agent, self._agent, answer, rejoining = self._agent, None, Answer(), self.rejoining
        self._away_until_s, self._silent_s = start_s + AWAY_S * request.resuming, math.inf
        try:
            while not answer.final and not (stop and stop()):
                last_s = rejoining.last_s(try_s) if rejoining else math.inf
                left_s = min(deadline, last_s) - time.monotonic()
                if agent is None:
                    if refusal := self._wait_without_agent(request):
                        answer, self.waiting = refusal, refusal.waiting
                        break
                    if not (agent := self._find_agent(left_s, request.generation >= 0)):
                        continue
                request = self._with_ticket(request, agent)
                try:
                    timeout_s = max(min(left_s, 2 * POLL_S), GREETING_S)
                    launch = request.group if request.launch_size else ""  # may be running there
                    welcome = agent.greet(launch, timeout_s, _without_lists(request))
                    if welcome is None and request.generation >= 0:
                        self._away_until_s = time.monotonic() + AWAY_S
                        self._ask_for_time(request)
                except TimeoutError as error:  # it may be paused, and the rank admitted meanwhile
                    raise_if_handlers(error)
                    welcome = None
                    if request.generation >= 0:
                        self._silent_s = time.monotonic() - timeout_s
                        self._ask_for_time(replace(request, stranded=True))
                except (OSError, EOFError) as error:
                    raise_if_handlers(error)
                    welcome = None
                    agent.hang_up()
                is_running = bool(welcome and welcome.running)
                request = replace(request, running=is_running, has_waited=self._has_waited)
                if offspring:
                    request = replace(request, unused=offspring.unused())
                request = replace(
                    request, reaches_anchor=welcome.reaches_anchor if welcome else None
                )
                leaving = welcome is None or left_s <= 0
                try:
                    timeout_s = POLL_S if left_s <= 0 else 5 * POLL_S
                    if request.generation < 0:  # a silent controller must not put off its error
                        timeout_s = min(timeout_s, max(left_s, 0) + POLL_S + ANSWER_S)
                    answer = self._ask(replace(request, withdrawn=leaving), timeout_s)
                except Unavailable as error:
                    self.waiting = str(error)
                else:
                    if rejoining:
                        rejoining.hear(answer, leaving)
                    if self.on_answer:
                        self.on_answer(answer)
                    if answer.membership:
                        self._asker.close()
                        return agent, answer
                    if answer.noted:
                        self.noted = request.unused
                    if answer.final or leaving:
                        self._attempt = ("", 0)
                    self._note_missing(answer)
                    self._has_waited |= answer.steps_beside
                    anchor = answer.anchor or (guess if request.anchor is guess else None)
                    request = replace(request, anchor=anchor, reaches_anchor=None)
                    if not leaving:
                        self.waiting = answer.waiting
                    if not stop:
                        is_member = request.generation >= 0 and not answer.left_out
                        deadline = start_s + request.patience_s + DECISION_S * is_member
                if left_s <= 0:
                    break
                if welcome is None and not self._attempt[0]:
                    self._leave(agent, request)
                    agent = None
            if rejoining and rejoining.is_over:  # earlier tries count too
                start_s = min(start_s, rejoining.since_s)
            raise self._refusal(request, answer, time.monotonic() - start_s)
        except BaseException:
            if request.generation >= 0 and not stop and (self._attempt[0] or not answer.left_out):
                self._agent = agent  # which speaks for this process until it asks again
            elif agent is not None:
                agent.close()
            raise
        finally:
            self._asker.rest()

    def close(self) -> None:
        self._asker.close()
        if self._agent:
            self._agent.close()

    def enter(self, agent: AgentSocket) -> None:
        """The admission is being used, so a later attempt is for the generation after it."""
        self._attempt = ("", 0)

    def with_open_attempt(self, request: Join) -> Join:
        """So that a new joiner goes on with an attempt that an exception has interrupted."""
        return replace(request, ticket=self._attempt[0], incarnation=self._attempt[1])

    def depart(self, farewell: Join, timeout_s: float) -> Admission | None:
        """Returns the generation, if one has formed that counts on this process."""
        try:
            answer = self._ask(replace(farewell, ticket=self._sign_ticket), timeout_s)
        finally:
            self._asker.rest()
        if not answer.membership:
            return None
        return AgentSocket(self._identity.state, self._identity.host, GREETING_S), answer

    def ask_to_be_waited_for(self, request: Join) -> bool:
        """Tell a reform that this rank is alive. Returns False once it is too late for that."""
        try:
            return not self._ask(request, 2 * POLL_S).left_out
        except TimeweaveError as error:
            return isinstance(error, Unavailable)
        finally:
            self._asker.rest()

    def inquire(self, request: Join) -> bool:
        """Whether a restart explains the loss of an agent. False if no controller can say."""
        return self.ask_once(request, GREETING_S).restarting

    def ask_once(self, request: Join, timeout_s: float) -> Answer:
        """For a request that joins nothing. The answer is empty if no controller gives one."""
        try:
            return self._ask(request, timeout_s)
        except TimeweaveError:
            return Answer()
        finally:
            self._asker.rest()

    def _leave(self, agent: AgentSocket, request: Join) -> None:
        is_noted = self.crash_notice and self.crash_notice.generation == request.generation
        if request.generation >= 0 and not is_noted and agent.ended_unannounced():
            self.crash_notice = replace(_without_lists(request), orphaned=True, stranded=True)
        agent.close()

    def _wait_without_agent(self, request: Join) -> Answer | None:
        if time.monotonic() < self._away_until_s:
            return self._ask_for_time(request)
        if request.resuming or 0 <= time.monotonic() - self._silent_s < PAUSED_S:
            return self._ask_for_time(replace(request, stranded=True))
        notice, is_gone = self.crash_notice, not self.has_agent and self._silent_s == math.inf
        if notice and is_gone and notice.generation == request.generation:
            self.ask_once(notice, GREETING_S)
        elif is_gone and request.custody and request.generation >= 0:  # it did not see the crash
            self.ask_once(replace(_without_lists(request), orphaned=True), GREETING_S)
        return None

    def _ask_for_time(self, request: Join) -> Answer | None:
        """Its agent is restarting or paused, so a reform should not go on without it just yet.

        Returns the refusal, if it asks for a resumption that cannot be.
        """
        sign = replace(request, ticket=self._sign_ticket, ready=False, resuming=True)
        with contextlib.suppress(Unavailable):
            last, answer = self.answer, self._ask(sign, GREETING_S)
            if request.resuming:
                self._note_missing(answer)
                return answer if answer.final else None
            self.answer = last  # that it cannot resume says nothing of what it did ask for
        return None

    def _note_missing(self, answer: Answer) -> None:
        now_s, self.dead_agents = time.monotonic(), answer.dead_agents
        if answer.cut_off or (answer.contact_s or math.inf) < IN_CONTACT_S:
            self.cut_off = answer.cut_off
        self.alive_s = _latest(self.alive_s, now_s, answer.silent_s)
        self.contact_s = _latest(self.contact_s, now_s, answer.contact_s)

    def _find_agent(self, left_s: float, is_member: bool) -> AgentSocket | None:
        """None if it is time to do something else, and to look again."""
        brief = is_member and left_s > 0
        timeout_s = GREETING_S if brief else max(left_s, GREETING_S)
        try:
            agent = AgentSocket(self._identity.state, self._identity.host, timeout_s)
        except NoAgent as absence:
            if not brief:
                raise
            if absence.stopping:
                self._away_until_s = time.monotonic() + AWAY_S
            self._silent_s = min(self._silent_s, time.monotonic()) if absence.silent else math.inf
            self.waiting = f"the agent of host {self._identity.host} did not return"
            self.has_agent = False
            return None
        self.has_agent, self._silent_s = True, math.inf
        return agent

    def _with_ticket(self, request: Join, agent: AgentSocket) -> Join:
        """The last one if it got no answer, since a decision may have been taken on it."""
        if not self._attempt[0] or self._attempt[1] != agent.incarnation:
            self._attempt = (secrets.token_hex(6), agent.incarnation)
        ticket, incarnation = self._attempt
        return replace(request, ticket=ticket, incarnation=incarnation)

    def _refusal(self, request: Join, answer: Answer, waited_s: float) -> CollectiveError:
        if answer.settled_step is not None:
            self.waiting += f"; of its own steps, those up to {answer.settled_step} count"
        what = f"waited {waited_s:.0f} s to join its group"
        if answer.final:
            what = "cannot join its group"
            time.sleep(0 if request.resuming else REFUSED_PAUSE_S)
        kind = OutcomeUnknown if answer.in_doubt else CollectiveError
        return kind(f"{name_ranks(request.ranks)} {what}: {self.waiting}")

    def _ask(self, request: Join, timeout_s: float) -> Answer:
        self.answer = self._asker.ask(request.following(self.answer), timeout_s)
        return self.answer


class Seat:
    """One process's place in a group from one reform to the next, through any resumptions."""

    def __init__(self, identity: Identity, request: Join, joiner: Joiner, answer: Answer) -> None:
        assert answer.membership
        self.identity, self._request, self._joiner = identity, request, joiner
        self.first = self.membership = answer.membership
        self.members = tuple(rank for member in self.first.members for rank in member.ranks)
        self.ranks = tuple(map(self.members.index, identity.ranks))
        self.resumptions = answer.resumptions  # before `first`
        self.cause: Cause | None = None  # of its failure
        self.is_left_out = False  # of a later generation, as far as it has heard
        self.offspring = Offspring(self.first)
        self.who = f"{name_ranks(self.ranks)} on {identity.host}"
        self.arrival_timeout_s = request.patience_s
        self._sign_ticket = secrets.token_hex(6)
        # The rest is for `run`, and as in `Join` and `Answer`.
        self.admission, self.has_stepped = answer, False
        self.lacking: tuple[tuple[int, ...], float] | None = None  # ranks it waits for; since when
        self.custody: Custody | None = None

    @property
    def has_spares(self) -> bool:
        """As every rank of its generation was told."""
        return self.admission.has_spares

    def attachment(self) -> ipc.Attach:
        own, seen = self.identity, max(self.first.generation - self.resumptions, 0)
        options = self.arrival_timeout_s, own.can_reform, seen, own.priority, own.timeout_s
        return ipc.Attach(self.membership, own.ranks, *options)

    def request(self, failure: str | None = None, **fields: object) -> Join:
        """For the generation after this one."""
        fields["failure"], fields["cause"] = shorten(failure or ""), self.cause if failure else None
        generation, patience_s = self.membership.generation, self.arrival_timeout_s
        fields["launch"], fields["custody"] = self.first.launch, self.custody
        fields["epoch"] = self.first.epoch
        return replace(self._request, generation=generation, patience_s=patience_s, **fields)

    def likely_anchor(self, unreachable: tuple[str, ...]) -> Anchor | None:
        """For a wide group's reform, whose ranks then come with their answers and ask only once."""
        its, lost = self.membership, {*unreachable, *(self.cause.hosts if self.cause else ())}
        left = [it for it in its.members if it.host not in lost]
        if not (left and lost) or len(its.members) <= MAX_UNASKED_HOSTS:
            return None
        return Anchor(left[0].host, left[0].incarnation, silence_s=its.silence_s)

    def show_life(
        self,
        failure: str | None,
        unreachable: tuple[str, ...],
        departure: Departure,
        awaited: tuple[Awaited, ...],
    ) -> tuple[bool, tuple[Awaited, ...]]:
        """Whether a reform may yet wait for it, and who has gone there in place of calling."""
        sign = self.request(failure, ticket=self._sign_ticket, ready=False, unreachable=unreachable)
        sign = replace(sign, departure=departure, awaited=awaited)
        is_in_time = self._joiner.ask_to_be_waited_for(sign)
        self.is_left_out = self._joiner.answer.left_out
        return is_in_time, self._joiner.answer.unmade

    def has_missed_a_restart(self, death: Cause | None) -> bool:
        members, hosts = self.membership.members, death.hosts if death else ()
        agents = tuple(it.incarnation for it in members if it.host in hosts or not hosts)
        return self._joiner.inquire(self.request(ready=False, inquiry=agents))

    def outlive(self, incarnation: int) -> None:
        """Its agent has crashed. A reform should give the next one time to start."""
        self.new_joiner().ask_once(self.request(orphaned=True, incarnation=incarnation), GREETING_S)

    def note_crash(self, incarnation: int) -> None:
        notice = self.request(orphaned=True, stranded=True, incarnation=incarnation)
        self._joiner.crash_notice = notice

    def somebody_waits(self, timeout_s: float = 5 * POLL_S) -> bool:
        """Whether a reform would now admit a process, or has gone on without this one."""
        peek = self.request(peeks=True, protocol=ipc.PROTOCOL, has_stepped=self.has_stepped)
        if lacking := self.lacking:
            peek = replace(peek, lacks=lacking[0], lacked_s=time.monotonic() - lacking[1])
        answer = self.new_joiner().ask_once(peek, timeout_s)
        return bool(answer.replacements) or answer.left_out

    def announce_end(self, generation: int, timeout_s: float) -> None:
        """Tell the controllers that the run is finished, so that they tell any who come back."""
        self._joiner.ask_once(self.request(ends=generation), timeout_s)

    def new_joiner(self) -> Joiner:
        """For another thread."""
        return Joiner(self.identity, self._joiner)

    def resume_in(self, answer: Answer) -> None:
        assert answer.membership
        if [m.ranks for m in answer.membership.members] != [m.ranks for m in self.first.members]:
            raise CollectiveError("the controllers renumbered its ranks: upgrade them")
        self.membership = answer.membership
        self.offspring.advance(answer.membership, answer.begun)

    def outdates(self, other: Membership) -> bool:
        """Whether the other names an agent that this group has seen replaced."""
        if self.membership is self.first:
            return False
        agents = {member.host: member.incarnation for member in self.membership.members}
        return any(agents[member.host] != member.incarnation for member in other.members)
