//! The worker's clock, randomness and scheduler.

use std::time::Duration;

use cranny_browser::{random, spawn, task, time, worker};
use cranny_engine::Runtime;
use cranny_format::envelope::Cipher;
use futures::future::BoxFuture;

use crate::cipher::WebCrypto;

/// Runs the engine on the worker's one thread. Its clock never shows a moment after a sleep.
pub struct WorkerRuntime;

impl Runtime for WorkerRuntime {
    fn now(&self) -> Duration {
        worker::now()
    }

    fn wall(&self) -> Duration {
        Duration::from_millis(js_sys::Date::now() as u64)
    }

    fn unseen_suspend_max(&self) -> Duration {
        worker::UNSEEN_SLEEP_MAX
    }

    fn is_fleeting(&self) -> bool {
        true
    }

    fn cipher(&self) -> Option<&'static dyn Cipher> {
        Some(&WebCrypto)
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(time::sleep(duration))
    }

    fn seed(&self) -> [u8; 32] {
        random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        spawn(task);
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        task::offload(work);
    }
}
