// What the build gives the two workers.

/** `src/lib.rs`, as wasm-bindgen has it. */
declare module "*/cranny_web.js" {
  export class Device {
    static open(halt: (why: string) => void): Promise<Device>;
    call(caller: string, request: string, files: Blob[], hear: (it: string | Uint8Array<ArrayBuffer>) => void): Line;
    setPersistent(is: boolean): void;
  }
  export class Line {
    answer(answer: string): void;
    free(): void;
  }
  export function draw(code: string): string[];
  export default function init(): Promise<unknown>;
}

// `assemble.js` writes these above the service worker.

/** The name of the release's folder. */
declare const RELEASE: string;
/** Each file's path from the site's top, with its hash. */
declare const FILES: Record<string, string>;
declare const POLICY: string;
