"""The `timeweave` command. A subcommand's module is imported only when it runs."""

from __future__ import annotations

import re
from importlib import import_module
from typing import Any

import click

from timeweave.errors import TimeweaveError
from timeweave.remote.release import PROTOCOL, RELEASE

_NO_ROOM = re.compile("can't start new thread|failed to map segment|Cannot allocate memory")

# name: (module in this package, summary). The module defines a click command with that name.
COMMANDS = {
    "demo": ("bench", "Start a shaped cluster, then plan, publish and run an all-to-all on it."),
    "plan": ("plan", "Plan and verify a schedule for a workload."),
    "verify": ("files", "Check a schedule file."),
    "export": ("files", "Write a schedule as a flat list of transfers."),
    "import": ("importing", "Turn a cluster's own description into topology.json."),
    "explain": ("explain", "Say what limits a schedule and what would help most."),
    "place": ("place", "Propose hosts and a rank order for a job."),
    "routes": ("routes", "Print the addresses and static routes that a fabric needs."),
    "up": ("testbed", "Start a stand-in cluster on this machine."),
    "launch": ("testbed", "Run a command once for each rank."),
    "fault": ("testbed", "Inject a fault into a stand-in cluster, or heal it."),
    "down": ("testbed", "Stop a stand-in cluster."),
    "bench": ("bench", "Time a workload on a stand-in cluster and check every byte."),
    "init": ("controller", "Write the folder of addresses and secrets for a real cluster."),
    "grant": ("credentials", "Write a folder that lets somebody launch jobs, and nothing more."),
    "revoke": ("credentials", "Withdraw what was granted under a name, and end its launches."),
    "grants": ("credentials", "List the allowed grants, or apply the file of them."),
    "rekey": ("credentials", "Give a cluster's folder a new secret and new certificates."),
    "controller": ("controller", "Run one controller."),
    "recover": ("recover", "Let the controllers go on without one that is lost for good."),
    "restore": ("recover", "Make a backup the data of the controllers, whatever their disks hold."),
    "agent": ("agent", "Run one host's agent."),
    "topology": ("cluster", "Change the topology of a running service."),
    "survey": ("survey", "Measure an idle cluster's cables and rates, and write its topology."),
    "drain": ("cluster", "Take a host or link out of new schedules."),
    "job": ("jobs", "Submit, reshape or remove a job."),
    "schedule": ("schedules", "List, fetch, publish, roll back or collect schedules."),
    "status": ("cluster", "Show hosts, links, late ranks, jobs, versions and the planning queue."),
    "launches": ("launches", "List launches, with the ids that replacements must show."),
    "why": ("trace", "Say why a step was slow, naming the rank, host or link."),
    "trace": ("trace", "Write a Perfetto trace of a recent step."),
}


class LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in COMMANDS:
            return None
        module = import_module(f"{__name__}.{COMMANDS[cmd_name][0]}")
        commands = (item for item in vars(module).values() if isinstance(item, click.Command))
        return next(command for command in commands if command.name == cmd_name)

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        with formatter.section("Commands"):
            formatter.write_dl([(name, summary) for name, (_, summary) in COMMANDS.items()])

    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except BrokenPipeError:
            raise
        except (TimeweaveError, OSError) as error:
            raise click.ClickException(str(error)) from error
        except (MemoryError, RuntimeError, ImportError) as error:
            if not isinstance(error, MemoryError) and not _NO_ROOM.search(str(error)):
                raise
            cause = f" ({str(error).splitlines()[-1]})" if str(error) else ""
            raise click.ClickException(f"out of memory{cause}") from error


@click.group(cls=LazyGroup)
@click.version_option(RELEASE, message=f"timeweave %(version)s, protocol {PROTOCOL}")
def main() -> None:
    """Plan and run collectives on clusters with uneven links."""
