"""A gateway and a recovery, for the scripts named sdk4-*."""
import http.client, threading, urllib.parse
from tw import *


class Gateway:
    """`tidewater gateway` on a free port. It is killed when the script ends."""

    def __init__(self, profile, *flags, prefix=(), listen="127.0.0.1:0"):
        self.profile = pathlib.Path(profile)
        self.process = spawn(*prefix, binary(), "gateway", "--as", profile, "--listen", listen, "--json", *flags,
                             stdout=subprocess.PIPE, stderr=open(TMP / "gateway.log", "a"), text=True)
        text = ""
        while not text.rstrip().endswith("}"):
            line = self.process.stdout.readline()
            need(line, "the gateway did not start")
            text += line
        started = json.loads(text)
        self.address, self.tokens = urllib.parse.urlparse(started["url"]).netloc, pathlib.Path(started["tokens"])
        self.token = (self.tokens / "write.token").read_text().strip()

    def open(self, path, body=None, token=None, headers={}, timeout=60):
        connection = http.client.HTTPConnection(self.address, timeout=timeout)
        connection.request("GET" if body is None else "POST", "/v1/" + path, None if body is None else json.dumps(body),
                           {"Authorization": "Bearer " + (token or self.token), "Content-Type": "application/json", **headers})
        return connection.getresponse()

    def call(self, *args, **options):
        """Returns the status and the JSON of the answer."""
        answer = self.open(*args, **options)
        return answer.status, json.loads(answer.read())


def collect(lines):
    """Returns a list that grows by each line that comes."""
    got = []

    def read():
        with contextlib.suppress(Exception):
            for line in lines:
                got.append(line)
    threading.Thread(target=read, daemon=True).start()
    return got


def recover(net, survivors=("n1",)):
    """Loses every node but the survivors, plays the recovery drill, and starts the new nodes. Returns the summary of the plan."""
    run("down", "--dir", net.dir)
    for folder in (net.dir / "nodes").iterdir():
        if folder.name not in survivors:
            shutil.rmtree(folder)
            for file in (net.dir / "platform").glob(folder.name + ".*"):
                shutil.rmtree(file) if file.is_dir() else file.unlink()
    plan = run("recover", "--dir", net.dir)
    run("up", "--dir", net.dir)
    return plan
