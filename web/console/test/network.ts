// A throwaway network of real nodes and gateways, driven by the command line and the generated client.
import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { type Client, createClient } from "../build/api/client";

const binary = resolve("build/tidewater");

export interface Gateway {
  url: string;
  process: ChildProcess;
  token(kind: "read" | "write" | "govern"): string;
  /** client is the generated client, with the write token. */
  client: Client;
}

export class Network {
  readonly dir = mkdtempSync(join(tmpdir(), "tidewater-console-"));
  private readonly gateways: ChildProcess[] = [];
  private readonly checkers = new Map<string, string>();

  /** Unless the ledger is sealed, tests of sealing turn it on for each member. */
  constructor(nodes: number, ledger: "clear" | "sealed" = "clear") {
    try {
      this.run("up", "--dir", this.path(), "--nodes", String(nodes), ...(ledger === "clear" ? ["--clear"] : []));
    } catch (error) {
      this.close();
      throw error;
    }
  }

  path(...names: string[]): string {
    return join(this.dir, "net", ...names);
  }

  /** run runs a command, and returns its JSON. It throws unless the command succeeds. */
  run<Result>(...args: string[]): Result {
    return JSON.parse(execFileSync(binary, [...args, "--json"], { encoding: "utf8", stdio: ["ignore", "pipe", "pipe"] })) as Result;
  }

  as<Result>(member: string, ...args: string[]): Result {
    return this.run(...args, "--as", this.path("members", member));
  }

  async gateway(member: string, ...flags: string[]): Promise<Gateway> {
    const listen = flags.includes("--listen") ? [] : ["--listen", "127.0.0.1:0"];
    const as = flags.includes("--as") ? [] : ["--as", this.path("members", member)];
    const args = ["gateway", ...as, ...listen, "--json", ...flags];
    const child = spawn(binary, args, { stdio: ["ignore", "pipe", "inherit"] });
    this.gateways.push(child);
    const [line] = await once(createInterface(child.stdout), "line", { signal: AbortSignal.timeout(30_000) });
    const { url, tokens } = JSON.parse(line) as { url: string; tokens: string };
    const token = (kind: string) => readFileSync(join(tokens, `${kind}.token`), "utf8").trim();
    return { url, process: child, token, client: createClient({ baseUrl: url, auth: token("write") }) };
  }

  /** secondKey has a member demand two keys for some events, and returns a named token that approves them. */
  secondKey(member: string, events: string): string {
    const profile = join(this.dir, `${member}-checker`);
    if (!this.checkers.has(member)) {
      this.as(member, "member", "key", "add", profile);
      this.checkers.set(member, this.as<{ token: string }>(member, "gateway", "token", "add", "checker", "--approves", "all", "--profile", profile).token);
    }
    this.as(member, "member", "controls", "--needs-approval", events);
    return this.checkers.get(member)!;
  }

  leader(): string {
    return this.as<{ leader: string }>("bank1", "status").leader;
  }

  signal(node: string, signal: NodeJS.Signals): void {
    process.kill(Number.parseInt(readFileSync(this.path("nodes", node, "pid"), "utf8")), signal);
  }

  close(): void {
    for (const child of this.gateways) child.kill("SIGKILL");
    this.run("down", "--dir", this.path());
    rmSync(this.dir, { recursive: true, maxRetries: 3 });
  }
}

export const sample = (name: string) => resolve("../../samples", name);
