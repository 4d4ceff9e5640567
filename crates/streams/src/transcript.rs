//! A copy of what a scheduler's log has been given. Unless told to append, Slurm empties that file
//! when it starts the script again, and the program's result may be what it held.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileExt, MetadataExt};

use anyhow::{Context, Result};
use blake3::Hasher;
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};
use tessellate_formats::Kind;
use tessellate_hostfs::terminal::tell;
use tessellate_hostfs::{Location, disk, reopen};
use tessellate_rollback::{Fence, frame, unframe};

use crate::errors::are_still;
use crate::extract::Extract;
use crate::log::{find, read};

pub const PREFIX: &str = "logged-";
/// The mark comes first. Each byte of the stream is this far beyond its position.
const HEAD: u64 = 4096;
const MARK_LEN: u64 = 256;
/// The copy must not take the room that the job needs.
const MOST_KEPT: u64 = 256 << 20;

pub struct Transcript {
    file: File,
    /// The log, for reading.
    log: File,
    name: Option<[u8; 32]>,
    /// `None` until this log has been given something.
    mark: Option<Mark>,
    /// Nothing said which log the earlier output went to, so only the log itself can show a loss.
    pub is_blank: bool,
    /// It is blank since its mark is damaged.
    pub has_lost_mark: bool,
    /// Whether to refill it if it is emptied under this launcher. A script's own file may be rotated.
    pub is_watched: bool,
    is_being_refilled: bool,
    /// Of the bytes that the mark vouches for.
    hasher: Hasher,
}

/// Bytes that the log keeps for as long as nobody empties it.
#[derive(Serialize, Deserialize)]
struct Mark {
    inode: u64,
    /// A hash, since the mark has little room. A new file of that name has taken the log's place.
    name: Option<[u8; 32]>,
    offset: u64,
    bytes: Vec<u8>,
    /// The position of the first byte that this log was given.
    first: u64,
    /// Otherwise the log was about to be given these bytes, and others' may have come first.
    is_settled: bool,
    /// The length and the hash of the copy from `first` on, as the last whole release left it.
    kept: Option<(u64, [u8; 32])>,
}

impl Transcript {
    /// `None` unless `log` is a file that we may read. If it `is_whole`, it must also have what any
    /// other file was given.
    pub fn open(
        fence: &Fence,
        number: i32,
        log: &OwnedFd,
        is_whole: bool,
    ) -> Result<Option<Transcript>> {
        let is_file = rustix::fs::fstat(log)?.st_mode & libc::S_IFMT == libc::S_IFREG;
        let Some(Ok(log)) = is_file.then(|| reopen(log, OFlags::RDONLY).map(File::from)) else {
            return Ok(None);
        };
        let name = fence.own(format!("{PREFIX}{number}"));
        let file =
            File::options().create(true).read(true).write(true).truncate(false).open(name)?;
        let head = read(&file, 0, HEAD)?;
        let mark = unframe::<Mark>(Kind::TRANSCRIPT, &head).map(|(mark, _)| mark);
        let (inode, name) = (log.metadata()?.ino(), name_of(&log));
        let is_for_log = |it: &Mark| it.inode == inode || it.name.is_some() && it.name == name;
        let mut transcript = Transcript {
            is_blank: mark.is_none(),
            has_lost_mark: mark.is_none() && !head.is_empty(),
            is_watched: false,
            is_being_refilled: false,
            hasher: Hasher::new(),
            file,
            log,
            name,
            mark: mark.filter(|it| is_whole || is_for_log(it)),
        };
        if let Some(Mark { first, kept: Some((len, hash)), .. }) = transcript.mark
            && transcript.hash_on(first, len)? != (len, hash)
        {
            tell(&format!("warning: the copy of {} is damaged", crate::stream_name(number)));
            transcript.file.set_len(HEAD)?;
        }
        Ok(Some(transcript))
    }

    fn hash_on(&mut self, first: u64, most: u64) -> io::Result<(u64, [u8; 32])> {
        self.file.seek(SeekFrom::Start(HEAD + first + self.hasher.count()))?;
        self.hasher.update_reader((&self.file).take(most))?;
        Ok((self.hasher.count(), self.hasher.finalize().into()))
    }

    /// Whether the log has one of these `signs` of an earlier launcher, and is long enough for all before
    /// `end` without our own messages.
    pub fn may_have(&self, signs: &[Vec<u8>], end: u64) -> Result<bool> {
        let mut len = 0;
        for line in BufReader::new(&self.log).split(b'\n') {
            let line = line?;
            len += if line.starts_with(b"tessellate: ") { 0 } else { line.len() as u64 + 1 };
        }
        let has = |sign: &Vec<u8>| find(&self.log, 0, sign).is_ok_and(|it| it.is_some());
        Ok(end == 0 || len >= end && signs.iter().any(has))
    }

    /// If the log has been emptied, gives it again what it had before `end`. Returns how many bytes
    /// it lacks all the same.
    pub fn refill(&mut self, real: &OwnedFd, end: u64) -> Result<u64> {
        let Some(Mark { offset, ref bytes, first, is_settled, .. }) = self.mark else {
            return Ok(0);
        };
        let given = end.saturating_sub(first);
        let has_mark = are_still(&read(&self.log, offset, bytes.len() as u64)?, bytes);
        let shortfall = (offset + given).saturating_sub(self.log.metadata()?.len());
        if given == 0 || is_settled && has_mark {
            return Ok(0);
        }
        // Others' bytes may have made up the length, so both ends must be in their places.
        if !is_settled && shortfall == 0 {
            let at = given.saturating_sub(MARK_LEN);
            let last = read(&self.file, HEAD + first + at, given - at)?;
            let has_last = read(&self.log, offset + at, last.len() as u64)? == last;
            return Ok(if has_mark && has_last { 0 } else { given });
        }
        // The loop below was cut off. If others have written since, nothing shows at which byte.
        let begun = read(&self.log, offset, 1)?;
        let was_cut_off = has_mark || !is_settled && !begun.is_empty() && bytes.starts_with(&begun);
        let had = if was_cut_off { given - shortfall } else { 0 };
        if self.file.metadata()?.len() < HEAD + end
            || read(&self.log, offset, had)? != read(&self.file, HEAD + first, had)?
        {
            return Ok(given - had);
        }
        if !was_cut_off {
            self.announce(&read(&self.file, HEAD + first, given.min(MARK_LEN))?, first)?;
        }
        // In one write, since other runs may be writing there already.
        let bytes = Extract::OnDisk(self.file.try_clone()?.into(), HEAD + first + had..HEAD + end);
        bytes.write_all(real).context("cannot write the log")?;
        self.settle(first).map(|()| 0)
    }

    /// A second submission of the script empties its log too, though its run is then refused.
    pub fn mend(&mut self, real: &OwnedFd, end: u64) -> Result<()> {
        let Some(Mark { offset, ref bytes, is_settled, first, .. }) = self.mark else {
            return Ok(());
        };
        // The mark may have others' bytes, which a server can show as zeroes at first.
        let has_gone = || -> io::Result<bool> {
            Ok(!are_still(&read(&self.log, offset, bytes.len() as u64)?, bytes) && {
                let opening =
                    read(&self.file, HEAD + first, end.saturating_sub(first).min(MARK_LEN))?;
                opening.is_empty() || find(&self.log, 0, &opening)?.is_none()
            })
        };
        if self.is_watched && (self.is_being_refilled || is_settled && has_gone().unwrap_or(false))
        {
            self.is_being_refilled = true;
            let lacking = self.refill(real, end)?;
            (self.is_being_refilled, self.is_watched) = (false, lacking == 0);
            if lacking > 0 {
                tell(&format!(
                    "warning: the log has been emptied, and lacks {lacking} bytes of output"
                ));
            }
        }
        Ok(())
    }

    /// A copy that has missed a byte grows no more, so its length shows that. But without a mark
    /// nobody would know what the log lacks, so the release must wait for one.
    pub fn will_write(&mut self, bytes: &[u8], position: u64) -> Result<()> {
        let is_whole = self.file.metadata().is_ok_and(|it| it.len() >= HEAD + position);
        if self.mark.as_ref().is_none_or(|it| is_whole && position < it.first + MOST_KEPT) {
            let _ = self.file.write_all_at(bytes, HEAD + position);
        }
        if self.mark.is_none() { self.announce(bytes, position) } else { Ok(()) }
    }

    /// The release is not held up for a copy that cannot be kept.
    pub fn has_written(&mut self, is_last: bool) {
        if let Some(Mark { first, is_settled: false, .. }) = self.mark {
            let _ = self.settle(first);
        }
        if is_last && self.seal().is_err() {
            let _ = self.file.set_len(HEAD);
        }
    }

    fn seal(&mut self) -> io::Result<()> {
        self.file.sync_data()?;
        let Some(Mark { first, .. }) = self.mark else { return Ok(()) };
        let kept = Some(self.hash_on(first, u64::MAX)?);
        self.mark.iter_mut().try_for_each(|mark| {
            mark.kept = kept;
            self.file.write_all_at(&frame(mark), 0)
        })
    }

    fn kept(&self) -> Option<(u64, [u8; 32])> {
        self.mark.as_ref()?.kept
    }

    fn announce(&mut self, bytes: &[u8], first: u64) -> Result<()> {
        let status = self.log.metadata()?;
        let bytes = bytes[..bytes.len().min(MARK_LEN as usize)].to_vec();
        let (inode, offset) = (status.ino(), status.len());
        self.save(Mark {
            inode,
            name: self.name,
            offset,
            bytes,
            first,
            is_settled: false,
            kept: self.kept(),
        })
    }

    fn settle(&mut self, first: u64) -> Result<()> {
        // Or a crash could take those bytes, and the log would seem to have been emptied.
        disk::sync(&self.log)?;
        let status = self.log.metadata()?;
        let offset = status.len().saturating_sub(MARK_LEN);
        let bytes = read(&self.log, offset, MARK_LEN)?;
        self.save(Mark {
            inode: status.ino(),
            name: self.name,
            offset,
            bytes,
            first,
            is_settled: true,
            kept: self.kept(),
        })
    }

    fn save(&mut self, mark: Mark) -> Result<()> {
        self.file.write_all_at(&frame(&mark), 0)?;
        self.file.sync_data()?;
        self.mark = Some(mark);
        Ok(())
    }
}

fn name_of(log: &File) -> Option<[u8; 32]> {
    Some(blake3::hash(Location::of(log)?.as_os_str().as_encoded_bytes()).into())
}

#[test]
fn the_format_of_the_mark_changes_only_with_its_number() {
    let saved = tessellate_harness::Format::default().of::<Mark>();
    saved.check(tessellate_types::CHECKPOINT_FORMAT, "transcript");
}
