// Real stores, a host for the static page, and a phone that opens it.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import net from "node:net";
import path from "node:path";
import { promisify } from "node:util";
import { open } from "./browser.js";
import { BIN, Computer, STORE_TOKEN, scratch, until } from "./programs.js";

/** @import { Scope } from "./programs.js" */
/** @import { Tab } from "./browser.js" */
/** @typedef {{ url: string, origin: string, env: Record<string, string>, secret: string }} Store */

const ROOT = ["page-root", "page-root-secret"];

/** @type {(scope: Scope, answer?: http.RequestListener) => Promise<{ origin: string, server: http.Server }>} */
export const listen = async (scope, answer) => {
  const server = http.createServer(answer).listen(0, "127.0.0.1");
  await once(server, "listening");
  scope.after(() => server.close().closeAllConnections());
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  return { origin: `http://127.0.0.1:${port}`, server };
};

/**
 * An origin whose port no other test is given: a connection keeps it bound. A server can listen there with `SO_REUSEADDR`.
 * @type {(scope: Scope) => Promise<string>}
 */
const reserve = async (scope) => {
  const server = net.createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = /** @type {net.AddressInfo} */ (server.address());
  const client = net.connect(port, "127.0.0.1");
  const [accepted] = await once(server, "connection");
  server.close();
  scope.after(() => [client, accepted].map((it) => it.destroy()));
  return `http://127.0.0.1:${port}`;
};

/** @type {(scope: Scope, program: string, words: (host: string, dir: string) => string[], env: Store["env"]) => Promise<string>} */
const startServer = async (scope, program, words, env) => {
  const [origin, dir] = [await reserve(scope), scratch()];
  const child = spawn(program, words(new URL(origin).host, dir), {
    env: { ...env, HOME: dir, PATH: process.env.PATH },
    stdio: "ignore",
  });
  const exit = once(child, "exit");
  scope.after(async () => {
    child.kill("SIGKILL");
    await exit;
    fs.rmSync(dir, { recursive: true });
  });
  return origin;
};

/** @type {(scope: Scope) => Promise<Store>} */
export const startServe = async (scope) => {
  const env = { CRANNY_STORE_TOKEN: STORE_TOKEN };
  const origin = await startServer(
    scope,
    path.join(BIN, "cranny"),
    (host, dir) => ["serve", `--listen=${host}`, `--dir=${dir}/objects`],
    env,
  );
  await until("the store listens", () => fetch(origin).catch(() => false));
  return { url: `${origin}/desk`, origin, env, secret: STORE_TOKEN };
};

/** @type {(scope: Scope) => Promise<Store>} */
export const startWebDav = async (scope) => {
  /** @type {(host: string, dir: string) => string[]} */
  const words = (host, dir) => {
    fs.writeFileSync(`${dir}/users`, `ana:{PLAIN}${STORE_TOKEN}`);
    const temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((it) => `${it}_temp_path ${dir}/${it};`);
    fs.writeFileSync(
      `${dir}/nginx.conf`,
      `daemon off; master_process off; pid ${dir}/pid; error_log stderr; events {}
      http { access_log off; ${temporary.join(" ")} server {
        listen ${host}; root ${dir}; client_max_body_size 0; dav_methods PUT DELETE MKCOL;
        auth_basic store; auth_basic_user_file ${dir}/users;
        add_header Access-Control-Allow-Origin * always;
        add_header Access-Control-Allow-Methods "GET, PUT, DELETE";
        add_header Access-Control-Allow-Headers "Authorization, X-NC-Skip-Trashbin";
        if ($request_method = OPTIONS) { return 204; }
      } }`,
    );
    return ["-e", "stderr", "-c", `${dir}/nginx.conf`];
  };
  const origin = await startServer(scope, "nginx", words, {});
  await until("the store listens", () => fetch(origin).catch(() => false));
  const env = { CRANNY_WEBDAV_USER: "ana", CRANNY_WEBDAV_PASSWORD: STORE_TOKEN };
  return { url: `webdav+${origin}/desk`, origin, env, secret: STORE_TOKEN };
};

/** @type {(service: string, ...words: string[]) => Promise<string>} */
export const asRoot = async (service, ...words) => {
  const login = ["-sf", "--noproxy", "*", "--aws-sigv4", `aws:amz:us-east-1:${service}`, "--user", ROOT.join(":")];
  if (service === "s3") login.push("-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD");
  let answer = "";
  await until(`MinIO carries out ${words}`, () =>
    promisify(execFile)("curl", [...login, ...words]).then(
      (it) => {
        answer = it.stdout;
        return true;
      },
      () => false,
    ),
  );
  return answer;
};

/**
 * A bucket, with a key that may do these things to its objects.
 * @type {(scope: Scope, ...more: string[]) => Promise<Store>}
 */
export const startMinio = async (scope, ...more) => {
  const origin = await startServer(
    scope,
    "minio",
    (host, dir) => ["server", "--quiet", "--address", host, `${dir}/data`],
    {
      MINIO_ROOT_USER: ROOT[0],
      MINIO_ROOT_PASSWORD: ROOT[1],
      MINIO_BROWSER: "off",
      MINIO_CALLHOME_ENABLE: "off",
      MINIO_UPDATE: "off",
    },
  );
  await asRoot("s3", "-X", "PUT", `${origin}/desk`);
  const Action = ["s3:PutObject", "s3:GetObject", "s3:DeleteObject", ...more];
  const policy = { Version: "2012-10-17", Statement: [{ Effect: "Allow", Action, Resource: ["arn:aws:s3:::desk/*"] }] };
  const key = await asRoot(
    "sts",
    "--data",
    `${new URLSearchParams({ Action: "AssumeRole", Version: "2011-06-15", Policy: JSON.stringify(policy) })}`,
    origin,
  );
  const [id, secret, token] = ["AccessKeyId", "SecretAccessKey", "SessionToken"].map(
    (tag) => key.split(RegExp(`</?${tag}>`))[1],
  );
  const env = { AWS_ACCESS_KEY_ID: id, AWS_SECRET_ACCESS_KEY: secret, AWS_SESSION_TOKEN: token };
  return { url: `s3://desk/news?endpoint=${origin}`, origin, env, secret };
};

/**
 * Ana's desk with these files in a space that names a hosted page, and a phone that shows that page.
 * @type {(scope: Scope, store: Store, files: Record<string, string>) => Promise<{ ana: Computer, phone: Tab, page: string }>}
 */
export const hosted = async (scope, store, files) => {
  const ana = new Computer(scope);
  await ana.json("page", "--write", "page.html");
  const html = fs.readFileSync(`${ana.dir}/page.html`);
  const host = await listen(scope, (_, answer) => answer.setHeader("content-type", "text/html").end(html));
  const page = `${host.origin}/Open.html`;
  Object.assign(ana.env, store.env);
  ana.write(files);
  await ana.json("init", "desk", "--member", "ana");
  await ana.json("create", ana.space, "--store", store.url, "--staleness", "0s");
  await ana.json("sync");
  await ana.json("page", page);
  const phone = await open(scope, page, store.origin);
  await phone.page.setViewportSize({ width: 360, height: 640 });
  return { ana, phone, page };
};

/** @type {(tab: Tab, address: string) => Promise<void>} */
export const visit = async (tab, address) => {
  await tab.page.goto("about:blank");
  await tab.page.setViewportSize({ width: 360, height: 640 });
  await tab.page.goto(address);
};

/** @type {(tab: Tab, button: string) => Promise<{ name: string, file: string }>} */
export const download = async (tab, button) => {
  const [saved] = await Promise.all([tab.explained(tab.page.waitForEvent("download")), tab.press(button)]);
  return { name: saved.suggestedFilename(), file: await saved.path() };
};
