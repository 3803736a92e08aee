// Real programs on loopback, in a folder that goes when the test ends. CRANNY_BIN says where they are.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import { tmpdir } from "node:os";
import path from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

/** @typedef {{ after: (end: () => unknown) => void }} Scope */

export const PATIENCE_MS = 120_000;
export const STORE_TOKEN = "the-stores-token";

export const BIN = process.env.CRANNY_BIN ?? path.join(import.meta.dirname, "../../../target/debug");

/** @type {(what: string, holds: () => unknown) => Promise<void>} */
export const until = async (what, holds) => {
  for (const began = Date.now(); !(await holds()); await sleep(100)) {
    if (Date.now() - began > PATIENCE_MS) throw new Error(`gave up waiting until ${what}`);
  }
};

/** @type {() => string} */
export const scratch = () => fs.realpathSync(fs.mkdtempSync(path.join(tmpdir(), "cranny-page-")));

/** @typedef {{ url: string, setFaults: (...options: string[]) => void, setToken: (token: string) => void }} Store */

/** @type {(scope: Scope) => Promise<Store>} */
export const startStore = async (scope) => {
  const dir = scratch();
  /** @type {Store["setToken"]} */
  const setToken = (token) => fs.writeFileSync(`${dir}/tokens`, token);
  setToken(STORE_TOKEN);
  const options = [
    "--listen=127.0.0.1:0",
    `--dir=${dir}/objects`,
    `--token-file=${dir}/tokens`,
    "--exit-with-stdin",
    "--faults-on-stdin",
  ];
  const store = spawn(path.join(BIN, "cranny-lab"), ["store", ...options], { stdio: ["pipe", "pipe", "ignore"] });
  scope.after(async () => {
    store.kill("SIGKILL");
    await once(store, "exit");
    fs.rmSync(dir, { recursive: true });
  });
  const [line] = await once(createInterface(store.stdout), "line");
  return {
    url: line.match(/http:[\w/.:]+/)[0],
    setToken,
    setFaults: (...faults) => store.stdin.write(`${JSON.stringify(faults)}\n`),
  };
};

/** One user's computer. */
export class Computer {
  dir = scratch();
  home = path.join(this.dir, ".state");
  space = path.join(this.dir, "Newsroom");
  env = {
    HOME: this.dir,
    PATH: `${this.dir}/.bin:${process.env.PATH}`,
    DBUS_SYSTEM_BUS_ADDRESS: `unix:path=${this.dir}/no-bus`,
  };

  /** @type {string[]} The command that starts the program, if any. */
  launcher = [];

  program = path.join(BIN, "cranny");

  /** @param {Scope} scope */
  constructor(scope) {
    scope.after(async () => {
      await this.kill();
      fs.rmSync(this.dir, { recursive: true, maxRetries: 5 });
    });
  }

  /**
   * @param {string[]} words
   * @returns {Promise<string>}
   */
  async command(...words) {
    const env = words.includes("create") ? { ...this.env, CRANNY_STORE_TOKEN: STORE_TOKEN } : this.env;
    const options = { env, cwd: this.dir, maxBuffer: 1 << 30 };
    const [program, ...rest] = [...this.launcher, this.program, "--home", this.home, ...words];
    return (await promisify(execFile)(program, rest, options)).stdout;
  }

  /**
   * @param {string[]} words
   * @returns {Promise<Array<Record<string, unknown>>>}
   */
  async json(...words) {
    return (await this.command("--json", ...words)).split("\n").flatMap((line) => (line ? [JSON.parse(line)] : []));
  }

  /** @returns {Promise<string>} */
  async url() {
    return `${(await this.json("ui"))[0].url}`;
  }

  /** @returns {number[]} The `cranny run` that `cranny ui` has started on this home. */
  running() {
    return fs
      .readdirSync("/proc")
      .map(Number)
      .filter((id) => {
        try {
          return fs.readFileSync(`/proc/${id}/cmdline`, "utf8").includes(`--home\0${this.home}\0run\0`);
        } catch {
          return false;
        }
      });
  }

  async kill() {
    for (const id of this.running()) process.kill(id, "SIGKILL");
    await until("the program has gone", () => this.running().length === 0);
  }

  /** @param {Record<string, string>} files */
  write(files) {
    for (const [name, text] of Object.entries(files)) {
      fs.mkdirSync(path.dirname(path.join(this.space, name)), { recursive: true });
      fs.writeFileSync(path.join(this.space, name), text);
    }
  }

  /**
   * @param {string} name
   * @returns {string | undefined}
   */
  read(name) {
    const file = path.join(this.space, name);
    return fs.existsSync(file) ? fs.readFileSync(file, "utf8") : undefined;
  }

  /** @param {string} name */
  remove(name) {
    fs.rmSync(path.join(this.space, name), { recursive: true });
  }
}

/**
 * Ana's desk, with these files saved in a new space.
 * @param {Scope} scope
 * @param {Record<string, string>} files
 */
export async function newsroom(scope, files) {
  const [ana, store] = [new Computer(scope), await startStore(scope)];
  ana.write(files);
  await ana.json("init", "desk", "--member", "ana");
  await ana.json("create", ana.space, "--store", store.url, "--staleness", "0s");
  await ana.json("sync");
  return { ana, store };
}

/**
 * Another device in the space. Its inviter is left running.
 * @type {(scope: Scope, inviter: Computer, member: string, device: string, ...options: string[]) => Promise<Computer>}
 */
export const admit = async (scope, inviter, member, device, ...options) => {
  const joiner = new Computer(scope);
  await inviter.url();
  await joiner.json("init", device, "--member", member);
  await joiner.json("join", `${(await inviter.json("invite", inviter.space, ...options))[0].invite}`, joiner.space);
  await joiner.json("sync");
  return joiner;
};

/**
 * Has a device join one more of its inviter's spaces, or the same again.
 * @type {(inviter: Computer, joiner: Computer, space: string, ...options: string[]) => Promise<void>}
 */
export const letIn = async (inviter, joiner, space, ...options) => {
  await joiner.json("join", `${(await inviter.json("invite", space, ...options))[0].invite}`, space);
  await joiner.json("sync");
};

/** @type {(computer: Computer, store: Store, space: string) => Promise<string>} Gives its kit. */
export const create = async (computer, store, space) =>
  `${(await computer.json("create", space, "--store", store.url, "--staleness", "0s"))[0].recovery_kit}`;
