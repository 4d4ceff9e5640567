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
use crate::undo::Fence;
use crate::undo::kept::{self, Form};
use crate::undo::log::{self, Deed, Record};
use crate::undo::saved::Mark;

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
