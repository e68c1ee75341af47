"""What a dispatch leaves for the calls that follow its routing."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from timeweave.cached import cached_property
from timeweave.client.experts.arguments import Placement
from timeweave.client.experts.routing import Routed
from timeweave.client.experts.rows import Grouping, reordered
from timeweave.client.session.pending import Receipt
from timeweave.model.routing import Routing


@dataclass(eq=False)
class Handle:
    """One dispatch's routing. It serves any number of calls, until its group closes or reforms.

    Where the dispatch took lists, each property is a list too.
    """

    receipt: Receipt  # of the latest call that used it
    # The rest is for the group's own use. Lists go by the process's ranks.
    maker: object
    step: int  # which tells it from every other handle, on every rank
    number: int  # among its maker's dispatches, which does so too
    routed: Routed
    placement: Placement
    ranks: tuple[int, ...]
    in_lists: bool
    by_expert: bool
    token_counts: list[int]
    ids: list[np.ndarray]  # of the received rows
    source_order: Sequence[int]  # of the rows, if a layer above numbers the ranks in its own way
    alignment: int  # each expert's rows are padded to a multiple of it

    def __repr__(self) -> str:
        return f"<Handle of the dispatch at step {self.step}>"

    def __deepcopy__(self, memo: object) -> Handle:
        return self

    @property
    def row_counts(self) -> list[int]:
        return self.routed.row_counts

    @property
    def flags(self) -> int:
        """Of a layer above: those that any rank passed to the dispatch."""
        return self.routed.flags

    @cached_property
    def routing(self) -> Routing | None:
        return self.routed.make_routing()

    @property
    def experts(self) -> Any:
        """The ids of the rank's experts, ascending."""
        return self.given([self.placement.experts_of(rank) for rank in self.ranks])

    @property
    def expert_counts(self) -> Any:
        """How many tokens chose each of them."""
        return self.given(self._count_tokens())

    @cached_property
    def groupings(self) -> list[Grouping | None]:
        """How the caller's rows are made from those that arrive; None if they are the same."""
        if not (self.by_expert or self.source_order):
            return [None] * len(self.ranks)
        return [*map(self._grouping, range(len(self.ranks)))]

    @property
    def result_counts(self) -> list[int]:
        if not self.by_expert:
            return self.routed.row_counts
        return [len(grouping.row) for grouping in self.groupings if grouping]

    def given(self, values: list[Any]) -> Any:
        """In the form that the dispatch's arguments had."""
        return values if self.in_lists else values[0]

    def _count_tokens(self) -> list[np.ndarray]:
        counts = (np.bincount(ids[ids >= 0], minlength=self.placement.count) for ids in self.ids)
        pairs = zip(counts, self.ranks, strict=True)
        return [each[self.placement.experts_of(rank)] for each, rank in pairs]

    def _grouping(self, index: int) -> Grouping | None:
        ids = self.ids[index]
        rows = (
            reordered(self.routed.sources[index], self.source_order) if self.source_order else None
        )
        if not self.by_expert:
            return None if rows is None else Grouping(rows)
        by = Grouping.of(ids if rows is None else ids[rows])
        by = by if rows is None else by._replace(row=rows[by.row])
        return by if self.alignment == 1 else by.padded(self._count_tokens()[index], self.alignment)
