"""Helpers of the scripts named core4-*."""
import ctypes, os, re, struct
from tw import *


def metric(net, node, name):
    found = re.search(rf"^tidewater_{name} (\S+)$", net.ask(node, "/metrics"), re.M)
    return int(float(found[1])) if found else 0


libc = ctypes.CDLL(None)


def start_with_clock(net, nodes, seconds):
    """Starts nodes together whose wall clocks alone are off. Go asks the vDSO for the time, so each process gets a vDSO that
    adds to the kernel's answer. The program is unchanged. It needs Linux on x86-64, and ptrace."""
    need(os.uname().machine == "x86_64", "it needs x86-64")
    for process in [_held_with_clock(net, node, seconds) for node in nodes]:
        libc.ptrace(17, process.pid, None, None)  # let it go


def _held_with_clock(net, node, seconds):
    process = spawn(binary(), "node", "run", net.folder(node), stderr=open(net.folder(node) / "log", "a"), preexec_fn=lambda: libc.ptrace(0, 0, None, None))
    os.waitpid(process.pid, 0)  # It is held before its first instruction.
    line = next(line for line in open(f"/proc/{process.pid}/maps") if "[vdso]" in line)
    first, end = (int(number, 16) for number in line.split()[0].split("-"))
    with open(f"/proc/{process.pid}/mem", "r+b", buffering=0) as memory:
        image = os.pread(memory.fileno(), end - first, first)
        headers, count = struct.unpack_from("<Q", image, 40)[0], struct.unpack_from("<H", image, 60)[0]
        sections = [struct.unpack_from("<IIQQQQI", image, headers + 64 * i) for i in range(count)]
        _, _, _, _, symbols, size, names = next(section for section in sections if section[1] == 11)
        at = next(value for name, _, value, _ in struct.iter_unpack("<IIQQ", image[symbols:symbols + size])
                  if image.startswith(b"__vdso_clock_gettime\0", sections[names][4] + name))
        # clock_gettime by a system call; if the clock is CLOCK_REALTIME, add the seconds; return
        code, room = bytes.fromhex("b8e4000000 0f05 85ff 7507 488106") + struct.pack("<i", seconds) + b"\xc3", len(image) - 32
        os.pwrite(memory.fileno(), code, first + room)
        os.pwrite(memory.fileno(), b"\xe9" + struct.pack("<i", room - at - 5), first + at)
    (net.folder(node) / "pid").write_text(str(process.pid))
    return process
