"""A bank's desk for the scripts: documents, votes, dual control and a gateway."""
import json, subprocess, urllib.error, urllib.request
from tw import *


def document(name):
    """Returns a small JSON file, which a command takes without watching it for changes."""
    path = TMP / f"{name}.json"
    path.write_text(json.dumps({"document": name}))
    return path


def issue(net, carrier, number, holder, *title):
    run("bill", "issue", "--file", document(number), "--number", number, "--holder", holder, *(title or ["--blank"]), *net.as_(carrier))
    return f"{carrier}/{number}"


def pass_vote(net, *proposal):
    """Members vote yes until it has passed. bank5, shipper3 and shipper4 are not among them."""
    id = run("propose", *proposal, *net.as_("bank1"))["proposal"]
    for member in ("shipper2", "bank1", "bank2", "bank3", "bank4", "shipper1", "insurer1"):
        run("vote", id, "yes", *net.as_(member))
        if run("proposal", id, *net.as_("bank1"))["state"] == "applied":
            return
    need(False, "the proposal did not pass")


def dual_control(net, member, demand):
    """Returns the profiles of a clerk (key 2) and a checker (key 3), set up as docs/controls.md does."""
    clerk, checker = TMP / f"{member}-clerk", TMP / f"{member}-checker"
    for step in (("key", "add", clerk), ("key", "add", checker), ("key", "limit", 2, "--writes", "bill,credit"),
                 ("key", "limit", 3, "--approves", "all"), ("key", "limit", 1, "--writes", "none"), ("controls", "--needs-approval", demand)):
        run("member", *step, *net.as_(member))
    return clerk, checker


class Gateway:
    def __init__(self, profile):
        process = spawn(binary(), "gateway", "--as", profile, "--listen", "127.0.0.1:0", "--json", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        self.url = json.loads(process.stdout.readline())["url"]
        self.token = (pathlib.Path(profile) / "gateway/write.token").read_text().strip()

    def open(self, path, body=None, token=None, key=None, timeout=20):
        headers = {"Authorization": "Bearer " + (token or self.token), "Content-Type": "application/json", **({"Idempotency-Key": key} if key else {})}
        request = urllib.request.Request(f"{self.url}/v1/{path}", None if body is None else json.dumps(body).encode(), headers)
        try:
            return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=timeout)
        except urllib.error.HTTPError as problem:
            return problem

    def call(self, *request, **options):
        """Returns the status and the answer."""
        answer = self.open(*request, **options)
        return answer.status, json.load(answer)
