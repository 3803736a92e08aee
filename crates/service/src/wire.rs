//! What a client and a host say to each other: one JSON value a line.

use std::{io, sync::LazyLock};

use cranny_platform::process;
use serde::{Serialize, de::DeserializeOwned};
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncWrite, AsyncWriteExt};
use zeroize::Zeroizing;

/// Tells this program from any other build, even of the same version. A host's own command asks first,
/// so the answer dates from before any upgrade of its file.
pub fn build() -> &'static str {
    static BUILD: LazyLock<String> = LazyLock::new(|| {
        let mark = process::program_head().map(|(size, head)| (size, blake3::hash(&head)));
        let mark = mark.map(|(size, hash)| format!("+{size}-{hash}")).unwrap_or_default();
        format!("{}{mark}", env!("CARGO_PKG_VERSION"))
    });
    &BUILD
}

/// Writes one value. The caller flushes.
pub async fn send(to: &mut (impl AsyncWrite + Unpin), value: &impl Serialize) -> io::Result<()> {
    let mut line = Zeroizing::new(serde_json::to_vec(value)?);
    line.push(b'\n');
    to.write_all(&line).await
}

/// Reads one value. Fails if the other side has gone.
pub async fn receive<T: DeserializeOwned>(from: &mut (impl AsyncBufRead + Unpin)) -> io::Result<T> {
    Ok(serde_json::from_slice(&receive_line(from).await?)?)
}

pub(crate) async fn receive_line(
    from: &mut (impl AsyncBufRead + Unpin),
) -> io::Result<Zeroizing<Vec<u8>>> {
    let mut line = Zeroizing::new(Vec::new());
    from.read_until(b'\n', &mut line).await?;
    Ok(line)
}
