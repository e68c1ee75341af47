"""`timeweave.run` for a PyTorch trainer that keeps its own loop.

The program's process groups stay the same objects. Each generation gives them new subgroups, so
device meshes and wrapped models never notice that a spare has taken a host's place.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, closing, contextmanager
from datetime import timedelta
from types import TracebackType
from typing import Any

import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel

from timeweave.client.loop import Loop, joined, read_steps
from timeweave.client.parting import digest_replicas
from timeweave.client.state import Sharding, State
from timeweave.client.torch import NAME
from timeweave.client.torch.collectives import subgroup_apart
from timeweave.client.torch.ddp import UsedParameters
from timeweave.client.torch.restarting import restarter
from timeweave.client.torch.runner import Runner
from timeweave.client.torch.saving import state_of
from timeweave.client.torch.training import clear_gradients, forget_pass, layers_of, with_contents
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
            assert restore
            self._renew(objects)
            clear_gradients(objects)
            for layer, mode in modes.items():  # as on a spare
                layer.training = mode
            for used in uses:
                used.clear()
            with self._calling():
                return restore()

        if self._loop:
            raise InputError("a Job makes its steps only once: put all epochs in one loop")
        named = {**(replicated or {}), **(sharded or {})}
        objects = with_contents([named[name] for name in sorted(named, key=str)])
        modes = {layer: layer.training for layer in layers_of(objects)}
        uses = [UsedParameters(it) for it in modes if isinstance(it, DistributedDataParallel)]
        state, family = state_of(replicated, sharded, shard_of, uses), self._group._family
        family.is_applying = family.is_setting_up = False
        self._loop = loop = Loop(
            self._group, state, read_steps(steps), load if restore else None, *self._options
        )
        with closing(loop):
            generation = -1
            while loop.begin_step():
                self._renew(objects)
                step = Step(state.step, generation != self._generation, self._try(loop, objects))
                generation = self._generation
                for used in uses if step.is_restored else ():
                    used.remind()
                try:
                    yield step
                except GeneratorExit:  # a `break`, or an exception that may be this rank's alone
                    family.is_applying = self._generation != self._group.generation
                    family.refusal = UNRECOVERED
                    self._digests = digest_replicas(self._group, state)
                    raise
                if not step.outcome:
                    raise InputError(
                        "every step must be entered once, by `with step:`, and the loop cannot go "
                        "on after an exception has left that block"
                    )
        self._renew(objects)

    def close(self) -> None:
        self._stack.close()

    def __enter__(self) -> Job:
        return self

    def __exit__(
        self, kind: type | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        self._stack.__exit__(kind, error, traceback)

    def _end(self, kind: type | None, *_: object) -> None:
        if self._loop and kind is None:
            self._loop.end_early(self._digests)

    @contextmanager
    def _try(self, loop: Loop, objects: list[Any]) -> Iterator[list[bool]]:
        """Yields a list, which is then given whether the step counts."""
        outcome: list[bool] = []
        try:
            with self._calling():
                yield outcome
        except CollectiveError as error:
            loop.fail(error)
            outcome.append(False)
        else:
            outcome.append(loop.commit())
        if not outcome[0]:
            forget_pass(objects)
            clear_gradients(objects)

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
            for runner in self._runners:
                runner.group._channel.begin_abort(f"aborted: {error}")
            for runner in self._runners:
                runner.group.abort(str(error))
            for runner in self._runners:
                runner.close()
            if broken and type(error) is RuntimeError:  # as it comes through C++
                broken.check()
            raise

    def _renew(self, objects: list[Any]) -> None:
        if self._generation != self._group.generation:
            for runner in self._runners:
                runner.renew(self._group)
            forget_pass(objects)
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
