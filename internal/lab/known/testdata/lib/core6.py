"""A helper of the scripts that need a certain leader."""
from rec5 import *


def pass_lead_to(net, nodes, wanted):
    leader = lambda: next((node for node in nodes if metric(net, node, "leads")), None)
    for _ in range(40):
        need(within(10, leader), "nobody leads")
        if (now := leader()) == wanted:
            return
        now and net.send(now, signal.SIGUSR1)
        time.sleep(1)
    need(False, "the lead does not pass")
