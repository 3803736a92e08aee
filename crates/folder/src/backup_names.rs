//! The names under which editors keep a file's last version.

use cranny_format::DocPath;

/// What editors add to a name, or put for its extension, when they keep the old file beside the new.
const BACKUP_ENDINGS: [&str; 5] = ["bak", "backup", "bk", "orig", "tmp"];

/// Whether an editor that saves `path` would keep the old file as `other`.
pub fn is_backup(path: &DocPath, other: &DocPath) -> bool {
    let (name, other_name) = (path.file_name(), other.file_name());
    let ending = other_name.rsplit_once('.').map(|(_, ending)| ending.to_lowercase());
    // Blender keeps `scene.blend` as `scene.blend1`.
    let is_numbered = name.ends_with(".blend") && other_name.starts_with(name);
    path.parent() == other.parent()
        && (is_numbered || ending.is_some_and(|ending| BACKUP_ENDINGS.contains(&&*ending)))
}
