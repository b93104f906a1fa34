import subprocess
import sys
from pathlib import Path


def test_close_does_not_deadlock_with_a_thread_that_frees_tensors():
    program = Path(__file__).with_name("gloo_close_program.py")
    subprocess.run([sys.executable, program], check=True, timeout=280)
