//! Finds the local folders that rclone would look for in the working directory.

use cranny_engine::StoreError;

use super::{kind_of, setting_of};

/// Remotes may wrap each other in a circle.
const REMOTES_MAX: usize = 32;

/// The relative folders that `remote` is or wraps, given what `rclone listremotes --long` prints.
pub(super) async fn relative_folders(
    remote: &str,
    remotes: &str,
) -> Result<Vec<String>, StoreError> {
    let (mut unseen, mut folders) = (vec![remote.to_owned()], Vec::new());
    for _ in 0..REMOTES_MAX {
        let Some(remote) = unseen.pop() else { break };
        let Some((name, path)) = remote.split_once(':').filter(|(name, _)| !name.contains('/'))
        else {
            folders.push(remote);
            continue;
        };
        match kind_of(name, remotes).as_deref() {
            Some("local") => folders.push(path.to_owned()),
            Some(kind @ ("alias" | "chunker" | "compress" | "crypt" | "hasher")) => {
                unseen.extend(setting_of(name, kind, &["remote"]).await?);
            }
            Some(kind @ ("combine" | "union")) => {
                let list = setting_of(name, kind, &["upstreams"]).await?.unwrap_or_default();
                unseen.extend(upstreams(kind, &list).map(str::to_owned));
            }
            _ => {}
        }
    }
    folders.retain(|folder| !folder.starts_with('/'));
    Ok(folders)
}

/// The remotes in a list, where quotes keep one with spaces together.
fn upstreams<'a>(kind: &'a str, list: &'a str) -> impl Iterator<Item = &'a str> {
    let parts = list.split('"').enumerate();
    let words = parts.flat_map(|(index, part)| part.split(move |it| index % 2 == 0 && it == ' '));
    words.filter(|word| !word.is_empty()).map(move |word| match kind {
        "combine" => word.split_once('=').map_or(word, |(_, remote)| remote),
        _ => {
            [":ro", ":nc", ":writeback"].iter().find_map(|it| word.strip_suffix(it)).unwrap_or(word)
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn upstreams_lose_their_quotes_and_marks() {
        let union = Vec::from_iter(upstreams("union", r#"/a "/b c:ro" d:e:nc"#));
        assert_eq!(union, ["/a", "/b c", "d:e"]);
        assert_eq!(Vec::from_iter(upstreams("combine", r#""a b=/c d" e=f:"#)), ["/c d", "f:"]);
    }
}
