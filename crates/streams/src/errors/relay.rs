//! If standard error is a pipe, commands get a pipe of ours, so that their lines pass the same way as the guest's.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{Errno, ioctl_fionread};
use rustix::pipe::{PIPE_BUF, PipeFlags, pipe_with};
use tessellate_hostfs::floor::{Floor, Speaker};
use tessellate_rollback::Launch;

use super::ErrorFile;
use super::saying::{Parts, Turn};
use crate::borders::by_lines;
use crate::ladle::Ladle;

/// A cut then waits no longer for the reader.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Relay {
    /// It is read only by whoever has the turn. It is closed once the real one is.
    reader: Option<(Arc<OwnedFd>, Ladle)>,
    /// How many bytes have been taken from it.
    taken: u64,
}

impl Relay {
    fn unread(&self) -> usize {
        self.reader.as_ref().map_or(0, |it| ioctl_fionread(&it.0).unwrap_or(0) as usize)
    }

    /// Takes all that commands have written so far, in pieces that cut no small write.
    pub fn fetch(&mut self) -> Vec<Vec<u8>> {
        let buffers = self.reader.as_ref().and_then(|(reader, ladle)| ladle.scoop(reader).ok());
        self.taken += buffers.iter().flatten().map(|it| it.len() as u64).sum::<u64>();
        buffers.unwrap_or_default()
    }
}

impl ErrorFile {
    /// What a command gets in place of the pipe on standard error.
    pub fn pipe_for_command<H: Send + Sync + 'static>(
        &self,
        host: &Arc<H>,
        parts: Parts<H>,
    ) -> io::Result<OwnedFd> {
        let writer = &mut *self.commands_pipe.lock();
        if let Some(writer) = writer {
            return writer.try_clone();
        }
        let (reader, new) = pipe_with(PipeFlags::CLOEXEC)?;
        let (reader, host) = (Arc::new(reader), Arc::downgrade(host));
        self.turn.lock().relay.reader = Some((reader.clone(), Ladle::new()?));
        thread::Builder::new().spawn(move || {
            let mut is_read = true;
            while is_read {
                let _ = poll(&mut [PollFd::new(&reader, PollFlags::IN)], None);
                let Some(host) = host.upgrade() else { return };
                let (launch, errors) = parts(&host);
                let mut turn = errors.turn.lock();
                is_read = errors.pass_on(launch, &mut turn).is_ok();
                if !is_read {
                    turn.relay.reader = None;
                }
                MutexGuard::unlock_fair(turn);
                errors.watch_held(&host, parts);
            }
        })?;
        writer.insert(new).try_clone()
    }

    /// In writes that no other process's can part.
    pub(super) fn pass_on(&self, launch: &Launch, turn: &mut Turn) -> Result<(), Errno> {
        let buffers = turn.relay.fetch();
        // A long write has several buffers.
        let _floor = (buffers.len() > 1).then(|| Floor::wait(Speaker::Commands));
        // Only beside a full one can a buffer end within a write. There the ends of lines must do.
        let runs = buffers.chunk_by(|one, next| one.len() == PIPE_BUF || next.len() == PIPE_BUF);
        let runs = Vec::from_iter(runs.map(<[_]>::concat));
        for mut rest in runs.iter().flat_map(|it| by_lines(it)) {
            while !rest.is_empty() {
                rest = &rest[self.sift(turn, rest, |it| self.write_unasked(launch, it))?..];
            }
        }
        Ok(())
    }

    /// Takes the turn, once all that commands have written so far has been passed on.
    pub(super) fn turn_within(&self, patience: Duration) -> Option<MutexGuard<'_, Turn>> {
        let end = Instant::now() + patience;
        let mut turn = self.turn.try_lock_until(end)?;
        let goal = turn.relay.taken + turn.relay.unread() as u64;
        while turn.relay.taken < goal && turn.relay.reader.is_some() {
            // To wake from a wait would take the turn, which a full pipe may keep for good.
            drop(turn);
            thread::sleep(Duration::from_micros(100));
            turn = self.turn.try_lock_until(end).filter(|_| Instant::now() < end)?;
        }
        Some(turn)
    }

    /// For a cut, when no command is running.
    pub fn has_passed_on_commands_lines(&self) -> bool {
        self.commands_pipe.lock().is_none() || self.turn_within(PATIENCE).is_some()
    }
}
