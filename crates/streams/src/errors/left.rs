//! The undone lines that earlier launchers have left in the file on standard error.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use tessellate_rollback::Fence;

use super::repeats::{LONGEST_LINE, Repeats};
use super::{MOST_JOINED, PREFIX, Stretch, Written, head, is_in};
use crate::log::read;

/// Ends the name of the notes of what was still owed at a cut.
const OWED: &str = ".owed";

#[derive(Default)]
pub struct Left {
    places: Vec<Range<u64>>,
}

impl Left {
    /// Any other bytes may be another's, however like the job's they are.
    pub fn add(&mut self, file: &File, written: &[Written]) {
        let proven = written.iter().filter(|it| it.1 > 0 && is_in(file, it));
        self.places.extend(proven.map(|&(at, len, _)| at..at + len));
    }

    /// The lines that stand there, each once.
    pub fn owe(mut self, file: &File, repeats: &mut Repeats) -> io::Result<()> {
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
                if text.by_ref().take(LONGEST_LINE as u64).read_until(b'\n', &mut line)? == 0 {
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

/// The notes of what is still owed, or none.
pub fn owed_notes(file: &File, repeats: &Repeats) -> Vec<u8> {
    let (mut entries, mut last) = (Vec::new(), None::<Stretch>);
    for (at, len, hash) in repeats.places().map_while(Result::ok) {
        let Some(line) = read(file, at, len).ok().filter(|it| blake3::hash(it) == hash) else {
            continue;
        };
        let follows =
            |it: &&mut Stretch| it.at + it.hasher.count() == at && it.hasher.count() < MOST_JOINED;
        match last.as_mut().filter(follows) {
            Some(last) => drop(last.hasher.update(&line)),
            None => {
                entries.extend(last.replace(Stretch::of(at, &line)).iter().flat_map(Stretch::entry))
            }
        }
    }
    last.map(|last| [head(file), entries, last.entry()].concat()).unwrap_or_default()
}

/// A commit discards the earlier notes, though the program may not yet have come to all their lines.
pub fn note_owed(fence: &Fence, mark: &str, notes: &[u8]) -> io::Result<()> {
    if notes.is_empty() {
        return Ok(());
    }
    let file = File::create(fence.own(format!("{PREFIX}{mark}{OWED}")))?;
    file.write_all_at(notes, 0)?;
    fence.sync(&file).and_then(|()| fence.sync_directory())
}

/// Reads from that place on, and leaves the file's offset alone.
struct Onward<'a>(&'a File, u64);

impl Read for Onward<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read_at(buffer, self.1).inspect(|&count| self.1 += count as u64)
    }
}
