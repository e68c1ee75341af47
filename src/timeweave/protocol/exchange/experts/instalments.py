"""A large dispatch or combine, which starts from a small part of its tables."""

from __future__ import annotations

from collections.abc import Callable, Sequence

from timeweave.errors import TimeweaveError
from timeweave.protocol.advice import pack, unpack
from timeweave.protocol.exchange.compiled import Compiled
from timeweave.protocol.exchange.experts.layout import Instalment
from timeweave.protocol.exchange.step import Step
from timeweave.protocol.exchange.tables import Tables
from timeweave.protocol.slices import Path
from timeweave.protocol.telemetry.recent import Sent
from timeweave.protocol.world import Saving


class Instalments:
    """One step to its member, and one `Step` for each instalment to the pump and the loop."""

    brief = False

    def __init__(
        self,
        instalments: Sequence[Instalment],
        begin: Callable[[Compiled, Callable[[], None]], Step],
        first: Compiled,
        make: Callable[[int, Callable[[Tables | Exception], None]], None],
        compile_: Callable[[Tables], Compiled],
        on_whole: Callable[[], None],
        on_error: Callable[[Exception], None],
    ) -> None:
        """`make` calls back with the tables of the instalment that has that number."""
        self.summary, self.planned_s = first.summary, first.planned_s
        self.sent: Sent | None = None  # once it has closed
        self._shares = [each.share for each in instalments]
        self._begin, self._make, self._compile = begin, make, compile_
        self._on_whole, self._on_error = on_whole, on_error
        self._steps = [begin(first, self._review)]
        self.fabric = self._steps[0].fabric
        self._make(1, self._add)

    @property
    def whole(self) -> bool:
        return len(self._steps) == len(self._shares) and all(step.whole for step in self._steps)

    @property
    def resends(self) -> int:
        return sum(step.resends for step in self._steps)

    @property
    def saving(self) -> Saving:
        return Saving(*map(sum, zip(*(step.saving for step in self._steps), strict=True)))

    @property
    def yielded_s(self) -> float:
        return max(step.yielded_s for step in self._steps)

    @property
    def load(self) -> bytes:
        """Each instalment's is scaled to the whole step, so this is their mean."""
        shares = self._shares[: len(self._steps)]
        loads = zip((unpack(step.load) for step in self._steps), shares, strict=True)
        return b"".join(pack(links, each * share / sum(shares)) for (links, each), share in loads)

    @property
    def relayed_s(self) -> float:
        return sum(step.relayed_s for step in self._steps) / sum(self._shares[: len(self._steps)])

    @property
    def due_bytes(self) -> int:
        """Of its first instalment, which is enough to compare hosts by."""
        return self._steps[0].due_bytes

    @property
    def progress(self) -> float:
        begun = zip(self._steps, self._shares, strict=False)
        return 1.0 if self.whole else sum(step.progress * share for step, share in begun)

    @property
    def wants_pace(self) -> bool:
        return self._steps[0].wants_pace

    def confirm(self, busiest_s: float = 0.0) -> None:
        for step in self._steps:
            step.confirm(busiest_s)

    def deaf_peers(self, for_s: float) -> dict[int, float]:
        """The earliest instalment has waited longest."""
        waits = (step.deaf_peers(for_s) for step in reversed(self._steps))
        return {peer: silent_s for each in waits for peer, silent_s in each.items()}

    def unanswered_paths(self, peer: int) -> list[Path]:
        return [path for step in self._steps for path in step.unanswered_paths(peer)]

    def close(self, committed: bool) -> None:
        if self.sent:
            return
        for step in self._steps:
            step.close(committed)
            assert step.sent
            if self.sent:
                self.sent.add(step.sent)
            else:
                self.sent = step.sent
        del self._begin, self._make, self._compile  # which hold the ranks' buffers

    def returned(self) -> None:
        pass

    def _add(self, tables: Tables | Exception) -> None:
        if self.sent:
            return
        if isinstance(tables, Exception):
            self._on_error(tables)
            return
        try:
            step = self._begin(self._compile(tables), self._review)
        except TimeweaveError as error:
            self._on_error(error)
            return
        step.take_over(self._steps[-1])
        self._steps.append(step)
        if len(self._steps) < len(self._shares):
            self._make(len(self._steps), self._add)
        self._review()

    def _review(self) -> None:
        if self.whole:
            self._on_whole()


AnyStep = Step | Instalments
