//! Where held output goes on from, in a launcher that has not had it yet.
//!
//! `resume` gives the bytes that no reader has had. The same command has started its reader again
//! too, so that gets them all. A log only continues.

use std::io::IsTerminal;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use anyhow::{Result, ensure};
use rustix::fs::fstat;
use tessellate_hostfs::terminal::{SIGNATURE, tell};
use tessellate_hostfs::{Kind, is_out_of_reach};
use tessellate_rollback::{Fence, Launch, Source};

use crate::archive::{self, Archive, Lack};
use crate::borders::Borders;
use crate::held::OPENING_LEN;
use crate::progress::Progress;
use crate::spool::Spool;
use crate::transcript::Transcript;
use crate::{HeldOutput, SavedOutput, stream_name};

/// Whether nobody needs that output in one piece.
pub fn is_log(launch: &Launch, number: i32) -> bool {
    let is_shown = |real: Arc<OwnedFd>| {
        real.is_terminal() || fstat(real).is_ok_and(|it| Kind::of(&it) == Kind::Device)
    };
    launch.settings.output_is_log && number == libc::STDOUT_FILENO
        || launch.given.output(number).is_some_and(is_shown)
}

/// `mark` is that of the checkpoint's cut, or `None` if the program has ended.
pub fn take_output_over(
    launch: &Launch,
    number: i32,
    fence: &Arc<Fence>,
    (saved, mark): (&SavedOutput, Option<&str>),
    mut source: Option<&mut (dyn Source + '_)>,
) -> Result<Arc<HeldOutput>> {
    let (name, real) = (stream_name(number), launch.given.output(number));
    let is_whole = launch.given.get(number).is_ok_and(|it| it.is_uncuttable);
    let is_log = is_whole || is_log(launch, number);
    let (copy, before) = (format!("{}{number}", archive::PREFIX), (saved.start, saved.archived));
    let archive = Archive::open(fence, copy.clone(), before, fence.is_durable && !is_log)?;
    if archive.as_ref().err() == Some(&Lack::Damaged) {
        tell(&format!("warning: the copy of {name} is damaged"));
    }
    let archive = archive.ok();
    let mut spool = Spool::load(fence, saved.start, &saved.blocks, source.as_deref_mut())?;
    let copy = archive.as_ref().map(|_| format!("{copy}-borders"));
    let borders =
        Borders::load(fence, saved.borders.as_ref(), (saved.start, saved.end), copy, source)?;
    archive.iter().for_each(|archive| spool.reach_back(archive.file.clone()));
    let has_new_reader = match archive.as_ref().zip(real.as_ref()) {
        Some((archive, real)) => archive.meet(fence, real)?,
        None => false,
    };

    if launch.settings.is_rerun && !is_log && has_new_reader {
        crate::errors::give_to_new_reader(launch, fence, number, mark)?;
        // Until something is released, `resume` must find the last launcher's note.
        let output =
            HeldOutput::take_over(number, real, fence, saved, 0, (spool, borders), archive)?;
        if saved.end == 0 {
            output.progress.lock().note(0, 0, 0)?;
        } else {
            let notice = format!("{name} has a new reader, which gets it from its first byte");
            output.state.lock().notice = Some(notice);
        }
        return Ok(output);
    }

    let released = Progress::find_released(
        fence,
        number,
        saved,
        (&spool, &borders),
        &launch.settings,
        is_log,
    )?;
    let is_schedulers = is_log && launch.settings.submission.is_some();
    let transcript = match real.as_ref().filter(|_| is_schedulers || is_whole) {
        Some(log) => {
            let signs = signs_of_earlier_output(saved, &spool, released)?;
            refill_log(launch, fence, number, log, released, &signs, is_whole)?
        }
        None => None,
    };
    // Any other file that the shell has emptied gets the whole output again.
    let is_emptied = |file: &Arc<OwnedFd>| {
        is_out_of_reach(file) && fstat(file).is_ok_and(|it| (it.st_size as u64) < released)
    };
    ensure!(
        is_log || !real.as_ref().is_some_and(is_emptied),
        "{name} is a file that you may not read, and lacks the {released} bytes that went out \
             before: add --stdout-is-log if that will do"
    );
    let why = match archive {
        Some(_) => "it is the same pipe, whose reader may have had them",
        None => "no copy of them is kept",
    };
    let output =
        HeldOutput::take_over(number, real, fence, saved, released, (spool, borders), archive)?;
    let mut progress = output.progress.lock();
    progress.note(released, released, released)?;
    progress.transcript = transcript;
    drop(progress);
    ensure!(
        !launch.settings.is_rerun || is_log || released == 0,
        "{name} would lack the {released} bytes that went down its pipe before, since {why}: \
             add --stdout-is-log if that will do, or append the rest with `tessellate resume`"
    );
    Ok(output)
}

/// A log that has not been emptied has one of them. Format 1 has not kept the output's first bytes.
fn signs_of_earlier_output(
    saved: &SavedOutput,
    spool: &Spool,
    released: u64,
) -> Result<Vec<Vec<u8>>> {
    if !saved.opening.is_empty() {
        return Ok(vec![saved.opening.iter().take(released as usize).copied().collect()]);
    }
    let first = spool.read(spool.first(), (released - spool.first()).min(OPENING_LEN as u64))?;
    Ok([first, format!("{SIGNATURE}stopped at ").into()]
        .into_iter()
        .filter(|it| !it.is_empty())
        .collect())
}

fn refill_log(
    launch: &Launch,
    fence: &Fence,
    number: i32,
    log: &OwnedFd,
    released: u64,
    signs: &[Vec<u8>],
    is_whole: bool,
) -> Result<Option<Transcript>> {
    let needs_all = is_whole || launch.settings.may_replace_log;
    let Some(mut transcript) = Transcript::open(fence, number, log, needs_all)? else {
        return Ok(None);
    };
    transcript.is_watched = !is_whole;
    let lacking =
        match transcript.has_lost_mark || transcript.is_blank && launch.settings.is_requeued {
            true if transcript.may_have(signs, released)? => 0,
            true => released,
            false => transcript.refill(log, released)?,
        };
    ensure!(
        lacking == 0 || !is_whole,
        "standard output lacks {lacking} bytes that the program wrote before, and no copy of them \
             is kept: append to the file that has them, or discard the job with `tessellate remove`"
    );
    ensure!(
        lacking == 0 || !launch.settings.is_rerun,
        "the log has been emptied, and lacks {lacking} bytes of the program's output: go on \
             with `tessellate resume` if that will do"
    );
    Ok(Some(transcript))
}
