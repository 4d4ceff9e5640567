//! How much held output has been released, kept where the next launcher can find it.
//!
//! Writing to a pipe and noting that we did cannot be one step. So the note comes before and
//! after, and a successor that finds only the first knows that it does not know. It asks the log,
//! if there is one, and otherwise the user.

use std::fs::{self, File};
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tessellate_formats::Kind;
use tessellate_hostfs::boot_id;
use tessellate_rollback::{Fence, Settings, frame, unframe};

use crate::borders::Borders;
use crate::extract::Extract;
use crate::held::BLOCK;
use crate::log::LogPlace;
use crate::spool::Spool;
use crate::transcript::Transcript;
use crate::{SavedOutput, stream_name};

pub const PREFIX: &str = "released-";

#[derive(Serialize, Deserialize)]
struct Note {
    boot_id: String,
    done: u64,
    /// The end of the write that is under way, or else `done`.
    attempt: u64,
    /// No write goes beyond this. Only this is synced ahead.
    limit: u64,
    /// Of the first byte that the log has not synced.
    log: Option<LogPlace>,
    /// The reader is ended if its launcher does not finish, and loses what it has not passed on.
    may_end_reader: bool,
}

impl Note {
    /// The least and the most that its launcher may have released in all.
    fn released(&self, (spool, borders): (&Spool, &Borders)) -> Range<u64> {
        let has_crashed = self.boot_id != boot_id();
        let most = if has_crashed { self.limit } else { self.attempt };
        let is_held = (spool.first()..=spool.end()).contains(&most);
        let Some(log) = self.log.as_ref().filter(|_| has_crashed || self.done < most) else {
            return self.done..most;
        };
        let reached = || log.reached((spool, borders), self.done..most, has_crashed).ok();
        match is_held.then(reached).flatten() {
            Some(reached) => reached..reached,
            None if has_crashed => log.position..most,
            None => self.done..most,
        }
    }
}

pub struct Progress {
    fence: Arc<Fence>,
    name: String,
    /// It is made with the first note, so an empty one may have lost its own.
    file: Option<File>,
    note: Note,
    pub transcript: Option<Transcript>,
}

impl Progress {
    /// Each launcher has its own file, so one that wakes late cannot spoil its successor's.
    pub fn new(fence: &Arc<Fence>, number: i32) -> Progress {
        let name = format!("{}{:010}", prefix(number), fence.epoch.0);
        let may_end_reader = tessellate_overseer::may_end_reader(number);
        let note =
            Note { boot_id: boot_id(), done: 0, attempt: 0, limit: 0, log: None, may_end_reader };
        Progress { fence: fence.clone(), name, file: None, note, transcript: None }
    }

    /// The very byte at which earlier launchers stopped. If no note says, the user must.
    pub fn find_released(
        fence: &Fence,
        number: i32,
        saved: &SavedOutput,
        held @ (spool, _): (&Spool, &Borders),
        settings: &Settings,
        is_log: bool,
    ) -> Result<u64> {
        let name = stream_name(number);
        let released = match settings.output_received.filter(|_| number == libc::STDOUT_FILENO) {
            Some(received) => received.saturating_sub(bytes_before_job(saved, settings)?),
            None => {
                let noted = match Progress::read_last(fence, number, saved.end)? {
                    Some(note) if note.may_end_reader && !is_log && !settings.is_rerun => {
                        0..note.released(held).end
                    }
                    Some(note) => note.released(held),
                    None => saved.start..saved.end,
                };
                let (least, most) = (spool.first().max(noted.start), noted.end);
                let span = if settings.was_adopted { "since the adoption" } else { "in all" };
                ensure!(
                    least == most,
                    "a pipe broke or the last launcher died while releasing {name}: its reader got \
                     between {least} and {most} bytes {span}; say how many it has had with \
                     --output-received"
                );
                least
            }
        };
        ensure!(
            (spool.first()..=saved.end).contains(&released),
            "{name} cannot go on from byte {released}: the checkpoint holds bytes {} to {}",
            spool.first(),
            saved.end
        );
        Ok(released)
    }

    /// A later launcher whose note is empty may have got as far as `end`.
    fn read_last(fence: &Fence, number: i32, end: u64) -> Result<Option<Note>> {
        let mut is_last = true;
        for name in fence.list(&prefix(number))?.iter().rev() {
            let bytes = fs::read(fence.own(format!("{}{name}", prefix(number))))?;
            if bytes.is_empty() {
                is_last = false;
                continue;
            }
            let widen = |note| {
                if is_last { note } else { Note { attempt: end, limit: end, log: None, ..note } }
            };
            return Ok(unframe(Kind::OUTPUT_NOTE, &bytes).map(|(note, _)| widen(note)));
        }
        Ok(None)
    }

    /// Gives an emptied log again all that has been released. No release may be half way.
    pub fn mend_log(&mut self, output: &OwnedFd) -> Result<()> {
        let transcript = self.transcript.as_mut().filter(|_| self.note.log.is_none());
        transcript
            .filter(|_| self.fence.check().is_ok())
            .map_or(Ok(()), |it| it.mend(output, self.note.done))
    }

    /// The next notes say where to look for the bytes, if `output` is a file.
    pub fn will_write(&mut self, output: &OwnedFd, bytes: &Extract, position: u64) -> Result<()> {
        self.note.log = self.note.log.take().or_else(|| LogPlace::of(output, position));
        let Some(transcript) = &mut self.transcript else { return Ok(()) };
        let mut starts = (0..bytes.len()).step_by(BLOCK as usize);
        starts.try_for_each(|at| transcript.will_write(&bytes.read(at)?, position + at))
    }

    /// For a log, before it is synced.
    pub fn has_written(&mut self, done: u64) {
        if let Some(file) = self.file.as_ref().filter(|_| self.note.log.is_some()) {
            (self.note.done, self.note.attempt) = (done, done);
            let _ = file.write_all_at(&frame(&self.note), 0);
        }
    }

    /// A `limit` other than the last one is synced, and so is reaching it.
    pub fn note(&mut self, done: u64, attempt: u64, limit: u64) -> Result<()> {
        let needs_sync = self.fence.is_durable && (limit != self.note.limit || done == limit);
        let log = self.note.log.clone().filter(|_| done < limit);
        let note =
            Note { boot_id: self.note.boot_id.clone(), done, attempt, limit, log, ..self.note };
        if self.file.is_none() {
            let name = self.fence.own(&self.name);
            let file = File::options().create(true).write(true).truncate(false).open(&name)?;
            file.write_all_at(&frame(&note), 0).inspect_err(|_| drop(fs::remove_file(&name)))?;
            self.fence.sync_directory()?;
            self.file = Some(file);
            // If ours were lost, an earlier one would pass for the last.
            let stem = self.name.trim_end_matches(|it: char| it.is_ascii_digit());
            let all = self.fence.list(stem)?.into_iter().map(|it| format!("{stem}{it}"));
            for earlier in all.filter(|it| *it < self.name) {
                self.file.iter().try_for_each(|it| self.fence.sync(it))?;
                fs::remove_file(self.fence.own(earlier))?;
            }
        }
        let file = self.file.as_ref().expect("it has been made");
        file.write_all_at(&frame(&note), 0)?;
        if needs_sync {
            file.sync_data()?;
        }
        self.note = note;
        Ok(())
    }
}

/// Nothing tells us how much a process wrote before it was adopted.
fn bytes_before_job(saved: &SavedOutput, settings: &Settings) -> Result<u64> {
    let before = settings.output_before_adoption;
    ensure!(
        before.is_some() || !settings.was_adopted,
        "the job was adopted, so besides --output-received say how many of those bytes came before \
         that, with --output-before-adoption; what came after it begins \"{}\"",
        saved.opening.escape_ascii()
    );
    ensure!(before.is_none() || settings.was_adopted, "the job was not adopted");
    ensure!(
        before <= settings.output_received,
        "--output-received counts all bytes, also those before the adoption"
    );
    Ok(before.unwrap_or(0))
}

fn prefix(number: i32) -> String {
    format!("{PREFIX}{number}-")
}

#[test]
fn the_format_of_notes_changes_only_with_its_number() {
    let saved = tessellate_harness::Format::default().of::<Note>();
    saved.check(tessellate_types::CHECKPOINT_FORMAT, "output-progress");
}
