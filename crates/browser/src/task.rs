//! Sharing the one thread.

use js_sys::Promise;
use send_wrapper::SendWrapper;
use wasm_bindgen::{JsValue, UnwrapThrowExt};
use wasm_bindgen_futures::JsFuture;
use web_sys::MessageChannel;

/// Lets timers and answers in. A mere wake would run before them.
pub fn yield_now() -> impl Future<Output = ()> + Send {
    SendWrapper::new(async {
        let channel = MessageChannel::new().unwrap_throw();
        let heard = Promise::new(&mut |wake, _| channel.port1().set_onmessage(Some(&wake)));
        channel.port2().post_message(&JsValue::NULL).unwrap_throw();
        let _ = JsFuture::from(heard).await;
        channel.port1().close();
    })
}

/// Runs heavy work one piece at a time, so that a lease can be renewed in between.
pub fn offload(work: impl FnOnce() + 'static) {
    static TURN: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
    crate::spawn(async {
        let _turn = TURN.lock().await;
        yield_now().await;
        work();
    });
}

/// As tokio's.
pub mod coop {
    use std::cell::Cell;

    use crate::worker::steady_ms;

    const BUDGET_MS: f64 = 20.0;

    thread_local!(static YIELDED_AT_MS: Cell<f64> = const { Cell::new(0.0) });

    /// Yields, unless that was done a moment ago.
    pub async fn consume_budget() {
        if steady_ms() > YIELDED_AT_MS.get() + BUDGET_MS {
            super::yield_now().await;
            YIELDED_AT_MS.set(steady_ms());
        }
    }
}
