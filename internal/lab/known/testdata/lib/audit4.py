"""Scenes that the scripts audit4-* share."""
from tw import *

BILL = "shipper1/TWL-2027-000117"
DOCUMENT = CHECKOUT / "samples/bill.json"


def keep_disk(net, node):
    """Copies a node's data while the network is stopped, and returns the copy."""
    run("down", "--dir", net.dir)
    shutil.copytree(net.folder(node) / "data", TMP / f"{node}-data")
    run("up", "--dir", net.dir)
    return TMP / f"{node}-data"


def recover_from(net, node, data=None):
    """Loses every node but one, which has that data if it is given, and plays the recovery."""
    run("down", "--dir", net.dir)
    for other in [folder.name for folder in (net.dir / "nodes").iterdir() if folder.name != node]:
        shutil.rmtree(net.folder(other))
        for counter in (net.dir / "platform").glob(f"{other}.*"):
            shutil.rmtree(counter) if counter.is_dir() else counter.unlink()
    if data:
        shutil.rmtree(net.folder(node) / "data")
        shutil.copytree(data, net.folder(node) / "data")
    run("recover", "--dir", net.dir)
    run("up", "--dir", net.dir)


def said(done):
    return f"exit {done.returncode}: " + " ".join((done.stdout.strip().splitlines() or [""])[0].split() + done.stderr.split())[:300].replace(str(TMP) + "/", "")


def now():
    """The present, as --since and --until take it, with a little room on both sides."""
    time.sleep(0.3)
    moment = time.time()
    time.sleep(0.3)
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(moment)) + f".{int(moment % 1 * 1000):03}Z"


def grow(net, bills):
    run("down", "--dir", net.dir)
    run("generate", "--dir", net.dir, "--bills", bills)
    run("up", "--dir", net.dir)
