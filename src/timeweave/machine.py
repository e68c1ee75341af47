"""What this process may use of its machine."""

import os
import resource


def cores() -> int:
    """Those that it may run on, which in a container or a Slurm job can be few of all."""
    return len(os.sched_getaffinity(0))


def allow_many_files() -> None:
    """Raise the limit on open files as far as is allowed."""
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
