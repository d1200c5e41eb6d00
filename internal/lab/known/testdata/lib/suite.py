"""Runs a scenario of the fault suite that is known to make writes late."""
import re, subprocess, sys
from tw import TMP, binary, need, verdict

ABOUT_TIME = {"two-seconds", "valid-writes-saved", "recovers"}


def is_late(command, flags):
    done = subprocess.run([binary("tidewater-faults"), command, TMP / "run", *flags.split()], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    need(done.returncode in (0, 1), done.stdout[-300:])
    broken = set(re.findall(r"(?m)^BROKEN +([a-z-]+)", done.stdout))
    if broken - ABOUT_TIME:
        print(done.stdout[-3000:], f"\nthis is no known issue: {', '.join(broken - ABOUT_TIME)} broke")
        sys.exit(3)
    verdict(not broken, "".join(re.findall(r"worst with majorities up \S+", done.stdout)[-1:]))
