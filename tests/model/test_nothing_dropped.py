"""A reader follows every label, line and machine of its file, or says what it cannot."""

import numpy as np
import pytest

from tests.model.test_import import PORTS, RECORDS, run
from timeweave.errors import InputError
from timeweave.model.matrix_file import load_matrix
from timeweave.model.matrix_labels import Seating

__all__ = ["run"]

HOSTS = ["n0", "n1", "n2", "n3"]
ZEROS = "0 0 0 0"


def read(tmp_path, *lines):
    (tmp_path / "m.txt").write_text("\n".join(lines))
    return np.argwhere(load_matrix(tmp_path / "m.txt", Seating(HOSTS, HOSTS))).tolist()


def rows(mark, *labels):
    """The first row has bytes in its first column."""
    values = ["9 0 0 0", ZEROS, ZEROS, ZEROS]
    return [mark.join([label, *row.split()]) for label, row in zip(labels, values, strict=True)]


@pytest.mark.parametrize(
    "lines",
    [
        ["from / to  r3 r2 r1 r0", *rows(" ", "r0", "r1", "r2", "r3")],
        ["bytes sent by each host  n3 n2 n1 n0", *rows(" ", *HOSTS)],
        ["from / to  3 2 1 0", *rows(" ", *"0123")],
        ["rank 3  rank 2  rank 1  rank 0", *rows("  ", "rank 0", "rank 1", "rank 2", "rank 3")],
        ["to r3\tto r2\tto r1\tto r0", *["0\t0\t0\t0"] * 3, "9\t0\t0\t0"],
        ["gpu#3,gpu#2,gpu#1,gpu#0", *["0,0,0,0"] * 3, "9,0,0,0"],
        ["3,2,1,0", *["0,0,0,0"] * 3, "9,0,0,0"],
        ["src,3,0,1,2", *rows(",", *"0321")],
        ["#,4,1,2,3", *rows(",", *"1432")],
        ["dst 3 2 1 0", "src", *rows(" ", *"0213")],
        ["Step 1200 on 2027-01-05", "", ",r3,r2,r1,r0", *rows(",", "r0", "r1", "r2", "r3")],
        ["# r0 r1 r2 r3", "0 0 0 9", ZEROS, ZEROS, ZEROS],
    ],
    ids=lambda lines: lines[0],
)
def test_labels_in_any_order_are_followed(tmp_path, lines):
    assert read(tmp_path, *lines) == [[0, 3]]


@pytest.mark.parametrize(
    ("above", "message"),
    [
        (["r3 r2 r1"], "line 1: the heading names 3 ranks, but there are 4 rows"),
        (["r3, r2, r1, r0"], "names no host"),
        (["r3 r2 r1 r0 in bytes"], "line 1: the heading names 4 ranks"),
        (["n3 n2 n1 n0", "r0 r1 r2 r3"], "line 1 may hold labels, as line 2 does"),
        (["# r3,r2,r1,r0"], "line 1 is a comment, but reads as labels"),
        (["from r0\tfrom r1\tfrom r2\tfrom r3"], "a row must be a sender"),
        (["dst\\src r0 r1 r2 r3"], "a row must be a sender"),
    ],
    ids=lambda value: value[0],
)
def test_a_line_that_may_hold_labels_is_never_taken_for_a_title(tmp_path, above, message):
    with pytest.raises(InputError, match=message):
        read(tmp_path, *above, "9 0 0 0", ZEROS, ZEROS, ZEROS)


def test_a_row_with_words_in_it_is_named(tmp_path):
    with pytest.raises(InputError, match="line 2: 'n/a' is not a number"):
        read(tmp_path, ",r0,r1,r2", "r0,n/a,n/a,5", "r1,0,0,0", "r2,0,0,0")


def test_quotes_do_not_hide_a_blocks_nodes(run):
    assert "holds another key" in run('BlockName="b Nodes=n[1-2]"\nBlockName=c Nodes=n3')[1]


def test_a_second_array_in_a_file_is_not_passed_over(tmp_path):
    with (tmp_path / "m.npy").open("wb") as file:
        for _ in range(2):
            np.save(file, np.eye(2))
    with pytest.raises(InputError, match="more follows"):
        load_matrix(tmp_path / "m.npy")


@pytest.mark.parametrize(
    "descriptions",
    [("ubuntu",) * 2, ("ibp12s0", "ibp13s0"), ("node 1 mlx5_0", "node 2 mlx5_0")],
    ids=str,
)
def test_machines_with_no_names_of_their_own_are_not_made_one(run, descriptions):
    text = RECORDS.replace("gpu1 mlx5_0", descriptions[0]).replace("gpu2 HCA-1", descriptions[1])
    links, notes = run(text)
    assert links[:2] == ["gpu1 leaf-1 100", "leaf-1 leaf-2 200"]
    assert "3 adapters name no single host" in notes


def test_a_doubtful_host_is_named(run):
    text = RECORDS.replace("gpu1 mlx5_0", "node 1").replace("gpu2 HCA-1", "node 2")
    assert "for one host: node" in run(text)[1]


def test_colours_change_nothing(run):
    assert run(PORTS.replace("SW ", "\x1b[01;31m\x1b[KSW\x1b[m\x1b[K "))[0] == run(PORTS)[0]


@pytest.mark.parametrize("text", [PORTS, RECORDS], ids=len)
@pytest.mark.parametrize("prefix", ["> ", "host0: ", "\x08"])
def test_no_line_about_a_node_or_a_port_is_skipped(run, text, prefix):
    lines = text.splitlines()
    for number, line in enumerate(lines):
        if "00000000" in line:
            links, error = run("\n".join([*lines[:number], prefix + line, *lines[number + 1 :]]))
            assert links is None and f"line {number + 1} is malformed" in error


def test_other_text_is_reported(run):
    assert "skipped 1 lines of other text, first line 1: '$ sudo" in run("$ sudo x\n" + PORTS)[1]
    assert "skipped" not in run(RECORDS)[1]


@pytest.mark.parametrize(
    ("mark", "heading"),
    [
        (",", ["{rows},0,1,2,3"]),
        (",", ["{rows}_rank,r0,r1,r2,r3"]),
        (",", [",bytes,bytes,bytes,bytes", "{columns},0,1,2,3", "{rows},,,,"]),
        (" ", ["{columns} 0 1 2 3", "{rows}"]),
        (" ", ["{columns}Rank 0 1 2 3", "rank"]),
        (" ", ["0 1 2 3", "{rows}"]),
        (",", ["{rows}_rank\\{columns}_rank,0,1,2,3"]),
        (",", ["{rows} rank / {columns} rank,0,1,2,3"]),
        (",", ["{columns}_server,0,1,2,3", "{rows}_global_rank"]),
    ],
)
def test_a_pivot_is_refused_if_the_names_of_its_axes_say_that_rows_receive(tmp_path, mark, heading):
    def pivot(**names):
        return read(tmp_path, *(line.format(**names) for line in heading), *rows(mark, *"0123"))

    assert pivot(rows="src", columns="dst") == [[0, 0]]
    with pytest.raises(InputError, match="a row must be a sender"):
        pivot(rows="dst", columns="src")


@pytest.mark.parametrize(
    ("heading", "label"),
    [
        (["to,0,1,2,3"], "from "),
        (["dst,0,1,2,3"], "src"),
        (["bytes to send,0,1,2,3"], ""),
        (["to (col) / from (row),0,1,2,3"], ""),
        (["from,0,1,2,3", "(bytes)"], ""),
    ],
)
def test_other_words_in_a_corner_do_not_turn_a_matrix(tmp_path, heading, label):
    assert read(tmp_path, *heading, *rows(",", *(label + it for it in "0123"))) == [[0, 0]]
