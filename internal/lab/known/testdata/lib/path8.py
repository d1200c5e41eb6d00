from tw import *
LOAD = program(pathlib.Path(__file__).parent / "path8load")
env = lambda name, default: type(default)(os.environ.get(name, default))
serial = iter(range(10**6))

def load(net, member, *flags):
    return spawn(LOAD, *net.as_(member), "-prefix", f"{member}-{next(serial)}-", *flags, stdout=subprocess.PIPE)

def result(process):
    return json.loads(process.communicate()[0])

def far(net, delay):
    """Puts a delaying proxy between all nodes, by the setting `dial`."""
    names = sorted(p.name for p in (net.dir / "nodes").iterdir())
    run("down", "--dir", net.dir)
    settings = {n: json.loads((net.folder(n) / "node.json").read_text()) for n in names}
    via = {n: s["listen"].replace("127.0.0.1", "127.0.0.2") for n, s in settings.items()}
    proxy = spawn(LOAD, "proxy", delay, *(f"{via[n]}={settings[n]['listen']}" for n in names), stdin=subprocess.PIPE, bufsize=0)
    for n, s in settings.items():
        (net.folder(n) / "node.json").write_text(json.dumps({**s, "dial": {m: via[m] for m in names if m != n}}))
        net.start(n)
    need(within(30, lambda: all(map(net.ready, names))), "the nodes are not ready")
    return proxy
