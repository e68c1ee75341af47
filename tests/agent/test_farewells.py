"""What an agent leaves to the next about ranks that have closed."""

from timeweave.agent.farewells import Farewells


def test_no_damage_to_the_file_stops_the_next_agent(tmp_path):
    file = tmp_path / "left"
    farewells = Farewells(file)
    farewells.note("launch/0.routes", (3, 4))
    farewells.bequeath()
    whole = file.read_bytes()
    assert Farewells(file).holdings() == farewells.holdings()
    for place in range(len(whole)):
        for damage in b"\xff", b"\x00", b"\x91", b"":
            file.write_bytes(whole[:place] + damage + whole[place + 1 :])
            assert len(Farewells(file).holdings()) <= 1
