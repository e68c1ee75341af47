"""The parts of the leader that an operator's request about a job works on."""

from __future__ import annotations

from timeweave.control.planning.jobs import Jobs
from timeweave.control.planning.loop import Planning
from timeweave.control.planning.versions import Versions
from timeweave.control.state.catalog import Catalog
from timeweave.control.state.cluster import ClusterState


class Desk:
    def __init__(
        self,
        catalog: Catalog,
        cluster: ClusterState,
        planning: Planning,
        jobs: Jobs,
        versions: Versions,
    ) -> None:
        self._catalog, self._cluster, self._planning = catalog, cluster, planning
        self._assignments, self._groups = planning.assignments, planning.groups
        self._jobs, self._versions = jobs, versions
