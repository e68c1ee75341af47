"""Tell the kinds of cluster description apart."""

from __future__ import annotations

import click

from timeweave.errors import InputError
from timeweave.model.documents import PathLike, naming, read_text, require
from timeweave.model.importers import ibnetdiscover, slurm, slurm_yaml
from timeweave.model.importers.survey import Survey


def read_survey(path: PathLike, keep_unnamed: bool = False, topology: str | None = None) -> Survey:
    with naming(path):
        text = "\n".join(click.unstyle(read_text(path)).splitlines())
        is_yaml, is_conf = slurm_yaml.SIGNATURE.search(text), slurm.SIGNATURE.search(text)
        is_scan = ibnetdiscover.SIGNATURE.search(text)
        require(is_yaml or topology is None, "--topology goes only with Slurm's topology.yaml")
        require(is_scan or not keep_unnamed, "--keep-unnamed goes only with ibnetdiscover's output")
        if is_yaml:
            return slurm_yaml.read_slurm_yaml(text, topology)
        if is_conf:
            return slurm.read_slurm(text)
        if is_scan:
            return ibnetdiscover.read_ibnetdiscover(text, keep_unnamed)
        raise InputError(
            "not the output of ibnetdiscover or of scontrol show topology, "
            "nor Slurm's topology.conf or topology.yaml"
        )
