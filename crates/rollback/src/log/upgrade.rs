//! Converts an undo directory of format 1. Those of later formats are read as they are.
//!
//! Its logs do not say which files were copied, and its copies have no checksums. Its floor, which
//! is only a mark, shows that it has yet to be converted. So the new copies are made beside the old,
//! the floor is replaced, and only then do they take their places. Each step can be repeated.

use std::fs::{self, File};
use std::io::ErrorKind;

use anyhow::{Context, Result};
use tessellate_formats::{self as formats, Kind};

use super::frame::{frame, split};
use super::kept::{self, Form};
use super::{Deed, Fence, Record};
use crate::log;
use crate::saved::Mark;

const OLD_COPY: &str = ".copy";
const NEW_COPY: &str = ".converted";

pub fn upgrade(fence: &Fence) -> Result<()> {
    if let Some(floor) = old_floor(fence)? {
        for name in log::names(fence)? {
            convert_log(fence, &name)?;
        }
        for name in copies(fence, OLD_COPY)? {
            let old = File::open(fence.own(format!("{name}{OLD_COPY}")))?;
            let new = fence.own(format!("{name}{NEW_COPY}"));
            kept::write_with_checksum(&old, &new).context("converting a file's kept copy")?;
        }
        fence.sync_directory()?;
        log::set_floor(fence, floor, |_| true)?;
    }
    for name in copies(fence, NEW_COPY)? {
        let [from, to] = [NEW_COPY, OLD_COPY].map(|it| fence.own(format!("{name}{it}")));
        fs::rename(from, to)?;
        fence.sync_directory()?;
    }
    Ok(())
}

/// Whether an older release has written any of the logs, which then lack some kinds of record.
pub fn has_older_log(fence: &Fence) -> Result<bool> {
    for name in log::names(fence)? {
        if split(&fs::read(fence.own(name))?).is_some_and(|it| !formats::is_current(it.0)) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn old_floor(fence: &Fence) -> Result<Option<Mark>> {
    let bytes = match fs::read(fence.own(log::FLOOR)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => bytes?,
    };
    let body = split(&bytes).map(|it| it.0).filter(|it| !formats::is_labelled(it));
    Ok(body.and_then(|it| formats::decode_from(1, Kind::UNDO_MARK, it).ok()))
}

/// Their names, without that ending.
fn copies(fence: &Fence, ending: &str) -> Result<Vec<String>> {
    let name = |it: &String| Some(format!("{}{}", kept::PREFIX, it.strip_suffix(ending)?));
    Ok(fence.list(kept::PREFIX)?.iter().filter_map(name).collect())
}

fn convert_log(fence: &Fence, name: &str) -> Result<()> {
    let bytes = fs::read(fence.own(name))?;
    let (batches, _) = log::batches(&bytes, 0, name)?;
    if batches.iter().any(|it| formats::is_labelled(it)) {
        return Ok(());
    }
    let mut records = Vec::new();
    for batch in batches {
        for record in formats::decode_from::<Vec<Record>>(1, Kind::UNDO_BATCH, batch)? {
            let key = if let Record::File(key, _) = record { Some(key) } else { None };
            records.push(record);
            // Nothing says what the job then did to it, so it may have done anything.
            let Some(key) = key else { continue };
            records.extend([Record::Times(key), Record::Did(key, Deed::Wrote)]);
            if kept::path(fence, key, Form::Copy).try_exists()? {
                records.push(Record::Did(key, Deed::Copied));
            }
        }
    }
    log::replace(fence, name, &[frame(&records), frame(&Vec::<Record>::new())].concat())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;
    use std::path::{Path, PathBuf};

    use tessellate_types::Epoch;

    use super::*;

    fn sample(format: u32) -> PathBuf {
        tessellate_harness::repository().join(format!("tests/samples/{format}/undo"))
    }

    fn copy_of_sample(format: u32) -> tempfile::TempDir {
        let directory = tempfile::tempdir().unwrap();
        for file in fs::read_dir(sample(format)).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), directory.path().join(file.file_name())).unwrap();
        }
        directory
    }

    /// The job had overwritten one file and appended to another, and each had held a zero.
    fn assert_has_both_copies(directory: &Path) {
        let fence = Fence::raise(directory, Epoch(1), false, None).unwrap();
        let mut contents = Vec::new();
        for record in log::seal_since(&fence, log::floor(&fence).unwrap().unwrap()).unwrap() {
            if let Record::Did(key, Deed::Copied) = record {
                let (copy, len, _) = kept::open_copy(&fence, key).unwrap();
                contents.push(vec![0; len as usize]);
                copy.read_exact_at(contents.last_mut().unwrap(), 0).unwrap();
            }
        }
        assert_eq!(contents, [b"0", b"0"]);
    }

    #[test]
    fn the_log_and_copies_of_every_released_format_are_read() {
        (1..=5).for_each(|format| assert_has_both_copies(copy_of_sample(format).path()));
    }

    #[test]
    fn a_conversion_that_was_cut_short_is_finished() {
        let directory = copy_of_sample(1);
        let [old, new] =
            [OLD_COPY, NEW_COPY].map(|it| directory.path().join(format!("kept-0-3{it}")));
        // Before the floor is replaced.
        fs::create_dir(&new).unwrap();
        assert!(Fence::raise(directory.path(), Epoch(1), false, None).is_err());
        fs::remove_dir(&new).unwrap();
        assert_has_both_copies(directory.path());
        // And after.
        fs::rename(&old, new).unwrap();
        fs::copy(sample(1).join("kept-0-3.copy"), old).unwrap();
        assert_has_both_copies(directory.path());
    }
}
