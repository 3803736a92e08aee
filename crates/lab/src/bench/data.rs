//! The files that the tools carry, and the check on what they bring back.

use std::{
    f64::consts::TAU,
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use rand::{Rng, RngExt, SeedableRng, rngs::StdRng};

use super::in_parallel;

/// Files are written and compared in blocks of this size, on this many threads.
const BLOCK_BYTES: u64 = 4 << 20;
const THREADS: usize = 16;

const SMALL_FILE_BYTES_MEDIAN: f64 = 8192.0;
const FILES_PER_FOLDER: usize = 100;
const VOCABULARY_WORDS: usize = 4096;
const INSERTED_BYTES: usize = 1024;

/// A set of files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Case {
    /// 20,000 files of random bytes, log-normal around 8 KiB: 270 MB.
    Small,
    /// Four files of 512 MiB of random bytes.
    Large,
    /// Four files of 512 MiB of made-up words, which compress.
    Text,
    /// One file of 20 GB of random bytes.
    Huge,
    /// 500,000 files like those of `small`: 6.8 GB.
    Many,
}

impl Case {
    /// Whether the files are small.
    pub fn is_small(self) -> bool {
        matches!(self, Self::Small | Self::Many)
    }

    fn sizes(self, scale: f64, rng: &mut StdRng) -> Vec<u64> {
        let mut small =
            |count: f64| (0..(count * scale).ceil() as usize).map(|_| small_size(rng)).collect();
        match self {
            Self::Small => small(20_000.0),
            Self::Many => small(500_000.0),
            Self::Large | Self::Text => vec![(f64::from(512 << 20) * scale) as u64; 4],
            Self::Huge => vec![(20e9 * scale) as u64],
        }
    }
}

/// Log-normal with a sigma of 1, by the Box-Muller transform.
fn small_size(rng: &mut StdRng) -> u64 {
    let radius = (-2.0 * (1.0 - rng.random::<f64>()).ln()).sqrt();
    (SMALL_FILE_BYTES_MEDIAN * (radius * (TAU * rng.random::<f64>()).cos()).exp()) as u64
}

/// Writes a case's files under `dir`, and returns their relative paths.
pub fn generate(case: Case, scale: f64, seed: u64, dir: &Path) -> Result<Vec<PathBuf>> {
    let mut rng = StdRng::seed_from_u64(seed);
    let sizes = case.sizes(scale, &mut rng);
    let words: Vec<Vec<u8>> = (0..VOCABULARY_WORDS).map(|_| word(&mut rng)).collect();
    let path = |at: usize| format!("{:04}/{at:06}.dat", at / FILES_PER_FOLDER).into();
    let paths: Vec<PathBuf> = (0..sizes.len()).map(path).collect();
    for folder in paths.iter().step_by(FILES_PER_FOLDER).filter_map(|path| path.parent()) {
        fs::create_dir_all(dir.join(folder))?;
    }
    let blocks = blocks(&sizes);
    in_parallel(THREADS, blocks.len(), |buffer: &mut Vec<u8>, index| {
        let (file, offset, length) = blocks[index];
        let mut rng = StdRng::seed_from_u64(seed ^ (index as u64 + 1));
        buffer.clear();
        while case == Case::Text && buffer.len() < length {
            // Word frequencies follow Zipf's law, as in real text.
            let rank = (VOCABULARY_WORDS as f64).powf(rng.random()) as usize;
            buffer.extend(&words[rank - 1]);
        }
        buffer.resize(length, 0);
        if case != Case::Text {
            rng.fill_bytes(buffer);
        }
        let mut options = File::options();
        let file = options.write(true).create(true).open(dir.join(&paths[file]))?;
        Ok(file.write_all_at(buffer, offset)?)
    })?;
    Ok(paths)
}

fn word(rng: &mut StdRng) -> Vec<u8> {
    let length = rng.random_range(2..10);
    (0..length).map(|_| rng.random_range(b'a'..=b'z')).chain([b' ']).collect()
}

/// Each block's file, offset and length. An empty file has one empty block.
fn blocks(sizes: &[u64]) -> Vec<(usize, u64, usize)> {
    let of_file = |(file, size): (usize, u64)| {
        let offsets = (0..size.max(1)).step_by(BLOCK_BYTES as usize);
        offsets.map(move |offset| (file, offset, (size - offset).min(BLOCK_BYTES) as usize))
    };
    sizes.iter().copied().enumerate().flat_map(of_file).collect()
}

/// Inserts 1 KiB in the middle of a file.
pub fn insert(path: &Path) -> Result<()> {
    let mut bytes = fs::read(path)?;
    let middle = bytes.len() / 2;
    bytes.splice(middle..middle, rand::random_iter().take(INSERTED_BYTES));
    Ok(fs::write(path, bytes)?)
}

/// The files under `root` with their sizes, in order, leaving out Cranny's own.
pub fn list(root: &Path) -> Result<Vec<(PathBuf, u64)>> {
    let (mut files, mut folders) = (Vec::new(), vec![PathBuf::new()]);
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(root.join(&folder))? {
            let entry = entry?;
            let (path, metadata) = (folder.join(entry.file_name()), entry.metadata()?);
            match metadata.is_dir() {
                _ if path.to_string_lossy().starts_with(".cranny") => {}
                true => folders.push(path),
                false => files.push((path, metadata.len())),
            }
        }
    }
    files.sort();
    Ok(files)
}

/// Fails unless two folders hold the same files with the same bytes.
pub fn compare_trees(original: &Path, copy: &Path) -> Result<()> {
    let files = list(original)?;
    ensure!(files == list(copy)?, "{} does not hold the original's files", copy.display());
    let blocks = blocks(&files.iter().map(|(_, size)| *size).collect::<Vec<_>>());
    in_parallel(THREADS, blocks.len(), |buffers: &mut [Vec<u8>; 2], index| {
        let (file, offset, length) = blocks[index];
        let path = &files[file].0;
        for (buffer, root) in buffers.iter_mut().zip([original, copy]) {
            buffer.resize(length, 0);
            File::open(root.join(path))?.read_exact_at(buffer, offset)?;
        }
        ensure!(buffers[0] == buffers[1], "{} came back altered", path.display());
        Ok(())
    })
}

/// Fails unless two small files hold the same bytes.
pub fn compare_files(original: &Path, copy: &Path) -> Result<()> {
    let bytes = fs::read(copy).with_context(|| format!("{} did not arrive", copy.display()))?;
    ensure!(bytes == fs::read(original)?, "{} came back altered", copy.display());
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn comparison_notices_one_altered_byte_and_one_missing_file() {
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [one, other] = [dirs[0].path(), dirs[1].path()];
        generate(Case::Text, 0.01, 1, one).unwrap();
        let last = other.join(generate(Case::Text, 0.01, 1, other).unwrap().pop().unwrap());
        compare_trees(one, other).unwrap();

        File::options().write(true).open(&last).unwrap().write_at(b"!", BLOCK_BYTES + 5).unwrap();
        assert!(compare_trees(one, other).unwrap_err().to_string().contains("altered"));
        fs::remove_file(last).unwrap();
        assert!(compare_trees(one, other).unwrap_err().to_string().contains("does not hold"));
    }
}
