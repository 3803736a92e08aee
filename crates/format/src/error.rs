//! Why bytes were refused.

/// Why stored or typed bytes were refused.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    /// The bytes were written in a format version that this program does not know.
    #[error("it uses format version {0}, which this program cannot read")]
    Version(u8),
    /// The bytes were altered, or belong to another key or place.
    #[error("it fails authentication")]
    Forged,
    /// The bytes do not parse as what their place calls for.
    #[error("it is malformed")]
    Malformed,
    /// The bytes are past a limit in [`crate::limits`].
    #[error("it is larger than the format allows")]
    TooLarge,
    /// A document path breaks the named rule.
    #[error("the path {0}")]
    Path(&'static str),
    /// A typed code has the named defect.
    #[error("{0}")]
    Code(&'static str),
}
