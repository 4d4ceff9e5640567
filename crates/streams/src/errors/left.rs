//! The undone lines that earlier launchers have left in the file on standard error.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;

use tessellate_rollback::Fence;

use super::repeats::Repeats;
use super::{MOST_JOINED, PREFIX, Stretch, Written, head, is_in};

/// Ends the name of the notes of what was still owed at a cut.
pub const OWED: &str = ".owed";
const LONGEST_LINE: u64 = 16 << 20;

#[derive(Default)]
pub struct Left {
    places: Vec<Range<u64>>,
    /// Where the notes begin, and where the last of them that the file bears out ends.
    start: Option<u64>,
    end: Option<u64>,
}

impl Left {
    /// With `may_lack_some`, their machine may have lost power before the later notes were on disk.
    pub fn add(&mut self, file: &File, written: &[Written], may_lack_some: bool) {
        for stretch @ &(at, len, _) in written.iter().filter(|it| it.1 > 0) {
            let is_there = is_in(file, stretch);
            self.places.extend(is_there.then_some(at..at + len));
            if may_lack_some {
                self.start = self.start.or(Some(at));
                self.end = self.end.max(is_there.then_some(at + len));
            }
        }
    }

    /// The lines that stand there, each once.
    pub fn owe(mut self, file: &File, repeats: &mut Repeats) -> io::Result<()> {
        self.places.extend(self.end.or(self.start).map(|start| start..u64::MAX));
        self.places.sort_by_key(|it| it.start);
        self.places.dedup_by(|next, last| {
            (next.start <= last.end).then(|| last.end = last.end.max(next.end)).is_some()
        });
        for (index, place) in self.places.into_iter().enumerate() {
            let (mut at, mut before) = (place.start, [b'\n']);
            at.checked_sub(1).map(|it| file.read_at(&mut before, it)).transpose()?;
            let mut is_whole = before == *b"\n";
            let mut text = BufReader::new(Onward(file, at).take(place.end - at));
            loop {
                let mut line = Vec::new();
                if text.by_ref().take(LONGEST_LINE).read_until(b'\n', &mut line)? == 0 {
                    break;
                }
                let has_ended = line.ends_with(b"\n");
                if has_ended && is_whole {
                    repeats.owe(&line, at);
                } else if has_ended && (index, at) == (0, place.start) {
                    repeats.owe_rest(&line, at);
                }
                (at, is_whole) = (at + line.len() as u64, has_ended);
            }
        }
        Ok(())
    }
}

/// A commit discards the earlier notes, though the program may not yet have come to all their lines.
pub fn note_owed(fence: &Fence, mark: &str, file: &OwnedFd, repeats: &Repeats) -> io::Result<()> {
    let (mut entries, mut last) = (Vec::new(), None::<Stretch>);
    for (at, line) in repeats.places() {
        let follows =
            |it: &&mut Stretch| it.at + it.hasher.count() == at && it.hasher.count() < MOST_JOINED;
        match last.as_mut().filter(follows) {
            Some(last) => drop(last.hasher.update(line)),
            None => {
                entries.extend(last.replace(Stretch::of(at, line)).iter().flat_map(Stretch::entry))
            }
        }
    }
    let Some(last) = last else { return Ok(()) };
    let notes = File::create(fence.own(format!("{PREFIX}{mark}{OWED}")))?;
    notes.write_all_at(&[head(file), entries, last.entry()].concat(), 0)?;
    fence.sync(&notes).and_then(|()| fence.sync_directory())
}

/// Reads from that place on, and leaves the file's offset alone.
struct Onward<'a>(&'a File, u64);

impl Read for Onward<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read_at(buffer, self.1).inspect(|&count| self.1 += count as u64)
    }
}
