//! The lower crates' errors, each as a kind, a cause and a next step.

use std::{fmt, ops::Deref};

use cranny_api::Cure;
pub use cranny_api::Kind;
use cranny_device::Error as DeviceError;
use cranny_engine::{Error as EngineError, StoreErrorKind};
use cranny_folder::{Error as FolderError, PAUSED};
use cranny_store::probe::ProbeError;

/// A [`cranny_api::Failure`] that errors can turn into.
#[derive(Clone, Debug)]
pub struct Failure(pub cranny_api::Failure);

impl Deref for Failure {
    type Target = cranny_api::Failure;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl Failure {
    /// A failure of any kind.
    pub fn new(kind: Kind, message: impl fmt::Display) -> Self {
        Self(cranny_api::Failure::new(kind, message))
    }

    /// A failure that needs the user.
    pub fn error(message: impl fmt::Display) -> Self {
        Self::new(Kind::Error, message)
    }

    /// Work that can still finish.
    pub fn unfinished(message: impl fmt::Display) -> Self {
        Self::new(Kind::Unfinished, message)
    }

    /// A name that matches no device or member.
    pub fn nobody_called(name: &str) -> Self {
        Self::error(format!("found nobody called {name:?}"))
            .hint("`cranny devices` lists everyone.")
    }

    /// Sets the next step. A cure stands for the earlier one, and would hide this.
    pub fn hint(mut self, hint: impl Into<String>) -> Self {
        self.0.cure.take_if(|cure| *cure != Cure::Unneeded);
        Self(self.0.hint(hint))
    }

    /// Names the next step for clients that can offer it.
    pub fn cure(self, cure: Cure) -> Self {
        Self(cranny_api::Failure { cure: Some(cure), ..self.0 })
    }

    /// Adds a sentence after any next step that it has.
    pub fn and_hint(self, more: String) -> Self {
        let hint = self.hint.iter().chain([&more]).cloned().collect::<Vec<_>>().join(" ");
        self.hint(hint)
    }

    /// The one of several failures that should decide the exit status, if there is any.
    pub fn worst(failures: impl IntoIterator<Item = Self>) -> Option<Self> {
        let urgency = [Kind::Usage, Kind::Error, Kind::Revoked, Kind::Unfinished];
        failures.into_iter().min_by_key(|failure| urgency.iter().position(|k| *k == failure.kind))
    }

    /// Succeeds if all of these did, and otherwise fails with the [worst](Self::worst).
    pub fn unless_all<E: Into<Self>>(
        outcomes: impl IntoIterator<Item = Result<(), E>>,
    ) -> Result<(), Self> {
        let failures = outcomes.into_iter().filter_map(Result::err).map(Into::into);
        Self::worst(failures).map_or(Ok(()), Err)
    }
}

const JOIN_AGAIN: &str = "Your files are untouched. Get a new invite from another device, and run \
                          `cranny join INVITE FOLDER` on the same folder.";

impl From<&EngineError> for Failure {
    fn from(error: &EngineError) -> Self {
        let kind = if error.is_transient() { Kind::Unfinished } else { Kind::Error };
        let failure = Self::new(kind, error);
        match error {
            EngineError::Unavailable { url, cause } => match cause.kind {
                StoreErrorKind::Full => failure.hint("Nothing is lost. Raise that store's quota or free some of its disk, or run `cranny \
                     compact FOLDER` on an admin's device. To move off it, give it a little room, then run \
                     `cranny store add` and `cranny store remove`.").cure(Cure::Room),
                StoreErrorKind::Refused => failure.hint("Nothing is lost. If that store's credential has changed, put the new one in the \
                     environment and run `cranny store login URL`.").cure(Cure::Login(url.clone())),
                StoreErrorKind::Rejected => failure.hint("Have whoever runs that store mend this, and try again."),
                _ => failure.hint("Nothing is lost. Check the connection and try again."),
            },
            EngineError::Revoked => Self::new(Kind::Revoked, error)
                .hint("Your files stay. Join again with a new invite, or run `cranny forget FOLDER`.")
                .cure(Cure::JoinAgain),
            EngineError::PickupLost | EngineError::Cloned => failure.hint(JOIN_AGAIN).cure(Cure::JoinAgain),
            EngineError::Disk(_) => failure.hint(format!(
                "Check the disk, and that it has room. If this stays, run `cranny forget FOLDER --force`. {JOIN_AGAIN}"
            )),
            EngineError::Missing => {
                failure.hint("Run `cranny check --repair` where a copy exists. If a store takes no puts, try another network first: a proxy that cuts downloads short looks the same.")
            }
            EngineError::Closed => Self::unfinished("the space was closed while this ran"),
            _ => failure,
        }
    }
}

impl From<&DeviceError> for Failure {
    fn from(error: &DeviceError) -> Self {
        let kind = if error.is_transient() { Kind::Unfinished } else { Kind::Error };
        let failure = Self::new(kind, error);
        match error {
            DeviceError::Engine(error) => error.into(),
            DeviceError::Unnamed => failure.hint("Run `cranny init DEVICE` first."),
            DeviceError::Damaged(_) => failure.hint(
                "Your files are untouched. Run `cranny init DEVICE` to start anew. Then, on each \
                 folder, run `cranny join` with a new invite, or `cranny recover` with the kit.",
            ),
            DeviceError::Leaving => failure.hint("To finish, run `cranny travel FOLDER`, or `cranny forget FOLDER` to keep what is in it."),
            DeviceError::Locked => failure.hint("Run `cranny unlock`. Until then nothing syncs, and no check-ins are watched."),
            DeviceError::Folder(FolderError::NotFound(_)) => failure
                .hint("`cranny ls` lists the files. To go back with a folder, use `cranny restore FOLDER --at WHEN`."),
            DeviceError::Folder(FolderError::Changed(_)) => failure.cure(Cure::LookAgain),
            DeviceError::Folder(FolderError::Waiting(_)) => Self::unfinished(error),
            DeviceError::Folder(FolderError::Paused(why)) if why == PAUSED => Self::unfinished(error),
            DeviceError::NoSpace(_) => failure.hint("`cranny status` lists this device's spaces."),
            _ => failure,
        }
    }
}

impl From<DeviceError> for Failure {
    fn from(error: DeviceError) -> Self {
        (&error).into()
    }
}

impl From<FolderError> for Failure {
    fn from(error: FolderError) -> Self {
        DeviceError::from(error).into()
    }
}

impl From<ProbeError> for Failure {
    fn from(error: ProbeError) -> Self {
        Self::new(if error.is_transient() { Kind::Unfinished } else { Kind::Error }, error)
    }
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        let known = Err(error)
            .or_else(|error: anyhow::Error| error.downcast::<Self>())
            .or_else(|error| error.downcast().map(Self))
            .or_else(|error| error.downcast::<DeviceError>().map(Into::into))
            .or_else(|error| error.downcast::<EngineError>().map(|error| (&error).into()))
            .or_else(|error| error.downcast::<FolderError>().map(Into::into));
        known.unwrap_or_else(|error| Self::error(format!("{error:#}")))
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.message)
    }
}

impl std::error::Error for Failure {}
