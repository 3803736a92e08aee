//! What the commands need that have no typed request yet. It goes with the last of them.

#![allow(missing_docs)]

use std::ffi::OsString;

use anyhow::Result;
use cranny_api::{Question, untyped::Reply};
use cranny_engine::Stage;
use cranny_format::enrolment::Role;
use futures::future::BoxFuture;
use serde_json::Value;

pub use crate::{
    codes::{parse, refusal},
    context::{Context, timed_out},
    describe::device as describe_device,
    failure::Failure,
    words::{device, device_in},
    workflows::{ls::warn_if_empty, signpost::show_if_owed},
};

pub type Runner = for<'a> fn(Vec<OsString>, &'a Context) -> BoxFuture<'a, Result<()>>;

impl Context {
    pub fn say(&self, json: Value, text: impl Into<String>) {
        self.line(None, Some(json), Some(text.into()));
    }

    pub fn say_once(&self, key: &str, json: Value, text: impl Into<String>) {
        self.line(Some(key), Some(json), Some(text.into()));
    }

    pub fn explain(&self, text: impl Into<String>) {
        self.line(None, None, Some(text.into()));
    }

    pub fn explain_once(&self, text: &str) {
        self.line(Some(text), None, Some(text.into()));
    }

    pub fn tell_scripts_once(&self, key: &str, json: Value) {
        self.line(Some(key), Some(json), None);
    }

    pub fn warn(&self, text: impl Into<String>) {
        self.reply(Reply::Warning(text.into()));
    }

    pub fn columns(&self) -> Option<usize> {
        self.columns
    }

    pub fn sleep_trouble(&self) -> Option<String> {
        let why = self.shared().sleep_trouble.get()?;
        Some(format!("Keys stay in memory while this computer sleeps: {why}."))
    }

    pub async fn prompt(&self, prompt: &str) -> Result<String> {
        Ok(self.ask_for_text(Question::Line(prompt.to_owned())).await?.trim().to_owned())
    }

    fn line(&self, key: Option<&str>, json: Option<Value>, text: Option<String>) {
        self.reply(Reply::Line {
            key: key.map(Into::into),
            json: json.map(|it| it.to_string()),
            text,
        });
    }
}

/// A role, as the command line spells it.
pub fn role(role: Role) -> &'static str {
    match role {
        Role::ReadOnly => "read-only",
        Role::Writer => "writer",
        Role::Admin => "admin",
    }
}

/// A revocation's state, as JSON spells it.
pub fn stage(stage: Stage) -> &'static str {
    match stage {
        Stage::Pending => "pending",
        Stage::CutOff => "cut-off",
        Stage::Done => "done",
    }
}
