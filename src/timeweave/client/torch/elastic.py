"""`timeweave.run` for a PyTorch trainer that keeps its own loop.

The program's process groups stay the same objects. Each generation gives them new subgroups, so
device meshes and wrapped models never notice that a spare has taken a host's place.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, closing, contextmanager
from datetime import timedelta
from functools import partial
from types import TracebackType
from typing import Any

import numpy as np
import torch
import torch.distributed as dist

from timeweave.client.loop import Loop, joined, read_steps
from timeweave.client.parting import digest_replicas
from timeweave.client.state import Sharding, State
from timeweave.client.torch import NAME, training
from timeweave.client.torch.collectives import subgroup_apart
from timeweave.client.torch.leaving import Leaving
from timeweave.client.torch.pipelines import Pipelines
from timeweave.client.torch.restarting import restarter
from timeweave.client.torch.runner import Runner
from timeweave.client.torch.saving import Saver
from timeweave.errors import CollectiveError, InputError

OUTSIDE = "a spare could not repeat a call outside a step: make it inside `with step:`"
UNRECOVERED = "the loop was left just after a failure, so some rank may lack its state"


class Job:
    """Takes the place of `init_process_group`. A spare waits here until it is given a rank.

    The keywords are those of `timeweave.run`. Make all process groups before `steps`, and make no
    collective call until then. Leaving a `with` block destroys the process groups.

    A process whose rank a spare has taken runs its command again, and so becomes a spare. Unless it
    `may_restart`, it waits for its own rank instead.
    """

    def __init__(
        self,
        timeout: timedelta = dist.constants.default_pg_timeout,
        *,
        spares: int | None = None,
        on_failure: Callable[[CollectiveError], object] | None = None,
        rejoin_timeout_s: float = 300.0,
        may_restart: bool = True,
        **keywords: Any,
    ) -> None:
        self._options = on_failure, 0, rejoin_timeout_s
        self._generation = -1  # whose subgroups the process groups use
        self._loop: Loop | None = None
        self._digests: list[int] | None = None  # as the loop was left: ranks may then part ways
        self._leaving: Leaving | None = None
        keywords = {"arrival_timeout_s": timeout.total_seconds()} | keywords
        with ExitStack() as stack:
            restart = restarter() if may_restart else None
            group = stack.enter_context(
                joined(spares, rejoin_timeout_s, keywords, keeps_ranks=True, on_replaced=restart)
            )
            if len(group.ranks) > 1:
                raise InputError("PyTorch needs a process for each rank")
            Loop(group, State(), 0, None, *self._options).await_ranks()
            self._group, everybody = group, list(range(group.size))
            unused = subgroup_apart(group, everybody, "before the steps")
            assert unused
            world = Runner(unused, group.members, everybody, timeout)
            self._runners = world.kin
            store = dist.HashStore()  # a shared one would be lost with its host
            dist.init_process_group(
                NAME, None, timeout, group.size, world.rank, store, pg_options=world
            )
            stack.push(self._end)  # last, so that no rank waits for this one in a process group
            stack.callback(lambda: dist.is_initialized() and dist.destroy_process_group())
            group._family.refusal = OUTSIDE
            group._family.is_applying = group._family.is_setting_up = True
            self._stack = stack.pop_all()

    def steps(
        self,
        steps: int | None = None,
        *,
        replicated: Mapping[str, Any] | None = None,
        sharded: Mapping[str, Any] | None = None,
        shard_of: Sharding = None,
        restore: Callable[[], int | None] | None = None,
    ) -> Iterator[Step]:
        """Yields a `Step` for each try, until so many have counted.

        The state is as in `timeweave.State`, but made of tensors, generators and objects that have
        a `state_dict`. `restore()` loads a checkpoint into them and returns its step, or None.
        """

        def load(_: State) -> int | None:
            """Into the state as it was given, which is all that a spare has."""
            assert restore and given is not None
            self._renew()
            if saver.is_used:
                saver.load(given)
            saver.is_used = True
            saver.strangers.begin_step(is_restored=True)
            with self._calling():
                number = restore()
            saver.strangers.accept()
            return number

        if self._loop:
            raise InputError("a Job makes its steps only once: put all epochs in one loop")
        saver, family = Saver(replicated, sharded, shard_of), self._group._family
        state, pipelines = saver.state, Pipelines(saver)
        given = np.concatenate(saver.image()) if restore else None
        family.is_applying = family.is_setting_up = False
        handler = self._options[0]
        on_failure = partial(saver.flags.beside, handler) if handler else None
        self._loop = loop = Loop(
            self._group,
            state,
            read_steps(steps),
            load if restore else None,
            on_failure,
            *self._options[1:],
        )
        with closing(loop), pipelines.watching(), saver.watching():
            generation = -1
            while loop.begin_step():
                self._renew()
                step = Step(state.step, generation != self._generation, self._try(loop, saver))
                generation = self._generation
                pipelines.begin_step(step.is_restored)
                saver.strangers.begin_step(step.is_restored)
                saver.repeats.begin_step(step.number, step.is_restored)
                for used in saver.uses if step.is_restored else ():
                    used.remind()
                family.is_applying = True  # which refuses calls until the step is entered
                try:
                    yield step
                except GeneratorExit:  # a `break`, or an exception that may be this rank's alone
                    self._leave(state)
                    raise
                if not step.outcome:
                    raise InputError(
                        "every step must be entered once, by `with step:`, and the loop cannot go "
                        "on after an exception has left that block"
                    )
                saver.repeats.end_step(step.committed)
        self._renew()

    def close(self) -> None:
        self._stack.close()

    def __enter__(self) -> Job:
        return self

    def __exit__(
        self, kind: type | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        if type(error) is SystemExit and not error.code:  # no failure, so the spares are released
            self.close()
        else:
            self._stack.__exit__(kind, error, traceback)

    def _leave(self, state: State) -> None:
        """Later calls go to new subgroups, where they cannot meet those of a step."""
        if not self._runners:  # the `Job` was closed before its iterator
            return
        self._digests = digest_replicas(self._group, state)
        self._group._family.is_applying = False
        if self._generation != self._group.generation:
            self._abort_calls(UNRECOVERED)
        else:
            for runner in self._runners:
                self._runners[runner] += ", after the steps"
                runner.renew(self._group)
        self._leaving = Leaving(self._group, state.step, self._abort_calls)

    def _end(self, kind: type | None, *_: object) -> None:
        if self._leaving:
            self._leaving.give_up(kind) if kind else self._leaving.wait()
        if self._loop and kind is None:
            self._loop.end_early(self._digests)

    @contextmanager
    def _try(self, loop: Loop, saver: Saver) -> Iterator[list[bool]]:
        """Yields a list, which is then given whether the step counts."""
        outcome: list[bool] = []
        self._group._family.is_applying = False
        has_gradients = torch.is_grad_enabled()
        try:
            with self._calling():
                yield outcome
                saver.repeats.check_try()
                if not saver.state.step:
                    training.compare_weights(saver.trained)
        except CollectiveError as error:
            torch.set_grad_enabled(has_gradients)
            loop.fail(error)
            outcome.append(False)
        else:
            outcome.append(loop.commit())
        if not outcome[0]:
            saver.forget_pass()
            saver.repeats.note_failure()

    @contextmanager
    def _calling(self) -> Iterator[None]:
        """Raises CollectiveError unless all calls succeed. Then no rank is left waiting in any."""
        try:
            yield
            for runner in self._runners:
                runner.order.join()
                runner.group._finish_calls()
                runner.check()
            self._group._finish_calls()
        except BaseException as error:
            broken = next((runner for runner in self._runners if runner.group.failure), None)
            self._abort_calls(str(error))
            for runner in self._runners:
                runner.close()
            if broken and type(error) is RuntimeError:  # as it comes through C++
                broken.check()
            raise

    def _abort_calls(self, reason: str) -> None:
        groups = [runner.group for runner in self._runners.copy()]
        for group in groups:
            group._channel.begin_abort(f"aborted: {reason}")
        for group in groups:
            group.abort(reason)

    def _renew(self) -> None:
        if self._generation != self._group.generation:
            for runner in self._runners:
                runner.renew(self._group)
            self._generation = self._group.generation


class Step:
    """One try at a step. Make all of its calls inside `with step:`, which swallows their failure.

    If it has then `committed`, step the optimizer. Otherwise the state is put back.
    """

    def __init__(self, number: int, is_restored: bool, trying: Any) -> None:
        self.number = number  # from 0
        self.is_restored = is_restored  # the state was just loaded, so make iterators again
        self._trying, self.outcome = trying, list[bool]()

    @property
    def committed(self) -> bool:
        if not self.outcome:
            raise InputError("whether a step has committed is known only after `with step:`")
        return self.outcome[0]

    def __enter__(self) -> Step:
        self.outcome = self._trying.__enter__()
        return self

    def __exit__(self, *exception: Any) -> bool:
        return bool(self._trying.__exit__(*exception))
