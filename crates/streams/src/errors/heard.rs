//! What a pipe on standard error has been given since each cut, for a later launcher that has that very pipe.
//!
//! Only a pipe without a name counts. Any other can have lost its bytes, or lead to another reader by now.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use tessellate_hostfs::{boot_id, magic_link};
use tessellate_rollback::{Fence, Launch, can_grow};

use super::PREFIX;
use super::repeats::{LONGEST_LINE, Repeats};

const CHECKED_EVERY: u64 = 1 << 20;

#[derive(Default)]
pub struct Heard {
    /// Ends the name of each note of this pipe.
    suffix: Option<String>,
    /// `None` once a byte has been missed.
    path: Option<PathBuf>,
    file: Option<File>,
    len: u64,
    /// The cut came within a line, whose rest must not pass for a whole one.
    is_mid_line: bool,
}

impl Heard {
    /// The lines that earlier launchers have given since the cut with that mark become owed, once.
    pub fn take_over(
        &mut self,
        launch: &Launch,
        fence: &Fence,
        since: &str,
        repeats: &mut Repeats,
    ) -> io::Result<()> {
        let name = super::own_slot(launch).and_then(|it| fs::read_link(magic_link(&it.0)).ok());
        let name = name.map(|it| it.display().to_string());
        let Some(number) =
            name.as_ref().and_then(|it| it.strip_prefix("pipe:[")?.strip_suffix(']'))
        else {
            return Ok(());
        };
        let suffix = format!(".pipe-{}-{number}", boot_id());
        if !fence.is_durable || self.suffix.replace(suffix.clone()).is_some() {
            return Ok(());
        }
        for name in
            fence.list(PREFIX)?.iter().filter(|it| &it[..] >= since && it.ends_with(&suffix))
        {
            let mut text = BufReader::new(File::open(fence.own(format!("{PREFIX}{name}")))?);
            let (mut line, mut is_whole) = (Vec::new(), true);
            while text.by_ref().take(LONGEST_LINE as u64).read_until(b'\n', &mut line)? > 0 {
                let has_ended = line.ends_with(b"\n");
                if std::mem::replace(&mut is_whole, has_ended) && has_ended {
                    repeats.owe(&line, 0);
                }
                line.clear();
            }
        }
        Ok(())
    }

    pub fn begin(&mut self, fence: &Fence, mark: &str, is_mid_line: bool) {
        let path = self.suffix.as_ref().map(|it| fence.own(format!("{PREFIX}{mark}{it}")));
        *self = Heard { suffix: self.suffix.take(), path, is_mid_line, ..Heard::default() };
    }

    /// Only once they are written. A line that is not noted may come twice.
    pub fn add(&mut self, mut bytes: &[u8]) {
        if self.is_mid_line {
            let Some(end) = bytes.iter().position(|&it| it == b'\n') else { return };
            (bytes, self.is_mid_line) = (&bytes[end + 1..], false);
        }
        let Some(path) = self.path.as_ref().filter(|_| !bytes.is_empty()) else { return };
        let open = || File::options().write(true).create_new(true).mode(0o600).open(path).ok();
        let (start, end) = (self.len, self.len + bytes.len() as u64);
        let fits = |it: &File| {
            start / CHECKED_EVERY == end / CHECKED_EVERY || can_grow(it, end).unwrap_or(false)
        };
        let file = self.file.take().or_else(open).filter(fits);
        (self.file, self.len) = (file.filter(|mut it| it.write_all(bytes).is_ok()), end);
        self.path.take_if(|_| self.file.is_none());
    }
}
