"""Where a slow step's time went, and whom a job is waiting for, in words."""

from __future__ import annotations

from typing import NamedTuple

from timeweave.remote.rendezvous import name_ranks
from timeweave.remote.telemetry import SlowStep, Wait, Why

NOTABLE_SHARE, NOTABLE_S = 0.1, 0.001  # of the step, and at least
NAMED = 4
USUAL_LONG_TRIPS = 6  # for the go-ahead, the commit, and a loss near the end
UNEVEN = "a hash may fill unevenly"


class Cause(NamedTuple):
    cost_s: float
    words: str
    trail: tuple[Why, ...]  # from the step that was asked about to the one in which it struck

    def __str__(self) -> str:
        return self.words + (f", in {_name(self.trail[-1].step)}" if self.trail[1:] else "")


def duration(seconds: float) -> str:
    return f"{seconds:,.2f} s" if seconds >= 1 else f"{seconds * 1e3:.3g} ms"


def or_else(twins: list[str]) -> str:
    """What follows the name of a slow link that cannot be told from these."""
    return f" (or else {' or '.join(twins)})" if twins else ""


def causes(why: Why) -> list[Cause]:
    """The costliest first."""
    step, held_s = why.step, why.step.held_up.for_s if why.step.held_up else 0.0
    rank = f"rank {step.late_rank} on {step.late_host}"
    stood_still = why.stalls.get(step.late_host, 0.0) > (step.late_s - held_s) / 2
    late = f"the host {step.late_host} stood still" if stood_still else f"{rank} called last"
    own = [
        (step.late_s - held_s, late),
        (step.planning_s, "it waited for a schedule, as the first call of its kind"),
        (
            _uneven_s(step),
            f"its counts were uneven, with the most data for the host {step.busiest_host}",
        ),
        (_yielded_s(step), "it gave way to its job's calls of a higher priority"),
        (_overrun_s(step), _slow_data(why)),
    ]
    if why.bottleneck:
        link = _rates(why, [why.bottleneck])[0]
        own.append((why.bottleneck_share * step.planned_s, f"its schedule needs the link {link}"))
    found = [Cause(cost_s, words, (why,)) for cost_s, words in own]
    if why.earlier:
        busy = Cause(0.0, f"{rank} was busy with a call that ran as planned", (why.earlier,))
        deeper = next(iter(causes(why.earlier)), busy)
        found.append(Cause(held_s, deeper.words, (why, *deeper.trail)))
    else:
        found.append(Cause(held_s, f"{rank} was held up in another group", (why,)))
    least_s = max(NOTABLE_SHARE * step.took_s, NOTABLE_S)
    return sorted((it for it in found if it.cost_s >= least_s), key=lambda it: -it.cost_s)


def describe(why: Why) -> str:
    step, found = why.step, causes(why)
    lines = [
        f"the job {step.job!r}, {why.ago_s:.0f} s ago, {_name(step)}: "
        f"{duration(step.took_s)} from the first call, planned for {duration(step.planned_s)}"
    ]
    for cause in found:
        lines.append(f"  {duration(cause.cost_s):>9}  {cause}")
        if passed := [f"rank {it.step.late_rank}" for it in reversed(cause.trail[:-1])]:
            lines.append(f"{'':13}that held up {', which held up '.join(passed)}")
    if not found:
        lines.append("  it ran as planned" + ", around the slow links" * bool(why.slow_links))
    return "\n".join(lines + _circumstances(found[0].trail[-1] if found else why))


def describe_wait(wait: Wait) -> str:
    if wait.step < 0:
        lost = f"lacks {name_ranks(wait.ranks)}, and needs a spare or a replacement"
        problem = f"cannot reform: {wait.why}" if wait.why else lost
        stood = f"has stood still for {wait.waited_s:.0f} s"
        return f"waiting now: the job {wait.job!r} {stood}. It {problem}"
    absent = f"{name_ranks(wait.ranks)} on {_few(wait.hosts)} to call"
    silent = f"word from {_few(wait.silent)}: frozen, dead or cut off"
    whom = {
        "ranks": absent,
        "ranks in other calls": f"{absent}, with a call open elsewhere: is the order the same?",
        "data": f"data to reach {_few(wait.hosts)}",
        "silent hosts": silent,
    }.get(wait.waits_for, wait.waits_for)
    if wait.silent and wait.ranks:
        whom += f", and for {silent}"
    call = f" ({wait.call})" if wait.call else ""
    return (
        f"waiting now: the job {wait.job!r}, in step {wait.step}{call} of {wait.members}, "
        f"has waited {wait.waited_s:.0f} s for {whom}"
    )


def _name(step: SlowStep) -> str:
    return f"step {step.step} ({step.call}) of {step.group or 'its group'}"


def _circumstances(why: Why) -> list[str]:
    stalls = sorted(why.stalls.items(), key=lambda stall: -stall[1])
    listed = {
        "agents that were paused or too busy to run": [f"{h} for {duration(s)}" for h, s in stalls],
        "dead switches": why.dead_switches,
        "flapping links": [f"{name} died {count} times" for name, count in why.flapping.items()],
        "hosts that lost packets": _losses(why),
        "slow links": _rates(why, [name for name in why.slow_links if name not in why.healed]),
        "jobs that share its links": why.rivals,
    }
    lines = [f"{title}: {_few(names)}" for title, names in listed.items() if names]
    if saved := why.step.saved_share:
        lines.append(f"packing saved {saved:.0%} of its first host's bytes on the busiest links")
    return lines + [f"its schedule, {why.step.version}, is a fallback"] * why.fallback


def _overrun_s(step: SlowStep) -> float:
    """What is left for the network and the hosts to explain."""
    return _beyond_plan_s(step) - _uneven_s(step) - _yielded_s(step)


def _uneven_s(step: SlowStep) -> float:
    return min(step.uneven_s, max(_beyond_plan_s(step), 0.0))


def _yielded_s(step: SlowStep) -> float:
    return min(step.yielded_s, max(_beyond_plan_s(step) - step.uneven_s, 0.0))


def _beyond_plan_s(step: SlowStep) -> float:
    return step.took_s - step.late_s - step.planning_s - step.planned_s


def _slow_data(why: Why) -> str:
    """The likeliest cause. A stalled host also makes its links look slow, so it comes first."""
    step, over_s = why.step, _overrun_s(why.step)
    host, stalled_s = max(why.stalls.items(), key=lambda stall: stall[1], default=("", 0.0))
    if stalled_s > over_s / 3 > 0:
        return f"the host {host} stood still"
    if why.shared_ports:
        hosts = _few(why.shared_ports)
        return f"Linux uses one interface for several ports of {hosts}: `status` has the cure"
    if links := why.unplanned or [why.bottleneck] * bool(why.bottleneck):
        return f"its data was held up by {_culprit(why, links)}"
    if why.rivals:
        return f"its data shared links with the job {why.rivals[0]}"
    if why.bonds:
        name, cables = next(iter(why.bonds.items()))
        return f"it needs all of bonds such as {name}, whose {cables} cables {UNEVEN}"
    if why.long_link:
        name, round_trip_s = why.long_link
        paid = (
            f"its data crosses the long link {name}, whose round trip of "
            f"{duration(round_trip_s)} each step pays three times"
        )
        more = "; its connections were new, or it loses packets or carries less than stated"
        return paid + more * (
            over_s > USUAL_LONG_TRIPS * round_trip_s + NOTABLE_SHARE * step.planned_s
        )
    if why.lossy_links:
        name, share = max(why.lossy_links.items(), key=lambda link: link[1])
        return f"the link {name} lost {share:.1%} of its packets"
    if why.losses:
        ports = f"; first check {' and '.join(why.losing_ports[:NAMED])}" * bool(why.losing_ports)
        return f"a bad link or a full queue lost packets from {_few(_losses(why))}{ports}"
    if step.last_host_s > over_s / 3:
        return f"the host {step.last_host} got its data {duration(step.last_host_s)} after most"
    late = "all hosts got their data late, with no link known to be slow"
    if why.stalls:
        return f"{late}: processors may be busy"
    return f"{late} and no agent known to be busy: `survey` checks the network"


def _culprit(why: Why, links: list[str]) -> str:
    """The slowest of these, or the switch whose death it is a sign of."""
    name = min(links, key=why.slow_links.__getitem__)
    for switch in why.dead_switches:
        if name.startswith(f"{switch}->") or name.endswith(f"->{switch}"):
            return f"the dead switch {switch}"
    if name in why.flapping:
        return f"the flapping link {name}{or_else(why.twins.get(name, []))}"
    bond = f", a bond whose {why.bonds[name]} cables {UNEVEN}" if name in why.bonds else ""
    return f"the link {_rates(why, [name])[0]}{bond if why.slow_links[name] else ''}"


def _losses(why: Why) -> list[str]:
    worst_first = sorted(why.losses.items(), key=lambda loss: -loss[1])
    return [f"{host} ({share:.1%})" for host, share in worst_first]


def _rates(why: Why, names: list[str]) -> list[str]:
    links = sorted(((name, why.slow_links[name]) for name in names), key=lambda link: link[1])
    return [
        (f"{name} at {factor:.0%}" if factor else f"{name} dead")
        + or_else(why.twins.get(name, []))
        + ", which has since healed" * (name in why.healed)
        for name, factor in links
    ]


def _few(names: list[str]) -> str:
    more = f" and {len(names) - NAMED} more" if len(names) > NAMED else ""
    return ", ".join(names[:NAMED]) + more
