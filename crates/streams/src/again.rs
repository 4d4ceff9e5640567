//! How a new launcher takes up an input that an earlier one had begun.
//!
//! It is given the stream again from its start, as by another `zcat`. It skips as much as the guest had
//! read, and goes on only if that has the same hash.

use std::fs::File;
use std::io::{Read, Write};
use std::os::fd::OwnedFd;

use anyhow::{Result, bail, ensure};
use blake3::Hasher;
use rustix::event::PollFlags;
use rustix::io::ioctl_fionread;
use serde::{Deserialize, Serialize};
use tessellate_hostfs::terminal::tell;
use tessellate_hostfs::{FileIdentity, Location, boot_id, examine};
use tessellate_rollback::Fence;

use crate::tap::Tap;
use crate::{becomes_ready, stream_name};

pub const WAS_TAKEN: &str = "taken-";
/// So many brief waits give a writer 10 s to close an empty pipe, as `srun` does.
const WAITS_FOR_END: u32 = 200;
/// And so many a minute, to begin writing to a named one.
const WAITS_FOR_WRITER: u32 = 1200;
/// To skip more takes long enough to be mentioned.
const QUIET_BYTES: u64 = 256 << 20;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SavedInput {
    /// How much the guest had read.
    pub position: u64,
    /// That was all.
    pub(crate) is_exhausted: bool,
    /// Of those bytes, if they are all that the guest had learnt.
    pub(crate) hash: Option<[u8; 32]>,
    /// The named pipe, if the program opened it itself.
    pub(crate) name: Option<Location>,
}

/// Lists the pipes from which any launcher has taken one input.
pub struct Takings {
    file: File,
    earlier: Vec<u8>,
}

impl Takings {
    pub fn open(fence: &Fence, number: i32) -> Result<Takings> {
        let path = fence.own(format!("{WAS_TAKEN}{number}"));
        let mut file = File::options().create(true).read(true).append(true).open(path)?;
        fence.sync_directory()?;
        let mut earlier = Vec::new();
        file.read_to_end(&mut earlier)?;
        Ok(Takings { file, earlier })
    }

    pub fn add(&self, pipe: &OwnedFd) -> Result<()> {
        (&self.file).write_all(&mark_of(pipe)?)?;
        Ok(self.file.sync_data()?)
    }

    /// An earlier release left one byte, which names no pipe.
    pub fn may_include(&self, pipe: &OwnedFd) -> Result<bool> {
        let (marks, rest) = self.earlier.as_chunks();
        Ok(!rest.is_empty() || marks.contains(&mark_of(pipe)?))
    }
}

fn mark_of(pipe: &OwnedFd) -> Result<[u8; 32]> {
    let FileIdentity { inode, born, .. } = FileIdentity::of(&examine(pipe)?);
    Ok(blake3::hash(format!("{} {} {born:?}", boot_id(), inode.number).as_bytes()).into())
}

/// Where a stream stands, once it has been taken up.
#[derive(Default)]
pub struct Skipped {
    /// `None` if what the guest had read was not needed again.
    pub hasher: Option<Hasher>,
    /// What follows that, and has been taken with it.
    pub surplus: Vec<u8>,
}

impl SavedInput {
    pub fn label(&self, number: i32) -> String {
        self.name.as_ref().map_or_else(|| stream_name(number), |it| it.display().to_string())
    }

    /// Whether the same command can show that its stream is the one that was read.
    pub fn can_be_checked(&self) -> bool {
        self.position == 0 || self.hash.is_some()
    }

    pub fn is_unfinished(&self, is_open: bool) -> bool {
        is_open && !self.is_exhausted && self.position > 0
    }

    /// The same command is held to all that the guest had learnt. `resume` needs only the rest.
    pub(crate) fn take_up(
        &self,
        (label, tap): (&str, Option<&Tap>),
        takings: &Takings,
        is_open: bool,
        is_rerun: bool,
    ) -> Result<Skipped> {
        let wants_more = is_open && !self.is_exhausted;
        let is_untouched = self.position == 0 && takings.earlier.is_empty();
        let nothing =
            Skipped { hasher: (self.position == 0).then(Hasher::new), surplus: Vec::new() };
        if !wants_more && !is_rerun || is_untouched && (tap.is_none() || !self.is_exhausted) {
            return Ok(nothing);
        }
        let remedy = match wants_more {
            true => "give the job that stream again, from its first byte",
            false => "if it is, go on with `tessellate resume`",
        };
        // With nothing to check, only a new command shows that the stream has begun again.
        let Some(tap) = tap.filter(|_| is_rerun || self.position > 0) else {
            ensure!(wants_more, "{label} was a pipe, and may not be the same now: {remedy}");
            let what = format!("{label} was a pipe that the job had not finished reading");
            ensure!(
                self.position > 0,
                "{what}, and cannot be read again: run the job's command again"
            );
            bail!("{what}: {remedy}");
        };
        let is_new = self.name.is_some() || !takings.may_include(&tap.real)?;
        let skipped =
            (is_new && self.can_be_checked()).then(|| self.skip(label, tap)).transpose()?;
        match skipped.flatten() {
            Some(skipped) => Ok(skipped),
            None => bail!("{label} was a pipe, and may not be the same now: {remedy}"),
        }
    }

    /// `None` if it is another stream.
    fn skip(&self, label: &str, tap: &Tap) -> Result<Option<Skipped>> {
        let (mut hasher, mut surplus) = (Hasher::new(), Vec::new());
        let is_ready_within = |waits| (0..waits).any(|_| becomes_ready(&tap.real, PollFlags::IN));
        if self.position > QUIET_BYTES {
            tell(&format!(
                "skipping the {} MiB of {label} that were read before",
                self.position >> 20
            ));
        }
        ensure!(
            self.name.is_none() || is_ready_within(WAITS_FOR_WRITER),
            "nothing writes to the pipe {label}: start its writer again, and then the job"
        );
        while hasher.count() < self.position {
            becomes_ready(&tap.real, PollFlags::IN);
            let Some(mut bytes) = tap.look(0)? else { return Ok(None) };
            let rest =
                bytes.split_off((self.position - hasher.count()).min(bytes.len() as u64) as usize);
            if tap.is_blind() {
                surplus = rest;
            } else if !bytes.is_empty() {
                tap.take(&bytes)?;
            }
            hasher.update(&bytes);
        }
        let has_ended = || {
            surplus.is_empty()
                && is_ready_within(WAITS_FOR_END)
                && ioctl_fionread(&tap.real) == Ok(0)
        };
        let begins_alike = self.hash.is_none_or(|it| hasher.finalize() == it);
        let is_same = begins_alike && (!self.is_exhausted || has_ended());
        let has_more = || !surplus.is_empty() || ioctl_fionread(&tap.real).is_ok_and(|it| it > 0);
        ensure!(
            is_same || !begins_alike || !has_more(),
            "{label} was a pipe that ended after {} bytes, and is longer now: if its writer had \
             been killed, discard the job with `tessellate remove`",
            self.position
        );
        Ok(is_same.then_some(Skipped { hasher: Some(hasher), surplus }))
    }
}
