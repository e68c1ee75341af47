"""What a dispatch leaves for the calls that follow its routing."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from timeweave.cached import cached_property
from timeweave.client.experts import short
from timeweave.client.experts.arguments import Placement
from timeweave.client.experts.routing import Routed
from timeweave.client.experts.rows import Grouping, Terms, reordered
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

    @cached_property
    def places(self) -> list[np.ndarray]:
        """Of each rank's rows in a short call."""
        assert self.routed.all_targets is not None
        return [short.wanted(self.routed.all_targets, rank) for rank in self.ranks]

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
        return [self._grouping(index) for index in range(len(self.ranks))]

    @cached_property
    def source_counts(self) -> np.ndarray:
        """The rows that each of the process's ranks gets from every rank."""
        return self.routed.count_sources()

    @cached_property
    def terms(self) -> list[Terms]:
        return [Terms.of(each, self.placement.size) for each in self.routed.targets]

    @property
    def result_counts(self) -> list[int]:
        pairs = zip(self.groupings, self.row_counts, strict=True)
        return [count if grouping is None else len(grouping.row) for grouping, count in pairs]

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
            reordered(self.source_counts[index], self.source_order) if self.source_order else None
        )
        if not self.by_expert:
            return None if rows is None else Grouping(rows)
        by = Grouping.of(ids if rows is None else ids[rows])
        by = by if rows is None else by._replace(row=rows[by.row])
        return by if self.alignment == 1 else by.padded(self._count_tokens()[index], self.alignment)
