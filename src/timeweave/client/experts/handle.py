"""What a dispatch leaves for the calls that follow its routing."""

from __future__ import annotations

from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np

from timeweave.client.experts.arguments import Placement
from timeweave.client.experts.rows import Grouping
from timeweave.client.pending import Receipt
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
    routing: Routing | None  # in the process that holds its host's first rank
    placement: Placement
    ranks: tuple[int, ...]
    in_lists: bool
    by_expert: bool
    token_counts: list[int]
    row_counts: list[int]
    ids: list[np.ndarray]  # of the received rows
    flags: int  # of a layer above: those that any rank passed to the dispatch

    def __repr__(self) -> str:
        return f"<Handle of the dispatch at step {self.step}>"

    def __deepcopy__(self, memo: object) -> Handle:
        return self

    @property
    def experts(self) -> Any:
        """The ids of the rank's experts, ascending."""
        return self.given([self.placement.experts_of(rank) for rank in self.ranks])

    @property
    def expert_counts(self) -> Any:
        """How many tokens chose each of them."""
        counts = (np.bincount(ids[ids >= 0], minlength=self.placement.count) for ids in self.ids)
        pairs = zip(counts, self.ranks, strict=True)
        return self.given([each[self.placement.experts_of(rank)] for each, rank in pairs])

    @cached_property
    def groupings(self) -> list[Grouping | None]:
        return [Grouping.of(ids) if self.by_expert else None for ids in self.ids]

    @property
    def result_counts(self) -> list[int]:
        pairs = zip(self.groupings, self.row_counts, strict=True)
        return [count if grouping is None else len(grouping.row) for grouping, count in pairs]

    def given(self, values: list[Any]) -> Any:
        """In the form that the dispatch's arguments had."""
        return values if self.in_lists else values[0]
