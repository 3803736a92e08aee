// `crates/outside/src/page.rs`, as wasm-bindgen offers it. What it throws is a `Failure`.

declare module "cranny-outside" {
  import type { cards, When } from "#api";

  export type Terms = { expires: number; store: string };
  export type Packed = { path: string; offset: number; size: number };

  export default function start(source: { module_or_path: Response }): Promise<unknown>;
  export function recognise(text: string): "Card" | { Link: Terms };
  export function bytesReceived(): number;
  export function checkCard(text: string, reply: (reply: cards.Reply) => void): Promise<void>;
  export function cardOwner(text: string): Promise<string | undefined>;
  /** `since` is a {@link When} in JSON. */
  export function useCard(text: string, since: string, reply: (reply: cards.Reply) => void): Promise<void>;

  export class Link {
    static open(text: string): Promise<Link>;
    contents(): { name: string; size: number; files: Packed[] | null };
    read(start: number, end: number, take: (bytes: Uint8Array<ArrayBuffer>) => void): Promise<void>;
  }
}

/** The WebAssembly, gzipped and in base64. */
declare const PACKED_RUST: string;
