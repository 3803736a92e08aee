//! The worker that holds a device, and its end.
//!
//! A lease must lapse while the computer sleeps, but a browser's steady clock skips that time. So a sleep counts
//! as a crash: the worker ends before it reads the clock or sends a request, and its tab starts another.

use std::{
    cell::{Cell, OnceCell},
    time::Duration,
};

use js_sys::{Date, Function};
use wasm_bindgen::prelude::*;

/// A sleep that is shorter than this goes unseen.
pub const UNSEEN_SLEEP_MAX: Duration = Duration::from_millis(250);
const JUMP_MS_MAX: f64 = UNSEEN_SLEEP_MAX.as_millis() as f64;

/// Readings that took longer than this place the steady clock's origin too roughly.
const READING_MS_MAX: f64 = 5.0;

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(js_namespace = performance, js_name = now)]
    pub(crate) fn steady_ms() -> f64;
}

thread_local! {
    static HALT: OnceCell<Function> = const { OnceCell::new() };
    /// The wall time at which the steady clock showed 0, as last read.
    static ORIGIN_MS: Cell<Option<f64>> = const { Cell::new(None) };
}

/// Says that this worker holds a device, and how to end it. A panic ends it too, or its other tasks would go on.
pub fn begin(end: Function) {
    HALT.with(|halt| drop(halt.set(end)));
    std::panic::set_hook(Box::new(|panic| halt(&panic.to_string())));
    while ORIGIN_MS.get().is_none() {
        now();
    }
}

/// Whether [`begin`] has been called. The static page holds no device.
pub fn holds_device() -> bool {
    HALT.with(|halt| halt.get().is_some())
}

/// Ends the worker, and so all of its requests.
pub fn halt(why: &str) -> ! {
    HALT.with(|halt| halt.get().map(|end| end.call1(&JsValue::NULL, &why.into())));
    std::process::abort()
}

/// The steady clock. It ends the worker instead, if the wall clock has moved apart from that.
///
/// Adding the gap would not do: a wall clock that is set forward would then shorten a revoker's waits.
pub fn now() -> Duration {
    let (before, wall, after) = (steady_ms(), Date::now(), steady_ms());
    let allowed = wall - after - JUMP_MS_MAX..wall - before + JUMP_MS_MAX;
    if ORIGIN_MS.get().is_some_and(|origin| !allowed.contains(&origin)) {
        halt("the computer has slept, or its clock was set");
    }
    if after - before < READING_MS_MAX {
        ORIGIN_MS.set(Some(wall - before));
    }
    Duration::from_secs_f64(after / 1000.0)
}
