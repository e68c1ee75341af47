"""A progress bar for the commands that plan."""

from __future__ import annotations

import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager


@contextmanager
def progress_bar() -> Iterator[Callable[[str, float], None]]:
    """A bar on standard error if that is a terminal, else a callback that does nothing."""
    if not sys.stderr.isatty():
        yield lambda stage, fraction: None
        return
    from rich.console import Console
    from rich.progress import BarColumn, Progress, TextColumn, TimeElapsedColumn

    columns = TextColumn("{task.description}", markup=False), BarColumn(), TimeElapsedColumn()
    with Progress(*columns, console=Console(stderr=True), transient=True) as bar:
        # The total is just out of reach, since rich stops the clock of a task that completes.
        task = bar.add_task("loading", total=1.001)
        yield lambda stage, fraction: bar.update(task, description=stage, completed=fraction)
