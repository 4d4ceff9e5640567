//! Pipes, sockets and terminals that lead outside the job, and so cannot be rolled back.
//!
//! The guest gets a pipe of ours in place of each. Whatever it does with that (reopens it as
//! `/dev/stdout`, polls it, hands it to a child), the bytes pass through here.

mod held;
mod progress;
mod replayed;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::File;
use std::io::IsTerminal;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
pub use held::{HeldOutput, SavedOutput};
use parking_lot::Mutex;
pub use replayed::{ReplayedInput, SavedInput};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FallocateFlags, fallocate, fstat};

use crate::Host;
use crate::files::{Inode, Kind};
use crate::given::Role;
use crate::image::{OriginImage, Source};
use crate::undo::Fence;

/// Our end of the guest's pipe for each stream, by the launcher's number for the stream.
pub type Pipes = BTreeMap<i32, OwnedFd>;
type Cuts = (BTreeMap<i32, (Arc<HeldOutput>, u64)>, BTreeMap<i32, SavedInput>);

#[derive(Default)]
pub struct Streams {
    outputs: Mutex<BTreeMap<i32, Arc<HeldOutput>>>,
    inputs: Mutex<BTreeMap<i32, Arc<ReplayedInput>>>,
    /// Of this epoch's pipes.
    numbers: Mutex<BTreeMap<Inode, i32>>,
}

impl Streams {
    pub fn number_of(&self, pipe: Inode) -> Option<i32> {
        self.numbers.lock().get(&pipe).copied()
    }

    /// Whether all that is written to this pipe is taken out of it at once, and held.
    pub fn holds(&self, pipe: Inode) -> bool {
        self.number_of(pipe).is_some_and(|number| self.outputs.lock().contains_key(&number))
    }

    pub fn await_release(&self) -> Result<()> {
        self.outputs.lock().values().try_for_each(|output| output.await_release())
    }

    pub fn has_input_ended_since(&self, moment: Instant) -> bool {
        self.inputs.lock().values().any(|input| input.has_ended_since(moment))
    }

    /// Nothing is taken from an input until the guest shows an interest in it.
    pub fn is_wanted(&self, pipe: Inode) {
        let Some(number) = self.number_of(pipe) else { return };
        self.inputs.lock().get(&number).into_iter().for_each(ReplayedInput::start);
    }
}

impl Host {
    /// Returns each stream to where the image has it, and makes the guest's pipes.
    pub(crate) fn attach_streams(
        &self,
        fence: &Arc<Fence>,
        image: Option<&OriginImage>,
        mut source: Option<&mut (dyn Source + '_)>,
    ) -> Result<Pipes> {
        let (outputs, inputs) = match image {
            Some(image) => (image.outputs.clone(), image.inputs.clone()),
            None => (self.streams_at_start(Role::Held), self.streams_at_start(Role::Replayed)),
        };
        let mut pipes = Pipes::new();
        for (number, saved) in inputs {
            let mut known = self.streams.inputs.lock();
            let input = match known.entry(number) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    ensure!(
                        !self.settings.is_rerun || saved.position == 0,
                        "{} was a pipe, and may not be the same now: if it is, go on with \
                         `tessellate resume`",
                        stream_name(number)
                    );
                    let real = self.given.get(number).ok().map(|slot| slot.file);
                    let is_open = image.is_none_or(|it| it.process.descriptors.uses_stream(number));
                    entry.insert(ReplayedInput::new(number, real, fence, saved, is_open)?)
                }
            };
            pipes.insert(number, input.attach(saved.position)?);
        }
        for (number, saved) in outputs {
            let mut known = self.streams.outputs.lock();
            let output = match known.entry(number) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let output =
                        self.take_output_over(number, fence, &saved, source.as_deref_mut())?;
                    entry.insert(output)
                }
            };
            pipes.insert(number, output.attach(fence, saved.end)?);
        }
        let inodes = pipes.iter().map(|(&number, pipe)| Ok((Inode::of(&fstat(pipe)?), number)));
        *self.streams.numbers.lock() = inodes.collect::<Result<_>>()?;
        Ok(pipes)
    }

    pub(crate) fn take_output_over(
        &self,
        number: i32,
        fence: &Arc<Fence>,
        saved: &SavedOutput,
        source: Option<&mut (dyn Source + '_)>,
    ) -> Result<Arc<HeldOutput>> {
        let received = self.settings.output_received.filter(|_| number == 1);
        let real = self.given.get(number)?.file;
        let is_log = self.settings.output_is_log && number == libc::STDOUT_FILENO
            || real.is_terminal()
            || Kind::of(&fstat(&real)?) == Kind::Device;
        let output = HeldOutput::new(real, number, fence)?;
        output.take_over(saved, received, source)?;
        ensure!(
            !self.settings.is_rerun || is_log || output.released() == 0,
            "{} would lack the {} bytes that went down its pipe before: add --stdout-is-log if \
             that will do, or append the rest with `tessellate resume`",
            stream_name(number),
            output.released()
        );
        Ok(output)
    }

    fn streams_at_start<T: Default>(&self, role: Role) -> BTreeMap<i32, T> {
        let slots = self.given.slots().into_values().filter(|slot| slot.role == role);
        slots.map(|slot| (slot.leader, T::default())).collect()
    }

    pub(crate) fn cut_streams(&self) -> Result<Cuts> {
        let mut cuts = Cuts::default();
        for (&number, output) in self.streams.outputs.lock().iter() {
            cuts.0.insert(number, (output.clone(), output.cut()?));
        }
        for (&number, input) in self.streams.inputs.lock().iter() {
            cuts.1.insert(number, input.cut()?);
        }
        Ok(cuts)
    }

    pub(crate) fn commit_streams(&self, image: &OriginImage) {
        for (number, output) in self.streams.outputs.lock().iter() {
            output.commit(image.outputs[number].end);
        }
        for (number, input) in self.streams.inputs.lock().iter() {
            input.commit(image.inputs[number].position);
        }
    }
}

fn stream_name(number: i32) -> String {
    match number {
        libc::STDIN_FILENO => "standard input".into(),
        libc::STDOUT_FILENO => "standard output".into(),
        _ => format!("descriptor {number}"),
    }
}

/// Waits only briefly, so that the caller notices if it is no longer needed.
fn becomes_ready(file: impl AsFd, wanted: PollFlags) -> bool {
    const PATIENCE: Timespec = Timespec { tv_sec: 0, tv_nsec: 50_000_000 };
    poll(&mut [PollFd::new(&file, wanted)], Some(&PATIENCE)) == Ok(1)
}

/// Gives back the disk space of a spool's first bytes, where the file system can.
fn discard(spool: &File, len: u64) {
    let _ = fallocate(spool, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, len);
}
