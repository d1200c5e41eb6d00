"""For scripts/ctl5-*: a ledger that 0.4.0 began, a vault and a token that can be pulled. With --old, all programs are those of 0.4.0."""
import tw, os, sys, pathlib
RELEASE, _build = "ca586779", tw.binary


def _binary(command="tidewater", commit=None):
    commit = RELEASE if "--old" in sys.argv else commit
    if os.environ.get("PREBUILT"):  # a folder with old/ and new/, which saves the builds
        return pathlib.Path(os.environ["PREBUILT"]) / ("old" if commit else "new") / command
    return _build(command, commit)


tw.binary = _binary
from trade4 import *
from sdk4 import Gateway, collect


def say(*args, **options):
    done = attempt(*args, **options)
    print(f"$ {' '.join(map(str, args))}\n  exit {done.returncode}: {(done.stdout + done.stderr).strip()[:700]}".replace(str(TMP) + "/", ""))
    return done


def roll(net, nodes):
    for node in nodes:
        net.stop(node)
        net.start(node)
        need(within(30, lambda: net.ready(node)), f"{node} is not ready")


def to_vault(net, member):
    profile, vault = net.as_(member)[1], TMP / f"{member}-vault"
    vault.mkdir()
    shutil.move(profile / "governance-0.key", vault)
    for name in "profile.json", "genesis.json":
        shutil.copy(profile / name, vault)
    return vault


def pull_token():
    (TMP / "tokens").rename(TMP / "pulled")
    (TMP / "tokens").mkdir()


def return_token():
    (TMP / "tokens").rmdir()
    (TMP / "pulled").rename(TMP / "tokens")
