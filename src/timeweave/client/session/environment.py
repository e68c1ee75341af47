"""Who this process is, from what `timeweave launch`, torchrun or srun put in the environment."""

from __future__ import annotations

import hashlib
import os
import secrets
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from timeweave.agent.ipc import MAX_TIMEOUT_S
from timeweave.errors import InputError
from timeweave.machine import host_name
from timeweave.protocol.agree.limits import LEAST_TIMEOUT_S, TIMEOUT_S
from timeweave.remote.boot import BOOT_ID
from timeweave.remote.rendezvous import names_in
from timeweave.remote.statedir import StateDir, is_loopback

T = TypeVar("T")

SIZE_NAMES = "TIMEWEAVE_SIZE", "WORLD_SIZE", "SLURM_NTASKS"
SPARE_OF = "TIMEWEAVE_SPARE_OF"
_INTERPRETER = secrets.token_hex(6)


def this_process() -> str:
    """A name that no other has, not even a fork of it."""
    return f"{_INTERPRETER}.{os.getpid()}"


@dataclass(frozen=True)
class Identity:
    state: StateDir
    host: str
    job: str
    launch: str
    ranks: tuple[int, ...]  # rank ids, ascending
    size: int
    rank_bytes_per_s: float  # 0 for no limit
    can_reform: bool = True
    launch_id: str = ""  # empty if the controllers are to draw one
    priority: int = 0
    timeout_s: float = TIMEOUT_S
    is_added: bool = False  # as a spare, to the launch of `launch_id`, which it must never form


def _read(parse: Callable[[str], T], *names: str) -> T:
    for name in names:
        if text := os.environ.get(name):
            try:
                return parse(text)
            except ValueError:
                raise InputError(f"{name} is {text!r}, which is not a number") from None
    raise InputError(
        f"{' or '.join(names)} must be set: start this program with `timeweave launch`, "
        "or with torchrun or srun and TIMEWEAVE_DIR"
    )


def read_timeout(seconds: float | None) -> float:
    """A call's timeout: this one, or else TIMEWEAVE_TIMEOUT_S, or else 30 s. Raises InputError."""
    name = "TIMEWEAVE_TIMEOUT_S" if seconds is None else "timeout_s"
    given = (os.environ.get(name) or TIMEOUT_S) if seconds is None else seconds
    with suppress(TypeError, ValueError):
        if float(given) >= LEAST_TIMEOUT_S:
            return min(float(given), MAX_TIMEOUT_S)
    raise InputError(f"{name} is {given!r}, not a number of at least {LEAST_TIMEOUT_S:g} seconds")


def _launch_name(launch_id: str) -> str:
    """A name that all ranks of this launch share, and that no other running launch can have.

    Slurm numbers its steps. Otherwise a launch owns its master's address and port, which are unique
    in the cluster unless the address means "this machine".
    """
    if name := os.environ.get("TIMEWEAVE_LAUNCH") or launch_id:
        return name
    torchrun, step = "TORCHELASTIC_RUN_ID" in os.environ, _values("SLURM_JOB_ID", "SLURM_STEP_ID")
    if len(step) == 2 and not torchrun and _is_slurms_own_task():
        return "-".join(step + _values("SLURM_RESTART_COUNT"))
    if len(master := _values("MASTER_ADDR", "MASTER_PORT")) < 2:
        raise InputError(
            "nothing tells this launch from others: start it with torchrun or srun, or set "
            "TIMEWEAVE_LAUNCH to a name that its ranks share and that no other launch has"
        )
    parts = _values("SLURM_JOB_ID", "TORCHELASTIC_RUN_ID") + master
    on_one_node = os.environ.get("LOCAL_WORLD_SIZE", "") == os.environ.get("WORLD_SIZE")
    if on_one_node or is_loopback(master[0]):
        parts.append(_this_launcher(torchrun, on_one_node))
    return "-".join(parts)


def _name_of_whole_launch(size: int, name_in_id: str, launch_id: str) -> str:
    """It waits for nobody, so any new name will do, unless it has been given one.

    A rank of a larger launch that makes a group of its own has not.
    """
    sizes = _values(*SIZE_NAMES)
    name = name_in_id or os.environ.get("TIMEWEAVE_LAUNCH") or launch_id
    return name if name and (not sizes or sizes[0].strip() == str(size)) else secrets.token_hex(8)


def _values(*names: str) -> list[str]:
    return [os.environ[name] for name in names if os.environ.get(name)]


def _is_slurms_own_task() -> bool:
    """Not one of several programs that a task, such as an interactive shell, has started."""
    return os.environ.get("WORLD_SIZE") in (None, os.environ.get("SLURM_NTASKS"))


def _this_launcher(torchrun: bool, on_one_node: bool) -> str:
    """Names this machine's network namespace, and what has started the ranks in it.

    torchrun holds its port, so only its attempts need telling apart. Nothing else need hold it.
    """
    parts = [BOOT_ID.read_text(), os.readlink("/proc/self/ns/net")]
    if not torchrun and is_loopback(os.environ["MASTER_ADDR"]):
        parts.append(str(os.getppid()))
    elif torchrun and on_one_node:
        errors = Path(os.environ.get("TORCHELASTIC_ERROR_FILE", ""))  # ATTEMPT/RANK/error.json
        parts += [str(errors.parent.parent), *_values("TORCHELASTIC_RESTART_COUNT")]
    return hashlib.sha256(repr(parts).encode(errors="replace")).hexdigest()[:12]


def job_and_launch_id(launch_id: str | None = None) -> tuple[str, str]:
    """From the environment, but for an id that is given."""
    launch_id = os.environ.get(SPARE_OF) or launch_id or os.environ.get("TIMEWEAVE_LAUNCH_ID", "")
    jobs = names_in(launch_id)[0], *_values("TIMEWEAVE_JOB", "SLURM_JOB_ID"), "default"
    return next(filter(None, jobs)), launch_id


def identify(
    state_dir: str | os.PathLike[str] | None,
    host: str | None,
    job: str | None,
    launch: str | None,
    ranks: Sequence[int] | None,
    size: int | None,
    launch_id: str | None = None,
) -> Identity:
    """Fill in whatever is None from the environment."""
    state = StateDir(state_dir or _read(str, "TIMEWEAVE_DIR"))
    if ranks is None:
        ranks = _read(
            lambda text: [int(rank) for rank in text.split(",")],
            *("TIMEWEAVE_RANKS", "RANK", "SLURM_PROCID"),
        )
    if size is None:
        size = _read(int, *SIZE_NAMES)
    ranks = tuple(map(int, ranks))
    if not ranks or list(ranks) != sorted(set(ranks)) or ranks[0] < 0 or ranks[-1] >= size:
        raise InputError(f"this process's ranks {list(ranks)} must ascend within 0 to {size - 1}")
    if (spare_of := os.environ.get(SPARE_OF)) == "":  # a script has failed to find the id
        raise InputError(f"{SPARE_OF} is empty: give the launch's id, or unset it for a new launch")
    its_job, launch_id = job_and_launch_id(launch_id)
    its_name = names_in(launch_id)[1]
    if not launch and len(ranks) == size:
        launch = _name_of_whole_launch(size, its_name, launch_id)
    launch = launch or its_name or _launch_name(launch_id)
    limited = os.environ.get("TIMEWEAVE_RANK_BYTES_PER_S")
    return Identity(
        state,
        host or host_name(),
        job or its_job,
        launch,
        ranks,
        size,
        _read(float, "TIMEWEAVE_RANK_BYTES_PER_S") if limited else 0.0,
        launch_id=launch_id,
        is_added=bool(spare_of),
    )


def note_admission() -> None:
    """For a process that has a rank: from now on it has the same id as the launch's first ranks."""
    if launch_id := os.environ.pop(SPARE_OF, ""):
        os.environ["TIMEWEAVE_LAUNCH_ID"] = launch_id


def read_replace_sick(wanted: bool | None) -> bool:
    """This, or else TIMEWEAVE_REPLACE_SICK, or else True. Raises InputError."""
    if wanted is None:
        if (text := os.environ.get("TIMEWEAVE_REPLACE_SICK") or "1") not in ("0", "1"):
            raise InputError(f"TIMEWEAVE_REPLACE_SICK is {text!r}, not 0 or 1")
        return text == "1"
    if not isinstance(wanted, bool):
        raise InputError(f"replace_sick is {wanted!r}, not True or False")
    return wanted


def count_spares(spares: int | None, identity: Identity) -> int:
    """How many of the launch's last ranks are spares. An added spare has yet to be told."""
    if identity.is_added:
        return 0
    if spares is None:
        spares = _read(int, "TIMEWEAVE_SPARES") if _values("TIMEWEAVE_SPARES") else 0
    if not (isinstance(spares, int) and 0 <= spares < identity.size):
        raise InputError(f"spares is {spares!r}, not a whole number from 0 to {identity.size - 1}")
    if identity.ranks[0] < identity.size - spares <= identity.ranks[-1]:
        raise InputError(f"only some of this process's ranks {list(identity.ranks)} are spares")
    if spares and not identity.launch_id:
        raise InputError(
            "a spare must show its launch's id: set TIMEWEAVE_LAUNCH_ID on all ranks, to a value "
            "that is new for each launch"
        )
    return spares
