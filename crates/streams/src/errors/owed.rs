//! Any number of lines, known by their hashes, in a fixed amount of memory: a table whose chains are on disk.

use std::io;
use std::iter::successors;
use std::path::Path;

use super::Written;
use super::scratch::Scratch;

const CHAINS: usize = 1 << 20;
const BYTES_OF_STARTS: usize = 4 << 20;
/// A record has a line's hash, and then these words.
const PLACE: usize = 32;
/// 0 once the line has been taken.
const LEN: usize = 40;
/// Where the next record of its chain ends, or 0.
const NEXT: usize = 48;
const RECORD: usize = 56;

#[derive(Default)]
pub struct Owed {
    records: Scratch,
    /// Where the first record of each chain ends, or 0.
    chains: Vec<u64>,
    /// A bit for the first byte of each line, for its first 2, its first 4, and so on.
    starts: Vec<u8>,
    count: u64,
    /// The disk has failed, so a line may come twice.
    pub has_missed_some: bool,
}

struct Record([u8; RECORD]);

impl Record {
    fn word(&self, at: usize) -> u64 {
        u64::from_ne_bytes(*self.0[at..].first_chunk().expect("it has that word"))
    }

    fn written(&self) -> Written {
        (self.word(PLACE), self.word(LEN), *self.0.first_chunk().expect("it has a hash"))
    }
}

impl Owed {
    pub fn keep_in(&mut self, directory: &Path) {
        self.records.directory = directory.into();
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn add(&mut self, line: &[u8], at: u64) {
        if self.chains.is_empty() {
            (self.chains, self.starts) = (vec![0; CHAINS], vec![0; BYTES_OF_STARTS]);
        }
        let hash = blake3::hash(line).into();
        let first = &mut self.chains[chain(&hash)];
        let words = [at, line.len() as u64, *first].map(u64::to_ne_bytes);
        if self.has_missed_some
            || self.records.add(&[&hash, words.as_flattened()].concat()).is_err()
        {
            self.has_missed_some = true;
            return;
        }
        (*first, self.count) = (self.records.end(), self.count + 1);
        for len in successors(Some(1), |it| Some(it * 2)).take_while(|&it| it < line.len()) {
            let (byte, bit) = bit_of(&line[..len]);
            self.starts[byte] |= bit;
        }
    }

    /// It errs only towards `true`.
    pub fn may_start_so(&self, start: &[u8]) -> bool {
        let (byte, bit) = bit_of(&start[..1 << start.len().ilog2()]);
        !self.is_empty() && self.starts[byte] & bit != 0
    }

    pub fn has(&self, line: &[u8]) -> bool {
        !self.is_empty() && matches!(self.find(&blake3::hash(line).into()), Ok(Some(_)))
    }

    /// Gives the place of a line like it, which is then owed no more.
    pub fn take(&mut self, line: &[u8]) -> Option<u64> {
        let taken = (!self.is_empty()).then(|| self.unlink(&blake3::hash(line).into()))?;
        self.has_missed_some |= taken.is_err();
        if taken.is_err() || self.is_empty() {
            let records = Scratch::new(&self.records.directory);
            *self = Owed { records, has_missed_some: self.has_missed_some, ..Owed::default() };
        }
        taken.ok()?
    }

    /// In the order in which they were added.
    pub fn places(&self) -> impl Iterator<Item = io::Result<Written>> {
        let ends = (RECORD as u64..=self.records.end()).step_by(RECORD);
        ends.map(|end| Ok(self.record(end)?.written())).filter(|it| !matches!(it, Ok((_, 0, _))))
    }

    fn unlink(&mut self, hash: &[u8; 32]) -> io::Result<Option<u64>> {
        let Some((before, end, record)) = self.find(hash)? else { return Ok(None) };
        let place_of = |word: usize, end: u64| end - (RECORD - word) as u64;
        match before {
            Some(before) => self.records.overwrite(place_of(NEXT, before), &record.0[NEXT..])?,
            None => self.chains[chain(hash)] = record.word(NEXT),
        }
        self.records.overwrite(place_of(LEN, end), &[0; 8])?;
        self.count -= 1;
        Ok(Some(record.word(PLACE)))
    }

    /// With where the record before it ends, and where it does.
    fn find(&self, hash: &[u8; 32]) -> io::Result<Option<(Option<u64>, u64, Record)>> {
        let (mut before, mut end) = (None, self.chains[chain(hash)]);
        while end != 0 {
            let record = self.record(end)?;
            if record.0.starts_with(hash) {
                return Ok(Some((before, end, record)));
            }
            (before, end) = (Some(end), record.word(NEXT));
        }
        Ok(None)
    }

    fn record(&self, end: u64) -> io::Result<Record> {
        let mut record = Record([0; RECORD]);
        self.records.read(end - RECORD as u64, &mut record.0).map(|()| record)
    }
}

fn chain(hash: &[u8; 32]) -> usize {
    usize::from_ne_bytes(*hash.first_chunk().expect("it is long enough")) % CHAINS
}

fn bit_of(start: &[u8]) -> (usize, u8) {
    let sum = crc32fast::hash(start) as usize;
    (sum / 8 % BYTES_OF_STARTS, 1 << (sum % 8))
}

#[test]
fn each_of_many_lines_is_taken_once() {
    let (directory, mut owed) = (tempfile::tempdir().unwrap(), Owed::default());
    let (line, count) = (|number: u64| format!("read {number}\n").into_bytes(), 100_000);
    owed.keep_in(directory.path());
    (0..count).for_each(|it| owed.add(&line(it), it));
    for number in (0..count).step_by(2) {
        assert!(owed.has(&line(number)) && owed.may_start_so(&line(number)[..6]));
        assert_eq!([(); 2].map(|()| owed.take(&line(number))), [Some(number), None]);
    }
    assert!(owed.places().map(|it| it.unwrap().0).eq((1..count).step_by(2)));
    assert!((1..count).step_by(2).all(|it| owed.take(&line(it)) == Some(it)));
    assert!(owed.is_empty() && !owed.has_missed_some);
}

#[test]
fn lines_that_find_no_room_are_given_again() {
    let mut owed = Owed::default();
    owed.keep_in(Path::new("/dev/null"));
    (0..100_000).for_each(|it| owed.add(format!("{it}\n").as_bytes(), 0));
    assert!(owed.has_missed_some && owed.has(b"0\n") && !owed.has(b"99999\n"));
}
