"""The Slurm scripts of the manual."""

import re
import unittest
from pathlib import Path

MANUAL = "\n".join(path.read_text() for path in (Path(__file__).parents[2] / "docs").rglob("*.md"))
SCRIPTS = [block for block in re.findall(r"```sh\n(.*?)```", MANUAL, re.DOTALL) if re.search("sbatch|scontrol", block)]


class BatchScriptTest(unittest.TestCase):
    def test_slotsim_replaces_the_shell_so_that_it_receives_sigterm(self):
        self.assertTrue(SCRIPTS)
        for script in SCRIPTS:
            self.assertNotRegex(script, r"(?<!exec )slotsim (run|resume|sweep) ")

    def test_launcher_does_not_inherit_the_task_count_of_the_job(self):
        launchers = re.findall(r"--launcher .srun.*", "\n".join(SCRIPTS))
        self.assertTrue(launchers)
        for launcher in launchers:
            self.assertIn("--ntasks=$SLURM_JOB_NUM_NODES", launcher)
