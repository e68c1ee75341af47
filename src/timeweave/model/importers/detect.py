"""Tell the kinds of cluster description apart."""

from __future__ import annotations

from timeweave.errors import InputError
from timeweave.model.documents import PathLike, naming, read_text
from timeweave.model.importers import ibnetdiscover, slurm
from timeweave.model.importers.survey import Survey


def read_survey(path: PathLike, keep_unnamed: bool = False) -> Survey:
    with naming(path):
        text = "\n".join(read_text(path).splitlines())
        if slurm.SIGNATURE.search(text):
            return slurm.read_slurm(text)
        if ibnetdiscover.SIGNATURE.search(text):
            return ibnetdiscover.read_ibnetdiscover(text, keep_unnamed)
        raise InputError(
            "not the output of ibnetdiscover or of scontrol show topology, nor a topology.conf"
        )
