import pytest

pytest.register_assert_rewrite("tests.recovery.admitting", "tests.recovery.counting")
