//! Notes the guest's use of what it shares with the world outside: the descriptors that it was
//! given, and streams. Without checkpoints it does nothing.

use std::sync::Arc;

use rustix::fs::{FileType, tell};
use rustix::termios::tcgetattr;
use tessellate_hostfs::{Kind, Location};
use tessellate_linux::Errno;
use tessellate_linux::calls::Fd;
use tessellate_rollback::lacks;
use tessellate_streams::{Break, HeldOutput};
use tessellate_types::Tid;

use super::request::{Outcome, Stop};
use super::{Description, Files, Rollback};

/// The minor numbers of `/dev/null`, `/dev/zero`, `/dev/full`, `/dev/random`, `/dev/urandom` and `/dev/kmsg`.
const HARMLESS_DEVICES: [u32; 6] = [3, 5, 7, 8, 9, 11];

impl Description {
    /// Whether it is a device on which a write that is repeated may do harm.
    fn keeps_writes(&self) -> bool {
        match (self.file_type, self.kind) {
            (FileType::BlockDevice, _) => true,
            (FileType::CharacterDevice, Kind::Device) => {
                !HARMLESS_DEVICES.iter().any(|&minor| self.is_memory_device(minor))
            }
            // A terminal that has hung up gives this error.
            (FileType::CharacterDevice, _) => {
                tcgetattr(self).is_err_and(|error| error != rustix::io::Errno::IO)
            }
            _ => false,
        }
    }

    /// Whether it is a setting of the machine's, and not of a process or a log.
    fn is_kernel_setting(&self) -> bool {
        let is_of_process = |it: &Location| {
            it.starts_with("/proc")
                && it.iter().nth(2).is_some_and(|it| it.as_encoded_bytes()[0].is_ascii_digit())
        };
        self.file_type.is_file()
            && self.tracked.get().is_none_or(Option::is_none)
            && Location::of(self).is_some_and(|it| {
                it.is_kernels() && !is_of_process(&it) && !it.ends_with("trace_marker")
            })
    }
}

impl Files {
    /// Halts the job if this only stands in for a descriptor that an earlier launcher had.
    pub fn check_is_real(&self, file: &Description) -> Result<(), Errno> {
        let Some(Rollback { host, tracker }) = &self.rollback else { return Ok(()) };
        let missing = file.file_type.is_fifo().then(|| host.given.missing(file.inode)).flatten();
        missing.map_or(Ok(()), |number| Err(tracker.halt(lacks(number))))
    }

    /// The number under which the file was given, if moving its offset must be logged first.
    pub fn unlogged_offset(&self, file: &Description) -> Option<i32> {
        let (number, Rollback { host, tracker }) = file.given.zip(self.rollback.as_ref())?;
        let is_logged = file.kind == Kind::Stream || tracker.has_moved_offset(number);
        (!is_logged && host.given.get(number).is_ok_and(|it| it.has_offset())).then_some(number)
    }

    pub fn will_move_offset(&self, file: &Description) -> Result<(), Errno> {
        let Some((number, tracker)) = self.unlogged_offset(file).zip(self.tracker()) else {
            return Ok(());
        };
        tell(file).map_or(Ok(()), |offset| tracker.will_move_offset(number, offset))
    }

    /// The guest is about to wait for this file, or to let a child do so.
    pub fn will_read(&self, file: &Description) -> Result<(), Errno> {
        let Some(Rollback { host, tracker }) = &self.rollback else { return Ok(()) };
        self.check_is_real(file)?;
        self.will_move_offset(file)?;
        self.will_use_content(file)?;
        self.will_use_input(file);
        self.feeds.top_up(file);
        if self.piped_input(file).map_or(Ok(false), |it| it.follow_writers()).or(Err(Errno::EIO))? {
            tracker
                .unrepeatable("has read from one writer of a named pipe after another".into())?;
        }
        if file.kind == Kind::Stream {
            host.streams
                .is_wanted(file.inode)
                .map_err(|error| tracker.halt(format!("{error:#}")))?;
        }
        Ok(())
    }

    /// A command that does not inherit the program's standard input may still open it in `/proc`.
    pub fn offer_input_of(&self, program: Tid) {
        let input = self.table(program).and_then(|table| table.lock().get(Fd(0)));
        if let (Some(rollback), Ok(input)) = (&self.rollback, input) {
            // Few commands want it, so a launcher that lacks the pipe goes on.
            let _ = rollback.host.streams.is_wanted(input.inode);
        }
    }

    /// A pipe that is open both ways may carry questions and answers, so nothing in it is held.
    pub fn will_send(&self, file: &Description) -> Result<(), Errno> {
        let Some(Rollback { host, tracker }) = &self.rollback else { return Ok(()) };
        self.will_move_offset(file)?;
        let is_stderr =
            || host.given.get(libc::STDERR_FILENO).is_ok_and(|it| it.inode == file.inode);
        if file.file_type.is_fifo()
            && let Some(number) = host.given.passed(file.inode).filter(|_| !is_stderr())
        {
            tracker
                .unrepeatable(format!("has written to the pipe that is its descriptor {number}"))?;
        }
        if file.keeps_writes() && !is_stderr() {
            let name = file.path().unwrap_or_default();
            tracker.unrepeatable(format!("has written to the device {}", name.escape_ascii()))?;
        }
        if file.is_kernel_setting() {
            tracker.unrepeatable(format!("has written to {}", Location::shown(file).display()))?;
        }
        Ok(())
    }

    pub fn may_have_record_locks(&self, process: Tid) -> bool {
        self.table(process).is_ok_and(|table| table.lock().has_posix_locks)
    }

    pub fn note_break(&self, what: Break) {
        self.rollback.as_ref().inspect(|it| it.host.streams.breaks.note(what));
    }

    /// The guest is about to get this outcome of a read or a write.
    pub fn note_failure<T>(&self, file: &Description, outcome: Outcome<T>) -> Outcome<T> {
        if let Some(Rollback { host, .. }) = &self.rollback
            && let Err(Stop::Failed(Errno::EPIPE | Errno::EIO | Errno(libc::ECONNRESET))) = outcome
        {
            let held = host.streams.output(file.inode).inspect(|it| it.has_refused_write());
            if held.is_some() || host.given.has(file.inode) || file.file_type.is_char_device() {
                self.note_break(Break::Descriptor(file.inode));
            }
        }
        outcome
    }

    /// A terminal that hangs up gives its end too.
    pub fn has_read_end(&self, file: &Description) {
        let is_passed = |it: &Rollback| it.host.given.passed(file.inode).is_some();
        if file.kind == Kind::Stream
            && (file.file_type.is_char_device() || self.rollback.iter().any(is_passed))
        {
            self.note_break(Break::Descriptor(file.inode));
        }
    }

    /// The output for which this is the guest's pipe.
    pub fn held_output(&self, file: &Description) -> Option<Arc<HeldOutput>> {
        self.rollback.as_ref().filter(|_| file.file_type.is_fifo())?.host.streams.output(file.inode)
    }

    pub fn has_read(&self, file: &Description) -> Result<(), Errno> {
        let Some(Rollback { host, tracker }) = &self.rollback else { return Ok(()) };
        if file.file_type.is_fifo() {
            self.feeds.top_up(file);
            host.streams
                .was_read(file.inode)
                .map_err(|error| tracker.halt(format!("{error:#}")))?;
        }
        if file.file_type.is_char_device() {
            host.streams.breaks.is_whole(file.inode);
        }
        let is_passed = || host.given.passed(file.inode).is_some();
        if file.kind == Kind::Stream && (file.file_type.is_char_device() || is_passed()) {
            tracker.unrepeatable("has read from a terminal or a socket".into())?;
        }
        Ok(())
    }
}
