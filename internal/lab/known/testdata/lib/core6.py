"""Helpers of the scripts named core6-*."""
import tw
from rec5 import *


def dishonest(folder, changes, added=""):
    """Builds a dishonest member's own node. changes lists (file of the consensus, text, replacement). The checkout stays as it is."""
    package, sources = CHECKOUT / "internal/node/consensus", {"dishonest.go": "package consensus\n" + added}
    for name, old, new in changes:
        text = sources.get(name) or (package / name).read_text()
        need(old in text, f"{name} no longer has {old!r}")
        sources[name] = text.replace(old, new, 1)
    replace = {str(CHECKOUT / "cmd/find/main.go"): str(pathlib.Path(folder).resolve() / "main.go")}
    for name, text in sources.items():
        (TMP / name).write_text(text)
        replace[str(package / name)] = str(TMP / name)
    (TMP / "overlay.json").write_text(json.dumps({"Replace": replace}))
    return tw._go_build(TMP / "member", "./cmd/find", CHECKOUT, "-overlay", TMP / "overlay.json")


def start_liar(net, member, node, *args):
    net.stop(node)
    liar = spawn(member, net.folder(node), *args, stdin=subprocess.PIPE, stderr=open(net.folder(node) / "log", "a"), text=True)
    (net.folder(node) / "pid").write_text(str(liar.pid))
    return liar


def pass_lead_to(net, nodes, wanted):
    leader = lambda: next((node for node in nodes if metric(net, node, "leads")), None)
    for _ in range(40):
        need(within(10, leader), "nobody leads")
        if (now := leader()) == wanted:
            return
        now and net.send(now, signal.SIGUSR1)
        time.sleep(1)
    need(False, "the lead does not pass")


def long_tail_member(rival=True):
    """If the voters take no more of the tail for 3 s, the liar makes do with what they have."""
    return dishonest(pathlib.Path(__file__).resolve().parents[1] / "fixed/core6-liar-long-tail-halts/member", [
        ("leader.go", "func (c *Core) lead() {\n", "func (c *Core) lead() {\nif Lies.Load() && c.lie() { return }\n"),
        ("tenure.go", "func (c *Core) reconsiderLead() {\n", "func (c *Core) reconsiderLead() {\nif Lies.Load() { return }\n"),
        ("certificate.go", "func (c *Core) certify() {\n", "func (c *Core) certify() {\nif Lies.Load() { return }\n"),
        ("progress.go", "func (c *Core) onAck(from string, m *Message) {\n", "func (c *Core) onAck(from string, m *Message) {\nif Lies.Load() { m.Stored = m.Size }\n"),
        ("spares.go", "func (c *Core) chooseSpares() {\n", "func (c *Core) chooseSpares() {\nif true { return }\n"),
        ("seal.go", "\troot.Signature = ", "for stage == 1 && len(root.Nonces) < entry.MaxNonces { root.Nonces = append(root.Nonces, entry.Nonce{1}) }\n\troot.Signature = "),
    ], """import ("sync/atomic"; "time")
var taken uint64
var takenAt time.Duration
var Lies atomic.Bool
var Unfed []string
var MiB uint64
var stage int
func (c *Core) lie() bool {
	var lag uint64
	for _, p := range c.leading.followers {
		fed := true
		for _, name := range Unfed { fed = fed && name != p.name }
		if fed { lag = max(lag, c.log.Size()-p.match) }
	}
	if c.log.Size()-lag != taken || stage == 0 { taken, takenAt = c.log.Size()-lag, c.clock.now }
	switch {
	case stage == 1 && lag > 0 && c.clock.since(takenAt) > 3*time.Second:
		stage = 2
		c.truncate(taken)
		c.stand()
		return true
	case stage == 0 && lag == 0 && c.commit == c.log.Size():
		root, _ := c.log.NextRoot(c.term, c.name, c.log.Time(), nil)
		root.Signature = c.standing.key.Sign(root.Message(c.config.Ledger, c.log.Size()))
		for _, to := range Unfed { if tellsRival { c.send(to, &Message{Kind: KindAppend, Size: c.log.Size(), Tree: c.log.Root(), Entries: [][]byte{root.Entry()}, Probe: true, Supplier: "rival"}) } }
		stage = 1
	case stage == 1 && c.tail.bytes() < MiB<<20:
		for ; lag < 3000; lag += 10 { c.appendRoot(nil) }
	case stage == 1 && lag == 0:
		stage = 2
		c.stand()
		return true
	case stage == 2 && lag == 0:
		stage = 3
		c.eventf("the lie is complete")
	}
	return false
}
const tellsRival = """ + json.dumps(rival))
