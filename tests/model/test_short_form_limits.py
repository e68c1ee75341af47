"""A short file cannot ask for endless work."""

import pytest

from timeweave.errors import InputError
from timeweave.model import hostlist
from timeweave.model.short_form import expand_short_form


def test_rounds_are_counted_before_further_variables_are_expanded(monkeypatch):
    expanded, expand = [], hostlist.expand
    monkeypatch.setattr(hostlist, "expand", lambda text: expanded.append(text) or expand(text))
    loops = ",".join(f"v{n}: 0-30000" for n in range(20))
    with pytest.raises(InputError, match="262,144 rounds"):
        expand_short_form(f"hosts: [{{for: {{{loops}}}, name: h}}]".encode())
    assert len(expanded) == 2


def test_overrides_are_counted_together():
    head = "hosts: h[0-699]\nlinks: [{for: {n: 1-699}, from: h0, to: 'h{n}', gbps: 1}]\noverrides:"
    override = "\n- {from: 'h[0-699]', to: 'h[0-699]', gbps: 2}"
    with pytest.raises(InputError, match="overrides name more than"):
        expand_short_form((head + 6 * override).encode())


def test_a_formula_with_a_huge_result_is_refused():
    text = f"hosts: [{{for: {{n: '1]{'9' * 100}[1'}}, name: 'h{{{'n*' * 48}n}}'}}]"
    with pytest.raises(InputError, match="digits"):
        expand_short_form(text.encode())
