// The one connection to the program. `src/door.rs` and `src/bridge.rs` are its other end.

const RETRY_MS = 400;

/** @import { Link } from "./live.js" */
/** @typedef {{ send: (order: unknown) => void, close: () => void }} Line */

/** @type {WebSocket | undefined} */
let socket;
/** @type {string | undefined} */
let build;
let lastNumber = 0;
/** @type {Map<number, (body: unknown) => void>} */
const lines = new Map();

/**
 * Opens a line for one call. `hear` gets `null` if it breaks off.
 * @type {(hear: (body: unknown) => void) => Line}
 */
export const openLine = (hear) => {
  const [number, own] = [++lastNumber, socket];
  lines.set(number, hear);
  if (!own) queueMicrotask(() => hear(null));
  /** @type {Line["send"]} */
  const send = (order) => {
    if (own?.readyState === WebSocket.OPEN) own.send(JSON.stringify([number, order]));
  };
  return { send, close: () => lines.delete(number) && send("HangUp") };
};

/**
 * Moves a token out of the address bar, and says whether one was there.
 * @type {() => boolean}
 */
export const takeToken = () => {
  const token = location.hash.match(/^#token=(\w+)$/)?.[1];
  if (!token) return false;
  sessionStorage.setItem("token", token);
  history.replaceState(null, "", "/");
  return true;
};

/**
 * Connects, and again whenever the program comes back, until that does not share the token.
 * @type {(tell: (link: Link, why?: string) => void) => Promise<void>}
 */
export const stayConnected = async (tell) => {
  const token = sessionStorage.getItem("token");
  while (token) {
    // A browser delays new sockets for longer after each that fails, and does not delay requests.
    const isListening = await fetch("icon.svg", { method: "HEAD" }).catch(() => false);
    if (isListening && (await connect(token, () => tell("up"))) === "refused") break;
    tell("down");
    await new Promise((wake) => setTimeout(wake, RETRY_MS));
  }
  tell("refused");
};

/** @type {(token: string, onReady: () => void) => Promise<Link>} */
const connect = (token, onReady) =>
  new Promise((end) => {
    const [own, challenge] = [new WebSocket(`ws://${location.host}/service`), crypto.randomUUID()];
    own.onopen = () => own.send(challenge);
    own.onmessage = async ({ data }) => {
      const greeting = JSON.parse(data);
      if (greeting.proof !== (await sign(token, `program ${challenge}`))) {
        own.close();
        return end("refused");
      }
      build ??= greeting.build;
      if (build !== greeting.build) return location.reload();
      own.send(await sign(token, `page ${greeting.challenge}`));
      own.onmessage = ({ data }) => {
        const [number, body] = JSON.parse(data);
        lines.get(number)?.(body);
      };
      if (own.readyState !== WebSocket.OPEN) return;
      socket = own;
      onReady();
    };
    own.onclose = () => {
      socket = undefined;
      for (const hear of [...lines.values()]) hear(null);
      end("down");
    };
  });

/** @type {(token: string, text: string) => Promise<string>} */
const sign = async (token, text) => {
  const [secret, bytes] = [token, text].map((it) => new TextEncoder().encode(it));
  const key = await crypto.subtle.importKey("raw", secret, { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  const proof = new Uint8Array(await crypto.subtle.sign("HMAC", key, bytes));
  return Array.from(proof, (byte) => byte.toString(16).padStart(2, "0")).join("");
};
