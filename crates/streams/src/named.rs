//! A named pipe that the job's command names, and that the program only reads: `zcat reads.gz > pipe &`.
//!
//! Its first opening is replayed as an inherited pipe is. The real pipe stays open from one epoch to the
//! next, and is closed when the program closes its own.

use std::fs;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustix::fs::{FileType, Mode, OFlags, fstat, open};
use tessellate_hostfs::{Inode, Location, scratch};
use tessellate_rollback::Fence;

use crate::again::{SavedInput, Takings, WAS_TAKEN};
use crate::{ReplayedInput, Streams};

/// Their numbers are above those of all descriptors.
const FIRST: i32 = 1 << 30;

fn number_for(name: &Location) -> i32 {
    let hash = blake3::hash(scratch::to_first(name.as_os_str().into()).as_encoded_bytes());
    FIRST | i32::from_le_bytes(hash.as_bytes().as_chunks().0[0]) & i32::MAX
}

impl Streams {
    /// Whether the program, as it now stands, has opened it before.
    pub fn has_opened(&self, name: &Location) -> bool {
        self.is_attached(number_for(name))
    }

    /// Whether the real one has been opened, if only by an epoch that has been rolled back.
    pub fn has_real(&self, name: &Location) -> bool {
        self.inputs.lock().contains_key(&number_for(name))
    }

    pub fn add_real(&self, name: &Location, real: OwnedFd, fence: &Fence) -> Result<()> {
        let (number, saved) =
            (number_for(name), SavedInput { name: Some(name.clone()), ..Default::default() });
        let input = ReplayedInput::new(number, Some(real.into()), fence, &saved, true, false)?;
        ensure!(
            self.inputs.lock().insert(number, input).is_none(),
            "two threads have opened it at once"
        );
        Ok(())
    }

    /// Returns the guest's pipe, which has it from its first byte.
    pub fn open_named(&self, name: &Location) -> Result<OwnedFd> {
        let number = number_for(name);
        let pipe = self.inputs.lock()[&number]
            .attach(self.alarm.lock().clone(), &SavedInput::default())?;
        self.numbers.lock().insert(Inode::of(&fstat(&pipe)?), number);
        Ok(pipe)
    }

    /// The one for which this is the guest's pipe.
    pub fn named(&self, pipe: Inode) -> Option<Arc<ReplayedInput>> {
        self.number_of(pipe).filter(|&it| it >= FIRST).and_then(|_| self.input(pipe))
    }

    /// For those that an earlier launcher first opened after its checkpoint. Their bytes are gone with it.
    pub(crate) fn check_lost_openings(&self, fence: &Fence, is_rerun: bool) -> Result<()> {
        let numbers = fence.list(WAS_TAKEN)?.into_iter().flat_map(|it| it.parse::<i32>());
        for number in numbers.filter(|it| *it >= FIRST && !self.inputs.lock().contains_key(it)) {
            let takings = fence.own(format!("{WAS_TAKEN}{number}"));
            ensure!(
                is_rerun || fs::metadata(&takings)?.len() == 0,
                "since its last checkpoint the job has read from a named pipe, which cannot be undone: \
                 run its command again"
            );
            refuse_old_writer(fence, number)?;
            fs::remove_file(takings)?;
        }
        Ok(())
    }
}

/// The pipe's name, if any process has it open. A writer that has begun again is still waiting for us in
/// its `open`. So this may be the old one, and a stream that repeats itself would not show that.
fn name_if_open(number: i32) -> Option<Location> {
    let entries =
        |directory| fs::read_dir(directory).into_iter().flatten().flatten().map(|it| it.path());
    let links = entries("/proc".into()).flat_map(|it: std::path::PathBuf| entries(it.join("fd")));
    links.flat_map(fs::read_link).map(Location::from).find(|it| number_for(it) == number)
}

fn still_open(name: &Location) -> String {
    let name = name.display();
    format!("another process still has the pipe {name} open: end that, and start the writer again")
}

/// For a pipe of which the checkpoint has no hash. Nothing would show that it lacks what a launcher has taken.
pub fn refuse_old_writer(fence: &Fence, number: i32) -> Result<()> {
    let Some(name) = name_if_open(number) else { return Ok(()) };
    let pipe = open(&*name, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    ensure!(!Takings::open(fence, number)?.may_include(&pipe)?, still_open(&name));
    Ok(())
}

pub fn open_again(name: &Location, is_rerun: bool) -> Result<Arc<OwnedFd>> {
    ensure!(is_rerun || name_if_open(number_for(name)).is_none(), still_open(name));
    let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
    let real = open(&**name, flags, Mode::empty()).ok();
    let real =
        real.filter(|it| fstat(it).is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_fifo()));
    real.map(Arc::new).with_context(|| {
        format!(
            "the job was reading the pipe {}: make it and start its writer again",
            name.display()
        )
    })
}
