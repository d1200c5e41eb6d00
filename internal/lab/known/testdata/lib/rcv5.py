"""As ops5, with all that a command has said."""
from ops5 import *


def text(done):
    return f"exit {done.returncode}: " + (done.stdout + done.stderr).strip().replace(str(TMP) + "/", "")
