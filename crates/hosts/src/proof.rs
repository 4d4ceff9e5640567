//! Proving to the other end of a daemon's streams that we are the same user.
//!
//! Slurm carries a step's streams as plain TCP, so whoever takes them over could pose as either end.
//! The daemon's command line says how to prove it, and Slurm does vouch for that.

use std::ffi::OsString;
use std::fs::{self, DirBuilder};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tempfile::TempPath;

use crate::munge::Munge;

const REMEDY: &str = "without MUNGE, the job's key is handed over only if all nodes share the job's \
                      directory or ~/.local/state. Put --job-dir on such a file system, or use \
                      --hostfile";

type Secret = [u8; 32];

#[derive(Clone)]
pub enum Proof {
    /// ssh has done it.
    Needless,
    Munge(Munge),
    /// Of being able to read one of these private files.
    Secret(Secret, Vec<PathBuf>),
}

/// A step of the handover. Its proof is for all the steps so far.
#[derive(Serialize, Deserialize)]
pub struct Vouched {
    pub bytes: Vec<u8>,
    proof: String,
}

impl Proof {
    /// Leaves a new secret in each of the directories that can keep one, until the files are dropped.
    pub fn by_secret(directories: &[OsString]) -> Result<(Proof, Vec<TempPath>)> {
        let secret = rand::random();
        let files = Vec::from_iter(directories.iter().flat_map(|it| leave(&secret, it.as_ref())));
        ensure!(!files.is_empty(), "cannot write a private file for the nodes to read: {REMEDY}");
        Ok((Proof::Secret(secret, files.iter().map(|it| it.to_path_buf()).collect()), files))
    }

    /// For the daemon's command line.
    pub fn arguments(&self) -> Vec<OsString> {
        let option = |name: &str, path: &PathBuf| [name.into(), path.into()];
        match self {
            Proof::Needless => Vec::new(),
            Proof::Munge(munge) => option("--munge", &munge.socket).into(),
            Proof::Secret(_, files) => files.iter().flat_map(|it| option("--secret", it)).collect(),
        }
    }

    /// The daemon's side of [`Proof::arguments`].
    pub fn from_arguments(munge: Option<&Path>, files: &[PathBuf]) -> Result<Proof> {
        match (munge, files) {
            (Some(socket), _) => Munge::at(socket).map(Proof::Munge),
            (None, []) => Ok(Proof::Needless),
            (None, [first, ..]) => {
                let secret = files.iter().find_map(|it| read(it));
                let secret =
                    secret.with_context(|| format!("it cannot read {}: {REMEDY}", first.display()));
                Ok(Proof::Secret(secret?, files.into()))
            }
        }
    }

    pub fn vouch(&self, before: &[&[u8]], bytes: Vec<u8>) -> Result<Vouched> {
        let digest = digest(before, &bytes);
        let proof = match self {
            Proof::Needless => String::new(),
            Proof::Munge(munge) => munge.sign(&digest)?,
            Proof::Secret(secret, _) => blake3::keyed_hash(secret, digest.as_bytes()).to_string(),
        };
        Ok(Vouched { bytes, proof })
    }

    pub fn check(&self, before: &[&[u8]], step: &Vouched) -> Result<()> {
        let digest = digest(before, &step.bytes);
        let is_sound = match self {
            Proof::Needless => true,
            Proof::Munge(munge) => munge.verify(&step.proof)? == digest,
            Proof::Secret(secret, _) => blake3::Hash::from_hex(&step.proof)
                .is_ok_and(|it| it == blake3::keyed_hash(secret, digest.as_bytes())),
        };
        ensure!(is_sound, "its connection has been tampered with");
        Ok(())
    }
}

fn digest(before: &[&[u8]], last: &[u8]) -> String {
    let mut hasher = blake3::Hasher::new_derive_key("tessellate handover");
    before.iter().chain([&last]).for_each(|it| _ = hasher.update(blake3::hash(it).as_bytes()));
    hasher.finalize().to_string()
}

/// A file is named after its secret, so nobody can put another in its place.
fn name_of(secret: &Secret) -> String {
    format!("secret-{}", blake3::hash(secret))
}

fn leave(secret: &Secret, directory: &Path) -> Result<TempPath> {
    DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    let name = name_of(secret);
    let mut file = tempfile::Builder::new().prefix(&name).rand_bytes(0).tempfile_in(directory)?;
    ensure!(file.as_file().metadata()?.mode() & 0o077 == 0, "its file system keeps no modes");
    file.write_all(secret)?;
    file.as_file().sync_all()?;
    Ok(file.into_temp_path())
}

fn read(path: &Path) -> Option<Secret> {
    tessellate_sys::revalidate_paths([path]);
    fs::metadata(path).ok().filter(|it| it.is_file() && it.len() == size_of::<Secret>() as u64)?;
    fs::read(path).ok()?.try_into().ok().filter(|secret| path.ends_with(name_of(secret)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_reader_of_the_launchers_own_file_can_vouch() {
        let scratch = tempfile::tempdir().unwrap();
        let places = ["/proc/nowhere".into(), scratch.path().into()];
        let (launcher, files) = Proof::by_secret(&places).unwrap();
        let paths = [scratch.path().join("not-shared"), files[0].to_path_buf()];
        let step = Proof::from_arguments(None, &paths).unwrap().vouch(&[b"a"], vec![1]).unwrap();
        launcher.check(&[b"a"], &step).unwrap();
        launcher.check(&[b"b"], &step).unwrap_err();
        for stranger in [Proof::Needless, Proof::by_secret(&places).unwrap().0] {
            launcher.check(&[b"a"], &stranger.vouch(&[b"a"], vec![1]).unwrap()).unwrap_err();
        }
        fs::write(&files[0], Secret::default()).unwrap();
        assert!(Proof::from_arguments(None, &paths).is_err());
    }
}
