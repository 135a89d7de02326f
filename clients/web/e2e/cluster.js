import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { Http, newKey, Problem } from "../src/client/http.js";
import { until } from "./timing.js";

export const GAVEL = fileURLToPath(new URL("../../../gavel", import.meta.url));
const PORTS = 200;

/** Waits out a failover or an import, however long it takes. Any lasting answer is final. */
export class PatientHttp extends Http {
  /** @type {Http["get"]} */
  get(target) {
    return answerTo(() => super.get(target));
  }

  /** @type {Http["write"]} */
  write(method, target, body, { key = newKey(), ...retrying } = {}) {
    return answerTo(() => super.write(method, target, body, { key, ...retrying }));
  }
}

/** @param {() => Promise<any>} request */
function answerTo(request) {
  return until(() =>
    request().catch((error) => {
      if (!(error instanceof Problem && [0, 503].includes(error.status))) throw error;
      console.warn(`asking again after ${error.code}`);
    }),
  );
}

/**
 * Whether every thread of a process has ended, though it may not have been reaped.
 * @param {number} pid
 */
function hasEnded(pid) {
  try {
    return /^State:\tZ.*^Threads:\t1$/ms.test(readFileSync(`/proc/${pid}/status`, "utf8"));
  } catch {
    return true;
  }
}

/** @param {string} gateway */
function isReady(gateway) {
  return fetch(`${gateway}/readyz`).then(
    (answer) => answer.text().then(() => answer.ok),
    () => false,
  );
}

/** @param {number} port */
async function occupy(port) {
  const server = createServer().listen(port, "127.0.0.1").unref();
  return once(server, "listening").then(
    () => server,
    () => null,
  );
}

/** @param {number} port */
async function isFree(port) {
  const server = await occupy(port);
  if (server) await new Promise((closed) => server.close(closed));
  return server !== null;
}

/** The start of a run of free ports. Its last is held, to keep other test runs out. */
async function freePorts() {
  for (let first = 10_000; first < 20_000; first += PORTS) {
    if (!(await occupy(first + PORTS - 1))) continue;
    const free = await Promise.all(Array.from({ length: PORTS - 1 }, (_, i) => isFree(first + i)));
    if (!free.includes(false)) return first;
  }
  throw new Error(`no ${PORTS} ports in a row are free`);
}

/**
 * Starts a broadcaster beside a cluster. The caller must kill it.
 * @param {{dir: string}} cluster
 */
export function startBroadcaster({ dir }) {
  const { port, nodes } = JSON.parse(readFileSync(join(dir, "cluster.json"), "utf8"));
  const ledger = nodes.find((/** @type {{role: string}} */ node) => node.role === "ledger");
  const host = `127.0.0.1:${port + 50}`;
  const options = [`--listen=${host}`, `--advertise=http://${host}`, `--ledger=${ledger.address}`];
  const secrets = `--secrets=${join(dir, "secrets")}`;
  const process = spawn(GAVEL, ["broadcaster", ...options, secrets, "--no-balancer"], {
    stdio: ["ignore", "ignore", "inherit"],
  });
  return { host, process };
}

/** Starts a cluster of real processes in a temporary folder. GAVEL_PORT fixes its first port. */
export async function startCluster() {
  const dir = mkdtempSync(join(tmpdir(), "gavel-e2e-"));
  /** @param {string[]} words */
  const gavel = (...words) =>
    execFileSync(GAVEL, [...words, "--dir", dir], {
      stdio: ["ignore", "pipe", "inherit"],
      encoding: "utf8",
    });
  const described = () => JSON.parse(readFileSync(join(dir, "cluster.json"), "utf8"));
  gavel("up", "--detach", "--port", process.env.GAVEL_PORT ?? `${await freePorts()}`);
  /** @type {{gateways: string[], staff_token: string}} */
  const { gateways, staff_token } = described();
  const staff = new PatientHttp(gateways, staff_token);
  /** @type {() => {name: string, role: string, pid: number}[]} */
  const nodes = () => described().nodes;
  /** @param {string} name */
  const pidOf = (name) => nodes().filter((node) => node.name === name)[0].pid;
  /** @param {string} bidder */
  const token = async (bidder) => (await staff.write("POST", "/v1/tokens", { bidder })).token;
  return {
    dir,
    gateways,
    staff,
    gavel,
    token,
    /** @param {string} bidder */
    async bidder(bidder) {
      return new PatientHttp(gateways, await token(bidder));
    },
    /** @param {string} gateway the only one that this client of staff's will use */
    staffThrough: (gateway) => new PatientHttp([gateway], staff_token),
    ledgers: () => nodes().flatMap(({ name, role }) => (role === "ledger" ? name : [])),
    /** @param {string} name */
    freeze: (name) => process.kill(pidOf(name), "SIGSTOP"),
    /** @param {string} name */
    thaw: (name) => process.kill(pidOf(name), "SIGCONT"),
    /** @param {string} name */
    async kill(name) {
      const pid = pidOf(name);
      process.kill(pid, "SIGKILL");
      await until(() => hasEnded(pid));
    },
    /** @param {string} name */
    async start(name) {
      gavel("start", name);
      for (const gateway of gateways) await until(() => isReady(gateway));
    },
    stop() {
      gavel("down");
      rmSync(dir, { recursive: true });
    },
  };
}
