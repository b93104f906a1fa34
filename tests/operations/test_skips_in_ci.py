import os
import subprocess
import sys

import pytest

TESTS = """
import pytest

@pytest.mark.gpu
def test_gpu(): pytest.skip("no GPU")

def test_call(): pytest.skip("no tool")

@pytest.mark.skipif(True, reason="no tool")
def test_marker(): pass

@pytest.mark.xfail(reason="known defect")
def test_expected_failure(): assert False

@pytest.mark.xfail(strict=True, reason="known defect")
def test_strict_expected_failure(): assert False
"""


@pytest.mark.parametrize(
    ("ci_value", "expected_summary"),
    [("true", "2 failed, 1 skipped, 1 xfailed, 2 errors"), ("", "4 skipped, 2 xfailed")],
)
def test_only_a_gpu_test_may_be_skipped_in_ci(tmp_path, pytestconfig, ci_value, expected_summary):
    (tmp_path / "test_functions.py").write_text(TESTS)
    (tmp_path / "test_module.py").write_text("import pytest; pytest.importorskip('absent')")
    command = [sys.executable, "-m", "pytest", "-c", pytestconfig.inipath, "-p", "tests.conftest"]
    command += ["--continue-on-collection-errors", f"--rootdir={tmp_path}", tmp_path]

    result = subprocess.run(
        command,
        cwd=pytestconfig.rootpath,
        env=os.environ | {"CI": ci_value},
        capture_output=True,
        text=True,
        timeout=120,
    )

    assert expected_summary in result.stdout
    assert result.returncode == bool(ci_value)
